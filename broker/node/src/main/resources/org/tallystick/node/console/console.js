/* Built from clients/console/src/main.tsx. Do not edit. */
/* preact

The MIT License (MIT)

Copyright (c) 2015-present Jason Miller

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the "Software"), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in all
copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED "AS IS", WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN THE
SOFTWARE.
*/
/* uplot

The MIT License (MIT)

Copyright (c) 2022 Leon Sorokin

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the "Software"), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED "AS IS", WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.*/
/* @noble/ciphers

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)
Copyright (c) 2016 Thomas Pornin <pornin@bolet.org>

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.*/
/* @noble/curves

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.*/
/* @noble/hashes

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.*/
/* fzstd

MIT License

Copyright (c) 2020 Arjun Barrett

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the "Software"), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in all
copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED "AS IS", WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN THE
SOFTWARE.*/
"use strict";(()=>{var ge,qa,Wd,kn,hl,Ms,Ka,Bs,Wa,dl,pl,Gd,kr=Symbol.for("pv"),ks={},Ls=[],Yd=/^m(i|n|o|s|text|space)$/,ml=Array.isArray,Ga=Ls.slice,ro=Object.assign;function oo(e){e&&e.parentNode&&e.remove()}function As(e,t,n,o,r){var s={type:e,props:t,key:n,ref:o,__k:null,__:null,__b:0,__e:null,__c:null,constructor:kr,__v:r||++qa,__i:-1,__u:0};return!r&&ge.vnode&&ge.vnode(s),s}function Be(e){return e.children}function Os(e,t){this.props=e,this.context=t,this.__g=0}function Ln(e,t){if(t==null)return e.__&&Ln(e.__,e.__i+1);for(var n;t<e.__k.length;t++)if((n=e.__k[t])&&n.__e)return n.
__e;return typeof e.type!="function"||e.props.__P?null:Ln(e)}function Zd(e){var t,n=e.__v,o=n.__e,r=[],s=[],i=e.__P;i&&((t=ro({constructor:kr},n)).__v=n.__v+1,ge.vnode&&ge.vnode(t),gl(i,t,n,e.__n,i.namespaceURI,
32&n.__u?[o]:null,r,o||Ln(n),32&n.__u,s),t.__v=n.__v,t.__.__k[t.__i]=t,ef(r,t,s),n.__=n.__e=null,t.__e!=o&&Ya(t))}function Ya(e){if((e=e.__)&&e.__c&&!e.props.__P)return e.__e=null,e.__k.some(function(t){
return t&&(e.__e=t.__e)}),Ya(e)}function ja(e){(8&e.__g||(e.__g|=8,kn.push(e),Ms++))&&hl==ge.debounceRendering||((hl=ge.debounceRendering)||queueMicrotask)(Za)}function Za(){try{for(var e,t=1;kn.length;)
kn.length>t&&kn.sort(Ka),e=kn.shift(),t=kn.length,8&e.__g&&Zd(e)}finally{(Ms=kn.length)&&(hl||queueMicrotask)(Za)}}function Qa(e,t,n,o,r,s,i,l,c,a,u){var h,m,g,w,x,E,R=o.__k||Ls,v=t.length;for(c=Qd(n,
t,R,c,v),h=0;h<v;h++)(g=n.__k[h])!=null&&(m=~g.__i&&R[g.__i]||ks,g.__i=h,E=gl(e,g,m,r,s,i,l,c,a,u),w=g.__e,(m.ref!=g.ref||8&m.__u)&&(m.ref&&yl(m.ref,null,g,m),g.ref&&u.push(g.ref,g.__c||w,g)),x=x||w,4&
g.__u?(c=Ja(g,c,e,!m.__v),m.__e&&(m.__e=null)):typeof g.type=="function"&&E!==void 0?c=E:w&&(c=w.nextSibling),g.__u&=-21);return n.__e=x,c}function Qd(e,t,n,o,r){var s,i,l,c,a,u,h,m,g,w=n.length,x=w,E=0,
R=0,v=e.__k=Array(r);for(s=0;s<r;s++)(i=t[s])!=null&&typeof i!="boolean"&&typeof i!="function"?(typeof i!="object"||i.constructor===String?i=v[s]=As(null,i):ml(i)?i=v[s]=As(Be,{children:i}):i.constructor===
kr&&i.__b?i=v[s]=As(i.type,i.props,i.key,i.ref,i.__v):v[s]=i,c=s+E,i.__=e,i.__b=e.__b+1,l=null,~(a=i.__i=Jd(i,n,c,x))&&(x--,(l=n[a])&&(l.__u|=2)),l&&l.__v?(i.__u|=16,a==c-1?E--:a==c+1?E++:a!=c&&(a>c?E--:
E++,R=1)):(~a||(r>w?E--:r<w&&E++),typeof i.type!="function"&&(i.__u|=4))):v[s]=null;if(R){for(u=[],h=[],s=0;s<r;s++)if((i=v[s])&&16&i.__u){for(E=0,m=u.length;E<m;)u[g=E+m>>1]<i.__i?E=g+1:m=g;u[E]=i.__i,
h[s]=E+1}for(E=u.length;s--;)h[s]&&(h[s]==E?E--:v[s].__u|=4)}if(x)for(s=0;s<w;s++)!(l=n[s])||2&l.__u||(l.__e==o&&(o=Ln(l)),bl(l,l));return o}function Ja(e,t,n,o){var r,s,i,l;if(typeof e.type=="functio\
n"){if(e.props.__P)return t;if(r=e.__k)for(s=0;s<r.length;s++)r[s]&&(r[s].__=e,t=Ja(r[s],t,n,!1));return t}for(t&&!t.parentNode&&(t=Ln(e))&&!t.parentNode&&(t=null),i=e.__e,l=t;l&&l.nodeType==8;)l=l.nextSibling;
for(i!=l&&(!o&&n.moveBefore&&i.parentNode?n.moveBefore(i,t):n.insertBefore(i,t||null)),t=i;(t=t&&t.nextSibling)&&t.nodeType==8&&!t.data.startsWith("$s"););return t}function Jd(e,t,n,o){var r,s=e.key,i=e.type,l=t[n],c=l&&!(2&l.__u);if(l===null&&s==null||c&&s==l.key&&i==l.type)return n;if(o>(c?1:0)){for(r=n-1;r>=0;r--)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r;
for(r=n+1;r<t.length;r++)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r}return-1}function Va(e,t,n){n==null&&(n=""),t[0]=="-"?e.setProperty(t,n):e[t]=n}function Ts(e,t,n,o,r){var s,i;if(t=="sty\
le")if(typeof n=="string")e.style.cssText=n;else{if(typeof o=="string"&&(e.style.cssText=o=""),o)for(t in o)n&&t in n||Va(e.style,t);if(n)for(t in n)o&&n[t]==o[t]||Va(e.style,t,n[t])}else if(t[0]=="o"&&
t[1]=="n")typeof n!="function"&&(n=null),typeof o!="function"&&(o=null),(e.__e||(e.__e={}))[t]=n,n&&o||(i=pl[t]||(pl[t]=Xd(t)),(e.__a||(e.__a={}))[t]=dl,s=t!=(t=t.replace(Wa,"$1")),(t=t.slice(2))[0]<"\
a"&&(t=t.toLowerCase()),n?e.addEventListener(t,i,s):e.removeEventListener(t,i,s));else{if(r=="http://www.w3.org/2000/svg")t=t.replace(/xlink(H|:h)/,"h").replace(/sName$/,"s");else if(t!="width"&&t!="h\
eight"&&t!="href"&&t!="list"&&t!="form"&&t!="tabIndex"&&t!="download"&&t!="rowSpan"&&t!="colSpan"&&t!="role"&&t!="popover"&&t in e)try{return void(e[t]=n??"")}catch{}if(typeof n=="function")return;n==
null||n===!1&&t[4]!="-"?e.removeAttribute(t):e.setAttribute(t,t=="popover"&&n==1?"":n)}}function Xd(e){return function(t){var n=this.__e;if(n){if(n=n[e],t[Bs]==null)t[Bs]=dl++;else if(t[Bs]<this.__a[e])
return;return n(ge.event?ge.event(t):t)}}}function gl(e,t,n,o,r,s,i,l,c,a){var u,h,m,g,w,x,E,R,v,S,B,L,T,N,H,F,$,C,U=t.type;if(t.constructor!==kr)return null;128&n.__u&&(c=32&n.__u,u=n.__c.__z)&&(t.__u|=
c,h=s=[],u.nodeType==8?l=Rs(u,s):s.push(u),l=s[0]||l),(u=ge.__b)&&u(t);e:if(typeof U=="function"){m=i.length;try{if(R=t.props,v=(u=U.prototype)&&u.render,S=(u=U.contextType)&&o[u.__c],B=u?S?S.props.value:
u.__:o,(g=n.__c)?(t.__c=g,2&g.__g&&(g.__g|=1)):(v?t.__c=g=new U(R,B):(t.__c=g=new Os(R,B),g.constructor=U,g.render=t0),S&&S.sub(g),g.state||(g.state={}),g.__n=o,g.__g|=8,g.__h=[],g.__k=[]),v&&(g.__s||
(g.__s=g.state),U.getDerivedStateFromProps&&(g.__s==g.state&&(g.__s=ro({},g.__s)),ro(g.__s,U.getDerivedStateFromProps(R,g.__s)))),w=g.props,x=g.state,g.__v=t,n.__c){if(R!==w&&v&&!U.getDerivedStateFromProps&&
g.componentWillReceiveProps&&g.componentWillReceiveProps(R,B),t.__v==n.__v&&!(8&g.__g)||!(4&g.__g)&&g.shouldComponentUpdate&&g.shouldComponentUpdate(R,g.__s,B)===!1){t.__v!=n.__v&&(g.props=R,g.state=g.
__s,g.__g&=-9),t.__e=n.__e,t.__k=n.__k,t.__k.some(function(I){I&&(I.__=t)}),Ls.push.apply(g.__h,g.__k),g.__k=[],g.__h.length&&i.push(g),l=Ln(n);break e}g.componentWillUpdate&&g.componentWillUpdate(R,g.
__s,B),v&&g.componentDidUpdate&&g.__h.push(function(){g.componentDidUpdate(w,x,E)})}else v&&!U.getDerivedStateFromProps&&g.componentWillMount&&g.componentWillMount(),v&&g.componentDidMount&&g.__h.push(
g.componentDidMount);g.context=B,g.props=R,g.__P=e,g.__g&=-5,L=ge.__r,T=v?25:0;do g.__g&=-9,L&&L(t),u=g.render(g.props,g.state=g.__s,g.context);while(8&g.__g&&++T<25);v&&(Ls.push.apply(g.__h,g.__k),g.
__k=[]),g.state=g.__s,g.getChildContext&&(o=ro({},o,g.getChildContext())),v&&n.__c&&g.getSnapshotBeforeUpdate&&(E=g.getSnapshotBeforeUpdate(w,x)),N=u&&u.type===Be&&u.key==null?u.props.children:u,R.__P&&
(u=l,r=(e=R.__P).namespaceURI,c=s=null,n.props&&n.props.__P!=e&&(n.__k.some(function(I){I&&bl(I,I)}),n.__k=null),l=n.__k?Ln(n,0):null),l=Qa(e,ml(N)?N:[N],t,n,o,r,s,i,l,c,a),R.__P&&(t.__e=null,l=u),t.__u&=
-161,h&&h.some(oo),g.__h.length&&i.push(g),1&g.__g&&(g.__g&=-4)}catch(I){if(i.length=m,t.__v=null,c||s)if(I&&I.then){if(t.__u|=128|c,s){for(~($=s.indexOf(l||void 0))||($=s.length);(C=s[$-1])&&C.nodeType==
8;)$--;for(;$<s.length;$++)if(C=s[$])if(s[$]=null,H){if(C==F)break}else{if(C.nodeType!=8)break;C.data.startsWith("$s")&&(F=Rs(H=C))}}if(!H){for(;l&&l.nodeType==8&&l.nextSibling;)l=l.nextSibling;H=l}(u=
Rs(H=t.__c.__z||(t.__c.__z=H)))?(t.__e=H,l=u):t.__e=l,l=l&&l.nextSibling}else s&&s.some(oo);else t.__e=n.__e;t.__k||(t.__k=n.__k||[]),I&&I.then||Xa(t),ge.__e(I,t,n)}}else l=t.__e=e0(n.__e,t,n,o,r,s,i,
c,a,e);return(u=ge.diffed)&&u(t),l}function Rs(e,t){if(e&&e.nodeType==8&&e.data.startsWith("$s"))for(var n=1;e=e.nextSibling;){if(e.nodeType==8){if(e.data.startsWith("$s"))n++;else if(e.data.startsWith(
"/$s")&&!--n)return e}t&&t.push(e)}}function Xa(e){e&&(e.__c&&(e.__c.__g|=4),e.__k&&e.__k.some(Xa))}function ef(e,t,n){for(var o=0;o<n.length;)yl(n[o++],n[o++],n[o++]);ge.__c&&ge.__c(t,e),e.some(function(r){
try{e=r.__h,r.__h=[],e.some(function(s){s.call(r)})}catch(s){ge.__e(s,r.__v)}})}function e0(e,t,n,o,r,s,i,l,c,a){var u,h,m,g,w,x,E,R,v=n.props||ks,S=t.props,B=t.type;if(B=="svg"?r="http://www.w3.org/2\
000/svg":B=="math"?r="http://www.w3.org/1998/Math/MathML":r||(r="http://www.w3.org/1999/xhtml"),s){for(u=0;u<s.length;u++)if((w=s[u])&&(B?w.localName==B:w.nodeType==3)){e=w,s[u]=null;break}}if(!e){if(R=
a.ownerDocument||document,!B)return R.createTextNode(S);e=R.createElementNS(r,B,S.is?S:a),l&&(ge.__m&&ge.__m(t,s),l=!1),s=null}if(B){if(a=B=="template"&&e.content||e,s=B=="textarea"&&S.defaultValue!=null?
null:s&&Ga.call(a.childNodes),!l&&s)for(v={},u=0;u<e.attributes.length;u++)v[(w=e.attributes[u]).name]=w.value;for(u in v)w=v[u],u=="dangerouslySetInnerHTML"?m=w:u=="children"||u in S||u=="value"&&"de\
faultValue"in S||u=="checked"&&"defaultChecked"in S||Ts(e,u,null,w,r);for(u in S)w=S[u],u=="children"?g=w:u=="dangerouslySetInnerHTML"?h=w:u=="value"?x=w:u=="checked"?E=w:l&&typeof w!="function"||v[u]===
w||Ts(e,u,w,v[u],r);h?(l||m&&(h.__html==m.__html||h.__html==e.innerHTML)||(e.innerHTML=h.__html),t.__k=[]):(m&&(e.textContent=""),(B=="foreignObject"||r=="http://www.w3.org/1998/Math/MathML"&&Yd.test(
B))&&(r="http://www.w3.org/1999/xhtml"),Qa(a,ml(g)?g:[g],t,n,o,r,s,i,s?s[0]:n.__k&&Ln(n,0),l,c),s&&s.some(oo)),l&&B!="textarea"||(u="value",B=="progress"&&x==null?e.removeAttribute(u):x==null||x===e[u]&&
(B!="progress"||x)||Ts(e,u,x,v[u],r),u="checked",E!=null&&E!=e[u]&&Ts(e,u,E,v[u],r))}else v===S||l&&e.data==S||(e.data=S);return e}function yl(e,t,n,o){try{typeof e=="function"?t?t.__x=e(t)||1:o&&(o=o.
__c||o.__e)&&(t=o.__x)&&(o.__x=null,typeof t=="function"?t():e(null)):e.current=t}catch(r){ge.__e(r,n)}}function bl(e,t,n){var o,r,s,i;if(ge.unmount&&ge.unmount(e),!(o=e.ref)||o.current&&o.current!=e.
__e||yl(o,null,t,e),o=e.__c){if(o.componentWillUnmount)try{o.componentWillUnmount()}catch(l){ge.__e(l,t)}o.__P=o.__n=null}if(o=e.__k)for(i=0;i<o.length;i++)o[i]&&bl(o[i],t,typeof e.type!="function"||n&&
!e.props.__P);!n&&(o=e.__c)&&(o=o.__z)&&(r=Rs(o,s=[]))&&(o==e.__e&&s.some(oo),oo(r),oo(o)),n||oo(e.__e),e.__e=e.__c=e.__=null}function t0(e,t,n){return this.constructor(e,n)}function tf(e,t){var n,o,r,
s;ge.__&&ge.__(e,t),t.nodeType==9&&(t=t.documentElement),o=(n=e&&32&e.__u)?null:t.__k,t.__k=As(Be,{children:[e]}),r=[],s=[],gl(t,t.__k,o||ks,ks,t.namespaceURI,o?null:t.firstChild?Ga.call(t.childNodes):
null,r,o?o.__e:t.firstChild,n,s),ef(r,t.__k,s),t.__k.props.children=null}ge={__e:function(e,t,n,o){for(var r,s,i;t=t.__;)if((r=t.__c)&&!(1&r.__g)){r.__g|=4;try{if((i=(s=r.constructor)&&s.getDerivedStateFromError)&&r.setState(s.getDerivedStateFromError(e)),r.componentDidCatch&&
(r.componentDidCatch(e,o||{}),i=1),i&&8&r.__g)return void(r.__g|=2)}catch(l){e=l}}throw Ms=0,e}},qa=0,Wd=function(e){return e!=null&&e.constructor===kr},Os.prototype.setState=function(e,t){var n=this.
__s;n&&n!=this.state||(n=this.__s=ro({},this.state)),typeof e=="function"&&(e=e(ro({},n),this.props)),e&&(ro(n,e),this.__v&&(t&&this.__k.push(t),ja(this)))},Os.prototype.forceUpdate=function(e){this.__v&&
(this.__g|=4,e&&this.__h.push(e),ja(this))},Os.prototype.render=Be,kn=[],Ms=0,Ka=function(e,t){return e.__v.__b-t.__v.__b},Bs=Symbol(),Wa=/(PointerCapture)$|Capture$/i,dl=0,pl={},Gd=0;var Cr,Ge,wl,nf,xl=Object.is,Cs=0,hf=[],_l=[],ze=ge,of=ze.__b,rf=ze.__r,sf=ze.diffed,lf=ze.__c,cf=ze.unmount,af=ze.__;function El(e,t){ze.__h&&ze.__h(Ge,e,Cs||t),Cs=0;var n=Ge.__H||(Ge.__H={__:[],__h:[]});
return e>=n.__.length&&n.__.push({}),n.__[e]}function Ie(e){return Cs=1,n0(df,e)}function n0(e,t,n){var o=El(Cr++,2);if(o.t=e,!o.__c&&(o.__=[n?n(t):df(void 0,t),function(s){var i=(o.__N||o.__)[0],l=o.
t(i,s);xl(i,l)||(o.__N=[l,o.__[1]],o.__c.setState({}))}],o.__c=Ge,!Ge.__f)){Ge.__f=!0;var r=Ge.shouldComponentUpdate;Ge.shouldComponentUpdate=function(s,i,l){var c=this.__H;if(!c)return!0;var a=!1,u=this.
props!=s;if(c.__.some(function(m){m.__N&&(a=!0,xl(m.__[0],m.__N[0])||(u=!0))}),r){var h=r.call(this,s,i,l);return a?h||u:h}return!a||u}}return o.__}function ft(e,t){var n=El(Cr++,3);!ze.__s&&pf(n.__H,
t)&&(n.__P=!0,n.__=e,n.u=t,Ge.__H.__h.push(n))}function so(e){return Cs=5,Sl(function(){return{current:e}},[])}function Sl(e,t){var n=El(Cr++,7);return pf(n.__H,t)&&(n.__=e(),n.__H=t),n.__}function o0(){var e;do{for(;e=_l.shift();)try{Lr(e)}catch(n){ze.__e(n,{__:(e=e.__P)&&e.__v})}for(;e=hf.shift();){var t=e.__H;if(e.__P&&t)try{t.__h.some(Lr),t.__h.some(vl),t.__h=[]}catch(n){t.__h=[],ze.
__e(n,e.__v)}}}while(_l.length)}ze.__b=function(e){Ge=null,of&&of(e)},ze.__=function(e,t){e&&t.__k&&t.__k.__m&&(e.__m=t.__k.__m),af&&af(e,t)},ze.__r=function(e){rf&&rf(e),Cr=0;var t=(Ge=e.__c).__H;t&&
(wl==Ge?Ge.__h=[]:(t.__h.some(Lr),t.__h.some(vl),Cr=0),t.__h=[],t.__.some(function(n){n.__N&&(n.__=n.__N),n.u=n.__N=void 0})),wl=Ge},ze.diffed=function(e){sf&&sf(e);var t=e.__c;t&&t.__H&&(t.__H.__h.length&&
uf(hf.push(t)),t.__H.__.some(function(n){n.u&&(n.__H=n.u)})),wl=Ge=null},ze.__c=function(e,t){t.some(function(n){try{n.__h.some(Lr),n.__h=n.__h.filter(function(o){return!o.__||vl(o)})}catch(o){n.__h=[
function(){throw o}]}}),lf&&lf(e,t)},ze.unmount=function(e){cf&&cf(e);var t,n,o=e.__c;o&&o.__H&&(o.__H.__.some(function(r){try{if(r.__P&&r.__c){if(n===void 0){for(n=e.__;n&&(!n.__c||!n.__c.__P);)n=n.__;
n=n&&n.__c}r.__P=n,uf(_l.push(r))}else Lr(r)}catch(s){t=s}}),o.__H=void 0,t&&ze.__e(t,o.__v))};var ff=typeof requestAnimationFrame=="function";function r0(e){var t,n=function(){clearTimeout(o),ff&&cancelAnimationFrame(
t),setTimeout(e)},o=setTimeout(n,35);ff&&(t=requestAnimationFrame(n))}function uf(e){e!=1&&nf==ze.requestAnimationFrame||((nf=ze.requestAnimationFrame)||r0)(o0)}function Lr(e){var t=Ge,n=e.__c;typeof n==
"function"&&(e.__c=void 0,n()),Ge=t}function vl(e){var t=Ge;e.__c=e.__(),Ge=t}function pf(e,t){return!e||e.length!=t.length||t.some(function(n,o){return!xl(n,e[o])})}function df(e,t){return typeof t==
"function"?t(e):t}var s0=ArrayBuffer,Ne=Uint8Array,Ps=Uint16Array,i0=Int16Array;var Is=Int32Array,Tl=function(e,t,n){if(Ne.prototype.slice)return Ne.prototype.slice.call(e,t,n);(t==null||t<0)&&(t=0),(n==null||n>e.length)&&(n=e.length);var o=new Ne(n-t);return o.set(e.subarray(t,n)),
o},Ir=function(e,t,n,o){if(Ne.prototype.fill)return Ne.prototype.fill.call(e,t,n,o);for((n==null||n<0)&&(n=0),(o==null||o>e.length)&&(o=e.length);n<o;++n)e[n]=t;return e},l0=function(e,t,n,o){if(Ne.prototype.
copyWithin)return Ne.prototype.copyWithin.call(e,t,n,o);for((n==null||n<0)&&(n=0),(o==null||o>e.length)&&(o=e.length);n<o;)e[t++]=e[n++]};var c0=["invalid zstd data","window size too large (>2046MB)","invalid block type","FSE accuracy too high","match distance too far back","unexpected EOF"],Re=function(e,t,n){var o=new Error(t||c0[e]);
if(o.code=e,Error.captureStackTrace&&Error.captureStackTrace(o,Re),!n)throw o;return o},mf=function(e,t,n){for(var o=0,r=0;o<n;++o)r|=e[t++]<<(o<<3);return r},a0=function(e,t){return(e[t]|e[t+1]<<8|e[t+
2]<<16|e[t+3]<<24)>>>0},f0=function(e,t){var n=e[0]|e[1]<<8|e[2]<<16;if(n==3126568&&e[3]==253){var o=e[4],r=o>>5&1,s=o>>2&1,i=o&3,l=o>>6;o&8&&Re(0);var c=6-r,a=i==3?4:i,u=mf(e,c,a);c+=a;var h=l?1<<l:r,
m=mf(e,c,h)+(l==1&&256),g=m;if(!r){var w=1<<10+(e[5]>>3);g=w+(w>>3)*(e[5]&7)}g>2145386496&&Re(1);var x=new Ne((t==1?m||g:t?0:g)+12);return x[0]=1,x[4]=4,x[8]=8,{b:c+h,y:0,l:0,d:u,w:t&&t!=1?t:x.subarray(
12),e:g,o:new Is(x.buffer,0,3),u:m,c:s,m:Math.min(131072,g)}}else if((n>>4|e[3]<<20)==25481893)return a0(e,4)+8;Re(0)},io=function(e){for(var t=0;1<<t<=e;++t);return t-1},Nr=function(e,t,n){var o=(t<<
3)+4,r=(e[t]&15)+5;r>n&&Re(3);for(var s=1<<r,i=s,l=-1,c=-1,a=-1,u=s,h=new s0(512+(s<<2)),m=new i0(h,0,256),g=new Ps(h,0,256),w=new Ps(h,512,s),x=512+(s<<1),E=new Ne(h,x,s),R=new Ne(h,x+s);l<255&&i>0;){
var v=io(i+1),S=o>>3,B=(1<<v+1)-1,L=(e[S]|e[S+1]<<8|e[S+2]<<16)>>(o&7)&B,T=(1<<v)-1,N=B-i-1,H=L&T;if(H<N?(o+=v,L=H):(o+=v+1,L>T&&(L-=N)),m[++l]=--L,L==-1?(i+=L,E[--u]=l):i-=L,!L)do{var F=o>>3;c=(e[F]|
e[F+1]<<8)>>(o&7)&3,o+=2,l+=c}while(c==3)}(l>255||i)&&Re(0);for(var $=0,C=(s>>1)+(s>>3)+3,U=s-1,I=0;I<=l;++I){var M=m[I];if(M<1){g[I]=-M;continue}for(a=0;a<M;++a){E[$]=I;do $=$+C&U;while($>=u)}}for($&&
Re(0),a=0;a<s;++a){var k=g[E[a]]++,j=R[a]=r-io(k);w[a]=(k<<j)-s}return[o+7>>3,{b:r,s:E,n:R,t:w}]},u0=function(e,t){var n=0,o=-1,r=new Ne(292),s=e[t],i=r.subarray(0,256),l=r.subarray(256,268),c=new Ps(
r.buffer,268);if(s<128){var a=Nr(e,t+1,6),u=a[0],h=a[1];t+=s;var m=u<<3,g=e[t];g||Re(0);for(var w=0,x=0,E=h.b,R=E,v=(++t<<3)-8+io(g);v-=E,!(v<m);){var S=v>>3;if(w+=(e[S]|e[S+1]<<8)>>(v&7)&(1<<E)-1,i[++o]=
h.s[w],v-=R,v<m)break;S=v>>3,x+=(e[S]|e[S+1]<<8)>>(v&7)&(1<<R)-1,i[++o]=h.s[x],E=h.n[w],w=h.t[w],R=h.n[x],x=h.t[x]}++o>255&&Re(0)}else{for(o=s-127;n<o;n+=2){var B=e[++t];i[n]=B>>4,i[n+1]=B&15}++t}var L=0;
for(n=0;n<o;++n){var T=i[n];T>11&&Re(0),L+=T&&1<<T-1}var N=io(L)+1,H=1<<N,F=H-L;for(F&F-1&&Re(0),i[o++]=io(F)+1,n=0;n<o;++n){var T=i[n];++l[i[n]=T&&N+1-T]}var $=new Ne(H<<1),C=$.subarray(0,H),U=$.subarray(
H);for(c[N]=0,n=N;n>0;--n){var I=c[n];Ir(U,n,I,c[n-1]=I+l[n]*(1<<N-n))}for(c[0]!=H&&Re(0),n=0;n<o;++n){var M=i[n];if(M){var k=c[M];Ir(C,n,k,c[M]=k+(1<<N-M))}}return[t,{n:U,b:N,s:C}]},h0=Nr(new Ne([81,
16,99,140,49,198,24,99,12,33,196,24,99,102,102,134,70,146,4]),0,6)[1],p0=Nr(new Ne([33,20,196,24,99,140,33,132,16,66,8,33,132,16,66,8,33,68,68,68,68,68,68,68,68,36,9]),0,6)[1],d0=Nr(new Ne([32,132,16,
66,102,70,68,68,68,68,36,73,2]),0,5)[1],yf=function(e,t){for(var n=e.length,o=new Is(n),r=0;r<n;++r)o[r]=t,t+=1<<e[r];return o},Bl=new Ne(new Is([0,0,0,0,16843009,50528770,134678020,202050057,269422093]).
buffer,0,36),m0=yf(Bl,0),Al=new Ne(new Is([0,0,0,0,0,0,0,0,16843009,50528770,117769220,185207048,252579084,16]).buffer,0,53),g0=yf(Al,3),Pr=function(e,t,n){var o=e.length,r=t.length,s=e[o-1],i=(1<<n.b)-
1,l=-n.b;s||Re(0);for(var c=0,a=n.b,u=(o<<3)-8+io(s)-a,h=-1;u>l&&h<r;){var m=u>>3,g=(e[m]|e[m+1]<<8|e[m+2]<<16)>>(u&7);c=(c<<a|g)&i,t[++h]=n.s[c],u-=a=n.n[c]}(u!=l||h+1!=r)&&Re(0)},y0=function(e,t,n){
var o=6,r=t.length,s=r+3>>2,i=s<<1,l=s+i;Pr(e.subarray(o,o+=e[0]|e[1]<<8),t.subarray(0,s),n),Pr(e.subarray(o,o+=e[2]|e[3]<<8),t.subarray(s,i),n),Pr(e.subarray(o,o+=e[4]|e[5]<<8),t.subarray(i,l),n),Pr(
e.subarray(o),t.subarray(l),n)},b0=function(e,t,n){var o,r=t.b,s=e[r],i=s>>1&3;t.l=s&1;var l=s>>3|e[r+1]<<5|e[r+2]<<13,c=(r+=3)+l;if(i==1)return r>=e.length?void 0:(t.b=r+1,n?(Ir(n,e[r],t.y,t.y+=l),n):
Ir(new Ne(l),e[r]));if(!(c>e.length)){if(i==0)return t.b=c,n?(n.set(e.subarray(r,c),t.y),t.y+=l,n):Tl(e,r,c);if(i==2){var a=e[r],u=a&3,h=a>>2&3,m=a>>4,g=0,w=0;u<2?h&1?m|=e[++r]<<4|(h&2&&e[++r]<<12):m=
a>>3:(w=h,h<2?(m|=(e[++r]&63)<<4,g=e[r]>>6|e[++r]<<2):h==2?(m|=e[++r]<<4|(e[++r]&3)<<12,g=e[r]>>2|e[++r]<<6):(m|=e[++r]<<4|(e[++r]&63)<<12,g=e[r]>>6|e[++r]<<2|e[++r]<<10)),++r;var x=n?n.subarray(t.y,t.
y+t.m):new Ne(t.m),E=x.length-m;if(u==0)x.set(e.subarray(r,r+=m),E);else if(u==1)Ir(x,e[r++],E);else{var R=t.h;if(u==2){var v=u0(e,r);g+=r-(r=v[0]),t.h=R=v[1]}else R||Re(0);(w?y0:Pr)(e.subarray(r,r+=g),
x.subarray(E),R)}var S=e[r++];if(S){S==255?S=(e[r++]|e[r++]<<8)+32512:S>127&&(S=S-128<<8|e[r++]);var B=e[r++];B&3&&Re(0);for(var L=[p0,d0,h0],T=2;T>-1;--T){var N=B>>(T<<1)+2&3;if(N==1){var H=new Ne([0,
0,e[r++]]);L[T]={s:H.subarray(2,3),n:H.subarray(0,1),t:new Ps(H.buffer,0,1),b:0}}else N==2?(o=Nr(e,r,9-(T&1)),r=o[0],L[T]=o[1]):N==3&&(t.t||Re(0),L[T]=t.t[T])}var F=t.t=L,$=F[0],C=F[1],U=F[2],I=e[c-1];
I||Re(0);var M=(c<<3)-8+io(I)-U.b,k=M>>3,j=0,V=(e[k]|e[k+1]<<8)>>(M&7)&(1<<U.b)-1;k=(M-=C.b)>>3;var ie=(e[k]|e[k+1]<<8)>>(M&7)&(1<<C.b)-1;k=(M-=$.b)>>3;var te=(e[k]|e[k+1]<<8)>>(M&7)&(1<<$.b)-1;for(++S;--S;){
var X=U.s[V],se=U.n[V],Q=$.s[te],G=$.n[te],pe=C.s[ie],Ue=C.n[ie];k=(M-=pe)>>3;var de=1<<pe,oe=de+((e[k]|e[k+1]<<8|e[k+2]<<16|e[k+3]<<24)>>>(M&7)&de-1);k=(M-=Al[Q])>>3;var Je=g0[Q]+((e[k]|e[k+1]<<8|e[k+
2]<<16)>>(M&7)&(1<<Al[Q])-1);k=(M-=Bl[X])>>3;var Ke=m0[X]+((e[k]|e[k+1]<<8|e[k+2]<<16)>>(M&7)&(1<<Bl[X])-1);if(k=(M-=se)>>3,V=U.t[V]+((e[k]|e[k+1]<<8)>>(M&7)&(1<<se)-1),k=(M-=G)>>3,te=$.t[te]+((e[k]|e[k+
1]<<8)>>(M&7)&(1<<G)-1),k=(M-=Ue)>>3,ie=C.t[ie]+((e[k]|e[k+1]<<8)>>(M&7)&(1<<Ue)-1),oe>3)t.o[2]=t.o[1],t.o[1]=t.o[0],t.o[0]=oe-=3;else{var ye=oe-(Ke!=0);ye?(oe=ye==3?t.o[0]-1:t.o[ye],ye>1&&(t.o[2]=t.o[1]),
t.o[1]=t.o[0],t.o[0]=oe):oe=t.o[0]}for(var T=0;T<Ke;++T)x[j+T]=x[E+T];j+=Ke,E+=Ke;var ht=j-oe;if(ht<0){var gt=-ht,St=t.e+ht;gt>Je&&(gt=Je);for(var T=0;T<gt;++T)x[j+T]=t.w[St+T];j+=gt,Je-=gt,ht=0}for(var T=0;T<
Je;++T)x[j+T]=x[ht+T];j+=Je}if(j!=E)for(;E<x.length;)x[j++]=x[E++];else j=x.length;n?t.y+=j:x=Tl(x,0,j)}else if(n){if(t.y+=m,E)for(var T=0;T<m;++T)x[T]=x[E+T]}else E&&(x=Tl(x,E));return t.b=c,x}Re(2)}},
gf=function(e,t){if(e.length==1)return e[0];for(var n=new Ne(t),o=0,r=0;o<e.length;++o){var s=e[o];n.set(s,r),r+=s.length}return n};var bf=(function(){function e(t){this.ondata=t,this.c=[],this.l=0,this.z=0}return e.prototype.push=function(t,n){if(typeof this.s=="number"){var o=Math.min(t.length,this.s);t=t.subarray(o),this.s-=o}var r=t.
length,s=r+this.l;if(!this.s){if(n){if(!s){this.ondata(new Ne(0),!0);return}s<5&&Re(5)}else if(s<18){this.c.push(t),this.l=s;return}if(this.l&&(this.c.push(t),t=gf(this.c,s),this.c=[],this.l=0),typeof(this.
s=f0(t))=="number")return this.push(t,n)}if(typeof this.s!="number"){if(s<(this.z||3)){n&&Re(5),this.c.push(t),this.l=s;return}if(this.l&&(this.c.push(t),t=gf(this.c,s),this.c=[],this.l=0),!this.z&&s<
(this.z=t[this.s.b]&2?4:3+(t[this.s.b]>>3|t[this.s.b+1]<<5|t[this.s.b+2]<<13))){n&&Re(5),this.c.push(t),this.l=s;return}else this.z=0;for(;;){var i=b0(t,this.s);if(i)this.ondata(i,!1),l0(this.s.w,0,i.
length),this.s.w.set(i,this.s.w.length-i.length);else{n&&Re(5);var l=t.subarray(this.s.b);this.s.b=0,this.c.push(l),this.l+=l.length;return}if(this.s.l){var c=t.subarray(this.s.b);this.s=this.s.c*4,this.
push(c,n);return}}}else n&&Re(5)},e})();var Ns=BigInt(4294967295),wf=BigInt(32);function w0(e,t=!1){return t?{h:Number(e&Ns),l:Number(e>>wf&Ns)}:{h:Number(e>>wf&Ns)|0,l:Number(e&Ns)|0}}function xf(e,t=!1){let n=e.length,o=new Uint32Array(n),
r=new Uint32Array(n);for(let s=0;s<n;s++){let{h:i,l}=w0(e[s],t);[o[s],r[s]]=[i,l]}return[o,r]}var x0=e=>e/2**32|0,_0=e=>e>>>0;function _f(e,t,n,o){let r=x0(n),s=_0(n);e.setUint32(t,o?s:r,o),e.setUint32(t+4,o?r:s,o)}var Ol=(e,t,n)=>e>>>n,Rl=(e,t,n)=>e<<32-n|t>>>n,lo=(e,t,n)=>e>>>n|t<<32-n,co=(e,t,n)=>e<<
32-n|t>>>n,Hr=(e,t,n)=>e<<64-n|t>>>n-32,Dr=(e,t,n)=>e>>>n-32|t<<64-n;function pn(e,t,n,o){let r=(t>>>0)+(o>>>0);return{h:e+n+(r/2**32|0)|0,l:r|0}}var vf=(e,t,n)=>(e>>>0)+(t>>>0)+(n>>>0),Ef=(e,t,n,o)=>t+n+o+(e/2**32|0)|0,Sf=(e,t,n,o)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0),Tf=(e,t,n,o,r)=>t+
n+o+r+(e/2**32|0)|0,Bf=(e,t,n,o,r)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0)+(r>>>0),Af=(e,t,n,o,r,s)=>t+n+o+r+s+(e/2**32|0)|0;function Hs(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var Ml=e=>e?`"${e}" `:"";function Fr(e,t=""){if(typeof e!=
"number")throw new TypeError(Ml(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(e)||e<0)throw new RangeError(Ml(t)+"expected integer >= 0, got "+e);return e}function dn(e,t,n=""){if(Hs(e)&&(t===void 0||e.length===t))return e;t!==void 0&&Fr(t,"length");let o=Hs(e),r=t!==void 0?` of length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=Ml(n)+"expect\
ed Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}var E0=(e,t)=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError((t==="object"?"":`"${t}" `)+"expected object, got type="+typeof e)},Of=(e,t)=>{E0(e,t);let n=Object.getPrototypeOf(
e);if(n!==Object.prototype&&n!==null)throw new TypeError(`"${t}" expected plain object`);if(Object.hasOwn(e,"__proto__"))throw new TypeError(`"${t}.__proto__" is not allowed`)};function kl(e,t=!0){if(e.
destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function Mf(e,t){dn(e,void 0,"output");let n=t.outputLen;if(!(e.length>=n))throw new RangeError(
'"output" expected length >= '+n)}function Yo(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function Ds(e){return new DataView(e.buffer,e.byteOffset,e.byteLength)}function Xt(e,t){return e<<32-t|e>>>t}var kf=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",S0=Array.from({length:256},(e,t)=>t.toString(16).padStart(2,"0"));function Zo(e){if(dn(e),kf)return e.toHex();
let t="";for(let n=0;n<e.length;n++)t+=S0[e[n]];return t}function Rf(e){return e>=48&&e<=57?e-48:e>=65&&e<=70?e-55:e>=97&&e<=102?e-87:void 0}function Qo(e){if(typeof e!="string")throw new TypeError("h\
ex string expected, got "+typeof e);if(kf)try{return Uint8Array.fromHex(e)}catch(r){throw r instanceof SyntaxError?new RangeError(r.message):r}let t=e.length,n=t/2;if(t%2)throw new RangeError("hex str\
ing expected, got unpadded hex of length "+t);let o=new Uint8Array(n);for(let r=0,s=0;r<n;r++,s+=2){let i=Rf(e.charCodeAt(s)),l=Rf(e.charCodeAt(s+1));if(i===void 0||l===void 0){let c=e[s]+e[s+1];throw new RangeError(
'hex string expected, got non-hex character "'+c+'" at index '+s)}o[r]=i*16+l}return o}function Fs(e){if(typeof e!="string")throw new TypeError("string expected");let t=new TextEncoder().encode(e);try{return new Uint8Array(t)}finally{Yo(t)}}function Ur(...e){let t=0;for(let o=0;o<e.length;o++){let r=e[o];dn(r),t+=r.length}let n=new Uint8Array(t);for(let o=0,r=0;o<e.length;o++){let s=e[o];n.set(s,r),r+=s.length}return n}function T0(e,t,n="opts"){return Of(e,"defaults"),t!==void 0&&Of(t,n),Object.assign(Object.create(null),e,t)}function Ll(e,t={}){if(typeof e!="function")throw new TypeError('"hashCons" expected functi\
on, got type='+typeof e);t=T0({},t,"info");let n=(r,s)=>e(s).update(r).digest(),o=e(void 0);return n.outputLen=o.outputLen,n.blockLen=o.blockLen,n.canXOF=o.canXOF,n.create=r=>e(r),Object.assign(n,t),Object.
freeze(n)}function Lf(e=32){Fr(e,"bytesLength");let t=typeof globalThis=="object"?globalThis.crypto:null;if(typeof t?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be define\
d");if(e>65536)throw new RangeError(`"bytesLength" expected <= 65536, got ${e}`);return t.getRandomValues(new Uint8Array(e))}var Cl=e=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,e])});function Cf(e,t,n){return e&t^~e&n}function Pf(e,t,n){return e&t^e&n^t&n}var $r=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(t,n,o,r){
this.blockLen=t,this.outputLen=n,this.padOffset=o,this.isLE=r,this.buffer=new Uint8Array(t),this.view=Ds(this.buffer)}update(t){kl(this),dn(t);let{view:n,buffer:o,blockLen:r}=this,s=t.length,i=!1;for(let l=0;l<
s;){let c=Math.min(r-this.pos,s-l);if(c===r){let a=Ds(t);for(;r<=s-l;l+=r)this.process(a,l);i=!0;continue}o.set(l===0&&c===s?t:t.subarray(l,l+c),this.pos),this.pos+=c,l+=c,this.pos===r&&(this.process(
n,0),this.pos=0,i=!0)}return this.length+=t.length,i&&this.roundClean(),this}digestInto(t){kl(this),Mf(t,this),this.finished=!0;let{buffer:n,view:o,blockLen:r,isLE:s}=this,{pos:i}=this;n[i++]=128,n.fill(
0,i),this.padOffset>r-i&&(this.process(o,0),n.fill(0)),_f(o,r-8,this.length*8,s),this.process(o,0),this.roundClean();let l=t===n?o:Ds(t),c=this.outputLen,a=c/4,u=this.get();if(c%4||a>u.length)throw new Error(
"invalid outputLen");for(let h=0;h<a;h++)l.setUint32(4*h,u[h],s)}digest(){let{buffer:t,outputLen:n}=this;this.digestInto(t);let o=t.slice(0,n);return this.destroy(),o}_cloneIntoMeta(t){let{buffer:n,length:o,
finished:r,destroyed:s,pos:i}=this;return t.destroyed=s,t.finished=r,t.length=o,t.pos=i,i&&t.buffer.set(n),t}clone(){return this._cloneInto()}},If=Uint32Array.from([1779033703,3144134277,1013904242,2773480762,
1359893119,2600822924,528734635,1541459225]);var Nf=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var B0=Uint32Array.from([1116352408,1899447441,3049323471,3921009573,961987163,1508970993,2453635748,2870763221,3624381080,310598401,607225278,1426881987,1925078388,2162078206,2614888103,3248222580,3835390401,
4022224774,264347078,604807628,770255983,1249150122,1555081692,1996064986,2554220882,2821834349,2952996808,3210313671,3336571891,3584528711,113926993,338241895,666307205,773529912,1294757372,1396182291,
1695183700,1986661051,2177026350,2456956037,2730485921,2820302411,3259730800,3345764771,3516065817,3600352804,4094571909,275423344,430227734,506948616,659060556,883997877,958139571,1322822218,1537002063,
1747873779,1955562222,2024104815,2227730452,2361852424,2428436474,2756734187,3204031479,3329325298]),Cn=new Uint32Array(64),Pl=class extends $r{A=0;B=0;C=0;D=0;E=0;F=0;G=0;H=0;constructor(t,n){super(64,
t,8,!1),this.A=n[0]|0,this.B=n[1]|0,this.C=n[2]|0,this.D=n[3]|0,this.E=n[4]|0,this.F=n[5]|0,this.G=n[6]|0,this.H=n[7]|0}get(){let{A:t,B:n,C:o,D:r,E:s,F:i,G:l,H:c}=this;return[t,n,o,r,s,i,l,c]}set(t,n,o,r,s,i,l,c){
this.A=t|0,this.B=n|0,this.C=o|0,this.D=r|0,this.E=s|0,this.F=i|0,this.G=l|0,this.H=c|0}_cloneInto(t){return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let h=0;h<
16;h++,n+=4)Cn[h]=t.getUint32(n,!1);for(let h=16;h<64;h++){let m=Cn[h-15],g=Cn[h-2],w=Xt(m,7)^Xt(m,18)^m>>>3,x=Xt(g,17)^Xt(g,19)^g>>>10;Cn[h]=x+Cn[h-7]+w+Cn[h-16]|0}let{A:o,B:r,C:s,D:i,E:l,F:c,G:a,H:u}=this;
for(let h=0;h<64;h++){let m=Xt(l,6)^Xt(l,11)^Xt(l,25),g=u+m+Cf(l,c,a)+B0[h]+Cn[h]|0,x=(Xt(o,2)^Xt(o,13)^Xt(o,22))+Pf(o,r,s)|0;u=a,a=c,c=l,l=i+g|0,i=s,s=r,r=o,o=g+x|0}o=o+this.A|0,r=r+this.B|0,s=s+this.
C|0,i=i+this.D|0,l=l+this.E|0,c=c+this.F|0,a=a+this.G|0,u=u+this.H|0,this.set(o,r,s,i,l,c,a,u)}roundClean(){Yo(Cn)}destroy(){this.destroyed=!0,this.set(0,0,0,0,0,0,0,0),Yo(this.buffer)}},Il=class extends Pl{constructor(){
super(32,If)}};var Hf=xf(["0x428a2f98d728ae22","0x7137449123ef65cd","0xb5c0fbcfec4d3b2f","0xe9b5dba58189dbbc","0x3956c25bf348b538","0x59f111f1b605d019","0x923f82a4af194f9b","0xab1c5ed5da6d8118","0xd807aa98a3030242",
"0x12835b0145706fbe","0x243185be4ee4b28c","0x550c7dc3d5ffb4e2","0x72be5d74f27b896f","0x80deb1fe3b1696b1","0x9bdc06a725c71235","0xc19bf174cf692694","0xe49b69c19ef14ad2","0xefbe4786384f25e3","0x0fc19dc6\
8b8cd5b5","0x240ca1cc77ac9c65","0x2de92c6f592b0275","0x4a7484aa6ea6e483","0x5cb0a9dcbd41fbd4","0x76f988da831153b5","0x983e5152ee66dfab","0xa831c66d2db43210","0xb00327c898fb213f","0xbf597fc7beef0ee4","\
0xc6e00bf33da88fc2","0xd5a79147930aa725","0x06ca6351e003826f","0x142929670a0e6e70","0x27b70a8546d22ffc","0x2e1b21385c26c926","0x4d2c6dfc5ac42aed","0x53380d139d95b3df","0x650a73548baf63de","0x766a0abb3\
c77b2a8","0x81c2c92e47edaee6","0x92722c851482353b","0xa2bfe8a14cf10364","0xa81a664bbc423001","0xc24b8b70d0f89791","0xc76c51a30654be30","0xd192e819d6ef5218","0xd69906245565a910","0xf40e35855771202a","0\
x106aa07032bbd1b8","0x19a4c116b8d2d0c8","0x1e376c085141ab53","0x2748774cdf8eeb99","0x34b0bcb5e19b48a8","0x391c0cb3c5c95a63","0x4ed8aa4ae3418acb","0x5b9cca4f7763e373","0x682e6ff3d6b2b8a3","0x748f82ee5d\
efb2fc","0x78a5636f43172f60","0x84c87814a1f0ab72","0x8cc702081a6439ec","0x90befffa23631e28","0xa4506cebde82bde9","0xbef9a3f7b2c67915","0xc67178f2e372532b","0xca273eceea26619c","0xd186b8c721c0c207","0x\
eada7dd6cde0eb1e","0xf57d4f7fee6ed178","0x06f067aa72176fba","0x0a637dc5a2c898a6","0x113f9804bef90dae","0x1b710b35131c471b","0x28db77f523047d84","0x32caab7b40c72493","0x3c9ebe0a15c9bebc","0x431d67c49c1\
00d4c","0x4cc5d4becb3e42b6","0x597f299cfc657e2a","0x5fcb6fab3ad6faec","0x6c44198c4a475817"].map(e=>BigInt(e))),A0=Hf[0],O0=Hf[1],Pn=new Uint32Array(80),In=new Uint32Array(80),Nl=class extends $r{Ah=0;Al=0;Bh=0;Bl=0;Ch=0;Cl=0;Dh=0;Dl=0;Eh=0;El=0;Fh=0;Fl=0;Gh=0;Gl=0;Hh=0;Hl=0;constructor(t,n){
super(128,t,16,!1),this.Ah=n[0]|0,this.Al=n[1]|0,this.Bh=n[2]|0,this.Bl=n[3]|0,this.Ch=n[4]|0,this.Cl=n[5]|0,this.Dh=n[6]|0,this.Dl=n[7]|0,this.Eh=n[8]|0,this.El=n[9]|0,this.Fh=n[10]|0,this.Fl=n[11]|0,
this.Gh=n[12]|0,this.Gl=n[13]|0,this.Hh=n[14]|0,this.Hl=n[15]|0}get(){let{Ah:t,Al:n,Bh:o,Bl:r,Ch:s,Cl:i,Dh:l,Dl:c,Eh:a,El:u,Fh:h,Fl:m,Gh:g,Gl:w,Hh:x,Hl:E}=this;return[t,n,o,r,s,i,l,c,a,u,h,m,g,w,x,E]}set(t,n,o,r,s,i,l,c,a,u,h,m,g,w,x,E){
this.Ah=t|0,this.Al=n|0,this.Bh=o|0,this.Bl=r|0,this.Ch=s|0,this.Cl=i|0,this.Dh=l|0,this.Dl=c|0,this.Eh=a|0,this.El=u|0,this.Fh=h|0,this.Fl=m|0,this.Gh=g|0,this.Gl=w|0,this.Hh=x|0,this.Hl=E|0}_cloneInto(t){
return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let S=0;S<16;S++,n+=4)Pn[S]=t.getUint32(n),In[S]=t.getUint32(n+=4);for(let S=16;S<80;S++){let B=Pn[S-15]|0,L=In[S-
15]|0,T=lo(B,L,1)^lo(B,L,8)^Ol(B,L,7),N=co(B,L,1)^co(B,L,8)^Rl(B,L,7),H=Pn[S-2]|0,F=In[S-2]|0,$=lo(H,F,19)^Hr(H,F,61)^Ol(H,F,6),C=co(H,F,19)^Dr(H,F,61)^Rl(H,F,6),U=Sf(N,C,In[S-7],In[S-16]),I=Tf(U,T,$,
Pn[S-7],Pn[S-16]);Pn[S]=I|0,In[S]=U|0}let{Ah:o,Al:r,Bh:s,Bl:i,Ch:l,Cl:c,Dh:a,Dl:u,Eh:h,El:m,Fh:g,Fl:w,Gh:x,Gl:E,Hh:R,Hl:v}=this;for(let S=0;S<80;S++){let B=lo(h,m,14)^lo(h,m,18)^Hr(h,m,41),L=co(h,m,14)^
co(h,m,18)^Dr(h,m,41),T=h&g^~h&x,N=m&w^~m&E,H=Bf(v,L,N,O0[S],In[S]),F=Af(H,R,B,T,A0[S],Pn[S]),$=H|0,C=lo(o,r,28)^Hr(o,r,34)^Hr(o,r,39),U=co(o,r,28)^Dr(o,r,34)^Dr(o,r,39),I=o&s^o&l^s&l,M=r&i^r&c^i&c;R=
x|0,v=E|0,x=g|0,E=w|0,g=h|0,w=m|0,{h,l:m}=pn(a|0,u|0,F|0,$|0),a=l|0,u=c|0,l=s|0,c=i|0,s=o|0,i=r|0;let k=vf($,U,M);o=Ef(k,F,C,I),r=k|0}({h:o,l:r}=pn(this.Ah|0,this.Al|0,o|0,r|0)),{h:s,l:i}=pn(this.Bh|0,
this.Bl|0,s|0,i|0),{h:l,l:c}=pn(this.Ch|0,this.Cl|0,l|0,c|0),{h:a,l:u}=pn(this.Dh|0,this.Dl|0,a|0,u|0),{h,l:m}=pn(this.Eh|0,this.El|0,h|0,m|0),{h:g,l:w}=pn(this.Fh|0,this.Fl|0,g|0,w|0),{h:x,l:E}=pn(this.
Gh|0,this.Gl|0,x|0,E|0),{h:R,l:v}=pn(this.Hh|0,this.Hl|0,R|0,v|0),this.set(o,r,s,i,l,c,a,u,h,m,g,w,x,E,R,v)}roundClean(){Yo(Pn,In)}destroy(){this.destroyed=!0,Yo(this.buffer),this.set(0,0,0,0,0,0,0,0,
0,0,0,0,0,0,0,0)}},Hl=class extends Nl{constructor(){super(64,Nf)}};var Us=Ll(()=>new Il,Cl(1));var zr=Ll(()=>new Hl,Cl(3));function zs(e,t,n=()=>{}){if(!Array.isArray(e))throw new TypeError(`"${t}" expected array, got type=${typeof e}`);for(let o=0;o<e.length;o++)n(e[o],`${t}[${o}]`);return e}var At=(e,t,n)=>dn(e,t,n),Dl=Fr;function Nn(e,t="object"){if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(t==="object"?"expected valid options object":`"${t}" expected object, got type=${typeof e}`);return e}function ao(e,t){
if(typeof e!="function")throw new TypeError(`"${t}" is invalid: expected function, got ${typeof e}`);return e}var Ff=Zo,Fl=(...e)=>Ur(...e),Uf=e=>Qo(e),jr=Hs,Ul=e=>Lf(e),$s=BigInt(0),Df=BigInt(1),R0=e=>e?
`"${e}" `:"";function wn(e,t=""){if(typeof e!="boolean")throw new TypeError(R0(t)+"expected boolean, got type="+typeof e);return e}function M0(e){if(typeof e=="bigint"){if(!Hn(e))throw new RangeError(
"positive bigint expected, got "+e)}else Dl(e);return e}function Jo(e,t=""){if(typeof e!="number"){let n=t&&`"${t}" `;throw new TypeError(n+"expected number, got type="+typeof e)}if(!Number.isSafeInteger(
e)){let n=t&&`"${t}" `;throw new RangeError(n+"expected safe integer, got "+e)}}function $f(e){if(typeof e!="string")throw new TypeError("hex string expected, got "+typeof e);return e===""?$s:BigInt("0x"+e)}function js(e){return $f(Zo(e))}function xn(e){return $f(Zo(Vr(dn(e)).reverse()))}
function fo(e,t){if(Fr(t),t===0)throw new Error("zero output length is invalid");e=M0(e);let n=t*2,o=e.toString(16);if(o.length>n)throw new RangeError("number is too large");return Qo(o.padStart(n,"0"))}
function zf(e,t){return fo(e,t).reverse()}function Vr(e){return Uint8Array.from(At(e))}function Hn(e){return typeof e=="bigint"&&$s<=e}function $l(e,t,n){return Hn(e)&&Hn(t)&&Hn(n)&&t<=e&&e<n}function zl(e,t,n,o){if(!$l(t,n,o))throw new RangeError("expected valid "+e+": "+n+" <= n < "+o+
", got "+t)}function jl(e){if(e<$s)throw new Error("expected non-negative bigint, got "+e);return e===$s?0:e.toString(2).length}var jf=e=>(Jo(e,"n"),(Df<<BigInt(e))-Df);function Dn(e,t={},n={},o="object"){Nn(e,o),Nn(t,"fields"),Nn(n,"optFields");function r(i,l,c){let a=o==="object"?`param "${String(i)}"`:`"${o}.${String(i)}"`,u=e[i];if(!Object.hasOwn(e,i)&&(c?u!==void 0:
l!=="function"))throw new TypeError(`${a} is invalid: expected own property`);if(c&&u===void 0)return;let h=typeof u;if(h!==l||u===null)throw new TypeError(`${a} is invalid: expected ${l}, got ${h}`)}
let s=(i,l)=>Object.entries(i).forEach(([c,a])=>r(c,a,l));s(t,!1),s(n,!0)}var st=BigInt(0),Me=BigInt(1),uo=BigInt(2),Kf=BigInt(3),Vl=BigInt(4),Wf=BigInt(5),k0=BigInt(7),Gf=BigInt(8),L0=BigInt(9),C0=BigInt(15),Yf=BigInt(16),P0=BigInt("0x10000000000000000");function je(e,t){if(t<=
st)throw new Error("mod: expected positive modulus, got "+t);let n=e%t;return n>=st?n:t+n}function I0(e,t,n){if(n<=Me)throw new Error("pow: expected modulus > 1, got "+n);if(typeof t!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof t);if(t<st)throw new Error("invalid exponent, negatives unsupported");if(t===st)return Me;if(t===Me)return e;let o=e%n;if(o<st&&(o+=n),t<P0){let l=Me;for(;t>
st;)t&Me&&(l=l*o%n),o=o*o%n,t>>=Me;return l}let r=[];for(;t>st;)r.push(Number(t&C0)),t>>=Vl;let s=new Array(16);s[0]=Me,s[1]=o;for(let l=2;l<16;l++)s[l]=s[l-1]*o%n;let i=s[r[r.length-1]];for(let l=r.length-
2;l>=0;l--){i=i*i%n,i=i*i%n,i=i*i%n,i=i*i%n;let c=r[l];c!==0&&(i=i*s[c]%n)}return i}function en(e,t,n){if(n<=Me)throw new Error("pow2: expected modulus > 1, got "+n);if(t<st)throw new Error("pow2: exp\
ected non-negative exponent, got "+t);let o=e;for(;t-- >st;)o*=o,o%=n;return o}function Vf(e,t){if(e===st)throw new Error("invert: expected non-zero number");if(t<=Me)throw new Error("invert: expected\
 modulus > 1, got "+t);let n=je(e,t),o=t,r=st,s=Me;for(;n!==st;){let l=o/n,c=o-n*l,a=r-s*l;o=n,n=c,r=s,s=a}if(o!==Me)throw new Error("invert: does not exist");return je(r,t)}function ql(e,t,n){let o=e;if(!o.eql(o.sqr(t),n))throw new Error("Cannot find square root")}function Kl(e,t){if((e&Me)===st)throw new Error(t+": expected odd modulus, got "+e)}function Zf(e,t){let n=e,
o=(n.ORDER+Me)/Vl,r=n.pow(t,o);return ql(n,r,t),r}function N0(e,t){let n=e,o=(n.ORDER-Wf)/Gf,r=n.mul(t,uo),s=n.pow(r,o),i=n.mul(t,s),l=n.mul(n.mul(i,uo),s),c=n.mul(i,n.sub(l,n.ONE));return ql(n,c,t),c}
function H0(e){let t=Ks(e),n=Qf(e),o=n(t,t.neg(t.ONE)),r=n(t,o),s=n(t,t.neg(o)),i=(e+k0)/Yf;return((l,c)=>{let a=l,u=a.pow(c,i),h=a.mul(u,o),m=a.mul(u,r),g=a.mul(u,s),w=a.eql(a.sqr(h),c),x=a.eql(a.sqr(
m),c);u=a.cmov(u,h,w),h=a.cmov(g,m,x);let E=a.eql(a.sqr(h),c),R=a.cmov(u,h,E);return ql(a,R,c),R})}function Qf(e){if(e<Kf)throw new Error("sqrt is not defined for small field");Kl(e,"tonelliShanks");let t=e-
Me,n=0;for(;t%uo===st;)t/=uo,n++;let o=uo,r=Ks(e);for(;qr(r,o)===1;)if(o++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(n===1)return Zf;let s=r.pow(o,t),i=(t+Me)/uo;return function(c,a){
let u=c;if(u.is0(a))return a;if(qr(u,a)!==1)throw new Error("Cannot find square root");let h=n,m=u.mul(u.ONE,s),g=u.pow(a,t),w=u.pow(a,i);for(;!u.eql(g,u.ONE);){if(u.is0(g))throw new Error("Cannot fin\
d square root: probably non-prime P");let x=1,E=u.sqr(g);for(;!u.eql(E,u.ONE);)if(x++,E=u.sqr(E),x===h)throw new Error("Cannot find square root");let R=Me<<BigInt(h-x-1),v=u.pow(m,R);h=x,m=u.sqr(v),g=
u.mul(g,m),w=u.mul(w,v)}return w}}function D0(e){return Kl(e,"Fp.sqrt"),e%Vl===Kf?Zf:e%Gf===Wf?N0:e%Yf===L0?H0(e):Qf(e)}var Jf=(e,t)=>(je(e,t)&Me)===Me,F0=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Xo(e){if(Nn(e,"field"),typeof e.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof e.
ORDER);Jo(e.BYTES,"BYTES"),Jo(e.BITS,"BITS");for(let t of F0)ao(e[t],"field."+t);if(e.BYTES<1||e.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(e.ORDER<=Me)throw new Error("invali\
d field: expected ORDER > 1, got "+e.ORDER);return e}function qs(e,t,n=!1){Xo(e),zs(t,"nums"),wn(n,"passZero");let o=e,r=new Array(t.length).fill(n?o.ZERO:void 0),s=t.reduce((l,c,a)=>o.is0(c)?l:(r[a]=l,o.mul(l,c)),o.ONE),i=o.inv(s);return t.reduceRight(
(l,c,a)=>o.is0(c)?l:(r[a]=o.mul(l,r[a]),o.mul(l,c)),i),r}function qr(e,t){Xo(e);let n=e;Kl(n.ORDER,"FpLegendre");let o=(n.ORDER-Me)/uo,r=n.pow(t,o),s=n.eql(r,n.ONE),i=n.eql(r,n.ZERO),l=n.eql(r,n.neg(n.ONE));if(!s&&!i&&!l)throw new Error("invalid Legendre sy\
mbol result");return s?1:i?0:-1}function U0(e,t){if(t!==void 0&&Dl(t),e<=st)throw new Error("invalid n length: expected positive n, got "+e);if(t!==void 0&&t<1)throw new Error("invalid n length: expected positive bit length, got "+t);
let n=jl(e);if(t!==void 0&&t<n)throw new Error(`invalid n length: expected nBitLength (${t}) >= bitLen(n) (${n})`);let o=t!==void 0?t:n,r=Math.ceil(o/8);return{nBitLength:o,nByteLength:r}}var qf=new WeakMap,
Vs=class{ORDER;BITS;BYTES;isLE;ZERO=st;ONE=Me;_lengths;_mod;constructor(t,n={}){if(t<=Me)throw new Error("invalid field: expected ORDER > 1, got "+t);let o;this.isLE=!1,n!=null&&typeof n=="object"&&(typeof n.
BITS=="number"&&(o=n.BITS),typeof n.sqrt=="function"&&Object.defineProperty(this,"sqrt",{value:n.sqrt,enumerable:!0}),typeof n.isLE=="boolean"&&(this.isLE=n.isLE),n.allowedLengths&&(this._lengths=Object.
freeze(n.allowedLengths.slice())),typeof n.modFromBytes=="boolean"&&(this._mod=n.modFromBytes));let{nBitLength:r,nByteLength:s}=U0(t,o);if(s>2048)throw new Error("invalid field: expected ORDER of <= 2\
048 bytes");this.ORDER=t,this.BITS=r,this.BYTES=s,Object.freeze(this)}create(t){return je(t,this.ORDER)}isValid(t){if(typeof t!="bigint")throw new TypeError("invalid field element: expected bigint, go\
t "+typeof t);return st<=t&&t<this.ORDER}is0(t){return t===st}isValidNot0(t){return!this.is0(t)&&this.isValid(t)}isOdd(t){return(t&Me)===Me}neg(t){return je(-t,this.ORDER)}eql(t,n){return t===n}sqr(t){
return je(t*t,this.ORDER)}add(t,n){return je(t+n,this.ORDER)}sub(t,n){return je(t-n,this.ORDER)}mul(t,n){return je(t*n,this.ORDER)}pow(t,n){return I0(t,n,this.ORDER)}div(t,n){return je(t*Vf(n,this.ORDER),
this.ORDER)}sqrN(t){return t*t}addN(t,n){return t+n}subN(t,n){return t-n}mulN(t,n){return t*n}inv(t){return Vf(t,this.ORDER)}sqrt(t){let n=qf.get(this);return n||qf.set(this,n=D0(this.ORDER)),n(this,t)}toBytes(t){
return this.isLE?zf(t,this.BYTES):fo(t,this.BYTES)}fromBytes(t,n=!1){At(t);let{_lengths:o,BYTES:r,isLE:s,ORDER:i,_mod:l}=this;if(o){if(t.length<1||!o.includes(t.length)||t.length>r)throw new Error("Fi\
eld.fromBytes: expected "+o+" bytes, got "+t.length);let a=new Uint8Array(r);a.set(t,s?0:a.length-t.length),t=a}if(t.length!==r)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+t.length);
let c=s?xn(t):js(t);if(l&&(c=je(c,i)),!n&&!this.isValid(c))throw new Error("invalid field element: outside of range 0..ORDER");return c}invertBatch(t){return qs(this,t,!0)}cmov(t,n,o){return wn(o,"con\
dition"),o?n:t}};function Ks(e,t={}){return Object.freeze(Vs.prototype),new Vs(e,t)}var Yl=BigInt(0),Kr=BigInt(1),$0=BigInt(4),Wl=16,Xf=128,z0=5,eu=2**31;function Wr(e){let t=e;if(typeof t!="function")throw new TypeError('"Point" expected constructor, got type='+typeof e);ao(t.fromAffine,
"Point.fromAffine"),ao(t.fromBytes,"Point.fromBytes"),ao(t.fromHex,"Point.fromHex"),Nn(t.BASE,"Point.BASE"),Nn(t.ZERO,"Point.ZERO"),Xo(t.Fp),Xo(t.Fn)}function nu(e,t){Wr(e),ou(t,e);let n=qs(e.Fp,t.map(
o=>o.Z));return t.map((o,r)=>e.fromAffine(o.toAffine(n[r])))}function j0(e,t,n=1){if(!Number.isSafeInteger(e)||e<n||e>t)throw new Error("invalid window size, expected ["+n+".."+t+"], got W="+e)}function V0(e,t){
let n=e*(4*t+128);if(n>eu)throw new Error("invalid window size: table would need ~"+Math.ceil(n/2**20)+" MiB, max "+eu/2**20+" MiB")}function q0(e,t){if(e!==void 0){ao(e,"randomBytes");try{let n=e(t);
if(!jr(n)||n.length!==t)return}catch{return}return e}}function ou(e,t){zs(e,"points"),e.forEach((n,o)=>{if(!(n instanceof t))throw new Error("invalid point at index "+o)})}function K0(e,t,n){if(!Array.
isArray(e))throw new Error("array of scalars expected");e.forEach((o,r)=>{if(!(n===void 0?t.isValid(o):Hn(o)&&o<n))throw new Error("invalid scalar at index "+r)})}var ru=new WeakMap;function Gl(e){return ru.
get(e)||1}function W0(e,t){let n=e.double(),o=[e];for(let r=1;r<t;r++)o.push(o[r-1].add(n));return o}function G0(e,t){let n=2**t,o=n/2,r=BigInt(n-1),s=[];for(;e>Yl;){let i=0;e&Kr&&(i=Number(e&r),i>=o&&
(i-=n),e-=BigInt(i)),s.push(i),e>>=Kr}return s}function Y0(e,t,n){let o=2**t,r=o/2,s=BigInt(o-1),i=BigInt(t),l=[];for(let c=0;c<n;c++){let a=Number(e&s);e>>=i,a>r&&(a-=o,e+=Kr),l.push(a)}if(e!==Yl)throw new Error(
"invalid wnaf");return l}function Z0(e,t,n){let o=0;for(let s of n)o=Math.max(o,s.length);let r=e;for(let s=o-1;s>=0;s--){s!==o-1&&(r=r.double());for(let i=0;i<n.length;i++){let l=n[i][s];if(l){let c=t[i][Math.
abs(l)-1>>1];r=r.add(l<0?c.negate():c)}}}return r}var Ws=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(t,n){Wr(t),this.randomBytes=q0(n,Wl),this.Point=
t,this.BASE=t.BASE,this.ZERO=t.ZERO,this.bits=t.Fn.BITS}buildWnafTable(t,n,o){let r=Math.ceil(o/n)+1,s=2**(n-1),i=[],l=t;for(let c=0;c<r;c++){let a=l;for(let u=0;u<s;u++)i.push(a),a=a.add(l);l=i[i.length-
1].double()}return{W:n,bits:o,windows:r,comp:i}}wnafCachedCT(t,n){let{W:o,windows:r,comp:s}=t,i=2**(o-1),l=Y0(n,o,r),c=this.ZERO,a=this.BASE;for(let u=0;u<r;u++){let h=l[u],m=u*i,g=Math.abs(h)-1,w=s[m];
for(let E=1;E<i;E++)w=E===g?s[m+E]:w;let x=w.negate();h===0?a=a.add(s[m]):c=c.add(h<0?x:w)}return{p:c,f:a}}getWnafPrecomputes(t,n,o,r){let s=this.wnafPrecomputes.get(n),i=s?.find(l=>l.W===t&&l.bits===
o);return i||(i=this.buildWnafTable(n,t,o),typeof r=="function"&&(i={...i,comp:r(i.comp)}),s||(s=[],this.wnafPrecomputes.set(n,s)),s.push(i)),i}assertPoint(t){if(!(t instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof t)}validateMulInput(t,n){if(this.assertPoint(t),!$l(n,Kr,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(t,n,o,r){let s=Gl(t);return s===
1?this.fixedWindowCT(t,n,o):this.wnafCachedCT(this.getWnafPrecomputes(s,t,o,r),n)}mulCT(t,n,o){return this.validateMulInput(t,n),this.runCT(t,n,this.bits,o)}mulCTBlinded(t,n,o){if(this.validateMulInput(
t,n),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let r=this.Point.Fn.BITS+Xf,s=this.randomBytes(Wl);if(!jr(s)||s.length!==Wl)throw new Error("randomBytes r\
eturned invalid byte array");s[0]=s[0]&63|128;let i=n+js(s)*this.Point.Fn.ORDER;return this.runCT(t,i,r,o)}fixedWindowCT(t,n,o){let r=z0,s=1<<r,i=jf(r),l=new Array(s);l[0]=this.ZERO;for(let u=1;u<s;u++)
l[u]=l[u-1].add(t);let c=Math.ceil(o/r),a=this.ZERO;for(let u=c-1;u>=0;u--){if(u!==c-1)for(let g=0;g<r;g++)a=a.double();let h=Number(n>>BigInt(u*r)&i),m=l[0];for(let g=1;g<s;g++)m=g===h?l[g]:m;a=a.add(
m)}return{p:a,f:a}}shouldBlind(t,n){return this.randomBytes===void 0?!1:n===Kr?!0:t!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(t,n,o,r){return this.shouldBlind(t,o)?this.mulCTBlinded(t,n,r):this.mulCT(t,n,r)}mulUnsafe(t,n,o){if(this.assertPoint(t),!Hn(n))throw new Error("invalid scalar");
let r=Gl(t);if(r===1||n>=this.Point.Fn.ORDER)return Q0(this.Point,[t],[n],!0);let s=this.getWnafPrecomputes(r,t,this.bits,o);return this.wnafCachedCT(s,n).p}setWindowSize(t,n){this.assertPoint(t),j0(n,
this.bits);let o=Math.ceil((this.bits+Xf)/n)+1;V0(o*2**(n-1),this.Point.Fp.BYTES),ru.set(t,n),this.wnafPrecomputes.delete(t)}hasWindowSize(t){return Gl(t)!==1}};function Q0(e,t,n,o=!1){if(Wr(e),ou(t,e),
wn(o,"allowOversized"),K0(n,e.Fn,o?e.Fn.ORDER**$0:void 0),t.length!==n.length)throw new Error("arrays of points and scalars must have equal length");let r=t.map(i=>W0(i,4)),s=n.map(i=>G0(i,4));return Z0(
e.ZERO,r,s)}function tu(e,t,n){if(t){if(t.ORDER!==e)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Xo(t),t}else return Ks(e,{isLE:n})}function su(e,t,n={},o){if(e!=="weierstrass"&&e!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(o===void 0&&(o=e==="edwards"),!t||typeof t!="object")throw new Error(`expected valid ${e} CURVE object`);Dn(n);for(let c of[
"p","n","h"]){let a=t[c];if(!(Hn(a)&&a!==Yl))throw new Error(`CURVE.${c} must be positive bigint`)}let r=tu(t.p,n.Fp,o),s=tu(t.n,n.Fn,o),l=["Gx","Gy","a",e==="weierstrass"?"b":"d"];for(let c of l)if(!r.
isValid(t[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return t=Object.freeze(Object.assign({},t)),{CURVE:t,Fp:r,Fn:s}}function iu(e,t){return function(o){let r=e(o);return{
secretKey:r,publicKey:t(r)}}}var Gs=BigInt(0),Ys=BigInt(1),Zs=BigInt(2),J0=BigInt(4),lu=BigInt(8);function X0(e,t,n,o){let r=e.sqr(n),s=e.sqr(o),i=e.add(e.mul(t.a,r),s),l=e.add(e.ONE,e.mul(t.d,e.mul(r,s)));return e.eql(i,l)}function cu(e,t={}){
Dn(t,{},{},"extraOpts");let n=t,o=su("edwards",e,n,n.FpFnLE),{Fp:r,Fn:s}=o,i=o.CURVE,{h:l}=i;if(qr(r,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
if(qr(r,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Dn(n,{},{uvRatio:"function",randomBytes:"function"});let c=n.randomBytes===void 0?Ul:n.randomBytes,
a=Zs<<BigInt(r.BYTES*8)-Ys;function u(v){if(!r.isOdd)throw new Error("Field does not have .isOdd()");return r.isOdd(v)}let h=n.uvRatio===void 0?(v,S)=>{try{return{isValid:!0,value:r.sqrt(r.div(v,S))}}catch{
return{isValid:!1,value:Gs}}}:n.uvRatio;if(!X0(r,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let m=r.eql(i.a,r.neg(r.ONE))?v=>r.neg(v):r.eql(i.a,r.ONE)?v=>v:v=>r.mul(i.a,v);function g(v,S,B=!1){
let L=B?Ys:Gs;return zl("coordinate "+v,S,L,a),S}function w(v){if(!(v instanceof x))throw new Error("EdwardsPoint expected")}class x{static BASE=new x(i.Gx,i.Gy,r.ONE,r.mul(i.Gx,i.Gy));static ZERO=new x(
r.ZERO,r.ONE,r.ONE,r.ZERO);static Fp=r;static Fn=s;X;Y;Z;T;constructor(S,B,L,T){this.X=g("x",S),this.Y=g("y",B),this.Z=g("z",L,!0),this.T=g("t",T),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof x)throw new Error("extended point not allowed");let{x:B,y:L}=S||{};return g("x",B),g("y",L),new x(B,L,r.ONE,r.mul(B,L))}static fromBytes(S,B=!1){let L=r.BYTES,{a:T,d:N}=i;S=Vr(At(S,L,"\
point")),wn(B,"zip215");let H=Vr(S),F=S[L-1];H[L-1]=F&-129;let $=xn(H),C=B?a:r.ORDER;zl("point.y",$,Gs,C);let U=r.sqr($),I=r.sub(U,r.ONE),M=r.sub(r.mulN(N,U),T),{isValid:k,value:j}=h(I,M);if(!k)throw new Error(
"bad point: invalid y coordinate");let V=u(j),ie=(F&128)!==0;if(!B&&r.is0(j)&&ie)throw new Error("bad point: x=0 and x_0=1");return ie!==V&&(j=r.neg(j)),x.fromAffine({x:j,y:$})}static fromHex(S,B=!1){
return x.fromBytes(Uf(S),B)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,B=!0){return R.setWindowSize(this,S),B||this.multiply(Zs),this}assertValidity(){let S=this,
{a:B,d:L}=i;if(S.is0())throw new Error("bad point: ZERO");let{X:T,Y:N,Z:H,T:F}=S,$=r.sqr(T),C=r.sqr(N),U=r.sqr(H),I=r.sqr(U),M=r.mul($,B),k=r.mul(r.add(M,C),U),j=r.add(I,r.mul(L,r.mul($,C)));if(!r.eql(
k,j))throw new Error("bad point: equation left != right (1)");let V=r.mul(T,N),ie=r.mul(H,F);if(!r.eql(V,ie))throw new Error("bad point: equation left != right (2)")}equals(S){w(S);let{X:B,Y:L,Z:T}=this,
{X:N,Y:H,Z:F}=S,$=r.mul(B,F),C=r.mul(N,T),U=r.mul(L,F),I=r.mul(H,T);return r.eql($,C)&&r.eql(U,I)}is0(){return this.equals(x.ZERO)}negate(){return new x(r.neg(this.X),this.Y,this.Z,r.neg(this.T))}double(){
let{X:S,Y:B,Z:L}=this,T=r.sqr(S),N=r.sqr(B),H=r.mul(r.sqr(L),Zs),F=m(T),$=r.addN(S,B),C=r.sub(r.subN(r.sqr($),T),N),U=r.addN(F,N),I=r.subN(U,H),M=r.subN(F,N),k=r.mul(C,I),j=r.mul(U,M),V=r.mul(C,M),ie=r.
mul(I,U);return new x(k,j,ie,V)}add(S){w(S);let{d:B}=i,{X:L,Y:T,Z:N,T:H}=this,{X:F,Y:$,Z:C,T:U}=S,I=r.mul(L,F),M=r.mul(T,$),k=r.mul(r.mulN(H,B),U),j=r.mul(N,C),V=r.sub(r.subN(r.mulN(r.addN(L,T),r.addN(
F,$)),I),M),ie=r.subN(j,k),te=r.addN(j,k),X=r.sub(M,m(I)),se=r.mul(V,ie),Q=r.mul(te,X),G=r.mul(V,X),pe=r.mul(ie,te);return new x(se,Q,pe,G)}subtract(S){return w(S),this.add(S.negate())}multiply(S){if(!s.
isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:B,f:L}=R.mulSecret(this,S,l,E);return E([B,L])[0]}multiplyUnsafe(S){if(!s.isValid(S))throw new RangeError("inval\
id scalar: expected 0 <= sc < curve.n");return S===Gs?x.ZERO:this.is0()||S===Ys?this:R.mulUnsafe(this,S,E)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return R.mulUnsafe(this,i.n).
is0()}toAffine(S){let B=this,L=S;if(L!=null&&typeof L!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof L);let{X:T,Y:N,Z:H}=B,F=B.is0();L==null&&(L=F?r.create(lu):r.inv(H));
let $=r.mul(T,L),C=r.mul(N,L),U=r.mul(H,L);if(F)return{x:r.ZERO,y:r.ONE};if(!r.eql(U,r.ONE))throw new Error("invZ was invalid");return{x:$,y:C}}clearCofactor(){return l===Ys?this:l===Zs?this.double():
l===J0?this.double().double():l===lu?this.double().double().double():this.multiplyUnsafe(l)}toBytes(){let{x:S,y:B}=this.toAffine(),L=r.toBytes(B);return L[L.length-1]|=u(S)?128:0,L}toHex(){return Ff(this.
toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let E=v=>nu(x,v),R=new Ws(x,c);return R.bits>=6&&x.BASE.precompute(6),Object.freeze(x.prototype),Object.freeze(x),x}function au(e,t,n={}){if(Wr(e),typeof t!="function")throw new Error('"hash" function param is required');let o=t,r=n;Dn(r,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let{prehash:s}=r,{BASE:i,Fp:l,Fn:c}=e,a=o.outputLen,u=2*l.BYTES;if(a!==void 0&&(Jo(a,"hash.outp\
utLen"),a!==u))throw new Error(`hash.outputLen must be ${u}, got ${a}`);let h=r.randomBytes===void 0?Ul:r.randomBytes,m=r.toMontgomery,g=r.toMontgomerySecret,w=r.adjustScalarBytes===void 0?M=>M:r.adjustScalarBytes,
x=r.domain===void 0?(M,k,j)=>{if(wn(j,"phflag"),k.length||j)throw new Error("Contexts/pre-hash are not supported");return M}:r.domain;function E(M){return c.create(xn(M))}function R(M){let k=F.secretKey;
At(M,F.secretKey,"secretKey");let j=At(o(M),2*k,"hashedSecretKey"),V=w(j.slice(0,k)),ie=j.slice(k,2*k),te=E(V);return{head:V,prefix:ie,scalar:te}}function v(M){let{head:k,prefix:j,scalar:V}=R(M),ie=i.
multiply(V),te=ie.toBytes();return{head:k,prefix:j,scalar:V,point:ie,pointBytes:te}}function S(M){return v(M).pointBytes}function B(M=Uint8Array.of(),...k){let j=Fl(...k);return E(o(x(j,At(M,void 0,"c\
ontext"),!!s)))}function L(M,k,j={}){Dn(j,{},{},"options"),M=Vr(At(M,void 0,"message")),s&&(M=s(M));let{prefix:V,scalar:ie,pointBytes:te}=v(k),X=B(j.context,V,M),se=i.multiply(X).toBytes(),Q=B(j.context,
se,te,M),G=c.create(X+Q*ie);if(!c.isValid(G))throw new Error("sign failed: invalid s");let pe=Fl(se,c.toBytes(G));return At(pe,F.signature,"result")}let T={zip215:r.zip215};function N(M,k,j,V=T){Dn(V);
let{context:ie}=V,te=V.zip215===void 0?!!T.zip215:V.zip215,X=F.signature;M=At(M,X,"signature"),k=At(k,void 0,"message"),j=At(j,F.publicKey,"publicKey"),te!==void 0&&wn(te,"zip215"),s&&(k=s(k));let se=X/
2,Q=M.subarray(0,se),G=xn(M.subarray(se,X)),pe,Ue,de;try{pe=e.fromBytes(j,te),Ue=e.fromBytes(Q,te),de=i.multiplyUnsafe(G)}catch{return!1}if(!te&&pe.isSmallOrder())return!1;let oe=B(ie,Q,j,k);return Ue.
add(pe.multiplyUnsafe(oe)).subtract(de).clearCofactor().is0()}let H=l.BYTES,F={secretKey:H,publicKey:H,signature:2*H,seed:H};function $(M){return M=M===void 0?h(F.seed):M,At(M,F.seed,"seed")}function C(M){
return jr(M)&&M.length===F.secretKey}function U(M,k){try{return!!e.fromBytes(M,k===void 0?T.zip215:k)}catch{return!1}}let I={getExtendedPublicKey:v,randomSecretKey:$,isValidSecretKey:C,isValidPublicKey:U,
toMontgomery(M){if(m===void 0)throw new Error("Montgomery conversion is not supported for this curve");return m(e.fromBytes(M))},toMontgomerySecret(M){if(g===void 0)throw new Error("Montgomery convers\
ion is not supported for this curve");return g(M)}};return Object.freeze(F),Object.freeze(I),Object.freeze({keygen:iu($,S),getPublicKey:S,sign:L,verify:N,utils:I,Point:e,lengths:F})}var Zl=BigInt(1),fu=BigInt(2);var em=BigInt(5),tm=BigInt(8),Ql=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),nm={p:Ql,n:BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:tm,
a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6d\
c5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function om(e){let t=BigInt(10),n=BigInt(20),o=BigInt(40),r=BigInt(80),s=Ql,l=e*e%
s*e%s,c=en(l,fu,s)*l%s,a=en(c,Zl,s)*e%s,u=en(a,em,s)*a%s,h=en(u,t,s)*u%s,m=en(h,n,s)*h%s,g=en(m,o,s)*m%s,w=en(g,r,s)*g%s,x=en(w,r,s)*g%s,E=en(x,t,s)*u%s;return{pow_p_5_8:en(E,fu,s)*e%s,b2:l}}function pu(e){
return e[0]&=248,e[31]&=127,e[31]|=64,e}var uu=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function rm(e,t){let n=Ql,o=je(t*t*t,n),r=je(o*o*t,n),s=om(e*r).pow_p_5_8,
i=je(e*o*s,n),l=je(t*i*i,n),c=i,a=je(i*uu,n),u=l===e,h=l===je(-e,n),m=l===je(-e*uu,n);return u&&(i=c),(h||m)&&(i=a),Jf(i,n)&&(i=je(-i,n)),{isValid:u||h,value:i}}var Jl=cu(nm,{uvRatio:rm}),hu=Jl.Fp;function sm(e){
let{y:t}=e;return hu.toBytes(hu.div(Zl+t,Zl-t))}function im(e){let t=Jl.Fp.BYTES;return dn(e,t),pu(zr(e.subarray(0,t))).subarray(0,t)}function lm(e){return au(Jl,zr,Object.assign({adjustScalarBytes:pu,toMontgomery:sm,toMontgomerySecret:im,zip215:!0},e))}var du=lm({});var He=class extends Error{},er=class extends He{constructor(t){super(`it is of a version that this release cannot read, or is damaged: ${t}`)}},tr=class extends He{};function A(e,t){if(!e)throw new He(
t)}var De=Zo,it=Ur;function re(e,t){return e.length===t.length&&e.every((n,o)=>n===t[o])}function nr(e){return/^[A-Za-z0-9._-]{1,249}$/.test(e)&&e!=="."&&e!==".."}var Lt=e=>Uint8Array.of(e),tn=e=>Uint8Array.
of(e>>>8,e),jt=e=>Uint8Array.of(e>>>24,e>>>16,e>>>8,e);function ho(e){let t=Fs(e);return it(tn(t.length),t)}var cm=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),we=class e{constructor(t){this.input=
t;this.view=new DataView(t.buffer,t.byteOffset,t.length)}input;position=0;view;static whole(t,n){let o=new e(t);try{let r=n(o);return A(o.isAtEnd(),"there are bytes left over"),r}catch(r){throw r instanceof
He&&!(r instanceof er)?new er(r.message):r}}isAtEnd(){return this.position===this.input.length}since(t){return this.input.subarray(t,this.position)}skip(t){return A(t<=this.input.length-this.position,
"it ends too soon"),this.position+=t,this.position-t}take(t){return this.since(this.skip(t))}u8(){return this.view.getUint8(this.skip(1))}u16(){return this.view.getUint16(this.skip(2))}u32(){let t=this.
view.getUint32(this.skip(4));return A(t<2**31,"a u32 is out of range"),t}u64(t=62n){let n=this.view.getBigUint64(this.skip(8));return A(n<1n<<t,"a u64 is out of range"),n}bool(){let t=this.u8();return A(
t<=1,"a bool is neither 0 nor 1"),t===1}hash(){return this.take(32)}key(){return this.take(32)}sig(){return this.take(64)}bytes(){return this.take(this.u32())}text(t=this.u16()){let n=this.take(t);try{
return cm.decode(n)}catch{throw new He("a text is not UTF-8")}}name(t=this.u16()){let n=this.text(t);return A(nr(n),"a name has characters or a length that names may not have"),n}times(t,n){let o=[];for(;o.
length<t;)o.push(n(this));return o}list(t,n,o){let r=this.u32();return A(t<=r&&r<=n,`a list has ${r} items, and may have ${t} to ${n}`),this.times(r,o)}option(t){return this.bool()?t(this):void 0}};var Xl=du.Point,mu=Xl.Fn.ORDER,am=256,fm=16384,um=16,or=new Map;function hm(e){try{let t=Xl.fromBytes(e,!1);return!t.is0()&&t.isTorsionFree()?t:void 0}catch{return}}function pm(e){let t=De(e),n=or.get(
t)??{point:hm(e),uses:0};return or.delete(t),or.set(t,n),or.size>am&&or.delete(or.keys().next().value),++n.uses===um&&n.point?.precompute(6),n.point}var Qs=new Set,dm;function Ct(e,t,n){if(e.length!==32||n.length!==64)return!1;let o=zr(it(n.subarray(0,32),e,t)),r=De(it(o,n.subarray(32)));return Qs.has(r)?!0:dm?.(e,t,n)??mm(e,xn(o)%mu,n)?(Qs.size===fm&&Qs.clear(),Qs.
add(r),!0):!1}function mm(e,t,n){let o=n.subarray(0,32),r=xn(n.subarray(32)),s=pm(e);if(!s||r>=mu)return!1;let i=Xl.BASE.multiplyUnsafe(r).subtract(s.multiplyUnsafe(t));return!i.is0()&&re(i.toBytes(),
o)}function Vt(e,t,...n){return it(ho("tallystick/1/ed25519/"+e),t,...n)}var dt={leaf:0,node:1,header:2,slice:3,chainStart:4,roster:5,checkpoint:8,motion:10,messageKey:15};function mt(e,...t){let n=Us.create().update(Lt(e));for(let o of t)n.update(o);return n.digest()}var _t=(...e)=>mt(
dt.leaf,...e);function ec(e){let t=e;for(;t.length>1;){let n=[];for(let o=0;o<t.length;o+=2){let r=t[o+1];n.push(r?mt(dt.node,t[o],r):t[o])}t=n}return t[0]}function gu(e,t,n){A(t<n,"a path's index is \
outside its tree");let o=[];for(let r=t,s=n-1n;s>0n;r>>=1n,s>>=1n){let i=(r&1n)===1n;(i||r<s)&&o.push({sibling:e.hash(),isOnLeft:i})}return o}function Fn(e){let t=e.u16(),n=e.u16();return{index:t,size:n,
steps:gu(e,BigInt(t),BigInt(n))}}function rr(e){let t=e.u64(),n=e.u64();return{index:t,size:n,steps:gu(e,t,n)}}function Pt(e,t){return e.steps.reduce((n,{sibling:o,isOnLeft:r})=>r?mt(dt.node,o,n):mt(dt.
node,n,o),t)}var Gr=1114112,gm=4096,ym=4096,bm=1e3,yu=2**30,bu=1n<<60n,wm=31,xm=4,_m=16,vm=2097152,wu=2**15,xu=2**14;function Su(e){let t=e.position,n=e.u8(),o=e.u16(),r=o>=wu,s=o>=wu+xu,i=e.name(r?o%xu:o),l=e.key();
e.key();let c=r?e.u64():0n;if(A(!r||c>0n&&i!=="authority","a guest must expire, and cannot carry votes"),s){let w=e.u64();A(w>0n&&w!==c,"a renewal must have another expiry")}let a=e.since(t),u=e.u64(63n),
h=e.u64();A(u<1n<<62n||h>1n,"a named ID's instance is out of range");let m=e.u32(),g=e.since(t).subarray(0,-4);return e.u64(),e.u64(),{member:n,app:i,guestUntilMillis:c,isRenewal:s,signingKey:l,encodedApp:a,
encodedPublisher:g,instance:u,expiresAtMillis:h,partition:m,firstSequence:e.u64()}}function Tu(e){let t=e.position;return{path:Fn(e),signature:e.sig(),credential:e.sig(),encoded:e.since(t)}}function Bu(e){
let t=e.position;return{...Su(e),count:e.u16(),recordsRoot:e.hash(),encodedHeader:e.since(t),authorship:Tu(e)}}function Em(e){let t=e.position,n=Su(e),o=e.since(t),r=Tu(e),s=e.bytes();A(s.length<=Gr+4,
"a slice is too large");let i=[],l=new we(s);do A(i.length<gm,"a slice has too many records"),i.push(l.bytes());while(!l.isAtEnd());let c=ec(i.map(u=>_t(u))),a=it(o,tn(i.length),c);return{...n,count:i.
length,recordsRoot:c,encodedHeader:a,authorship:r,records:i}}function tc(e,t){return _t(jt(t),mt(dt.slice,e.encodedHeader,e.authorship.encoded))}function Js(e,t){let{path:n,signature:o}=e.authorship,r=Vt(
"request",t,tn(n.size),Pt(n,_t(e.encodedHeader)));return Ct(e.signingKey,r,o)}var _u=5;function Sm(e){let t=e.u32(),n=t>>>24;return A(n!==1,"level 1 must be written as 0"),A(n<=_u,`a batch is of forma\
t level ${n}, and this release reads levels up to ${_u}`),{level:n||1,epoch:t&16777215}}function Yr(e){let t=e.position;return{group:e.u16(),...Sm(e),partition:e.u32(),height:e.u64(),firstOffset:e.u64(),
recordCount:e.u32(),sliceCount:e.u16(),timeMillis:e.u64(),governanceHeight:e.u64(),slicesRoot:e.hash(),parent:e.hash(),hash:mt(dt.header,e.since(t))}}var Un=e=>e.firstOffset+BigInt(e.recordCount);function $n(e){
e.slice(1).forEach((t,n)=>{let o=e[n];A(re(t.parent,o.hash)&&t.partition===o.partition&&t.height===o.height+1n&&t.firstOffset===Un(o)&&t.timeMillis>=o.timeMillis&&t.governanceHeight>=o.governanceHeight,
`the batch at height ${t.height} does not follow the one before it`)})}function sr(e){A(e.slice(1).every((t,n)=>t.epoch>=e[n].epoch),"the epoch falls along the chain")}function vu(e){e.u32();let t=e.u64(),
n=e.u64(),o=e.u64();e.u64(),e.hash(),e.u64();let r=e.hash();return e.u32(),e.hash(),{height:t,nextOffset:n,timeMillis:o,historyRoot:r}}function Eu(e){let t=(e.u64()+59999n)/60000n,n=Math.min(Number(t),
2**31-1);e.u64();let o=e.u16(),r=e.u16();A(r<=_m,"a checkpoint lists too many credentials");let i=e.times(r,()=>(e.u32(),o===1?e.u32():n)).every(c=>c===n);A(o===(i?0:1),"a checkpoint's set of credenti\
als has the wrong form");let l=e.bytes();A(l.length<=64&&l.at(-1)!==0,"a checkpoint's filter is too long, or ends in a zero")}function Tm(e){e.u8(),e.list(0,xm,()=>{e.u64(),e.hash(),Eu(e)}),Eu(e)}function Bm(e){
let t=1n<<60n,n=1n<<61n,o=(i,l,c)=>A(i<=l&&l<=c,"a checkpoint's retention is out of range"),r=e.u64(),s=e.u64();o(1000n,r,t),s<n?o(1024n,s,t):(o(1024n,s-n,t-1n),o(1000n,e.u64(),r))}function po(e){let t=e.
position,n=vu(e),o=vu(e);Bm(e);let r=e.u32(),s=e.hash(),i=e.u32();A(i%yu<=bm,"a checkpoint's recovery is out of range"),e.u64(),e.u64();let l=e.bytes();if(A(l.length<=32768&&l.at(-1)!==0,"a checkpoint\
's set of rows is too long, or ends in a zero"),e.list(0,wm,Tm),i>=yu){let c=BigInt.asIntN(64,e.u64(64n));A(-bu<=c&&c<=bu,"a checkpoint's watched time is out of range")}return{...n,start:o,placements:r,
placementsRoot:s,hash:mt(dt.checkpoint,e.since(t))}}function Xs(e){let t=e.position,n=Yr(e);A(n.sliceCount<=ym,"a batch has too many slices");let o=0,r=[],s=e.times(n.sliceCount,()=>{let l=Em(e);return A(
e.position-t<=vm,"a batch is too large"),A(l.partition===n.partition,"a slice is in a batch of another partition"),A(l.guestUntilMillis===0n||n.level>=4,"a batch's level has no guests"),A(!l.isRenewal||
n.level>=5,"a batch's level has no guests of that kind"),r.push(tc(l,o)),o+=l.count,l}),i=s.length>0?ec(r):po(e).hash;return A(o===n.recordCount&&re(i,n.slicesRoot),`the batch at height ${n.height} do\
es not hold what its header says`),{header:n,slices:s,length:e.position-t}}var Am=1024,Om=8<<20;function Rm(e,t){let n=new Uint8Array(t),o=r=>{for(let s=r===15?255:0;s===255;r+=s)s=e.u8();return r};for(let r=0;;){let s=e.u8(),i=e.take(o(s>>4));if(n.set(i,r),r+=i.length,e.isAtEnd())
return n.subarray(0,r);let l=e.u8()|e.u8()<<8,c=r+4+o(s&15);for(A(0<l&&l<=r&&c<=t,"a match lies outside the body");r<c;r++)n[r]=n[r-l]}}function Mm(e,t){let[,,,,n=0,o=0]=e,r=(n&32)!==0;A(r||2**(10+(o>>
3))<=Om,"a window is too large");let s=[],i=t;return new bf(l=>{A((i-=l.length)>=0,"a body is longer than it says"),s.push(l)}).push(e,!0),it(...s)}function Au(e){let t=()=>e.option(()=>e.bytes()),n=e.
option(()=>BigInt.asIntN(64,e.u64(64n))),o=t(),r=e.u16();A(r<=Am,"a record has too many headers");let s=e.times(r,()=>({name:e.text(),value:t()}));return{key:o,value:t(),headers:s,timestampMillis:n}}function ei(e){
try{let t=new we(e),n=t.u8();if(n===0)return we.whole(e.subarray(1),Au);let o=t.u32();A(n<=2&&o<Gr,"it is not a record");let r=n===1?Rm(t,o):Mm(e.subarray(t.position),o);return r.length===o?we.whole(r,
Au):void 0}catch{return}}var Zr=2,Ou=3,km=1024,qt=31,Qr=256;function Lm(e){let t=e.position;return{partition:e.u32(),view:e.u64(),height:e.u64(),batchHash:e.hash(),encoded:e.since(t)}}function Cm(e){let t=e.take(e.u8());return A(
t.at(-1)!==0,"a set of leaves ends in a zero byte"),{leftOut:t,signer:e.u8(),path:Fn(e),signature:e.sig()}}function zn(e,t){let n=e.u8();return A(n<=(t?Ou:Zr),"a proof is of an unknown phase"),{phase:Math.
min(n,Zr),leaf:Lm(e),path:Fn(e),entries:e.list(0,qt,Cm),anchor:n===Ou?Pm(e):void 0}}function mo(e,t){return{headers:e.list(1,Qr,Yr),certificate:zn(e,t)}}function Pm(e){return{path:rr(e),checkpoint:po(
e),...mo(e,!1)}}function Jr(e,t,n,o,r){let{index:s,size:i}=n.path;A(i<=km,"a bundle has too many leaves"),A(((o.leftOut[s>>3]??0)>>(s&7)&1)===0,`member ${o.signer} did not vote for it`);let l=Pt(n.path,
_t(tn(s),n.leaf.encoded)),c=_t(Lt(n.phase),l,tn(i),Lt(o.leftOut.length),o.leftOut),a=[tn(t),Lt(o.signer),tn(o.path.size),Pt(o.path,c)],u=r.find(({key:h,first:m})=>Ct(h,Vt("envelope",e.exchange,jt(m),...a),
o.signature));return A(u!==void 0,`the signature of ${e.lastName(o.signer)} is wrong`),u}function Ru(e,t,n){return e.tenures(t.group,n).filter(o=>o.last>=t.epoch).reverse()}function Mu(e,t,n){return n.
entries.map(o=>Jr(e,t.group,n,o,Ru(e,t,o.signer)).owner)}function nc(e,t){return e.partition===t.partition&&e.height===t.height&&re(e.batchHash,t.hash)}function go(e,t,n){A(n.phase===Zr,"the votes in \
a certificate are not attestations"),A(nc(n.leaf,t),`the certificate is not for the batch at height ${t.height}`),A(e.allows(t.epoch,t.governanceHeight),"a batch is of another epoch than the roster sa\
ys"),A(t.partition!==0||t.group===0,"a governance batch is not of group 0");let o=new Set(n.entries.map(h=>h.signer));A(o.size===n.entries.length,"a member signs a certificate twice");let{members:r,quorum:s,
lastEpoch:i}=e.votersIn(t.group,n.leaf.view);A(o.size>=s,`a certificate has ${o.size} signatures, and needs ${s}`),A([...o].every(h=>r.includes(h)),"a signer had no seat in the certificate's view"),A(
t.epoch<=i,"a batch is certified by the members of an earlier epoch");let l=n.entries.filter(h=>{let m=Ru(e,t,h.signer);return!Jr(e,t.group,n,h,m).isRetired}),{anchor:c,leaf:a}=n,u=c!==void 0&&Im(e,t,
a,c);return l.length>e.present.faults||u}function yo(e,{headers:t,certificate:n}){return $n(t),sr(t),A(t.every(o=>o.group===t[0].group),"the headers are not of one group"),go(e,t.at(-1),n)}function Im(e,t,n,o){
let{checkpoint:r,path:s}=o,i=o.headers[0];return A(i.sliceCount===0&&re(i.slicesRoot,r.hash),"an anchor is not its header's checkpoint"),A(i.partition===t.partition&&i.group===t.group,"an anchor is of\
 another log"),A(o.certificate.leaf.view>=n.view,"an anchor is of an earlier view than what it anchors"),A(s.index===t.height-1n&&s.size===r.height&&re(Pt(s,t.hash),r.historyRoot),"an anchor's history\
 does not hold the batch"),yo(e,o)}var ku=2**24-1,Nm=2**30,Hm=1e3,Lu=4,Dm=131072,Fm=/^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;function Cu(e){let t={signing:e.key(),agreement:e.key()};return e.times(2,()=>{let n=e.
position;e.text();let o=e.position-n-2;A(1<=o&&o<=255&&e.u16()!==0,"an address is malformed")}),t}function oc(e){let t=e.position,n=e.u16(),[o,r]=n===0?[e.u8(),e.u16()]:[0,n];A(r!==0&&(n!==0||o!==0),"\
a charter is for group 0");let s=e.list(Lu,qt,Cu),i=e.since(t);return{group:r,generation:o,nodes:s,signed:i,signatures:e.list(0,qt,()=>e.sig())}}function rc(e){return{epoch:e.u32(),batch:Xs(e),certificate:zn(
e,!0)}}function jn(e){let t=e.u32(),n=Math.max(0,t-Nm);return A((n||t)<=ku,"an epoch is out of range"),{neededEpoch:n,changes:e.times(n?0:t,rc),charter:e.option(oc)}}function Um(e){let t=e.text();return t===
""?{holder:void 0,keepsCredentials:!1,nodes:[]}:(A(nr(t),"a name has characters or a length that names may not have"),{holder:{name:t,authorityKey:e.key()},keepsCredentials:e.bool(),nodes:e.list(0,Hm,
()=>({group:e.u16(),keys:Cu(e)}))})}function $m(e){let t=e.position;e.take(9);let n=e.u64();return A(Fm.test(e.text()),"a motion's reason is too long, or has hidden characters"),A(e.u32()===1&&e.u8()===
32,"a motion is not for one change of a seat"),{expiresAtMillis:n,epoch:e.u32(),member:e.u8(),...Um(e),hash:mt(dt.motion,e.since(t))}}function zm(e){A(e.u8()===4,"an approval is not a vote");let t=e.hash(),
n=e.u8();return A(e.u8()===1,"a vote does not approve"),{motion:t,member:n,signature:e.sig()}}function jm(e){return A(e.u8()===32,"the record is not an enactment"),{motion:$m(e),approvals:e.list(0,qt,
zm)}}function Vm(e,t,n){let o=new Set,r=l=>{A(!o.has(De(l))&&!e.hasUsed(De(l)),"a change brings back a key that has been used"),o.add(De(l))},s=t.member===e.seats?void 0:e.holder(t.member),i=n.name!==
s?.name;if(i){let l=e.everyHolder().some(c=>c.name===n.name);A(!l&&!t.keepsCredentials,"a new member takes over a name or credentials")}(i||!re(n.authorityKey,s.authorityKey))&&r(n.authorityKey),t.nodes.
forEach(({group:l,keys:c},a)=>{A(l>(t.nodes[a-1]?.group??-1),"a change's nodes are out of order");let u=e.keysOf(l,t.member);(!u||!re(u.signing,c.signing)||!re(u.agreement,c.agreement))&&r(c.signing)})}
function sc(e,{epoch:t,batch:n,certificate:o}){if(t<=e.epoch)return e;A(t===e.epoch+1&&t<=ku,`the change to epoch ${e.epoch+1} is missing`);let{header:r,slices:s}=n;A(r.partition===0&&r.epoch===e.epoch,
"a change is not from the present governance log"),A(r.recordCount===1,"a change is not alone in its batch");let i=s[0].records[0];A(i.length<=Dm,"an enactment is too large");let{motion:l,approvals:c}=we.
whole(i,jm);if(A(l.epoch===t,"a change is for another epoch than its proof"),A(r.timeMillis<=l.expiresAtMillis,"a change was enacted after it had expired"),l.holder)Vm(e,l,l.holder);else{let{members:R}=e.
present;A(r.level>=4&&R.includes(l.member),"a member leaves before level 4, or has no seat"),A(R.length>Lu,"a change leaves fewer than four members")}if(l.member===e.seats){A(r.level>=4&&e.seats<qt,"a\
 seat is added before level 4, or beyond the 31st");let R=B=>l.nodes.some(L=>L.group===B);A([...e.foundingGroups.keys()].every(R),"a new seat lacks a node in a founding group");let v=c.pop(),S=Vt("vot\
e",e.exchange,e.exchange,Lt(qt),Lt(1));A(v?.member===qt&&re(v.motion,e.exchange)&&Ct(l.holder.authorityKey,S,v.signature),"a new member has not accepted its seat")}let a=new Set(c.map(R=>R.member));A(
a.size===c.length&&a.size>=e.present.quorum,"a change has no quorum of approvals");for(let{motion:R,member:v,signature:S}of c){let B=Vt("vote",e.exchange,R,Lt(v),Lt(1)),{name:L,authorityKey:T}=e.holder(
v);A(re(R,l.hash)&&Ct(T,B,S),`${L} did not approve`)}A(!o.anchor&&go(e,r,o),"a change is not conclusively certified");let u=new Map(l.nodes.map(({group:R,keys:v})=>[R,v])),{member:h,holder:m,keepsCredentials:g}=l,
w=o.leaf.view>>40n>0n,{height:x,level:E}=r;return e.withChange({member:h,holder:m,keepsCredentials:g,nodes:u,beganAtHeight:x,level:E,followsARecovery:w})}function _n(e,{neededEpoch:t,changes:n,charter:o},r){
if(t>e.epoch)throw new tr(`it takes a roster of epoch ${t} or later to check, and this one is of epoch ${e.epoch}. Update the roster`);let s=n.reduce(sc,e),i=r<s.foundingGroups.length;if(!o)return A(i,
`group ${r} is not in the roster, and has no charter`),s;A(o.group===r&&!i,"the charter is not for the file's group, or that group needs none"),A(o.signatures.length===o.nodes.length,"the charter does\
 not have a signature for each node");let l=Vt("charter",s.exchange,o.signed);for(let c=0;c<=s.epoch;c++){let{number:a,members:u}=s.generationIn(c),h=(g,w)=>Ct(s.holder(u[w],c).authorityKey,l,g);if(o.
generation===a&&o.nodes.length===u.length&&o.signatures.every(h))return s.withCharter(r,o.nodes,c)}A(!1,"the charter is not signed by all the members")}var Pu=(e,t)=>t===0?e:Pu(t,e%t);function qm(e,t,n){return n[Km(e,t,n.length)]}function Km(e,t,n){let o=e%n,r=Number(t%BigInt(n));if(r===0)return o;let s=n-1,i=Math.floor(e/n),l=Math.floor(i/s)%s+1;for(;Pu(
l,s)!==1;)l++;return(o+1+(i%s+(r-1)*l)%s)%n}function Wm(e,t,n,o){let[r,s]=[e.leaf,t.leaf],i=[e,t].filter(c=>c.phase===Zr).length;A(r.partition===s.partition,"the votes are about different partitions"),
A(r.view>>40n===s.view>>40n,"a recovery lies between the votes");let l=n[0];return l?(A(i===2,"only attestations can be linked"),$n(n),A(nc(s,n.at(-1))&&l.height===r.height+1n,"the link does not join \
the two votes"),A(!re(l.parent,r.batchHash),"the two batches are on one chain"),"fork"):(A(r.height===s.height&&!re(r.batchHash,s.batchHash),"the votes do not conflict"),i===2?"fork":(A(r.view===s.view,
"the votes are of different views"),i===0?"double-vote":(A(e.entries.length===1&&e.entries[0].signer===qm(r.partition,r.view,o()),"such votes conflict only for the view's leader"),"two-proposals")))}function Iu(e,t){
let{setting:n,group:o,first:r,second:s,link:i}=we.whole(e,h=>({setting:jn(h),group:h.u16(),first:zn(h,!1),second:zn(h,!1),link:h.list(0,Qr,Yr)})),l=r.entries.map(h=>h.signer);A(l.length>0&&l.length===
s.entries.length&&l.every((h,m)=>h===s.entries[m].signer&&h>(l[m-1]??-1)),"the two proofs do not list the same signers in order");let c=_n(t,n,o),a=Wm(r,s,i,()=>c.votersIn(o,r.leaf.view).members),u=l.
map((h,m)=>{let g=Jr(c,o,r,r.entries[m],c.tenures(o,h)),w=Jr(c,o,s,s.entries[m],[g]);return{member:h,name:w.owner,retired:w.isRetired}});return{valid:!0,kind:"evidence",conclusive:u.every(h=>!h.retired),
partitionId:r.leaf.partition,offence:a,group:o,height:String(r.leaf.height),culprits:u}}var ir=1e4,Nu=2**30;function Gm(e){let t=e.position,n=e.name(),o=e.u32(),r=o>=Nu,s=r?o-Nu:o,i=e.u32(),l=e.u32();A(i!==0&&s+l<=ir,"a placement is out of range");let c=e.list(1,l,()=>e.u16());return{topic:n,
firstIndex:s,firstPartition:i,partitionCount:l,groups:c,isEncrypted:r,encoded:e.since(t)}}function ic(e){return{placement:Gm(e),path:rr(e),checkpoint:po(e),certified:mo(e,!0)}}function ti(e){return{setting:jn(
e),...ic(e)}}function lc(e,t){let{placement:n,path:o,checkpoint:r,certified:s}=t;A(o.size===BigInt(r.placements)&&re(Pt(o,_t(n.encoded)),r.placementsRoot),"the topic is not one that the checkpoint sta\
tes");let i=s.headers[0];return A(i.partition===0&&i.sliceCount===0&&re(i.slicesRoot,r.hash),"the topic's checkpoint is not one of the governance log"),yo(e,s)}function ni(e,t,n){let{setting:o,placement:r}=t,
s=_n(e,o,n.group),i=lc(s,t),l=n.partition-r.firstPartition;A(0<=l&&l<r.partitionCount,"the partition is not in the topic"),A(r.groups[l%r.groups.length]===n.group,"another group hosts the partition");
let c={topic:r.topic,partition:r.firstIndex+l,group:n.group};return{roster:s,conclusive:i,place:c}}function oi(e,t,n){let{epoch:o}=n,{name:r}=e.holder(t.member,o),s=(i,...l)=>Ct(i,Vt("credential",e.exchange,
t.encodedApp,...l),t.authorship.credential);return A(e.issuers(t.member,o).some(i=>s(i)||e.signsItsName(t.member,i)&&s(i,ho(r))),`the credential of ${t.app} is not from ${r}`),r}function ri(e){let t=0;return n=>e.subarray(t,t+=n)}var Ym=16777216;function bo(e){let t=new we(e(4)).u32();return A(t<=33554432,"a part is too large"),new we(e(t)).take(t)}function si(e){let t=e.list(1,Qr,Xs);return A(t.reduce((n,o)=>n+o.length,0)<=Ym,
"a range is too large"),{batches:t,certificate:zn(e,!0)}}function Hu(e,t,n){let o=we.whole(bo(e),ti),r=we.whole(bo(e),si),s=r.batches[0].header,{roster:i,place:l,conclusive:c}=ni(t,o,s);if(s.height===
1n){let g=mt(dt.chainStart,i.exchange,jt(s.partition));A(re(s.parent,g)&&s.firstOffset===0n,"the first batch does not follow the chain's start")}let a,u,h=0n;for(;;){let g=r.batches.map(x=>x.header);A(
g.every(x=>x.group===s.group),"the batches are not of one group"),$n(a?[a,...g]:g),sr(g),a=g.at(-1),u=go(i,a,r.certificate);for(let{header:x,slices:E}of r.batches)for(let R of E)oi(i,R,x),Js(R,i.exchange)||
(h+=BigInt(R.count));for(let x of r.batches)n?.(x,o.placement.isEncrypted);let w=bo(e);if(w.length===0)break;r=we.whole(w,si)}return A(e(1).length===0,"there are bytes left over"),{verdict:{valid:!0,kind:"\
export",conclusive:u&&c,partitionId:s.partition,...l,firstOffset:String(s.firstOffset),nextOffset:String(Un(a)),firstHeight:String(s.height),lastHeight:String(a.height),chainHash:De(a.hash),unsigned:String(
h)},times:{firstMillis:String(s.timeMillis),lastMillis:String(a.timeMillis)}}}var Zm=64,Qm=30000n;function Jm(e){let t=e.position;return{member:e.u8(),epoch:e.u32(),topic:e.u32(),partitionCount:e.u32(),dateMillis:e.u64(),heights:e.list(0,ir,()=>e.u64()),signed:e.since(t),signature:e.
sig()}}function Xm(e){let t=()=>mo(e,!0),n={before:e.option(t),trim:e.option(po),after:e.option(t)};return A(!n.trim||!!n.before,"a checkpoint lacks its header"),n}function eg(e){let t=e.position;return{
ofACopy:e.bool(),cutByARecovery:e.bool(),lastHashes:e.list(0,ir,()=>e.hash()),signed:e.since(t)}}function tg(e,t){return{since:e.u64(),until:e.u64(),setting:jn(e),proofs:e.list(1,Zm,ic),words:e.list(1,
ir+1,()=>({charter:e.option(oc),ends:e.list(1,qt,Jm)})),bounds:e.list(1,ir,Xm),terms:t===1?void 0:eg(e)}}function ng(e,t,n,o){let{epoch:r}=o[0];A(r<=e.epoch,"a node's word is from a later epoch than t\
he roster");let{number:s,members:i,quorum:l}=e.generationIn(r),c=o.filter((u,h)=>{A(u.epoch===r&&u.member>(o[h-1]?.member??-1),"the nodes' words are out of order"),A(i.includes(u.member),"a node had n\
o seat in the epoch of its word");let m=Vt("ends",e.exchange,n,tn(t),u.signed),g=e.tenures(t,u.member).find(({key:w,last:x})=>x>=r&&Ct(w,m,u.signature));return A(g!==void 0,`the signature of ${e.lastName(
u.member)} is wrong`),!g.isRetired});A(o.length>=l,"too few nodes have given their word");let a=e.generationsFrom(s-1).map(u=>u.members.length-u.quorum);return c.length>e.present.faults+Math.max(...a)}
function og({before:e,trim:t,after:n},o,r){let s=e?.headers[0];A(!t||s.sliceCount===0&&re(s.slicesRoot,t.hash),"a checkpoint is not its header's");let i=t?.start??(s&&{nextOffset:Un(s),timeMillis:s.timeMillis});
A(!i||i.timeMillis<o,"a batch that is left out is not from before the period");let l=n?.headers[0],c=i?.nextOffset??0n,a=l?l.timeMillis>=r?l.firstOffset:Un(l):0n;return A(c<=a,"a partition ends before\
 it begins"),[c,a]}function rg(e,t,n){let o=e?.headers[0];return o?o.timeMillis>=n||o.height>=t:t===0n}function cc(e,t,n){let{since:o,until:r,setting:s,proofs:i,words:l,bounds:c,terms:a}=we.whole(e,T=>tg(
T,n));A(o<r,"the period ends before it begins");let u=_n(t,s,0),{topic:h,firstPartition:m}=i[0].placement,g=i.map(T=>lc(u,T)),w=[];for(let{placement:T}of i){A(T.topic===h&&T.firstIndex===w.length,"the\
 placements are out of order");for(let N=0;N<T.partitionCount;N++)w.push({id:T.firstPartition+N,group:T.groups[N%T.groups.length]})}A(c.length===w.length,"the period does not have every partition of t\
he topic");let x=[...new Set([0,...w.map(({group:T})=>T)])].sort((T,N)=>T-N);A(l.length===x.length,"the period does not have the word of every group");let E=c.map(T=>og(T,o,r)),R=[o,r,...E.flat()].map(
T=>fo(T,8)),v=_t(it(...R,a?.signed??new Uint8Array)),S=[...E.keys()].filter(T=>E[T][0]<E[T][1]);A(!a||a.lastHashes.length===S.length,"the period does not have one hash for each partition with messages");
let B=new Map(S.map((T,N)=>{let H=c[T].after.headers[0],F=H.timeMillis<r&&H.recordCount>0;return[T,a?De(a.lastHashes[N]):F?De(H.hash):void 0]})),L=l.flatMap(({ends:T})=>T.map(N=>N.dateMillis-Qm)).reduce(
(T,N)=>N<T?N:T,r);return l.forEach(({charter:T,ends:N},H)=>{let F=x[H],$=_n(u,{neededEpoch:0,changes:[],charter:T},F),C=[...w.keys()].filter(U=>w[U].group===F);g.push(ng($,F,v,N));for(let U of N)A(U.topic===
m,"a node's word is about another topic"),A(U.partitionCount===w.length&&U.heights.length===C.length,`the topic has ${U.partitionCount} partitions, by a node's word`),A(U.dateMillis>=r,"a node's word \
is from before the period's end"),C.forEach((I,M)=>A(rg(c[I].after,U.heights[M],r),`partition ${I} goes on, by a node's word`));for(let U of C)for(let I of[c[U].before,c[U].after].filter(M=>M!==void 0)){
let M=I.headers[0];A(M.partition===w[U].id&&M.group===F,"an end is of another partition"),g.push(yo($,I))}}),{valid:!0,kind:"period",conclusive:g.every(Boolean),partitionId:m,topic:h,sinceMillis:String(
o),untilMillis:String(r),closedUntilMillis:String(L<0n?0n:L),...a&&{terms:{ofACopy:a.ofACopy,cutByARecovery:a.cutByARecovery}},partitions:E.map(([T,N],H)=>({partitionId:w[H].id,firstOffset:String(T),nextOffset:String(
N)})),lastHashes:E.map((T,N)=>B.get(N)??"")}}function ac(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var li=e=>e?`"${e}" `:"";function sg(e,t=""){if(typeof e!=
"boolean")throw new TypeError(li(t)+"expected boolean, got type="+typeof e);return e}function ci(e,t=""){if(typeof e!="number")throw new TypeError(li(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(
e)||e<0)throw new RangeError(li(t)+"expected integer >= 0, got "+e);return e}function lt(e,t,n=""){if(ac(e)&&(t===void 0||e.length===t))return e;t!==void 0&&ci(t,"length");let o=ac(e),r=t!==void 0?` o\
f length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=li(n)+"expected Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}function ai(e,t=!0){if(e.destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function ig(e,t){lt(e,void 0,"output");let n=t.outputLen;if(!(e.
length>=n))throw new RangeError('"output" expected length >= '+n)}function fc(e,t){if(ig(e,t),!ar(e))throw new Error("invalid output, must be aligned")}function Du(e){return new Uint8Array(e.buffer,e.
byteOffset,e.byteLength)}function vn(e){return new Uint32Array(e.buffer,e.byteOffset,Math.floor(e.byteLength/4))}function mn(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function lr(e){return new DataView(
e.buffer,e.byteOffset,e.byteLength)}var cr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function uc(e){return e<<24&4278190080|e<<8&16711680|e>>>8&65280|e>>>24&255}var Fe=cr?e=>e:e=>uc(
e)>>>0;function lg(e){for(let t=0;t<e.length;t++)e[t]=uc(e[t]);return e}var Xr=cr?e=>e:lg;function Fu(e,t){if(e=lt(e),t=lt(t),e.length!==t.length)return!1;let n=0;for(let o=0;o<e.length;o++)n|=e[o]^t[o];return n===0}function hc(e,t,n){let o=t,r=n||(()=>[]),s=(l,c)=>o(c,...r(l)).update(l).digest(),
i=o(new Uint8Array(e),...r(new Uint8Array(0)));return s.outputLen=i.outputLen,s.blockLen=i.blockLen,s.create=(l,...c)=>o(l,...c),s}var Uu=(e,t)=>{function n(o,...r){if(lt(o,void 0,"key"),e.nonceLength!==
void 0){let h=r[0];lt(h,e.varSizeNonce?void 0:e.nonceLength,"nonce")}let s=e.tagLength,i=e.nonceLength!==void 0?1:0;if(!e.withAAD){for(let h=i;h<r.length;h++)if(ac(r[h]))throw new Error("AAD not suppo\
rted")}e.withAAD&&r[i]!==void 0&&lt(r[i],void 0,"AAD");let l=t(o,...r),c=(h,m)=>{if(m!==void 0){if(h!==2)throw new Error("cipher output not supported");lt(m,void 0,"output")}},a=!1;return{encrypt(h,m){
if(a)throw new Error("cannot encrypt() twice with same key + nonce");return a=!0,lt(h,void 0,"data"),c(l.encrypt.length,m),l.encrypt(h,m)},decrypt(h,m){if(lt(h,void 0,"data"),s&&h.length<s)throw new Error(
'"ciphertext" expected length >= tagLength='+s);return c(l.decrypt.length,m),l.decrypt(h,m)}}}return Object.assign(n,e),n};function $u(e,t,n=!0){if(t===void 0)return new Uint8Array(e);if(lt(t,e,"outpu\
t"),n&&!ar(t))throw new Error("invalid output, must be aligned");return t}function zu(e,t,n){ci(e),ci(t),sg(n);let o=new Uint8Array(16),r=lr(o);return r.setBigUint64(0,BigInt(t),n),r.setBigUint64(8,BigInt(
e),n),o}function ar(e){return e.byteOffset%4===0}function wo(e){return Uint8Array.from(lt(e))}var xo=16,ju=new Uint8Array(16),es=vn(ju),cg=225,ag=(e,t,n,o)=>{let r=o&1;return{s3:n<<31|o>>>1,s2:t<<31|n>>>1,s1:e<<31|t>>>1,s0:e>>>1^cg<<24&-(r&1)}},fi=e=>(e>>>0&255)<<24|(e>>>8&255)<<16|(e>>>16&255)<<
8|e>>>24&255|0;var fg=e=>e>64*1024?8:e>1024?4:2,pc=class{blockLen=xo;outputLen=xo;s0=0;s1=0;s2=0;s3=0;finished=!1;destroyed=!1;t;W;windowSize;constructor(t,n){lt(t,16,"key"),t=wo(t);let o=lr(t),r=o.getUint32(0,!1),s=o.
getUint32(4,!1),i=o.getUint32(8,!1),l=o.getUint32(12,!1),c=[];for(let w=0;w<128;w++)c.push({s0:fi(r),s1:fi(s),s2:fi(i),s3:fi(l)}),{s0:r,s1:s,s2:i,s3:l}=ag(r,s,i,l);let a=fg(n||1024);if(![1,2,4,8].includes(
a))throw new Error("ghash: invalid window size, expected 2, 4 or 8");this.W=a;let h=128/a,m=this.windowSize=2**a,g=[];for(let w=0;w<h;w++)for(let x=0;x<m;x++){let E=0,R=0,v=0,S=0;for(let B=0;B<a;B++){
if(!(x>>>a-B-1&1))continue;let{s0:T,s1:N,s2:H,s3:F}=c[a*w+B];E^=T,R^=N,v^=H,S^=F}g.push({s0:E,s1:R,s2:v,s3:S})}this.t=g}_updateBlock(t,n,o,r){t^=this.s0,n^=this.s1,o^=this.s2,r^=this.s3;let{W:s,t:i,windowSize:l}=this,
c=0,a=0,u=0,h=0,m=(1<<s)-1,g=0;for(let w of[t,n,o,r])for(let x=0;x<4;x++){let E=w>>>8*x&255;for(let R=8/s-1;R>=0;R--){let v=E>>>s*R&m,{s0:S,s1:B,s2:L,s3:T}=i[g*l+v];c^=S,a^=B,u^=L,h^=T,g+=1}}this.s0=c,
this.s1=a,this.s2=u,this.s3=h}update(t){ai(this),lt(t),t=wo(t);let n=vn(t),o=Math.floor(t.length/xo),r=t.length%xo;for(let s=0;s<o;s++)this._updateBlock(Fe(n[s*4+0]),Fe(n[s*4+1]),Fe(n[s*4+2]),Fe(n[s*4+
3]));return r&&(ju.set(t.subarray(o*xo)),this._updateBlock(Fe(es[0]),Fe(es[1]),Fe(es[2]),Fe(es[3])),mn(es)),this}destroy(){this.destroyed=!0;let{t}=this;for(let n of t)n.s0=0,n.s1=0,n.s2=0,n.s3=0}digestInto(t){
ai(this),fc(t,this),this.finished=!0;let{s0:n,s1:o,s2:r,s3:s}=this,i=vn(t);i[0]=n,i[1]=o,i[2]=r,i[3]=s,cr||Xr(i.subarray(0,xo/4))}digest(){let t=new Uint8Array(xo);return this.digestInto(t),this.destroy(),
t}};var dc=hc(16,(e,t)=>new pc(e,t),e=>[e.length]);var gc=16,ug=4,ui=new Uint8Array(gc);var hg=283;function pg(e){if(![16,24,32].includes(e.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+e.length)}function yc(e){return e<<1^hg&-(e>>7)}function Vu(e,t){
let n=0;for(;t>0;t>>=1)n^=e&-(t&1),e=yc(e);return n}var dg=(()=>{let e=new Uint8Array(256);for(let n=0,o=1;n<256;n++,o^=yc(o))e[n]=o;let t=new Uint8Array(256);t[0]=99;for(let n=0;n<255;n++){let o=e[255-n];o|=o<<8,t[e[n]]=(o^o>>4^o>>5^o>>6^o>>7^99)&255}
return mn(e),t})();var mg=e=>e<<24|e>>>8,mc=e=>e<<8|e>>>24;function gg(e,t){if(e.length!==256)throw new Error("wrong sbox length");let n=new Uint32Array(256).map((a,u)=>t(e[u])),o=n.map(mc),r=o.map(mc),s=r.map(mc),i=new Uint32Array(
256*256),l=new Uint32Array(256*256),c=new Uint16Array(256*256);for(let a=0;a<256;a++)for(let u=0;u<256;u++){let h=a*256+u;i[h]=n[a]^o[u],l[h]=r[a]^s[u],c[h]=e[a]<<8|e[u]}return{sbox:e,sbox2:c,T0:n,T1:o,
T2:r,T3:s,T01:i,T23:l}}var Ku=gg(dg,e=>Vu(e,3)<<24|e<<16|e<<8|Vu(e,2));var yg=(()=>{let e=new Uint8Array(16);for(let t=0,n=1;t<16;t++,n=yc(n))e[t]=n;return e})();function bg(e){lt(e);let t=e.length;pg(e);let{sbox2:n}=Ku,o=[];(!cr||!ar(e))&&o.push(e=wo(e));let r=Xr(vn(e)),
s=r.length,i=c=>ts(n,c,c,c,c),l=new Uint32Array(t+28);l.set(r);for(let c=s;c<l.length;c++){let a=l[c-1];c%s===0?a=i(mg(a))^yg[c/s-1]:s>6&&c%s===4&&(a=i(a)),l[c]=l[c-s]^a}return mn(...o),l}function hi(e,t,n,o,r,s){return e[n<<8&65280|o>>>8&255]^t[r>>>8&65280|s>>>24&255]}function ts(e,t,n,o,r){return e[t&255|n&65280]|e[o>>>16&255|r>>>16&65280]<<16}function qu(e,t,n,o,r){let{sbox2:s,T01:i,
T23:l}=Ku,c=0;t^=e[c++],n^=e[c++],o^=e[c++],r^=e[c++];let a=e.length/4-2;for(let w=0;w<a;w++){let x=e[c++]^hi(i,l,t,n,o,r),E=e[c++]^hi(i,l,n,o,r,t),R=e[c++]^hi(i,l,o,r,t,n),v=e[c++]^hi(i,l,r,t,n,o);t=
x,n=E,o=R,r=v}let u=e[c++]^ts(s,t,n,o,r),h=e[c++]^ts(s,n,o,r,t),m=e[c++]^ts(s,o,r,t,n),g=e[c++]^ts(s,r,t,n,o);return{s0:u,s1:h,s2:m,s3:g}}function pi(e,t,n,o,r){lt(n,gc,"nonce"),lt(o),r=$u(o.length,r);let s=n,i=vn(s),l=lr(s),c=vn(o),a=vn(r),u=t?0:12,h=o.length,m=l.getUint32(u,t);for(let w=0;w+4<=c.length;w+=4){let{s0:x,s1:E,s2:R,s3:v}=qu(
e,Fe(i[0]),Fe(i[1]),Fe(i[2]),Fe(i[3]));a[w+0]=c[w+0]^Fe(x),a[w+1]=c[w+1]^Fe(E),a[w+2]=c[w+2]^Fe(R),a[w+3]=c[w+3]^Fe(v),m=m+1>>>0,l.setUint32(u,m,t)}let g=gc*Math.floor(c.length/ug);if(g<h){let{s0:w,s1:x,
s2:E,s3:R}=qu(e,Fe(i[0]),Fe(i[1]),Fe(i[2]),Fe(i[3])),v=new Uint32Array([w,x,E,R]);Xr(v);let S=Du(v);for(let B=g,L=0;B<h;B++,L++)r[B]=o[B]^S[L];mn(v)}return r}function wg(e,t,n,o,r){let s=r?r.length:0,i=e.create(n,o.length+s);r&&i.update(r);let l=zu(8*o.length,8*s,t);i.update(o),i.update(l);let c=i.digest();return mn(l),c}var Wu=Uu({blockSize:16,nonceLength:12,
tagLength:16,withAAD:!0,varSizeNonce:!0},function(t,n,o){if(n.length<8)throw new Error("aes/gcm: invalid nonce length");let r=16;function s(l,c,a){let u=wg(dc,!1,l,a,o);for(let h=0;h<c.length;h++)u[h]^=
c[h];return u}function i(){let l=bg(t),c=ui.slice(),a=ui.slice();if(pi(l,!1,a,a,c),n.length===12)a.set(n);else{let h=ui.slice();lr(h).setBigUint64(8,BigInt(n.length*8),!1);let g=dc.create(c).update(n).
update(h);g.digestInto(a),g.destroy()}let u=pi(l,!1,a,ui);return{xk:l,authKey:c,counter:a,tagMask:u}}return{encrypt(l){let{xk:c,authKey:a,counter:u,tagMask:h}=i(),m=new Uint8Array(l.length+r),g=[c,a,u,
h];ar(l)||g.push(l=wo(l)),pi(c,!1,u,l,m.subarray(0,l.length));let w=s(a,h,m.subarray(0,m.length-r));return g.push(w),m.set(w,l.length),mn(...g),m},decrypt(l){let{xk:c,authKey:a,counter:u,tagMask:h}=i(),
m=[c,a,h,u];ar(l)||m.push(l=wo(l));let g=l.subarray(0,-r),w=l.subarray(-r),x=s(a,h,g);if(m.push(x),!Fu(x,w))throw mn(...m),new Error("aes-gcm: invalid tag");let E=pi(c,!1,u,g);return mn(...m),E}}});var xg=128,Yu=37,bc=Yu+32,_g=12,vg=16,Gu="the key in the receipt does not open its message",ns=e=>e.length>=bc+vg&&e[0]===xg;function di(e,t,n,o){A(re(mt(dt.messageKey,t),e.subarray(Yu,bc)),Gu);let r=fo(
n.firstSequence+BigInt(o),8),s=it(jt(n.partition),n.encodedPublisher,r);try{return Wu(t,new Uint8Array(_g),s).decrypt(e.subarray(bc))}catch{throw new He(Gu)}}function Zu(e,t){let n=we.whole(e,T=>{let N={provenance:ti(T),record:T.bytes(),inSlice:Fn(T),slice:Bu(T),recordsBefore:T.u32(),inBatch:Fn(T),certified:mo(T,!0)},H=N.provenance.placement.isEncrypted&&ns(
N.record);return{...N,messageKey:H&&!T.isAtEnd()?T.key():void 0}}),{record:o,inSlice:r,slice:s,recordsBefore:i,inBatch:l,certified:c}=n,a=c.headers[0],u=_t(o);A(o.length<=Gr,"the record is too large"),
A(r.size===s.count&&re(Pt(r,u),s.recordsRoot),"the record is not the one that was published"),A(l.size===a.sliceCount&&re(Pt(l,tc(s,i)),a.slicesRoot)&&s.partition===a.partition,"the publisher's slice \
is not in the batch");let{roster:h,place:m,conclusive:g}=ni(t,n.provenance,a),w=yo(h,c)&&g,x=oi(h,s,a),E=n.messageKey&&di(o,n.messageKey,s,r.index),R={valid:!0,kind:"receipt",conclusive:w,partitionId:a.
partition,...m,publisher:{member:x,app:s.app,...s.guestUntilMillis>0n&&{guestUntilMillis:String(s.guestUntilMillis)}},offset:String(a.firstOffset+BigInt(i+r.index)),timeMillis:String(a.timeMillis),chainHash:De(
a.hash),instance:String(s.instance),expiresAtMillis:String(s.expiresAtMillis),sequence:String(s.firstSequence+BigInt(r.index)),recordHash:De(u),...E&&{openedRecord:De(E)}},v=E??o,S=!E&&n.provenance.placement.
isEncrypted&&ns(o),B={record:v,isEncrypted:S,signers:Mu(h,a,c.certificate)};return Js(s,h.exchange)?{verdict:R,contents:B}:{verdict:{...R,valid:!1,kind:"unsigned-receipt",reason:"the message is logged\
, but the publisher's signature is wrong"},contents:B}}var Eg=70,Sg=32;function Qu(e,t,n){let{setting:o,path:r,batches:s,certificate:i}=we.whole(bo(e),x=>({setting:jn(x),path:rr(x),...si(x)})),l=_n(t,o,0),c=s.map(x=>x.header);A(c[0].partition===0,"its ren\
ewal is not from the governance log"),$n(c),sr(c);let a=go(l,c.at(-1),i),u=Us.create(),h=new Uint8Array,g=n(x=>(u.update(h),h=e(x)),a?l.asOf(c[0].epoch):l);u.update("openedRecord"in g.verdict?h.subarray(
0,-Sg):h);let w=it(Lt(Eg),Pt(r,_t(u.digest())));return A(s[0].slices.some(x=>x.records.some(E=>re(E,w))),"its renewal is for another file"),g}var Xu=/^tallystick-(receipt|export|evidence|period|renewed)-[0-9]+\n?$/,Tg=22;function os(e){let t="";for(let n=0;n<Tg&&!t.endsWith(`
`);n++)t+=String.fromCharCode(...e(1));return t}function eh(e){let t=os(e);if(t===`tallystick-renewed-1
`){try{bo(e)}catch(n){if(n instanceof He)return!1;throw n}t=os(e)}return t.startsWith("tallystick-period-")}var th=e=>Xu.test(os(e));function wc(e,t,n){let o=os(e);return o===`tallystick-renewed-1
`?Qu(e,t,(r,s)=>Ju(r,s,n)):Ju(e,t,n,o)}function Ju(e,t,n,o=os(e)){let r=()=>{let s=e(33554432);return A(o.length+s.length<=33554432,"it is too large"),s};switch(o){case`tallystick-receipt-1
`:return Zu(r(),t);case`tallystick-export-1
`:return Hu(e,t,n);case`tallystick-period-1
`:return{verdict:cc(r(),t,1)};case`tallystick-period-2
`:return{verdict:cc(r(),t,2)};case`tallystick-evidence-1
`:return{verdict:Iu(r(),t)};default:throw Xu.test(o)?new er(o.trim()):new He("it is not a Tallystick receipt, export or piece of evidence")}}function mi(e,t){return xc(()=>wc(typeof e=="function"?e:ri(
e),t))}function xc(e){try{return e()}catch(t){if(t instanceof He)return{verdict:{valid:!1,reason:t.message},needsLaterRoster:t instanceof tr};throw t}}var Bg=1n<<63n,vc=(e,t)=>e<t?e:t,Ec=(e,t)=>e>t?e:t,nh=({first:e,next:t,index:n})=>`offsets ${e} to ${t-1n} of partition ${n}`,oh=e=>`one version of ${nh(e)}, since these files hold two, as after a rec\
overy`;function Sc(e){return e.partitions.map(({partitionId:t,firstOffset:n,nextOffset:o},r)=>({index:r,partitionId:t,first:BigInt(n),next:BigInt(o),lastHash:e.lastHashes[r]}))}function Ag(e){let t=(n,o)=>({
file:o,period:n,stretches:Sc(n),lacks:[],conclusive:n.conclusive,oldest:Bg,closedUntil:BigInt(n.closedUntilMillis)});return e.flatMap(({verdict:n},o)=>n.kind==="period"?[t(n,o)]:[]).sort(({period:n},{
period:o})=>n.partitionId-o.partitionId||Number(BigInt(n.sinceMillis)-BigInt(o.sinceMillis)||BigInt(n.untilMillis)-BigInt(o.untilMillis)))}var _c=({verdict:e})=>e.valid&&e.conclusive;function Og(e){let t=o=>(_c(
e[o])?0:2)+(e[o].hasKeys?0:1),n=new Map;for(let o of[...e.keys()].sort((r,s)=>t(r)-t(s))){let{verdict:r,holders:s}=e[o];if(r.kind==="export")for(let i of s.keys()){let l=`${r.partitionId}/${i}`;n.set(
l,[...n.get(l)??[],o])}}return n}function rh({stretches:e},t=new Map){for(let{partitionId:n,next:o}of e)t.set(n,Ec(o,t.get(n)??0n));return t}var sh=(e,{stretches:t})=>t.every(({partitionId:n,first:o})=>o<=
(e.get(n)??0n));function Rg(e,t){let n=new Map,o;for(let r of e.filter(({period:s,file:i})=>s.terms?.ofACopy??t[i].liesInACopy)){if(o?.partitionId===r.period.partitionId&&!sh(n,r)){let s=new Date(Number(
o.untilMillis)).toJSON();r.lacks.push(`all between this period and the one until ${s}`)}o=r.period,rh(r,n)}}function Mg(e,t){let n=new Map,o=new Map;for(let r of[...e].sort((s,i)=>Number(s.stretch.first-
i.stretch.first))){let{partitionId:s,next:i}=r.stretch,l=o.get(s),c=Ec(r.stretch.first,l?.stretch.next??0n),a=vc(c,i)-1n;if(l&&c>r.stretch.first&&t(r.part,a)!==t(l.part,a))for(let{claim:u,stretch:h}of[
r,l])u.lacks.push(oh(h));c<i&&(n.set(r,{file:r.part,partitionId:s,firstOffset:String(c),nextOffset:String(i)}),o.set(s,r))}return e.flatMap(r=>n.get(r)??[])}function kg(e){for(let t=e.length-2;t>=0;t--){
let[n,o]=[e[t],e[t+1]];o.period.partitionId===n.period.partitionId&&o.lacks.length===0&&o.conclusive&&sh(rh(n),o)&&(n.closedUntil=Ec(n.closedUntil,vc(o.closedUntil,o.oldest)))}}function ih(e){let t=Ag(
e),n=Og(e),o=(u,h)=>e[u].holders.get(h)?.hash,r=[],s=new Set,i=new Set;for(let u of t)for(let h of u.stretches.filter(({first:m,next:g})=>m<g)){let m=E=>o(E,h.next-1n),g=(n.get(`${h.partitionId}/${h.first}`)??
[]).filter(m),w=g.filter(E=>!h.lastHash||m(E)===h.lastHash),x=w[0];if(x===void 0){i.add(h.partitionId),u.lacks.push(nh(h)+(g.length>0?", since the export with those offsets holds other messages, as af\
ter a recovery":""));continue}for(let E of w)s.add(E);w.some(E=>m(E)!==m(x))&&u.lacks.push(oh(h)),r.push({claim:u,stretch:h,part:x}),u.conclusive&&=_c(e[x]),u.oldest=vc(u.oldest,e[x].holders.get(h.first).
timeMillis)}Rg(t,e);let l=Mg(r,o);kg(t);let c=[...e.keys()].filter(u=>{let{verdict:h,isNamedAsAPart:m}=e[u];return h.kind==="export"&&m&&!s.has(u)&&!i.has(h.partitionId)}),a=c.length===0&&t.every(({lacks:u})=>u.
length===0)&&e.every(({verdict:u})=>u.valid);return{valid:a,conclusive:a&&e.every(_c),periods:t.map(({file:u,period:h,lacks:m,conclusive:g,closedUntil:w,oldest:x})=>({file:u,period:h,lacks:m,conclusive:g&&
m.length===0,final:w>=BigInt(h.untilMillis),hasOlder:x<BigInt(h.sinceMillis)})),partsWithoutProof:c,rows:a?l:[]}}var rs=Fs(`tallystick-keys-1
`),lh=32,ch="the file of its keys does not have a key for each of its offsets",gi=class{constructor(t){this.source=t;let n=t(rs.length+16);A(n.length===rs.length+16&&re(n.subarray(0,rs.length),rs),"th\
e file of its keys does not begin like one");let o=new we(n.subarray(rs.length));this.next=o.u64(),this.end=o.u64()}source;next;end;keyOf(t){let n;for(;this.next<=t&&this.next<this.end;this.next++){let o=this.
source(lh);A(o.length===lh,ch),this.next===t&&(n=o)}return n?.some(o=>o!==0)?n:void 0}open({header:t,slices:n}){let o=t.firstOffset;for(let r of n)r.records.forEach((s,i)=>{let l=this.keyOf(o);try{l&&
ns(s)&&di(s,l,r,i)}catch(c){throw c instanceof He?new He(`its key for offset ${o} does not open that message`):c}o++})}finish(){this.keyOf(this.end),A(this.next===this.end&&this.source(1).length===0,ch)}};var yi=".keys",Lg=/(^|\/)period-part-[0-9]{4}\.export$/,Cg=/(^|\/)until-[0-9]{8}T[0-9]{6}\.[0-9]{3}Z\/[^/]+$/,Pg=/(^|\/)(\.period-lock|\.period-draft\/[^/]+|\.draft[0-9]+\.tmp)$/;function bi({contents:e},t){
return typeof e=="function"?e(t):t(ri(e))}function Tc(e){let{name:t}=e,n=t.endsWith(".receipt")&&!/(^|\/)\._[^/]*$/.test(t),o=()=>n||t.endsWith(".export"+yi)&&!/(^|\/)\._/.test(t)||bi(e,th);return Pg.
test(t)||/(^|\/)\./.test(t)&&!o()}function Ig(e){let t=new Map;for(let{verdict:n}of e)for(let{partitionId:o,first:r,next:s}of n.kind==="period"?Sc(n):[])t.has(o)||t.set(o,[]),r<s&&t.get(o).push(r,s-1n);
for(let n of t.values())n.sort((o,r)=>Number(o-r));return t}function ah(e,t,n,o){let r=new Map,s=0,i=c=>{let a=bi(e,u=>wc(u,n,(h,m)=>{let{header:g}=h,w=o.get(g.partition)??[];for(;s<w.length&&w[s]<Un(
g);s++)w[s]>=g.firstOffset&&r.set(w[s],{hash:De(g.hash),timeMillis:g.timeMillis});m&&c?.open(h)}));return c?.finish(),a};return{examination:xc(()=>t?bi(t,c=>i(new gi(c))):i()),holders:r}}function Bc(e,t){
let n=new Map(e.map(a=>[a.name,a])),o=e.filter(({name:a})=>!(a.endsWith(".export"+yi)&&n.has(a.slice(0,-yi.length)))),r=a=>n.get(a.name+yi),s=new Map(o.filter(a=>bi(a,eh)).map(a=>[a,ah(a,r(a),t,new Map)])),
i=Ig([...s.values()].map(({examination:a})=>a)),l=o.map(a=>s.get(a)??ah(a,r(a),t,i)),c=o.map((a,u)=>({verdict:l[u].examination.verdict,holders:l[u].holders,hasKeys:r(a)!==void 0,isNamedAsAPart:Lg.test(
a.name),liesInACopy:Cg.test(a.name)}));return{...ih(c),files:o.map(({name:a},u)=>({name:a,...l[u].examination}))}}function Ng(e,t,n){let o=Math.floor((t.length-1)/3);return{number:e,members:t,faults:o,quorum:Math.floor((t.length+o)/2)+1,lastEpoch:n}}var wi=class e{constructor(t,n,o,r,s=[],i,l=new Map){this.name=t;
this.exchange=n;this.founders=o;this.foundingGroups=r;this.changes=s;this.chartered=i;this.usedSince=l;let c=o.length,a=[...o.keys()],u=m=>this.generations.push(Ng(this.generations.length,a,m));s.forEach(
({member:m,holder:g},w)=>{g&&m<c||(u(w),a=g?[...a,c++]:a.filter(x=>x!==m))}),u(this.epoch),this.seats=c;let h=s.at(-1);for(let m of h?fh(h):this.everyKey())l.set(m,Math.min(this.epoch,l.get(m)??1/0))}name;exchange;founders;foundingGroups;changes;chartered;usedSince;knownTenures=new Map;generations=[];seats;get fingerprint(){
return De(this.exchange)}get epoch(){return this.changes.length}get present(){return this.generations.at(-1)}generationIn(t){return this.generations.find(n=>t<=n.lastEpoch)??this.present}generationsFrom(t){
return this.generations.filter(n=>n.number>=t)}votersIn(t,n){let o=this.generations[Number(n>>32n&0xffn)];return A(o!==void 0,"a view is of a later generation than the roster"),A(o.lastEpoch>=this.firstEpochOf(
t),"a view is older than its group's charter"),o}firstEpochOf(t){return t===this.chartered?.group?this.chartered.signedIn:0}firstNodeOf(t,n){return(t===this.chartered?.group?this.chartered.nodes:this.
foundingGroups[t])?.[this.generationIn(this.firstEpochOf(t)).members.indexOf(n)]}withChange(t){let n=[...this.changes,t];return new e(this.name,this.exchange,this.founders,this.foundingGroups,n,void 0,
this.usedSince)}asOf(t){let n=this.changes.slice(0,t);return new e(this.name,this.exchange,this.founders,this.foundingGroups,n,void 0,this.usedSince)}withCharter(t,n,o){let r={group:t,nodes:n,signedIn:o};
return new e(this.name,this.exchange,this.founders,this.foundingGroups,this.changes,r,this.usedSince)}holder(t,n=this.epoch){let o=this.changes.findLast((s,i)=>i<n&&s.member===t),r=o?o.holder:this.founders[t];
return A(r!==void 0,`there is no member ${t}`),r}lastName(t){let n=this.changes.findIndex(o=>o.member===t&&!o.holder);return this.holder(t,n<0?this.epoch:n).name}issuers(t,n){return this.changes.slice(
0,n).filter(o=>o.member===t).reduce((o,{holder:r,keepsCredentials:s})=>r?[r.authorityKey,...s?o:[]]:[],this.foundingKeysOf(t))}foundingKeysOf(t){return this.founders.slice(t,t+1).map(n=>n.authorityKey)}signsItsName(t,n){
let o=this.changes.find(r=>r.member===t&&r.holder&&re(r.holder.authorityKey,n));return o!==void 0&&o.level>=3&&!this.foundingKeysOf(t).some(r=>re(r,n))}allows(t,n){let o=this.changes.findLastIndex(r=>r.
beganAtHeight<=n)+1;return t===o||t<o&&this.changes[t].followsARecovery}keysOf(t,n){return this.changes.findLast(r=>r.member===n&&r.nodes.has(t))?.nodes.get(t)??this.foundingGroups[t]?.[n]}tenures(t,n){
let o=`${t}/${n}`,r=this.knownTenures.get(o)??this.findTenures(t,n);return this.knownTenures.set(o,r),r}findTenures(t,n){let o=this.firstNodeOf(t,n),r=this.changes.some((i,l)=>l<this.firstEpochOf(t)&&
i.member===n&&!i.holder);A(!r,`member ${n} had left before group ${t} was added`);let s=[];if(o){let i=this.holder(n,this.firstEpochOf(t)).name;s.push({key:o.signing,owner:i,first:0,last:this.epoch,isRetired:!1})}
return this.changes.forEach((i,l)=>{if(i.member!==n)return;let c=i.nodes.get(t)?.signing,a=s[0],u=c&&!(a&&re(c,a.key));a&&(u||!i.holder)&&Object.assign(a,{last:l,isRetired:!0}),u&&s.unshift({key:c,owner:i.
holder.name,first:l+1,last:this.epoch,isRetired:!1})}),A(s.length>0,`the roster has no node of member ${n} in group ${t}`),s}everyHolder(){return[...this.founders,...this.changes.flatMap(t=>t.holder??
[])]}everyKey(){return[...[...this.founders.map(n=>n.authorityKey),...this.foundingGroups.flat().map(n=>n.signing)].map(De),...this.changes.flatMap(fh)]}hasUsed(t){return(this.usedSince.get(t)??1/0)<=
this.epoch&&this.everyKey().includes(t)}};function fh({holder:e,nodes:t}){return e?[e.authorityKey,...[...t.values()].map(n=>n.signing)].map(De):[]}function _o(e,t){return A(typeof e=="object"&&e!==null,`there is no "${t}"`),e[t]}function hh(e,t){let n=_o(e,t);return A(typeof n=="string",`"${t}" is not a text`),n}function xi(e,t){let n=_o(e,t);return A(
Array.isArray(n),`"${t}" is not a list`),n}function ss(e,t,n){let o=_o(e,t);return A(typeof o=="string"&&/^[0-9a-f]*$/i.test(o)&&o.length%2===0,`"${t}" is not hex`),A(n===void 0||o.length===2*n,`"${t}\
" does not have ${n} bytes`),Qo(o)}function Hg(e){let t=hh(e,"name");return A(nr(t),"a member's name is not a name"),{name:t,authorityKey:ss(e,"authorityKey",32)}}function Dg(e){return xi(e,"nodes").map(
t=>({signing:ss(t,"signingKey",32),agreement:ss(t,"agreementKey",32)}))}function Fg(e,t,n,o){return mt(dt.roster,ho(e),jt(t.length),...t.map(r=>it(ho(r.name),r.authorityKey)),jt(n.length),...n.map(r=>it(
...r.flatMap(s=>[s.signing,s.agreement]))),...o===void 0?[]:[jt(o)])}function Ug(e){return e.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g,(t,n)=>n??"")}var uh=e=>new Set(e).size===e.length;function is(e){
let t;try{t=JSON.parse(Ug(e))}catch{throw new He("it is not JSON")}let n=hh(t,"name");A(nr(n),"the exchange's name is not a name"),A([void 0,1].includes(_o(t,"version")),"it is of an unknown version");
let o=xi(t,"members").map(Hg),r=xi(t,"groups").map(Dg);A(4<=o.length&&o.length<=qt,"it does not have 4 to 31 members"),A(uh(o.map(u=>u.name)),"two members have one name"),A(r.length>0&&r.length<=2**16,
"it has no groups, or too many"),A(r.every(u=>u.length===o.length),"a group does not have one node for each member");let s=_o(t,"diskGib");A(s===void 0||Number.isInteger(s)&&8<=s&&s<=2**24,"its disk i\
s not a size");let i=new wi(n,Fg(n,o,r,s),o,r);A(uh(i.everyKey()),"a key appears twice"),A(re(i.exchange,ss(t,"exchange",32)),"its fingerprint is not that of its contents");let c=(_o(t,"changes")===void 0?
[]:xi(t,"changes")).map(u=>we.whole(ss(u,"proof"),rc)),a=c.reduce(sc,i);return A(_o(t,"epoch")===c.length&&a.epoch===c.length,"its changes do not lead to its epoch"),a}var $g=5e3,_i=class extends Error{};function Ac(e){let t=new URLSearchParams(location.search).get("group");return t===null?e:`${e}${e.includes("?")?"&":"?"}group=${encodeURIComponent(t)}`}async function vo(e){
let t=await fetch(Ac(e),{signal:AbortSignal.timeout($g)}).catch(()=>{throw new Error("The node does not answer.")});if(t.status===403||t.status===404)throw new _i(await t.text());if(!t.ok)throw new Error(
await t.text());return t}function Oc(e,t){let n=!1,o=async()=>{n||(document.hidden||await t(),setTimeout(o,e))};return o(),()=>n=!0}function Kt(e,t,n){let[o,r]=Ie({});return ft(()=>{let s=!0,i=Oc(t,async()=>{
try{let l=await(await vo(e)).json();s&&r({path:e,value:l})}catch(l){let c=a=>a.path!==e||l instanceof _i?void 0:a.value;s&&r(a=>({path:e,value:c(a),error:l.message}))}});return()=>{s=!1,i()}},[e,t,n]),
o.path===e?o:{}}function Rc(e,t){return e.find(n=>Eo(n,t))}function Eo(e,t){for(let{firstIndex:n,firstPartition:o,partitionCount:r,groups:s}of e.placements){let i=t-o;if(0<=i&&i<r)return{index:n+i,group:s[i%
s.length]}}}function Mc(e,t){let{firstIndex:n,firstPartition:o}=e.placements.findLast(r=>r.firstIndex<=t);return o+t-n}function fr(e,t){let n=Rc(e,t);return n?`${n.name} / ${Eo(n,t).index}`:t===0?"The\
 governance log":`Partition ${t}`}var zg=new Intl.NumberFormat("en",{maximumFractionDigits:0}),jg=new Intl.NumberFormat("en",{notation:"compact",maximumSignificantDigits:3}),Le=e=>zg.format(e),kc=e=>jg.format(e),Ve=(e,t,n=t+"s")=>`${Le(
e)} ${e===1?t:n}`;function ph(e,t){let[n,o]=t.findLast(([,r])=>e>=r)??t[0];return`${Number((e/o).toFixed(1)).toLocaleString("en")} ${n}`}function vt(e){return ph(e,["B","KiB","MiB","GiB","TiB"].map((t,n)=>[
t,1024**n]))}function nn(e){return ph(e,Object.entries({ms:1,s:1e3,min:6e4,h:36e5,d:864e5}))}function Ye(e){let t=new Date(Number(e));return isNaN(t.getTime())?`${e} ms after 1970`:t.toISOString().replace(
"T"," ").replace("Z"," UTC")}var Vg=["#4c9aff","#2fc6a4","#e9b949","#a98bfa","#f083c2","#93cf55","#f4915a"];function Vn(e){return Vg[e]??`hsl(${30+e*113%290} 55% ${e%2?45:72}%)`}var qg=Symbol.for("pv"),Kg=0;function p(e,t,n,o,r,s){t||(t={});var i,l,c=t;if("ref"in c&&typeof e!="function")for(l in c={},t)l=="ref"?i=t[l]:c[l]=t[l];var a={type:e,props:c,key:n,ref:i,__k:null,__:null,__b:0,__e:null,__c:null,constructor:qg,
__v:--Kg,__i:-1,__u:0};return(r||s)&&(a.__source=r,a.__self=s),ge.vnode&&ge.vnode(a),a}var Ei=4096,Wg=/[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;function ke(e){return e.replace(Wg,t=>t===`
`?"\u27E8LF\u27E9":`\u27E8U+${Gg(t)}\u27E9`)}var Gg=e=>e.codePointAt(0).toString(16).toUpperCase().padStart(4,"0");function Lc(e,t){try{return ke(new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(
e,{stream:t}))}catch{return"hex "+Array.from(e,n=>n.toString(16).padStart(2,"0")).join(" ")}}function Yg(e,t){let n=new DataView(e.buffer,e.byteOffset,e.length),o=0,r=c=>({start:e.subarray(o,o+=c),length:c}),
s=()=>n.getUint16((o+=2)-2),i=()=>{let c=n.getUint8(o++);if(c>1)throw new RangeError;return c===1},l=()=>i()?r(n.getUint32((o+=4)-4)):void 0;try{if(i())return;i()&&r(8);let c=l(),a=s();for(let h=0;h<a;h++)
r(s()),l();let u=l();return o===t?{key:c,headers:a,value:u}:void 0}catch{return o>e.length&&o<=t?"unreached":void 0}}var Zg=(e,t)=>e===128&&t>=85;function vi({field:e,isKey:t}){let n=e.start.subarray(
0,Ei),o=n.length<e.length;return p(Be,{children:[p("bdi",{class:t?"payload key":"payload",children:Lc(n,o)}),o&&p("span",{class:"faint",children:[" \u2026 ",vt(e.length)," in all"]})]})}function dh({start:e,
length:t,isCommand:n}){let o=n?void 0:[,"LZ4","zstd"][e[0]??0];if(o)return p("span",{class:"faint",children:`${vt(t)}, compressed with ${o}`});if(!n&&Zg(e[0],t))return p("span",{class:"faint",children:`${vt(
t)}, encrypted`});if(n)return p(vi,{field:{start:e,length:t}});let r=Yg(e,t);return r==="unreached"?p("span",{class:"faint",children:`${vt(t)}, with too long a key or headers to show the value here`}):
r?p(Be,{children:[r.value?p(vi,{field:r.value}):p("span",{class:"faint",children:"no value"}),r.key&&p(Be,{children:[p("span",{class:"faint",children:" with the key "}),p(vi,{field:r.key,isKey:!0})]}),
!!r.headers&&p("span",{class:"faint",children:[" and ",Ve(r.headers,"header")]})]}):p(Be,{children:[p("span",{class:"faint",children:"not a record: "}),p(vi,{field:{start:e,length:t}})]})}var Qg=1500,Jg=3e4,Xg=e=>Uint8Array.from(atob(e),t=>t.charCodeAt(0));function ey({batch:e}){return p("div",{class:"signers",children:e.members.map((t,n)=>t===""?null:e.signers.includes(n)?p("span",{class:"\
signer signed",style:{borderColor:Vn(n)},children:t}):p("span",{class:"signer",title:"Not in this node's certificate, which needs only a quorum",children:t}))})}function ty({batch:e,isGovernance:t}){let n=e.
records-e.messages.length;return p("li",{children:[p("div",{class:"with-legend",children:[p("span",{children:[p("b",{children:["Height ",Le(e.height)]})," ",p("code",{title:e.hash,children:e.hash.slice(
0,12)})," ",p("span",{class:"faint",children:["after ",p("code",{title:e.parent,children:e.parent.slice(0,12)})," \xB7 ",Ye(e.timeMillis)," \xB7"," ",e.records?Ve(e.records,"message"):"a checkpoint","\
, ",vt(e.bytes),e.certifiedAtHeight>e.height&&` \xB7 signed at ${Le(e.certifiedAtHeight)}`]})]}),p(ey,{batch:e})]}),e.messages.map(({offset:o,publisher:r,length:s,start:i})=>p("div",{class:"message",children:[
p("span",{class:"faint",children:[o," \xB7 ",r]}),p("span",{children:i===null?vt(s):p(dh,{start:Xg(i),length:s,isCommand:t})})]})),n>0&&p("div",{class:"message faint",children:["and ",Le(n)," more"]})]})}
function mh(e){let{live:t,topics:n,partition:o}=e,r=e.upTo&&Number(e.upTo),s=`console/chain?partition=${o}${r?`&upTo=${r}`:""}`,{value:i,error:l}=Kt(s,r?Jg:Qg),c=t.members[t.leadership.leaders[t.leadership.
partitions.indexOf(o)]??-1],a=Rc(n,o),u=a?Eo(a,o).group:t.group,h=i?.batches.at(-1)?.height??0,m=`#/partition/${o}`;return u!==t.group?p("p",{class:"notice",children:["Group ",u," holds this partition\
. Use a console of that group."]}):p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[p("span",{children:[fr(n,o)," ",p("span",{class:"faint",children:["ID ",o,c&&`, led by ${c.
name}`]})]}),i&&p("span",{class:"legend",children:[r?p("a",{href:m,children:"Follow the newest"}):i.height>0&&p("a",{href:`${m}/${i.height}`,children:"Pause"}),h>i.trimmedHeight+1&&p("a",{href:`${m}/${h-
1}`,children:"Older"})]})]}),l&&p("p",{class:"notice warn",children:l}),i?.height===0&&p("p",{class:"faint",children:"Nothing has been published here yet."}),p("ol",{class:"chain",children:i?.batches.
map(g=>p(ty,{batch:g,isGovernance:o===0},g.height))}),!!i?.trimmedHeight&&p("p",{class:"faint",children:["Batches up to height ",Le(i.trimmedHeight)," have expired."]}),i?.batches.some(g=>g.messages[0]?.
start===null)&&p("p",{class:"faint",children:["To see what messages contain, set ",p("code",{children:'"console": "messages"'})," in this node's configuration."]})]})}function ny(e){let t=document.createElement("a");t.href=URL.createObjectURL(new Blob([e.slice()],{type:"application/octet-stream"})),t.download="message.bin",t.click(),URL.revokeObjectURL(t.href)}function Si({
value:e,isKey:t}){let[n,o]=Ie(!1),r=e.length>Ei,s=n?e:e.subarray(0,Ei);return p(Be,{children:[p("bdi",{class:t?"payload whole key":"payload whole",children:Lc(s,s.length<e.length).split("\u27E8LF\u27E9").
map((i,l)=>l===0?i:[p("span",{class:"faint",children:"\u27E8LF\u27E9"}),p("br",{}),i])}),r&&p("p",{children:[!n&&p("button",{onClick:()=>o(!0),children:["Show all ",vt(e.length)]})," ",p("button",{onClick:()=>ny(
e),children:"Save"})]})]})}function gh({record:e,isEncrypted:t}){if(t)return{Message:p("span",{class:"faint",children:[vt(e.length),", encrypted"]})};let n=ei(e);if(!n)return{"Not a record":p(Si,{value:e})};
let{key:o,value:r,headers:s,timestampMillis:i}=n;return{Message:r?p(Si,{value:r}):p("span",{class:"faint",children:"no value"}),...o&&{Key:p(Si,{value:o,isKey:!0})},...s.length>0&&{Headers:s.map(({name:l,
value:c})=>p("div",{children:[p("bdi",{class:"payload key",children:ke(l)})," ",c&&p(Si,{value:c})]}))},...i!==void 0&&{Timestamp:`${Ye(String(i))}, by the publisher's word`}}}var oy={fork:"attested two batches that cannot both be in the log","double-vote":"voted for two different batches in one place","two-proposals":"as leader, backed two different batches in one place"},
yh="It rests on retired keys, or on no more members than may lie today. Anybody who has obtained those keys could have made it.";function bh({of:e}){return p("dl",{children:Object.entries(e).map(([t,n])=>p(
Be,{children:[p("dt",{children:t}),p("dd",{children:n})]}))})}function wh(e,t){return{...gh(t),...e.openedRecord!==void 0&&{Encrypted:"Its key shows what the publisher sealed. Any reader can check tha\
t it could open it too."},Topic:e.topic,"Published by":`${e.publisher.member}/${e.publisher.app}, as its message ${e.sequence}`,...e.publisher.guestUntilMillis&&{Guest:`until ${Ye(e.publisher.guestUntilMillis)}`},
"Logged at":`offset ${e.offset} of partition ${e.partition}, in group ${e.group}`,Time:Ye(e.timeMillis),"Signed by":t.signers.join(", "),"Chain hash":p("code",{children:e.chainHash})}}function ry(e,{times:t}){
return{Topic:e.topic,Messages:`${Le(BigInt(e.nextOffset)-BigInt(e.firstOffset))}, from offset ${e.firstOffset}`,Logged:`${Ye(t.firstMillis)} to ${Ye(t.lastMillis)}`,Batches:`heights ${e.firstHeight} t\
o ${e.lastHeight} of partition ${e.partition}, in group ${e.group}`,"Chain hash":p("code",{children:e.chainHash})}}function sy({topic:e,partitions:t,sinceMillis:n,untilMillis:o}){return{Topic:`${e}, w\
ith ${Ve(t.length,"partition")}`,Period:`from ${n==="0"?"the beginning":Ye(n)} until ${Ye(o)}`,Messages:Le(t.reduce((r,s)=>r+BigInt(s.nextOffset)-BigInt(s.firstOffset),0n))}}function iy(e){return{Names:e.
culprits.map(({name:t,retired:n})=>t+(n?" (by a retired key)":"")).join(", "),Offence:oy[e.offence],Where:`height ${e.height} of the partition with ID ${e.partitionId}, in group ${e.group}`}}function Ti({
file:e,examination:t}){let{verdict:n,contents:o}=t,r=l=>p("h3",{children:[l," ",p("bdi",{class:"faint",children:ke(e)})]});if(n.kind==="unsigned-receipt")return p("article",{class:"verdict warn",children:[
r("Logged, but not signed"),p("p",{children:"Its sender put a wrong signature on it. That this app published it is the quorum's word only."}),!n.conclusive&&p("p",{children:yh}),p(bh,{of:wh(n,o)})]});
if(t.needsLaterRoster)return p("article",{class:"verdict warn",children:[r("Cannot be checked with this roster"),p("p",{children:["It may be true, but ",!n.valid&&n.reason,"."]})]});if(!n.valid)return p(
"article",{class:"verdict bad",children:[r("\u2717 Not valid"),p("p",{children:["It proves nothing under this roster: ",n.reason,"."]})]});let s=n.kind==="receipt"?wh(n,o):n.kind==="export"?ry(n,t):n.
kind==="period"?sy(n):iy(n),i=n.kind==="export"&&n.unsigned!=="0";return p("article",{class:`verdict ${n.conclusive&&!i?"good":"warn"}`,children:[r(`\u2713 Valid ${n.kind}${n.conclusive?"":", but not \
conclusive"}`),!n.conclusive&&p("p",{children:yh}),i&&p("p",{children:[n.unsigned," of its messages are in the log without a right signature by their app."]}),p(bh,{of:s})]})}var ly=1e4,xh=Promise.resolve();function cy({id:e,charge:t,roster:n}){let[o,r]=Ie(),[s,i]=Ie(),l=`console/evidence/${encodeURIComponent(e)}`;return ft(()=>{xh=xh.then(()=>vo(l)).then(async c=>r(mi(new Uint8Array(
await c.arrayBuffer()),n))).catch(c=>i(c.message))},[l,n]),p("section",{class:"card",children:[p("h2",{class:"with-legend charge",children:[ke(t),p("a",{href:Ac(l),download:e,children:"Save"})]}),o&&p(
Ti,{file:"checked in this browser",examination:o}),s&&!o&&p("p",{class:"notice warn",children:["It was not checked. ",s]})]})}function _h({cases:e,roster:t}){let{value:n,error:o}=Kt("console/evidence",
ly,e);return p("div",{class:"narrow",children:[o&&p("p",{class:"notice warn",children:o}),!o&&n?.length===0&&p("p",{class:"notice good",children:"This node holds no evidence against any member."}),p("\
p",{class:"faint",children:["A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An honest member never does. To check one offline: ",p("code",
{children:"tally verify FILE --roster roster.json"})]}),t&&n?.map(r=>p(cy,{...r,roster:t},r.id))]})}var ay=400,fy=3e5;function vh(e,t){if(!e)return{...t,changedAt:new Map};let{partitions:n,leaders:o}=e.leadership;o.forEach((s,i)=>{t.leadership.partitions[i]===n[i]&&t.leadership.leaders[i]!==s&&e.changedAt.
set(n[i],performance.now())});let r=e.seconds.filter(s=>s.atMillis>t.nowMillis-fy);return{...t,seconds:[...r,...t.seconds],changedAt:e.changedAt}}function Eh(){let[e,t]=Ie({});return ft(()=>{let n,o=async r=>(await vo(
`console/overview?since=${r}`)).json();return Oc(ay,async()=>{try{let r=await o(n?.seconds.at(-1)?.atMillis??0);n=n&&(n.self!==r.self||n.fingerprint!==r.fingerprint)?vh(void 0,await o(0)):vh(n,r),t({live:n})}catch(r){
t({live:n,error:r.message})}})},[]),e}var ur=e=>e.members.filter(t=>!t.hasLeft);function Sh(){return p("svg",{class:"logo",viewBox:"0 0 28 20","aria-hidden":"true",children:[p("path",{d:"M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z",fill:"#e9b949"}),p("path",{d:"M1 18\
h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z",fill:"#b98a22"})]})}function Th({live:e}){let{quorum:t,halt:n,problem:o,noneToSpare:r,nearlyFull:s}=e,i=ur(e),l=i.filter(u=>!u.isVoting).map(u=>u.name),c=i.filter(u=>u.isSlow).map(u=>u.name),a=i.filter(u=>!u.isHeard).map(
u=>u.name);return n?p("p",{class:"notice bad",children:["This group is halted. ",n]}):e.isCutOff?p("p",{class:"notice bad",children:["This group is halted, or this node is cut off from it. Publishing \
needs ",t," of ",i.length," members.",a.length>0&&` It does not hear ${a.join(", ")}.`," ",p("code",{children:"tally status"})," asks every member."]}):o?p("p",{class:"notice warn",children:["This nod\
e is not ready. ",o]}):r?p("p",{class:"notice warn",children:["This node is well. ",r,l.length>0&&` Not voting: ${l.join(", ")}.`,c.length>0&&` Voting late: ${c.join(", ")}.`]}):s?p("p",{class:"notice\
 warn",children:["This group is nearly full. ",s]}):null}var uy=3e3,hy=80,py=49,dy="#ff4d5e",my="#39445a";function Cc({leadership:e}){let t=new Set(e.leaderless);return e.partitions.map((n,o)=>({partition:n,leader:e.leaders[o],isLeaderless:t.has(n)}))}function Bh(e){
let t=e.members.map(()=>[]),n=t.filter((o,r)=>!e.members[r].hasLeft);for(let o of Cc(e))n[o.partition%n.length].push(o);return t}function gy(e,t,n){let o=24;for(;o>3&&Math.floor(t/o)*Math.floor(n/o)<e;)
o--;let r=Math.max(1,Math.floor(t/o));return{side:o,columns:r,rows:Math.max(1,Math.ceil(e/r))}}function yy(e,t,n,o,r){let s=performance.now(),i=o-(o>12?2:o>3?1:0),l=!1;return t.forEach(({partition:c,leader:a,
isLeaderless:u},h)=>{let m=w=>{e.fillStyle=w,e.fillRect(h%r*o,Math.floor(h/r)*o,i,i)};m(u?dy:n.members[a].isHeard?Vn(a):my);let g=1-(s-(n.changedAt.get(c)??-1/0))/uy;g>0&&!u&&(m(`rgb(255 255 255 / ${g}\
)`),l=!0)}),l}function Bi(e){let{cells:t,live:n}=e,o=so(null),[r,s]=Ie(0),[i,l]=Ie(),{side:c,columns:a,rows:u}=gy(e.most,r,e.height??py);ft(()=>{let w=new ResizeObserver(([x])=>s(Math.floor(x.contentRect.
width)));return w.observe(o.current.parentElement),()=>w.disconnect()},[]),ft(()=>{if(r===0)return;let w=o.current;Object.assign(w,{width:r*devicePixelRatio,height:u*c*devicePixelRatio}),Object.assign(
w.style,{width:`${r}px`,height:`${u*c}px`});let x=w.getContext("2d");x.scale(devicePixelRatio,devicePixelRatio);let E,R=()=>{yy(x,t,n,c,a)&&(E=window.setTimeout(R,hy))};return R(),()=>clearTimeout(E)},
[n,t.length,t[0]?.partition,r]);let h=(w,x)=>w<a*c?t[Math.floor(x/c)*a+Math.floor(w/c)]:void 0,m=i&&h(i.x,i.y),g=w=>{let x=h(w.offsetX,w.offsetY);x&&(location.hash=`#/partition/${x.partition}`)};return p(
"div",{class:"band",children:[p("canvas",{ref:o,role:"img","aria-label":`The leaders of ${t.length} partitions`,onMouseMove:w=>l({x:w.offsetX,y:w.offsetY}),onMouseLeave:()=>l(void 0),onClick:g}),m&&p(
"div",{class:"tip",style:{left:`${Math.min(i.x,r-240)}px`,top:`${i.y+18}px`},children:[p("b",{children:fr(e.topics,m.partition)}),p("br",{}),m.isLeaderless?"waits for":"led by"," ",n.members[m.leader].
name]})]})}var by="uplot",wy="u-hz",xy="u-vt",_y="u-title",vy="u-wrap",Ey="u-under",Sy="u-over",Ty="u-axis",Bo="u-off",By="u-select",Ay="u-cursor-x",Oy="u-cursor-y",Ry="u-cursor-pt",My="u-legend",ky="u-live",Ly="\
u-inline",Cy="u-series",Py="u-marker",Ah="u-label",Iy="u-value",cs="width",as="height";var Oh="bottom",hr="left",Pc="right",Qc="#000",Rh=Qc+"0",Ic="mousemove",Mh="mousedown",Nc="mouseup",kh="mouseenter",Lh="mouseleave",Ch="dblclick",Ny="resize",Hy="scroll",Ph="change",ki="dppxchange",Jc="\
--",wr=typeof window<"u",$c=wr?document:null,dr=wr?window:null,Dy=wr?navigator:null,he,Ai;function zc(){let e=devicePixelRatio;he!=e&&(he=e,Ai&&Vc(Ph,Ai,zc),Ai=matchMedia(`(min-resolution: ${he-.001}d\
ppx) and (max-resolution: ${he+.001}dppx)`),Ao(Ph,Ai,zc),dr.dispatchEvent(new CustomEvent(ki)))}function It(e,t){if(t!=null){let n=e.classList;!n.contains(t)&&n.add(t)}}function jc(e,t){let n=e.classList;
n.contains(t)&&n.remove(t)}function Ae(e,t,n){e.style[t]=n+"px"}function on(e,t,n,o){let r=$c.createElement(e);return t!=null&&It(r,t),n?.insertBefore(r,o),r}function Wt(e,t){return on("div",e,t)}var Ih=new WeakMap;
function gn(e,t,n,o,r){let s="translate("+t+"px,"+n+"px)",i=Ih.get(e);s!=i&&(e.style.transform=s,Ih.set(e,s),t<0||n<0||t>o||n>r?It(e,Bo):jc(e,Bo))}var Nh=new WeakMap;function Hh(e,t,n){let o=t+n,r=Nh.
get(e);o!=r&&(Nh.set(e,o),e.style.background=t,e.style.borderColor=n)}var Dh=new WeakMap;function Fh(e,t,n,o){let r=t+""+n,s=Dh.get(e);r!=s&&(Dh.set(e,r),e.style.height=n+"px",e.style.width=t+"px",e.style.
marginLeft=o?-t/2+"px":0,e.style.marginTop=o?-n/2+"px":0)}var Xc={passive:!0},Fy={...Xc,capture:!0};function Ao(e,t,n,o){t.addEventListener(e,n,o?Fy:Xc)}function Vc(e,t,n,o){t.removeEventListener(e,n,
Xc)}wr&&zc();function rn(e,t,n,o){let r;n=n||0,o=o||t.length-1;let s=o<=2147483647;for(;o-n>1;)r=s?n+o>>1:Nt((n+o)/2),t[r]<e?n=r:o=r;return e-t[n]<=t[o]-e?n:o}function pp(e){return(n,o,r)=>{let s=-1,i=-1;
for(let l=o;l<=r;l++)if(e(n[l])){s=l;break}for(let l=r;l>=o;l--)if(e(n[l])){i=l;break}return[s,i]}}var dp=e=>e!=null,mp=e=>e!=null&&e>0,Pi=pp(dp),Uy=pp(mp);function $y(e,t,n,o=0,r=!1){let s=r?Uy:Pi,i=r?
mp:dp;[t,n]=s(e,t,n);let l=e[t],c=e[t];if(t>-1)if(o==1)l=e[t],c=e[n];else if(o==-1)l=e[n],c=e[t];else for(let a=t;a<=n;a++){let u=e[a];i(u)&&(u<l?l=u:u>c&&(c=u))}return[l??xe,c??-xe]}function Ii(e,t,n,o){
let r=zh(e),s=zh(t);e==t&&(r==-1?(e*=n,t/=n):(e/=n,t*=n));let i=n==10?En:gp,l=r==1?Nt:Gt,c=s==1?Gt:Nt,a=l(i(Qe(e))),u=c(i(Qe(t))),h=mr(n,a),m=mr(n,u);return n==10&&(a<0&&(h=_e(h,-a)),u<0&&(m=_e(m,-u))),
o||n==2?(e=h*r,t=m*s):(e=xp(e,h),t=Ni(t,m)),[e,t]}function ea(e,t,n,o){let r=Ii(e,t,n,o);return e==0&&(r[0]=0),t==0&&(r[1]=0),r}var ta=.1,Uh={mode:3,pad:ta},us={pad:0,soft:null,mode:0},zy={min:us,max:us};
function Li(e,t,n,o){return Hi(n)?$h(e,t,n):(us.pad=n,us.soft=o?0:null,us.mode=o?3:0,$h(e,t,zy))}function fe(e,t){return e??t}function jy(e,t,n){for(t=fe(t,0),n=fe(n,e.length-1);t<=n;){if(e[t]!=null)return!0;
t++}return!1}function $h(e,t,n){let o=n.min,r=n.max,s=fe(o.pad,0),i=fe(r.pad,0),l=fe(o.hard,-xe),c=fe(r.hard,xe),a=fe(o.soft,xe),u=fe(r.soft,-xe),h=fe(o.mode,0),m=fe(r.mode,0),g=t-e,w=En(g),x=Et(Qe(e),
Qe(t)),E=En(x),R=Qe(E-w);(g<1e-24||R>10)&&(g=0,(e==0||t==0)&&(g=1e-24,h==2&&a!=xe&&(s=0),m==2&&u!=-xe&&(i=0)));let v=g||x||1e3,S=En(v),B=mr(10,Nt(S)),L=v*(g==0?e==0?.1:1:s),T=_e(xp(e-L,B/10),24),N=e>=
a&&(h==1||h==3&&T<=a||h==2&&T>=a)?a:xe,H=Et(l,T<N&&e>=N?N:sn(N,T)),F=v*(g==0?t==0?.1:1:i),$=_e(Ni(t+F,B/10),24),C=t<=u&&(m==1||m==3&&$>=u||m==2&&$<=u)?u:-xe,U=sn(c,$>C&&t<=C?C:Et(C,$));return H==U&&H==
0&&(U=100),[H,U]}var Vy=new Intl.NumberFormat(wr?Dy.language:"en-US"),na=e=>Vy.format(e),Ht=Math,Mi=Ht.PI,Qe=Ht.abs,Nt=Ht.floor,Ze=Ht.round,Gt=Ht.ceil,sn=Ht.min,Et=Ht.max,mr=Ht.pow,zh=Ht.sign,En=Ht.log10,
gp=Ht.log2,qy=(e,t=1)=>Ht.sinh(e)*t,Hc=(e,t=1)=>Ht.asinh(e/t),xe=1/0;function jh(e){return(En((e^e>>31)-(e>>31))|0)+1}function qc(e,t,n){return sn(Et(e,t),n)}function yp(e){return typeof e=="function"}
function ce(e){return yp(e)?e:()=>e}var Ky=()=>{},bp=e=>e,wp=(e,t)=>t,Wy=e=>null,Vh=e=>!0,qh=(e,t)=>e==t,Gy=/\.\d*?(?=9{6,}|0{6,})/gm,Oo=e=>{if(vp(e)||Kn.has(e))return e;let t=`${e}`,n=t.match(Gy);if(n==
null)return e;let o=n[0].length-1;if(t.indexOf("e-")!=-1){let[r,s]=t.split("e");return+`${Oo(r)}e${s}`}return _e(e,o)};function So(e,t){return Oo(_e(Oo(e/t))*t)}function Ni(e,t){return Oo(Gt(Oo(e/t))*
t)}function xp(e,t){return Oo(Nt(Oo(e/t))*t)}function _e(e,t=0){if(vp(e))return e;let n=10**t,o=e*n*(1+Number.EPSILON);return Ze(o)/n}var Kn=new Map;function _p(e){return((""+e).split(".")[1]||"").length}
function ps(e,t,n,o){let r=[],s=o.map(_p);for(let i=t;i<n;i++){let l=Qe(i),c=_e(mr(e,i),l);for(let a=0;a<o.length;a++){let u=e==10?+`${o[a]}e${i}`:o[a]*c,h=(i>=0?0:l)+(i>=s[a]?0:s[a]),m=e==10?u:_e(u,h);
r.push(m),Kn.set(m,h)}}return r}var hs={},oa=[],gr=[null,null],qn=Array.isArray,vp=Number.isInteger,Yy=e=>e===void 0;function Kh(e){return typeof e=="string"}function Hi(e){let t=!1;if(e!=null){let n=e.
constructor;t=n==null||n==Object}return t}function Zy(e){return e!=null&&typeof e=="object"}var Qy=Object.getPrototypeOf(Uint8Array),Ep="__proto__";function yr(e,t=Hi){let n;if(qn(e)){let o=e.find(r=>r!=
null);if(qn(o)||t(o)){n=Array(e.length);for(let r=0;r<e.length;r++)n[r]=yr(e[r],t)}else n=e.slice()}else if(e instanceof Qy)n=e.slice();else if(t(e)){n={};for(let o in e)o!=Ep&&(n[o]=yr(e[o],t))}else n=
e;return n}function qe(e){let t=arguments;for(let n=1;n<t.length;n++){let o=t[n];for(let r in o)r!=Ep&&(Hi(e[r])?qe(e[r],yr(o[r])):e[r]=yr(o[r]))}return e}var Jy=0,Xy=1,eb=2;function tb(e,t,n){for(let o=0,
r,s=-1;o<t.length;o++){let i=t[o];if(i>s){for(r=i-1;r>=0&&e[r]==null;)e[r--]=null;for(r=i+1;r<n&&e[r]==null;)e[s=r++]=null}}}function nb(e,t){if(sb(e)){let i=e[0].slice();for(let l=1;l<e.length;l++)i.
push(...e[l].slice(1));return ib(i[0])||(i=rb(i)),i}let n=new Set;for(let i=0;i<e.length;i++){let c=e[i][0],a=c.length;for(let u=0;u<a;u++)n.add(c[u])}let o=[Array.from(n).sort((i,l)=>i-l)],r=o[0].length,
s=new Map;for(let i=0;i<r;i++)s.set(o[0][i],i);for(let i=0;i<e.length;i++){let l=e[i],c=l[0];for(let a=1;a<l.length;a++){let u=l[a],h=Array(r).fill(void 0),m=t?t[i][a]:Xy,g=[];for(let w=0;w<u.length;w++){
let x=u[w],E=s.get(c[w]);x===null?m!=Jy&&(h[E]=x,m==eb&&g.push(E)):h[E]=x}tb(h,g,r),o.push(h)}}return o}var ob=typeof queueMicrotask>"u"?e=>Promise.resolve().then(e):queueMicrotask;function rb(e){let t=e[0],
n=t.length,o=Array(n);for(let s=0;s<o.length;s++)o[s]=s;o.sort((s,i)=>t[s]-t[i]);let r=[];for(let s=0;s<e.length;s++){let i=e[s],l=Array(n);for(let c=0;c<n;c++)l[c]=i[o[c]];r.push(l)}return r}function sb(e){
let t=e[0][0],n=t.length;for(let o=1;o<e.length;o++){let r=e[o][0];if(r.length!=n)return!1;if(r!=t){for(let s=0;s<n;s++)if(r[s]!=t[s])return!1}}return!0}function ib(e,t=100){let n=e.length;if(n<=1)return!0;
let o=0,r=n-1;for(;o<=r&&e[o]==null;)o++;for(;r>=o&&e[r]==null;)r--;if(r<=o)return!0;let s=Et(1,Nt((r-o+1)/t));for(let i=e[o],l=o+s;l<=r;l+=s){let c=e[l];if(c!=null){if(c<=i)return!1;i=c}}return!0}var Sp=[
"January","February","March","April","May","June","July","August","September","October","November","December"],Tp=["Sunday","Monday","Tuesday","Wednesday","Thursday","Friday","Saturday"];function Bp(e){
return e.slice(0,3)}var lb=Tp.map(Bp),cb=Sp.map(Bp),ab={MMMM:Sp,MMM:cb,WWWW:Tp,WWW:lb};function ls(e){return(e<10?"0":"")+e}function fb(e){return(e<10?"00":e<100?"0":"")+e}var ub={YYYY:e=>e.getFullYear(),
YY:e=>(e.getFullYear()+"").slice(2),MMMM:(e,t)=>t.MMMM[e.getMonth()],MMM:(e,t)=>t.MMM[e.getMonth()],MM:e=>ls(e.getMonth()+1),M:e=>e.getMonth()+1,DD:e=>ls(e.getDate()),D:e=>e.getDate(),WWWW:(e,t)=>t.WWWW[e.
getDay()],WWW:(e,t)=>t.WWW[e.getDay()],HH:e=>ls(e.getHours()),H:e=>e.getHours(),h:e=>{let t=e.getHours();return t==0?12:t>12?t-12:t},AA:e=>e.getHours()>=12?"PM":"AM",aa:e=>e.getHours()>=12?"pm":"am",a:e=>e.
getHours()>=12?"p":"a",mm:e=>ls(e.getMinutes()),m:e=>e.getMinutes(),ss:e=>ls(e.getSeconds()),s:e=>e.getSeconds(),fff:e=>fb(e.getMilliseconds())};function ra(e,t){t=t||ab;let n=[],o=/\{([a-z]+)\}|[^{]+/gi,
r;for(;r=o.exec(e);)n.push(r[0][0]=="{"?ub[r[1]]:r[0]);return s=>{let i="";for(let l=0;l<n.length;l++)i+=typeof n[l]=="string"?n[l]:n[l](s,t);return i}}var hb=new Intl.DateTimeFormat().resolvedOptions().
timeZone;function pb(e,t){let n;return t=="UTC"||t=="Etc/UTC"?n=new Date(+e+e.getTimezoneOffset()*6e4):t==hb?n=e:(n=new Date(e.toLocaleString("en-US",{timeZone:t})),n.setMilliseconds(e.getMilliseconds())),
n}var Ap=e=>e%1==0,Ci=[1,2,2.5,5],db=ps(10,-32,0,Ci),Op=ps(10,0,32,Ci),mb=Op.filter(Ap),To=db.concat(Op),sa=`
`,Rp="{YYYY}",Wh=sa+Rp,Mp="{M}/{D}",fs=sa+Mp,Oi=fs+"/{YY}",kp="{aa}",gb="{h}:{mm}",pr=gb+kp,Gh=sa+pr,Yh=":{ss}",me=null;function Lp(e){let t=e*1e3,n=t*60,o=n*60,r=o*24,s=r*30,i=r*365,c=(e==1?ps(10,0,3,
Ci).filter(Ap):ps(10,-3,0,Ci)).concat([t,t*5,t*10,t*15,t*30,n,n*5,n*10,n*15,n*30,o,o*2,o*3,o*4,o*6,o*8,o*12,r,r*2,r*3,r*4,r*5,r*6,r*7,r*8,r*9,r*10,r*15,s,s*2,s*3,s*4,s*6,i,i*2,i*5,i*10,i*25,i*50,i*100]),
a=[[i,Rp,me,me,me,me,me,me,1],[r*28,"{MMM}",Wh,me,me,me,me,me,1],[r,Mp,Wh,me,me,me,me,me,1],[o,"{h}"+kp,Oi,me,fs,me,me,me,1],[n,pr,Oi,me,fs,me,me,me,1],[t,Yh,Oi+" "+pr,me,fs+" "+pr,me,Gh,me,1],[e,Yh+"\
.{fff}",Oi+" "+pr,me,fs+" "+pr,me,Gh,me,1]];function u(h){return(m,g,w,x,E,R)=>{let v=[],S=E>=i,B=E>=s&&E<i,L=h(w),T=_e(L*e,3),N=Dc(L.getFullYear(),S?0:L.getMonth(),B||S?1:L.getDate()),H=_e(N*e,3);if(B||
S){let F=B?E/s:0,$=S?E/i:0,C=T==H?T:_e(Dc(N.getFullYear()+$,N.getMonth()+F,1)*e,3),U=new Date(Ze(C/e)),I=U.getFullYear(),M=U.getMonth();for(let k=0;C<=x;k++){let j=Dc(I+$*k,M+F*k,1),V=j-h(_e(j*e,3));C=
_e((+j+V)*e,3),C<=x&&v.push(C)}}else{let F=E>=r?r:E,$=Nt(w)-Nt(T),C=H+$+Ni(T-H,F);v.push(C);let U=h(C),I=U.getHours()+U.getMinutes()/n+U.getSeconds()/o,M=E/o,k=m.axes[g]._space,j=R/k;for(;C=_e(C+E,e==
1?0:3),!(C>x);)if(M>1){let V=Nt(_e(I+M,6))%24,X=h(C).getHours()-V;X>1&&(X=-1),C-=X*o,I=(I+M)%24;let se=v[v.length-1];_e((C-se)/E,3)*j>=.7&&v.push(C)}else v.push(C)}return v}}return[c,a,u]}var[yb,bb,wb]=Lp(
1),[xb,_b,vb]=Lp(.001);ps(2,-53,53,[1]);function Zh(e,t){return e.map(n=>n.map((o,r)=>r==0||r==8||o==null?o:t(r==1||n[8]==0?o:n[1]+o)))}function Qh(e,t){return(n,o,r,s,i)=>{let l=t.find(w=>i>=w[0])||t[t.
length-1],c,a,u,h,m,g;return o.map(w=>{let x=e(w),E=x.getFullYear(),R=x.getMonth(),v=x.getDate(),S=x.getHours(),B=x.getMinutes(),L=x.getSeconds(),T=E!=c&&l[2]||R!=a&&l[3]||v!=u&&l[4]||S!=h&&l[5]||B!=m&&
l[6]||L!=g&&l[7]||l[1];return c=E,a=R,u=v,h=S,m=B,g=L,T(x)})}}function Eb(e,t){let n=ra(t);return(o,r,s,i,l)=>r.map(c=>n(e(c)))}function Dc(e,t,n){return new Date(e,t,n)}function Jh(e,t){return t(e)}var Sb="\
{YYYY}-{MM}-{DD} {h}:{mm}{aa}";function Xh(e,t){return(n,o,r,s)=>s==null?Jc:t(e(o))}function Tb(e,t){let n=e.series[t];return n.width?n.stroke(e,t):n.points.width?n.points.stroke(e,t):null}function Bb(e,t){
return e.series[t].fill(e,t)}var Ab={show:!0,live:!0,isolate:!1,mount:Ky,markers:{show:!0,width:2,stroke:Tb,fill:Bb,dash:"solid"},idx:null,idxs:null,values:[]};function Ob(e,t){let n=e.cursor.points,o=Wt(),
r=n.size(e,t);Ae(o,cs,r),Ae(o,as,r);let s=r/-2;Ae(o,"marginLeft",s),Ae(o,"marginTop",s);let i=n.width(e,t,r);return i&&Ae(o,"borderWidth",i),o}function Rb(e,t){let n=e.series[t].points;return n._fill||
n._stroke}function Mb(e,t){let n=e.series[t].points;return n._stroke||n._fill}function kb(e,t){return e.series[t].points.size}var Fc=[0,0];function Lb(e,t,n){return Fc[0]=t,Fc[1]=n,Fc}function Ri(e,t,n,o=!0){
return r=>{r.button==0&&(!o||r.target==t)&&n(r)}}function Uc(e,t,n,o=!0){return r=>{(!o||r.target==t)&&n(r)}}var Cb={show:!0,x:!0,y:!0,lock:!1,move:Lb,points:{one:!1,show:Ob,size:kb,width:0,stroke:Mb,
fill:Rb},bind:{mousedown:Ri,mouseup:Ri,click:Ri,dblclick:Ri,mousemove:Uc,mouseleave:Uc,mouseenter:Uc},drag:{setScale:!0,x:!0,y:!1,dist:0,uni:null,click:(e,t)=>{t.stopPropagation(),t.stopImmediatePropagation()},
_x:!1,_y:!1},focus:{dist:(e,t,n,o,r)=>o-r,prox:-1,bias:0},hover:{skip:[void 0],prox:null,bias:0},left:-10,top:-10,idx:null,dataIdx:null,idxs:null,event:null},Cp={show:!0,stroke:"rgba(0,0,0,0.07)",width:2},
ia=qe({},Cp,{filter:wp}),Pp=qe({},ia,{size:10}),Ip=qe({},Cp,{show:!1}),la='12px system-ui, -apple-system, "Segoe UI", Roboto, "Helvetica Neue", Arial, "Noto Sans", sans-serif, "Apple Color Emoji", "Se\
goe UI Emoji", "Segoe UI Symbol", "Noto Color Emoji"',Np="bold "+la,Hp=1.5,ep={show:!0,scale:"x",stroke:Qc,space:50,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Np,side:2,grid:ia,ticks:Pp,
border:Ip,font:la,lineGap:Hp,rotate:0},Pb="Value",Ib="Time",tp={show:!0,scale:"x",auto:!1,sorted:1,min:xe,max:-xe,idxs:[]};function Nb(e,t,n,o,r){return t.map(s=>s==null?"":na(s))}function Hb(e,t,n,o,r,s,i){
let l=[],c=Kn.get(r)||0;n=i?n:_e(Ni(n,r),c);for(let a=n;a<=o;a=_e(a+r,c))l.push(Object.is(a,-0)?0:a);return l}function Kc(e,t,n,o,r,s,i){let l=[],c=e.scales[e.axes[t].scale].log,a=c==10?En:gp,u=Nt(a(n));
r=mr(c,u),c==10&&(r=To[rn(r,To)]);let h=n,m=r*c;c==10&&(m=To[rn(m,To)]);do l.push(h),h=h+r,c==10&&!Kn.has(h)&&(h=_e(h,Kn.get(r))),h>=m&&(r=h,m=r*c,c==10&&(m=To[rn(m,To)]));while(h<=o);return l}function Db(e,t,n,o,r,s,i){
let c=e.scales[e.axes[t].scale].asinh,a=o>c?Kc(e,t,Et(c,n),o,r):[c],u=o>=0&&n<=0?[0]:[];return(n<-c?Kc(e,t,Et(c,-o),-n,r):[c]).reverse().map(m=>-m).concat(u,a)}var Dp=/./,Fb=/[12357]/,Ub=/[125]/,np=/1/,
Wc=(e,t,n,o)=>e.map((r,s)=>t==4&&r==0||s%o==0&&n.test(r.toExponential()[r<0?1:0])?r:null);function $b(e,t,n,o,r){let s=e.axes[n],i=s.scale,l=e.scales[i],c=e.valToPos,a=s._space,u=c(10,i),h=c(9,i)-u>=a?
Dp:c(7,i)-u>=a?Fb:c(5,i)-u>=a?Ub:np;if(h==np){let m=Qe(c(1,i)-u);if(m<a)return Wc(t.slice().reverse(),l.distr,h,Gt(a/m)).reverse()}return Wc(t,l.distr,h,1)}function zb(e,t,n,o,r){let s=e.axes[n],i=s.scale,
l=s._space,c=e.valToPos,a=Qe(c(1,i)-c(2,i));return a<l?Wc(t.slice().reverse(),3,Dp,Gt(l/a)).reverse():t}function jb(e,t,n,o){return o==null?Jc:t==null?"":na(t)}var op={show:!0,scale:"y",stroke:Qc,space:30,
gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Np,side:3,grid:ia,ticks:Pp,border:Ip,font:la,lineGap:Hp,rotate:0};function Vb(e,t){let n=3+(e||1)*2;return _e(n*t,3)}function qb(e,t){let{scale:n,
idxs:o}=e.series[0],r=e._data[0],s=e.valToPos(r[o[0]],n,!0),i=e.valToPos(r[o[1]],n,!0),l=Qe(i-s),c=e.series[t],a=l/(c.points.space*he);return o[1]-o[0]<=a}var rp={scale:null,auto:!0,sorted:0,min:xe,max:-xe},
Fp=(e,t,n,o,r)=>r,sp={show:!0,auto:!0,sorted:0,gaps:Fp,alpha:1,facets:[qe({},rp,{scale:"x"}),qe({},rp,{scale:"y"})]},ip={scale:"y",auto:!0,sorted:0,show:!0,spanGaps:!1,gaps:Fp,alpha:1,points:{show:qb,
filter:null},values:null,min:xe,max:-xe,idxs:[],path:null,clip:null};function Kb(e,t,n,o,r){return n/10}var Up={time:!0,auto:!0,distr:1,log:10,asinh:1,min:null,max:null,dir:1,ori:0},Wb=qe({},Up,{time:!1,
ori:1}),lp={};function $p(e,t){let n=lp[e];return n||(n={key:e,plots:[],sub(o){n.plots.push(o)},unsub(o){n.plots=n.plots.filter(r=>r!=o)},pub(o,r,s,i,l,c,a){for(let u=0;u<n.plots.length;u++)n.plots[u]!=
r&&n.plots[u].pub(o,r,s,i,l,c,a)}},e!=null&&(lp[e]=n)),n}var br=1,Gc=2;function Ro(e,t,n){let o=e.mode,r=e.series[t],s=o==2?e._data[t]:e._data,i=e.scales,l=e.bbox,c=s[0],a=o==2?s[1]:s[t],u=o==2?i[r.facets[0].
scale]:i[e.series[0].scale],h=o==2?i[r.facets[1].scale]:i[r.scale],m=l.left,g=l.top,w=l.width,x=l.height,E=e.valToPosH,R=e.valToPosV;return u.ori==0?n(r,c,a,u,h,E,R,m,g,w,x,Fi,xr,$i,jp,qp):n(r,c,a,u,h,
R,E,g,m,x,w,Ui,_r,fa,Vp,Kp)}function ca(e,t){let n=0,o=0,r=fe(e.bands,oa);for(let s=0;s<r.length;s++){let i=r[s];i.series[0]==t?n=i.dir:i.series[1]==t&&(i.dir==1?o|=1:o|=2)}return[n,o==1?-1:o==2?1:o==
3?2:0]}function Gb(e,t,n,o,r){let s=e.mode,i=e.series[t],l=s==2?i.facets[1].scale:i.scale,c=e.scales[l];return r==-1?c.min:r==1?c.max:c.distr==3?c.dir==1?c.min:c.max:0}function Sn(e,t,n,o,r,s){return Ro(
e,t,(i,l,c,a,u,h,m,g,w,x,E)=>{let R=i.pxRound,v=a.dir*(a.ori==0?1:-1),S=a.ori==0?xr:_r,B,L;v==1?(B=n,L=o):(B=o,L=n);let T=R(h(l[B],a,x,g)),N=R(m(c[B],u,E,w)),H=R(h(l[L],a,x,g)),F=R(m(s==1?u.max:u.min,
u,E,w)),$=new Path2D(r);return S($,H,F),S($,T,F),S($,T,N),$})}function Di(e,t,n,o,r,s){let i=null;if(e.length>0){i=new Path2D;let l=t==0?$i:fa,c=n;for(let h=0;h<e.length;h++){let m=e[h];if(m[1]>m[0]){
let g=m[0]-c;g>0&&l(i,c,o,g,o+s),c=m[1]}}let a=n+r-c,u=10;a>0&&l(i,c,o-u/2,a,o+s+u)}return i}function Yb(e,t,n){let o=e[e.length-1];o&&o[0]==t?o[1]=n:e.push([t,n])}function aa(e,t,n,o,r,s,i){let l=[],
c=e.length;for(let a=r==1?n:o;a>=n&&a<=o;a+=r)if(t[a]===null){let h=a,m=a;if(r==1)for(;++a<=o&&t[a]===null;)m=a;else for(;--a>=n&&t[a]===null;)m=a;let g=s(e[h]),w=m==h?g:s(e[m]),x=h-r;g=i<=0&&x>=0&&x<
c?s(e[x]):g;let R=m+r;w=i>=0&&R>=0&&R<c?s(e[R]):w,w>=g&&l.push([g,w])}return l}function cp(e){return e==0?bp:e==1?Ze:t=>So(t,e)}function zp(e){let t=e==0?Fi:Ui,n=e==0?(r,s,i,l,c,a)=>{r.arcTo(s,i,l,c,a)}:
(r,s,i,l,c,a)=>{r.arcTo(i,s,c,l,a)},o=e==0?(r,s,i,l,c)=>{r.rect(s,i,l,c)}:(r,s,i,l,c)=>{r.rect(i,s,c,l)};return(r,s,i,l,c,a=0,u=0)=>{a==0&&u==0?o(r,s,i,l,c):(a=sn(a,l/2,c/2),u=sn(u,l/2,c/2),t(r,s+a,i),
n(r,s+l,i,s+l,i+c,a),n(r,s+l,i+c,s,i+c,u),n(r,s,i+c,s,i,u),n(r,s,i,s+l,i,a),r.closePath())}}var Fi=(e,t,n)=>{e.moveTo(t,n)},Ui=(e,t,n)=>{e.moveTo(n,t)},xr=(e,t,n)=>{e.lineTo(t,n)},_r=(e,t,n)=>{e.lineTo(
n,t)},$i=zp(0),fa=zp(1),jp=(e,t,n,o,r,s)=>{e.arc(t,n,o,r,s)},Vp=(e,t,n,o,r,s)=>{e.arc(n,t,o,r,s)},qp=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(t,n,o,r,s,i)},Kp=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(n,t,r,o,i,s)};
function Wp(e){return(t,n,o,r,s)=>Ro(t,n,(i,l,c,a,u,h,m,g,w,x,E)=>{let{pxRound:R,points:v}=i,S,B;a.ori==0?(S=Fi,B=jp):(S=Ui,B=Vp);let L=_e(v.width*he,3),T=(v.size-v.width)/2*he,N=_e(T*2,3),H=new Path2D,
F=new Path2D,{left:$,top:C,width:U,height:I}=t.bbox;$i(F,$-N,C-N,U+N*2,I+N*2);let M=k=>{if(c[k]!=null){let j=R(h(l[k],a,x,g)),V=R(m(c[k],u,E,w));S(H,j+T,V),B(H,j,V,T,0,Mi*2)}};if(s)s.forEach(M);else for(let k=o;k<=
r;k++)M(k);return{stroke:L>0?H:null,fill:H,clip:F,flags:br|Gc}})}function Gp(e){return(t,n,o,r,s,i)=>{o!=r&&(s!=o&&i!=o&&e(t,n,o),s!=r&&i!=r&&e(t,n,r),e(t,n,i))}}var Zb=Gp(xr),Qb=Gp(_r);function Yp(e){
let t=fe(e?.alignGaps,0);return(n,o,r,s)=>Ro(n,o,(i,l,c,a,u,h,m,g,w,x,E)=>{[r,s]=Pi(c,r,s);let R=i.pxRound,v=I=>R(h(I,a,x,g)),S=I=>R(m(I,u,E,w)),B,L;a.ori==0?(B=xr,L=Zb):(B=_r,L=Qb);let T=a.dir*(a.ori==
0?1:-1),N={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:br},H=N.stroke,F=!1;if(s-r>=x*4){let I=G=>n.posToVal(G,a.key,!0),M=null,k=null,j,V,ie,te=v(l[T==1?r:s]),X=v(l[r]),se=v(l[s]),
Q=I(T==1?X+1:se-1);for(let G=T==1?r:s;G>=r&&G<=s;G+=T){let pe=l[G],de=(T==1?pe<Q:pe>Q)?te:v(pe),oe=c[G];de==te?oe!=null?(V=oe,M==null?(B(H,de,S(V)),j=M=k=V):V<M?M=V:V>k&&(k=V)):oe===null&&(F=!0):(M!=null&&
L(H,te,S(M),S(k),S(j),S(V)),oe!=null?(V=oe,B(H,de,S(V)),M=k=j=V):(M=k=null,oe===null&&(F=!0)),te=de,Q=I(te+T))}M!=null&&M!=k&&ie!=te&&L(H,te,S(M),S(k),S(j),S(V))}else for(let I=T==1?r:s;I>=r&&I<=s;I+=
T){let M=c[I];M===null?F=!0:M!=null&&B(H,v(l[I]),S(M))}let[C,U]=ca(n,o);if(i.fill!=null||C!=0){let I=N.fill=new Path2D(H),M=i.fillTo(n,o,i.min,i.max,C),k=S(M),j=v(l[r]),V=v(l[s]);T==-1&&([V,j]=[j,V]),
B(I,V,k),B(I,j,k)}if(!i.spanGaps){let I=[];F&&I.push(...aa(l,c,r,s,T,v,t)),N.gaps=I=i.gaps(n,o,r,s,I),N.clip=Di(I,a.ori,g,w,x,E)}return U!=0&&(N.band=U==2?[Sn(n,o,r,s,H,-1),Sn(n,o,r,s,H,1)]:Sn(n,o,r,s,
H,U)),N})}function Jb(e){let t=fe(e.align,1),n=fe(e.ascDesc,!1),o=fe(e.alignGaps,0),r=fe(e.extend,!1);return(s,i,l,c)=>Ro(s,i,(a,u,h,m,g,w,x,E,R,v,S)=>{[l,c]=Pi(h,l,c);let B=a.pxRound,{left:L,width:T}=s.
bbox,N=X=>B(w(X,m,v,E)),H=X=>B(x(X,g,S,R)),F=m.ori==0?xr:_r,$={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:br},C=$.stroke,U=m.dir*(m.ori==0?1:-1),I=H(h[U==1?l:c]),M=N(u[U==1?l:c]),
k=M,j=M;r&&t==-1&&(j=L,F(C,j,I)),F(C,M,I);for(let X=U==1?l:c;X>=l&&X<=c;X+=U){let se=h[X];if(se==null)continue;let Q=N(u[X]),G=H(se);t==1?F(C,Q,I):F(C,k,G),F(C,Q,G),I=G,k=Q}let V=k;r&&t==1&&(V=L+T,F(C,
V,I));let[ie,te]=ca(s,i);if(a.fill!=null||ie!=0){let X=$.fill=new Path2D(C),se=a.fillTo(s,i,a.min,a.max,ie),Q=H(se);F(X,V,Q),F(X,j,Q)}if(!a.spanGaps){let X=[];X.push(...aa(u,h,l,c,U,N,o));let se=a.width*
he/2,Q=n||t==1?se:-se,G=n||t==-1?-se:se;X.forEach(pe=>{pe[0]+=Q,pe[1]+=G}),$.gaps=X=a.gaps(s,i,l,c,X),$.clip=Di(X,m.ori,E,R,v,S)}return te!=0&&($.band=te==2?[Sn(s,i,l,c,C,-1),Sn(s,i,l,c,C,1)]:Sn(s,i,l,
c,C,te)),$})}function ap(e,t,n,o,r,s,i=xe){if(e.length>1){let l=null;for(let c=0,a=1/0;c<e.length;c++)if(t[c]!==void 0){if(l!=null){let u=Qe(e[c]-e[l]);u<a&&(a=u,i=Qe(n(e[c],o,r,s)-n(e[l],o,r,s)))}l=c}}
return i}function Xb(e){e=e||hs;let t=fe(e.size,[.6,xe,1]),n=e.align||0,o=e.gap||0,r=e.radius;r=r==null?[0,0]:typeof r=="number"?[r,0]:r;let s=ce(r),i=1-t[0],l=fe(t[1],xe),c=fe(t[2],1),a=fe(e.disp,hs),
u=fe(e.each,g=>{}),{fill:h,stroke:m}=a;return(g,w,x,E)=>Ro(g,w,(R,v,S,B,L,T,N,H,F,$,C)=>{let U=R.pxRound,I=n,M=o*he,k=l*he,j=c*he,V,ie;B.ori==0?[V,ie]=s(g,w):[ie,V]=s(g,w);let te=B.dir*(B.ori==0?1:-1),
X=B.ori==0?$i:fa,se=B.ori==0?u:(W,ve,We,Co,Yn,ln,Zn)=>{u(W,ve,We,Yn,Co,Zn,ln)},Q=fe(g.bands,oa).find(W=>W.series[0]==w),G=Q!=null?Q.dir:0,pe=R.fillTo(g,w,R.min,R.max,G),Ue=U(N(pe,L,C,F)),de,oe,Je,Ke=$,
ye=U(R.width*he),ht=!1,gt=null,St=null,Tn=null,Mo=null;h!=null&&(ye==0||m!=null)&&(ht=!0,gt=h.values(g,w,x,E),St=new Map,new Set(gt).forEach(W=>{W!=null&&St.set(W,new Path2D)}),ye>0&&(Tn=m.values(g,w,
x,E),Mo=new Map,new Set(Tn).forEach(W=>{W!=null&&Mo.set(W,new Path2D)})));let{x0:ko,size:Er}=a;if(ko!=null&&Er!=null){I=1,v=ko.values(g,w,x,E),ko.unit==2&&(v=v.map(We=>g.posToVal(H+We*$,B.key,!0)));let W=Er.
values(g,w,x,E);Er.unit==2?oe=W[0]*$:oe=T(W[0],B,$,H)-T(0,B,$,H),Ke=ap(v,S,T,B,$,H,Ke),Je=Ke-oe+M}else Ke=ap(v,S,T,B,$,H,Ke),Je=Ke*i+M,oe=Ke-Je;Je<1&&(Je=0),ye>=oe/2&&(ye=0),Je<5&&(U=bp);let ms=Je>0,Wn=Ke-
Je-(ms?ye:0);oe=U(qc(Wn,j,k)),de=(I==0?oe/2:I==te?0:oe)-I*te*((I==0?M/2:0)+(ms?ye/2:0));let yt={stroke:null,fill:null,clip:null,band:null,gaps:null,flags:0},Lo=ht?null:new Path2D,yn=null;if(Q!=null)yn=
g.data[Q.series[1]];else{let{y0:W,y1:ve}=a;W!=null&&ve!=null&&(S=ve.values(g,w,x,E),yn=W.values(g,w,x,E))}let Gn=V*oe,ne=ie*oe;for(let W=te==1?x:E;W>=x&&W<=E;W+=te){let ve=S[W];if(ve==null)continue;if(yn!=
null){let Tt=yn[W]??0;if(ve-Tt==0)continue;Ue=N(Tt,L,C,F)}let We=B.distr!=2||a!=null?v[W]:W,Co=T(We,B,$,H),Yn=N(fe(ve,pe),L,C,F),ln=U(Co-de),Zn=U(Et(Yn,Ue)),Ot=U(sn(Yn,Ue)),Dt=Zn-Ot;if(ve!=null){let Tt=ve<
0?ne:Gn,Yt=ve<0?Gn:ne;ht?(ye>0&&Tn[W]!=null&&X(Mo.get(Tn[W]),ln,Ot+Nt(ye/2),oe,Et(0,Dt-ye),Tt,Yt),gt[W]!=null&&X(St.get(gt[W]),ln,Ot+Nt(ye/2),oe,Et(0,Dt-ye),Tt,Yt)):X(Lo,ln,Ot+Nt(ye/2),oe,Et(0,Dt-ye),
Tt,Yt),se(g,w,W,ln-ye/2,Ot,oe+ye,Dt)}}return ye>0?yt.stroke=ht?Mo:Lo:ht||(yt._fill=R.width==0?R._fill:R._stroke??R._fill,yt.width=0),yt.fill=ht?St:Lo,yt})}function e1(e,t){let n=fe(t?.alignGaps,0);return(o,r,s,i)=>Ro(
o,r,(l,c,a,u,h,m,g,w,x,E,R)=>{[s,i]=Pi(a,s,i);let v=l.pxRound,S=V=>v(m(V,u,E,w)),B=V=>v(g(V,h,R,x)),L,T,N;u.ori==0?(L=Fi,N=xr,T=qp):(L=Ui,N=_r,T=Kp);let H=u.dir*(u.ori==0?1:-1),F=S(c[H==1?s:i]),$=F,C=[],
U=[];for(let V=H==1?s:i;V>=s&&V<=i;V+=H)if(a[V]!=null){let te=c[V],X=S(te);C.push($=X),U.push(B(a[V]))}let I={stroke:e(C,U,L,N,T,v),fill:null,clip:null,band:null,gaps:null,flags:br},M=I.stroke,[k,j]=ca(
o,r);if(l.fill!=null||k!=0){let V=I.fill=new Path2D(M),ie=l.fillTo(o,r,l.min,l.max,k),te=B(ie);N(V,$,te),N(V,F,te)}if(!l.spanGaps){let V=[];V.push(...aa(c,a,s,i,H,S,n)),I.gaps=V=l.gaps(o,r,s,i,V),I.clip=
Di(V,u.ori,w,x,E,R)}return j!=0&&(I.band=j==2?[Sn(o,r,s,i,M,-1),Sn(o,r,s,i,M,1)]:Sn(o,r,s,i,M,j)),I})}function t1(e){return e1(n1,e)}function n1(e,t,n,o,r,s){let i=e.length;if(i<2)return null;let l=new Path2D;
if(n(l,e[0],t[0]),i==2)o(l,e[1],t[1]);else{let c=Array(i),a=Array(i-1),u=Array(i-1),h=Array(i-1);for(let m=0;m<i-1;m++)u[m]=t[m+1]-t[m],h[m]=e[m+1]-e[m],a[m]=u[m]/h[m];c[0]=a[0];for(let m=1;m<i-1;m++)
a[m]===0||a[m-1]===0||a[m-1]>0!=a[m]>0?c[m]=0:(c[m]=3*(h[m-1]+h[m])/((2*h[m]+h[m-1])/a[m-1]+(h[m]+2*h[m-1])/a[m]),isFinite(c[m])||(c[m]=0));c[i-1]=a[i-2];for(let m=0;m<i-1;m++)r(l,e[m]+h[m]/3,t[m]+c[m]*
h[m]/3,e[m+1]-h[m]/3,t[m+1]-c[m+1]*h[m]/3,e[m+1],t[m+1])}return l}var Yc=new Set;function fp(){for(let e of Yc)e.syncRect(!0)}wr&&(Ao(Ny,dr,fp),Ao(Hy,dr,fp,!0),Ao(ki,dr,()=>{ut.pxRatio=he}));var o1=Yp(),
r1=Wp();function up(e,t,n,o){return(o?[e[0],e[1]].concat(e.slice(2)):[e[0]].concat(e.slice(1))).map((s,i)=>Zc(s,i,t,n))}function s1(e,t){return e.map((n,o)=>o==0?{}:qe({},t,n))}function Zc(e,t,n,o){return qe(
{},t==0?n:o,e)}function Zp(e,t,n){return t==null?gr:[t,n]}var i1=Zp;function l1(e,t,n){return t==null?gr:Li(t,n,ta,!0)}function Qp(e,t,n,o){return t==null?gr:Ii(t,n,e.scales[o].log,!1)}var c1=Qp;function Jp(e,t,n,o){
return t==null?gr:ea(t,n,e.scales[o].log,!1)}var a1=Jp;function f1(e,t,n,o,r){let s=Et(jh(e),jh(t)),i=t-e,l=rn(r/o*i,n);do{let c=n[l],a=o*c/i;if(a>=r&&s+(c<5?Kn.get(c):0)<=17)return[c,a]}while(++l<n.length);
return[0,0]}function hp(e){let t,n;return e=e.replace(/(\d+)px/,(o,r)=>(t=Ze((n=+r)*he))+"px"),[e,t,n]}function u1(e){e.show&&[e.font,e.labelFont].forEach(t=>{let n=_e(t[2]*he,1);t[0]=t[0].replace(/[0-9.]+px/,
n+"px"),t[1]=n})}function ut(e,t,n){let o={mode:fe(e.mode,1)},r=o.mode;function s(f,d,y,b){let _=d.valToPct(f);return b+y*(d.dir==-1?1-_:_)}function i(f,d,y,b){let _=d.valToPct(f);return b+y*(d.dir==-1?
_:1-_)}function l(f,d,y,b){return d.ori==0?s(f,d,y,b):i(f,d,y,b)}o.valToPosH=s,o.valToPosV=i;let c=!1;o.status=0;let a=o.root=Wt(by);if(e.id!=null&&(a.id=e.id),It(a,e.class),e.title){let f=Wt(_y,a);f.
textContent=e.title}let u=on("canvas"),h=o.ctx=u.getContext("2d"),m=Wt(vy,a);Ao("click",m,f=>{f.target===w&&(Ee!=Vo||Oe!=qo)&&at.click(o,f)},!0);let g=o.under=Wt(Ey,m);m.appendChild(u);let w=o.over=Wt(
Sy,m);e=yr(e);let x=+fe(e.pxAlign,1),E=cp(x);(e.plugins||[]).forEach(f=>{f.opts&&(e=f.opts(o,e)||e)});let R=e.ms||.001,v=o.series=r==1?up(e.series||[],tp,ip,!1):s1(e.series||[null],sp),S=o.axes=up(e.axes||
[],ep,op,!0),B=o.scales={},L=o.bands=e.bands||[];L.forEach(f=>{f.fill=ce(f.fill||null),f.dir=fe(f.dir,-1)});let T=r==2?v[1].facets[0].scale:v[0].scale,N={axes:Ld,series:Ad},H=(e.drawOrder||["axes","se\
ries"]).map(f=>N[f]);function F(f){let d=f.distr==3?y=>En(y>0?y:f.clamp(o,y,f.min,f.max,f.key)):f.distr==4?y=>Hc(y,f.asinh):f.distr==100?y=>f.fwd(y):y=>y;return y=>{let b=d(y),{_min:_,_max:O}=f,P=O-_;
return(b-_)/P}}function $(f){let d=B[f];if(d==null){let y=(e.scales||hs)[f]||hs;if(y.from!=null){$(y.from);let b=qe({},B[y.from],y,{key:f});b.valToPct=F(b),B[f]=b}else{d=B[f]=qe({},f==T?Up:Wb,y),d.key=
f;let b=d.time,_=d.range,O=qn(_);if((f!=T||r==2&&!b)&&(O&&(_[0]==null||_[1]==null)&&(_={min:_[0]==null?Uh:{mode:1,hard:_[0],soft:_[0]},max:_[1]==null?Uh:{mode:1,hard:_[1],soft:_[1]}},O=!1),!O&&Hi(_))){
let P=_;_=(D,z,q)=>z==null?gr:Li(z,q,P)}d.range=ce(_||(b?i1:f==T?d.distr==3?c1:d.distr==4?a1:Zp:d.distr==3?Qp:d.distr==4?Jp:l1)),d.auto=ce(O?!1:d.auto),d.clamp=ce(d.clamp||Kb),d._min=d._max=null,d.valToPct=
F(d)}}}$("x"),$("y"),r==1&&v.forEach(f=>{$(f.scale)}),S.forEach(f=>{$(f.scale)});for(let f in e.scales)$(f);let C=B[T],U=C.distr,I,M;C.ori==0?(It(a,wy),I=s,M=i):(It(a,xy),I=i,M=s);let k={};for(let f in B){
let d=B[f];(d.min!=null||d.max!=null)&&(k[f]={min:d.min,max:d.max},d.min=d.max=null)}let j=e.tzDate||(f=>new Date(Ze(f/R))),V=e.fmtDate||ra,ie=R==1?wb(j):vb(j),te=Qh(j,Zh(R==1?bb:_b,V)),X=Xh(j,Jh(Sb,V)),
se=[],Q=o.legend=qe({},Ab,e.legend),G=o.cursor=qe({},Cb,{drag:{y:r==2}},e.cursor),pe=Q.show,Ue=G.show,de=Q.markers;Q.idxs=se,de.width=ce(de.width),de.dash=ce(de.dash),de.stroke=ce(de.stroke),de.fill=ce(
de.fill);let oe,Je,Ke,ye=[],ht=[],gt,St=!1,Tn={};if(Q.live){let f=v[1]?v[1].values:null;St=f!=null,gt=St?f(o,1,0):{_:0};for(let d in gt)Tn[d]=Jc}if(pe)if(oe=on("table",My,a),Ke=on("tbody",null,oe),Q.mount(
o,oe),St){Je=on("thead",null,oe,Ke);let f=on("tr",null,Je);on("th",null,f);for(var Mo in gt)on("th",Ah,f).textContent=Mo}else It(oe,Ly),Q.live&&It(oe,ky);let ko={show:!0},Er={show:!1};function ms(f,d){
if(d==0&&(St||!Q.live||r==2))return gr;let y=[],b=on("tr",Cy,Ke,Ke.childNodes[d]);It(b,f.class),f.show||It(b,Bo);let _=on("th",null,b);if(de.show){let D=Wt(Py,_);if(d>0){let z=de.width(o,d);z&&(D.style.
border=z+"px "+de.dash(o,d)+" "+de.stroke(o,d)),D.style.background=de.fill(o,d)}}let O=Wt(Ah,_);f.label instanceof HTMLElement?O.appendChild(f.label):O.textContent=f.label,d>0&&(de.show||(O.style.color=
f.width>0?de.stroke(o,d):de.fill(o,d)),yt("click",_,D=>{if(G._lock)return;Jn(D);let z=v.indexOf(f);if((D.ctrlKey||D.metaKey)!=Q.isolate){let q=v.some((K,Y)=>Y>0&&Y!=z&&K.show);v.forEach((K,Y)=>{Y>0&&an(
Y,q?Y==z?ko:Er:ko,!0,$e.setSeries)})}else an(z,{show:!f.show},!0,$e.setSeries)},!1),Io&&yt(kh,_,D=>{G._lock||(Jn(D),an(v.indexOf(f),Wo,!0,$e.setSeries))},!1));for(var P in gt){let D=on("td",Iy,b);D.textContent=
"--",y.push(D)}return[b,y]}let Wn=new Map;function yt(f,d,y,b=!0){let _=Wn.get(d)||{},O=G.bind[f](o,d,y,b);O&&(Ao(f,d,_[f]=O),Wn.set(d,_))}function Lo(f,d,y){let b=Wn.get(d)||{};for(let _ in b)(f==null||
_==f)&&(Vc(_,d,b[_]),delete b[_]);f==null&&Wn.delete(d)}let yn=0,Gn=0,ne=0,W=0,ve=0,We=0,Co=ve,Yn=We,ln=ne,Zn=W,Ot=0,Dt=0,Tt=0,Yt=0;o.bbox={};let ji=!1,gs=!1,Po=!1,Qn=!1,ys=!1,Ft=!1;function Vi(f,d,y){
(y||f!=o.width||d!=o.height)&&pa(f,d),Uo(!1),Po=!0,gs=!0,$o()}function pa(f,d){o.width=yn=ne=f,o.height=Gn=W=d,ve=We=0,xd(),_d();let y=o.bbox;Ot=y.left=So(ve*he,.5),Dt=y.top=So(We*he,.5),Tt=y.width=So(
ne*he,.5),Yt=y.height=So(W*he,.5)}let yd=3;function bd(){let f=!1,d=0;for(;!f;){d++;let y=Md(d),b=kd(d);f=d==yd||y&&b,f||(pa(o.width,o.height),gs=!0)}}function wd({width:f,height:d}){Vi(f,d)}o.setSize=
wd;function xd(){let f=!1,d=!1,y=!1,b=!1;S.forEach((_,O)=>{if(_.show&&_._show){let{side:P,_size:D}=_,z=P%2,q=_.label!=null?_.labelSize:0,K=D+q;K>0&&(z?(ne-=K,P==3?(ve+=K,b=!0):y=!0):(W-=K,P==0?(We+=K,
f=!0):d=!0))}}),Xn[0]=f,Xn[1]=y,Xn[2]=d,Xn[3]=b,ne-=Bn[1]+Bn[3],ve+=Bn[3],W-=Bn[2]+Bn[0],We+=Bn[0]}function _d(){let f=ve+ne,d=We+W,y=ve,b=We;function _(O,P){switch(O){case 1:return f+=P,f-P;case 2:return d+=
P,d-P;case 3:return y-=P,y+P;case 0:return b-=P,b+P}}S.forEach((O,P)=>{if(O.show&&O._show){let D=O.side;O._pos=_(D,O._size),O.label!=null&&(O._lpos=_(D,O.labelSize))}})}if(G.dataIdx==null){let f=G.hover,
d=f.skip=new Set(f.skip??[]);d.add(void 0);let y=f.prox=ce(f.prox),b=f.bias??=0;G.dataIdx=(_,O,P,D)=>{if(O==0)return P;let z=P,q=y(_,O,P,D)??xe,K=q>=0&&q<xe,Y=C.ori==0?ne:W,ee=G.left,ue=t[0],ae=t[O];if(d.
has(ae[P])){z=null;let le=null,J=null,Z;if(b==0||b==-1)for(Z=P;le==null&&Z-- >0;)d.has(ae[Z])||(le=Z);if(b==0||b==1)for(Z=P;J==null&&Z++<ae.length;)d.has(ae[Z])||(J=Z);if(le!=null||J!=null)if(K){let Te=le==
null?-1/0:I(ue[le],C,Y,0),Ce=J==null?1/0:I(ue[J],C,Y,0),rt=ee-Te,be=Ce-ee;rt<=be?rt<=q&&(z=le):be<=q&&(z=J)}else z=J==null?le:le==null?J:P-le<=J-P?le:J}else K&&Qe(ee-I(ue[P],C,Y,0))>q&&(z=null);return z}}
let Jn=f=>{G.event=f};G.idxs=se,G._lock=!1;let pt=G.points;pt.show=ce(pt.show),pt.size=ce(pt.size),pt.stroke=ce(pt.stroke),pt.width=ce(pt.width),pt.fill=ce(pt.fill);let cn=o.focus=qe({},e.focus||{alpha:.3},
G.focus),Io=cn.prox>=0,No=Io&&pt.one,Ut=[],Ho=[],Do=[];function da(f,d){let y=pt.show(o,d);if(y instanceof HTMLElement)return It(y,Ry),It(y,f.class),gn(y,-10,-10,ne,W),w.insertBefore(y,Ut[d]),y}function ma(f,d){
if(r==1||d>0){let y=r==1&&B[f.scale].time,b=f.value;f.value=y?Kh(b)?Xh(j,Jh(b,V)):b||X:b||jb,f.label=f.label||(y?Ib:Pb)}if(No||d>0){f.width=f.width==null?1:f.width,f.paths=f.paths||o1||Wy,f.fillTo=ce(
f.fillTo||Gb),f.pxAlign=+fe(f.pxAlign,x),f.pxRound=cp(f.pxAlign),f.stroke=ce(f.stroke||null),f.fill=ce(f.fill||null),f._stroke=f._fill=f._paths=f._focus=null;let y=Vb(Et(1,f.width),1),b=f.points=qe({},
{size:y,width:Et(1,y*.2),stroke:f.stroke,space:y*2,paths:r1,_stroke:null,_fill:null},f.points);b.show=ce(b.show),b.filter=ce(b.filter),b.fill=ce(b.fill),b.stroke=ce(b.stroke),b.paths=ce(b.paths),b.pxAlign=
f.pxAlign}if(pe){let y=ms(f,d);ye.splice(d,0,y[0]),ht.splice(d,0,y[1]),Q.values.push(null)}if(Ue){se.splice(d,0,null);let y=null;No?d==0&&(y=da(f,d)):d>0&&(y=da(f,d)),Ut.splice(d,0,y),Ho.splice(d,0,0),
Do.splice(d,0,0)}ot("addSeries",d)}function vd(f,d){d=d??v.length,f=r==1?Zc(f,d,tp,ip):Zc(f,d,{},sp),v.splice(d,0,f),ma(v[d],d)}o.addSeries=vd;function Ed(f){if(v.splice(f,1),pe){Q.values.splice(f,1),
ht.splice(f,1);let d=ye.splice(f,1)[0];Lo(null,d.firstChild),d.remove()}Ue&&(se.splice(f,1),Ut.splice(f,1)[0].remove(),Ho.splice(f,1),Do.splice(f,1)),ot("delSeries",f)}o.delSeries=Ed;let Xn=[!1,!1,!1,
!1];function Sd(f,d){if(f._show=f.show,f.show){let y=f.side%2,b=B[f.scale];b==null&&(f.scale=y?v[1].scale:T,b=B[f.scale]);let _=b.time;f.size=ce(f.size),f.space=ce(f.space),f.rotate=ce(f.rotate),qn(f.
incrs)&&f.incrs.forEach(P=>{!Kn.has(P)&&Kn.set(P,_p(P))}),f.incrs=ce(f.incrs||(b.distr==2?mb:_?R==1?yb:xb:To)),f.splits=ce(f.splits||(_&&b.distr==1?ie:b.distr==3?Kc:b.distr==4?Db:Hb)),f.stroke=ce(f.stroke),
f.grid.stroke=ce(f.grid.stroke),f.ticks.stroke=ce(f.ticks.stroke),f.border.stroke=ce(f.border.stroke);let O=f.values;f.values=qn(O)&&!qn(O[0])?ce(O):_?qn(O)?Qh(j,Zh(O,V)):Kh(O)?Eb(j,O):O||te:O||Nb,f.filter=
ce(f.filter||(b.distr>=3&&b.log==10?$b:b.distr==3&&b.log==2?zb:wp)),f.font=hp(f.font),f.labelFont=hp(f.labelFont),f._size=f.size(o,null,d,0),f._space=f._rotate=f._incrs=f._found=f._splits=f._values=null,
f._size>0&&(Xn[d]=!0,f._el=Wt(Ty,m))}}function Sr(f,d,y,b){let[_,O,P,D]=y,z=d%2,q=0;return z==0&&(D||O)&&(q=d==0&&!_||d==2&&!P?Ze(ep.size/3):0),z==1&&(_||P)&&(q=d==1&&!O||d==3&&!D?Ze(op.size/2):0),q}let ga=o.
padding=(e.padding||[Sr,Sr,Sr,Sr]).map(f=>ce(fe(f,Sr))),Bn=o._padding=ga.map((f,d)=>f(o,d,Xn,0)),ct,Xe=null,et=null,bs=r==1?v[0].idxs:null,Zt=null,Tr=!1;function ya(f,d){if(t=f??[],o.data=o._data=t,r==
2){ct=0;for(let y=1;y<v.length;y++)ct+=t[y][0].length}else{t.length==0&&(o.data=o._data=t=[[]]),Zt=t[0],ct=Zt.length;let y=t;if(U==2){y=t.slice();let b=y[0]=Array(ct);for(let _=0;_<ct;_++)b[_]=_}o._data=
t=y}if(Uo(!0),ot("setData"),U==2&&(Po=!0),d!==!1){let y=C;y.auto(o,Tr)?qi():On(T,y.min,y.max),Qn=Qn||G.left>=0,Ft=!0,$o()}}o.setData=ya;function qi(){Tr=!0;let f,d;r==1&&(ct>0?(Xe=bs[0]=0,et=bs[1]=ct-
1,f=t[0][Xe],d=t[0][et],U==2?(f=Xe,d=et):f==d&&(U==3?[f,d]=Ii(f,f,C.log,!1):U==4?[f,d]=ea(f,f,C.log,!1):C.time?d=f+Ze(86400/R):[f,d]=Li(f,d,ta,!0))):(Xe=bs[0]=f=null,et=bs[1]=d=null)),On(T,f,d)}let ws,
Fo,Ki,Wi,Gi,Yi,Zi,Qi,Ji,Bt;function ba(f,d,y,b,_,O){f??=Rh,y??=oa,b??="butt",_??=Rh,O??="round",f!=ws&&(h.strokeStyle=ws=f),_!=Fo&&(h.fillStyle=Fo=_),d!=Ki&&(h.lineWidth=Ki=d),O!=Gi&&(h.lineJoin=Gi=O),
b!=Yi&&(h.lineCap=Yi=b),y!=Wi&&h.setLineDash(Wi=y)}function wa(f,d,y,b){d!=Fo&&(h.fillStyle=Fo=d),f!=Zi&&(h.font=Zi=f),y!=Qi&&(h.textAlign=Qi=y),b!=Ji&&(h.textBaseline=Ji=b)}function Xi(f,d,y,b,_=0){if(b.
length>0&&f.auto(o,Tr)&&(d==null||d.min==null)){let O=fe(Xe,0),P=fe(et,b.length-1),D=y.min==null?$y(b,O,P,_,f.distr==3):[y.min,y.max];f.min=sn(f.min,y.min=D[0]),f.max=Et(f.max,y.max=D[1])}}let xa={min:null,
max:null};function Td(){for(let b in B){let _=B[b];k[b]==null&&(_.min==null||k[T]!=null&&_.auto(o,Tr))&&(k[b]=xa)}for(let b in B){let _=B[b];k[b]==null&&_.from!=null&&k[_.from]!=null&&(k[b]=xa)}k[T]!=
null&&Uo(!0);let f={};for(let b in k){let _=k[b];if(_!=null){let O=f[b]=yr(B[b],Zy);if(_.min!=null)qe(O,_);else if(b!=T||r==2)if(ct==0&&O.from==null){let P=O.range(o,null,null,b);O.min=P[0],O.max=P[1]}else
O.min=xe,O.max=-xe}}if(ct>0){v.forEach((b,_)=>{if(r==1){let O=b.scale,P=k[O];if(P==null)return;let D=f[O];if(_==0){let z=D.range(o,D.min,D.max,O);D.min=z[0],D.max=z[1],Xe=rn(D.min,t[0]),et=rn(D.max,t[0]),
et-Xe>1&&(t[0][Xe]<D.min&&Xe++,t[0][et]>D.max&&et--),b.min=Zt[Xe],b.max=Zt[et]}else b.show&&b.auto&&Xi(D,P,b,t[_],b.sorted);b.idxs[0]=Xe,b.idxs[1]=et}else if(_>0&&b.show&&b.auto){let[O,P]=b.facets,D=O.
scale,z=P.scale,[q,K]=t[_],Y=f[D],ee=f[z];Y!=null&&Xi(Y,k[D],O,q,O.sorted),ee!=null&&Xi(ee,k[z],P,K,P.sorted),b.min=P.min,b.max=P.max}});for(let b in f){let _=f[b],O=k[b];if(_.from==null&&(O==null||O.
min==null)){let P=_.range(o,_.min==xe?null:_.min,_.max==-xe?null:_.max,b);_.min=P[0],_.max=P[1]}}}for(let b in f){let _=f[b];if(_.from!=null){let O=f[_.from];if(O.min==null)_.min=_.max=null;else{let P=_.
range(o,O.min,O.max,b);_.min=P[0],_.max=P[1]}}}let d={},y=!1;for(let b in f){let _=f[b],O=B[b];if(O.min!=_.min||O.max!=_.max){O.min=_.min,O.max=_.max;let P=O.distr;O._min=P==3?En(O.min):P==4?Hc(O.min,
O.asinh):P==100?O.fwd(O.min):O.min,O._max=P==3?En(O.max):P==4?Hc(O.max,O.asinh):P==100?O.fwd(O.max):O.max,d[b]=y=!0}}if(y){v.forEach((b,_)=>{r==2?_>0&&d.y&&(b._paths=null):d[b.scale]&&(b._paths=null)});
for(let b in d)Po=!0,ot("setScale",b);Ue&&G.left>=0&&(Qn=Ft=!0)}for(let b in k)k[b]=null}function Bd(f){let d=qc(Xe-1,0,ct-1),y=qc(et+1,0,ct-1);for(;f[d]==null&&d>0;)d--;for(;f[y]==null&&y<ct-1;)y++;return[
d,y]}function Ad(){if(ct>0){let f=v.some(d=>d._focus)&&Bt!=cn.alpha;f&&(h.globalAlpha=Bt=cn.alpha),v.forEach((d,y)=>{if(y>0&&d.show&&(_a(y,!1),_a(y,!0),d._paths==null)){let b=Bt;Bt!=d.alpha&&(h.globalAlpha=
Bt=d.alpha);let _=r==2?[0,t[y][0].length-1]:Bd(t[y]);d._paths=d.paths(o,y,_[0],_[1]),Bt!=b&&(h.globalAlpha=Bt=b)}}),v.forEach((d,y)=>{if(y>0&&d.show){let b=Bt;Bt!=d.alpha&&(h.globalAlpha=Bt=d.alpha),d.
_paths!=null&&va(y,!1);{let _=d._paths!=null?d._paths.gaps:null,O=d.points.show(o,y,Xe,et,_),P=d.points.filter(o,y,O,_);(O||P)&&(d.points._paths=d.points.paths(o,y,Xe,et,P),va(y,!0))}Bt!=b&&(h.globalAlpha=
Bt=b),ot("drawSeries",y)}}),f&&(h.globalAlpha=Bt=1)}}function _a(f,d){let y=d?v[f].points:v[f];y._stroke=y.stroke(o,f),y._fill=y.fill(o,f)}function va(f,d){let y=d?v[f].points:v[f],{stroke:b,fill:_,clip:O,
flags:P,_stroke:D=y._stroke,_fill:z=y._fill,_width:q=y.width}=y._paths;q=_e(q*he,3);let K=null,Y=q%2/2;d&&z==null&&(z=q>0?"#fff":D);let ee=y.pxAlign==1&&Y>0;if(ee&&h.translate(Y,Y),!d){let ue=Ot-q/2,ae=Dt-
q/2,le=Tt+q,J=Yt+q;K=new Path2D,K.rect(ue,ae,le,J)}d?el(D,q,y.dash,y.cap,z,b,_,P,O):Od(f,D,q,y.dash,y.cap,z,b,_,P,K,O),ee&&h.translate(-Y,-Y)}function Od(f,d,y,b,_,O,P,D,z,q,K){let Y=!1;z!=0&&L.forEach(
(ee,ue)=>{if(ee.series[0]==f){let ae=v[ee.series[1]],le=t[ee.series[1]],J=(ae._paths||hs).band;qn(J)&&(J=ee.dir==1?J[0]:J[1]);let Z,Te=null;ae.show&&J&&jy(le,Xe,et)?(Te=ee.fill(o,ue)||O,Z=ae._paths.clip):
J=null,el(d,y,b,_,Te,P,D,z,q,K,Z,J),Y=!0}}),Y||el(d,y,b,_,O,P,D,z,q,K)}let Ea=br|Gc;function el(f,d,y,b,_,O,P,D,z,q,K,Y){ba(f,d,y,b,_),(z||q||Y)&&(h.save(),z&&h.clip(z),q&&h.clip(q)),Y?(D&Ea)==Ea?(h.clip(
Y),K&&h.clip(K),_s(_,P),xs(f,O,d)):D&Gc?(_s(_,P),h.clip(Y),xs(f,O,d)):D&br&&(h.save(),h.clip(Y),K&&h.clip(K),_s(_,P),h.restore(),xs(f,O,d)):(_s(_,P),xs(f,O,d)),(z||q||Y)&&h.restore()}function xs(f,d,y){
y>0&&(d instanceof Map?d.forEach((b,_)=>{h.strokeStyle=ws=_,h.stroke(b)}):d!=null&&f&&h.stroke(d))}function _s(f,d){d instanceof Map?d.forEach((y,b)=>{h.fillStyle=Fo=b,h.fill(y)}):d!=null&&f&&h.fill(d)}
function Rd(f,d,y,b){let _=S[f],O;if(b<=0)O=[0,0];else{let P=_._space=_.space(o,f,d,y,b),D=_._incrs=_.incrs(o,f,d,y,b,P);O=f1(d,y,D,b,P)}return _._found=O}function tl(f,d,y,b,_,O,P,D,z,q){let K=P%2/2;
x==1&&h.translate(K,K),ba(D,P,z,q,D),h.beginPath();let Y,ee,ue,ae,le=_+(b==0||b==3?-O:O);y==0?(ee=_,ae=le):(Y=_,ue=le);for(let J=0;J<f.length;J++)d[J]!=null&&(y==0?Y=ue=f[J]:ee=ae=f[J],h.moveTo(Y,ee),
h.lineTo(ue,ae));h.stroke(),x==1&&h.translate(-K,-K)}function Md(f){let d=!0;return S.forEach((y,b)=>{if(!y.show)return;let _=B[y.scale];if(_.min==null){y._show&&(d=!1,y._show=!1,Uo(!1));return}else y.
_show||(d=!1,y._show=!0,Uo(!1));let O=y.side,P=O%2,{min:D,max:z}=_,[q,K]=Rd(b,D,z,P==0?ne:W);if(K==0)return;let Y=_.distr==2,ee=y._splits=y.splits(o,b,D,z,q,K,Y),ue=_.distr==2?ee.map(Z=>Zt[Z]):ee,ae=_.
distr==2?Zt[ee[1]]-Zt[ee[0]]:q,le=y._values=y.values(o,y.filter(o,ue,b,K,ae),b,K,ae);y._rotate=O==2?y.rotate(o,le,b,K):0;let J=y._size;y._size=Gt(y.size(o,le,b,f)),J!=null&&y._size!=J&&(d=!1)}),d}function kd(f){
let d=!0;return ga.forEach((y,b)=>{let _=y(o,b,Xn,f);_!=Bn[b]&&(d=!1),Bn[b]=_}),d}function Ld(){for(let f=0;f<S.length;f++){let d=S[f];if(!d.show||!d._show)continue;let y=d.side,b=y%2,_,O,P=d.stroke(o,
f),D=y==0||y==3?-1:1,[z,q]=d._found;if(d.label!=null){let wt=d.labelGap*D,kt=Ze((d._lpos+wt)*he);wa(d.labelFont[0],P,"center",y==2?"top":Oh),h.save(),b==1?(_=O=0,h.translate(kt,Ze(Dt+Yt/2)),h.rotate((y==
3?-Mi:Mi)/2)):(_=Ze(Ot+Tt/2),O=kt);let no=yp(d.label)?d.label(o,f,z,q):d.label;h.fillText(no,_,O),h.restore()}if(q==0)continue;let K=B[d.scale],Y=b==0?Tt:Yt,ee=b==0?Ot:Dt,ue=d._splits,ae=K.distr==2?ue.
map(wt=>Zt[wt]):ue,le=K.distr==2?Zt[ue[1]]-Zt[ue[0]]:z,J=d.ticks,Z=d.border,Te=J.show?J.size:0,Ce=Ze(Te*he),rt=Ze((d.alignTo==2?d._size-Te-d.gap:d.gap)*he),be=d._rotate*-Mi/180,Pe=E(d._pos*he),Rt=(Ce+
rt)*D,bt=Pe+Rt;O=b==0?bt:0,_=b==1?bt:0;let $t=d.font[0],Qt=d.align==1?hr:d.align==2?Pc:be>0?hr:be<0?Pc:b==0?"center":y==3?Pc:hr,un=be||b==1?"middle":y==2?"top":Oh;wa($t,P,Qt,un);let Mt=d.font[1]*d.lineGap,
zt=ue.map(wt=>E(l(wt,K,Y,ee))),Jt=d._values;for(let wt=0;wt<Jt.length;wt++){let kt=Jt[wt];if(kt!=null){b==0?_=zt[wt]:O=zt[wt],kt=""+kt;let no=kt.indexOf(`
`)==-1?[kt]:kt.split(/\n/gm);for(let xt=0;xt<no.length;xt++){let za=no[xt];be?(h.save(),h.translate(_,O+xt*Mt),h.rotate(be),h.fillText(za,0,0),h.restore()):h.fillText(za,_,O+xt*Mt)}}}J.show&&tl(zt,J.filter(
o,ae,f,q,le),b,y,Pe,Ce,_e(J.width*he,3),J.stroke(o,f),J.dash,J.cap);let hn=d.grid;hn.show&&tl(zt,hn.filter(o,ae,f,q,le),b,b==0?2:1,b==0?Dt:Ot,b==0?Yt:Tt,_e(hn.width*he,3),hn.stroke(o,f),hn.dash,hn.cap),
Z.show&&tl([Pe],[1],b==0?1:0,b==0?1:2,b==1?Dt:Ot,b==1?Yt:Tt,_e(Z.width*he,3),Z.stroke(o,f),Z.dash,Z.cap)}ot("drawAxes")}function Uo(f){v.forEach((d,y)=>{y>0&&(d._paths=null,f&&(r==1?(d.min=null,d.max=
null):d.facets.forEach(b=>{b.min=null,b.max=null})))})}let vs=!1,nl=!1,Br=[];function Cd(){nl=!1;for(let f=0;f<Br.length;f++)ot(...Br[f]);Br.length=0}function $o(){vs||(ob(Sa),vs=!0)}function Pd(f,d=!1){
vs=!0,nl=d,f(o),Sa(),d&&Br.length>0&&queueMicrotask(Cd)}o.batch=Pd;function Sa(){if(ji&&(Td(),ji=!1),Po&&(bd(),Po=!1),gs){if(Ae(g,hr,ve),Ae(g,"top",We),Ae(g,cs,ne),Ae(g,as,W),Ae(w,hr,ve),Ae(w,"top",We),
Ae(w,cs,ne),Ae(w,as,W),Ae(m,cs,yn),Ae(m,as,Gn),u.width=Ze(yn*he),u.height=Ze(Gn*he),S.forEach(({_el:f,_show:d,_size:y,_pos:b,side:_})=>{if(f!=null)if(d){let O=_===3||_===0?y:0,P=_%2==1;Ae(f,P?"left":"\
top",b-O),Ae(f,P?"width":"height",y),Ae(f,P?"top":"left",P?We:ve),Ae(f,P?"height":"width",P?W:ne),jc(f,Bo)}else It(f,Bo)}),ws=Fo=Ki=Gi=Yi=Zi=Qi=Ji=Wi=null,Bt=1,Rr(!0),ve!=Co||We!=Yn||ne!=ln||W!=Zn){Uo(
!1);let f=ne/ln,d=W/Zn;if(Ue&&!Qn&&G.left>=0){G.left*=f,G.top*=d,zo&&gn(zo,Ze(G.left),0,ne,W),jo&&gn(jo,0,Ze(G.top),ne,W);for(let y=0;y<Ut.length;y++){let b=Ut[y];b!=null&&(Ho[y]*=f,Do[y]*=d,gn(b,Gt(Ho[y]),
Gt(Do[y]),ne,W))}}if(Se.show&&!ys&&Se.left>=0&&Se.width>0){Se.left*=f,Se.width*=f,Se.top*=d,Se.height*=d;for(let y in cl)Ae(Ko,y,Se[y])}Co=ve,Yn=We,ln=ne,Zn=W}ot("setSize"),gs=!1}yn>0&&Gn>0&&(h.clearRect(
0,0,u.width,u.height),ot("drawClear"),H.forEach(f=>f()),ot("draw")),Se.show&&ys&&(Es(Se),ys=!1),Ue&&Qn&&(to(null,!0,!1),Qn=!1),Q.show&&Q.live&&Ft&&(il(),Ft=!1),c||(c=!0,o.status=1,ot("ready")),Tr=!1,vs=
!1}o.redraw=(f,d)=>{Po=d||!1,f!==!1?On(T,C.min,C.max):$o()};function ol(f,d){let y=B[f];if(y.from==null){if(ct==0){let b=y.range(o,d.min,d.max,f);d.min=b[0],d.max=b[1]}if(d.min>d.max){let b=d.min;d.min=
d.max,d.max=b}if(ct>1&&d.min!=null&&d.max!=null&&d.max-d.min<1e-16)return;f==T&&y.distr==2&&ct>0&&(d.min=rn(d.min,t[0]),d.max=rn(d.max,t[0]),d.min==d.max&&d.max++),k[f]=d,ji=!0,$o()}}o.setScale=ol;let rl,
sl,zo,jo,Ta,Ba,Vo,qo,Aa,Oa,Ee,Oe,An=!1,at=G.drag,tt=at.x,nt=at.y;Ue&&(G.x&&(rl=Wt(Ay,w)),G.y&&(sl=Wt(Oy,w)),C.ori==0?(zo=rl,jo=sl):(zo=sl,jo=rl),Ee=G.left,Oe=G.top);let Se=o.select=qe({show:!0,over:!0,
left:0,width:0,top:0,height:0},e.select),Ko=Se.show?Wt(By,Se.over?w:g):null;function Es(f,d){if(Se.show){for(let y in f)Se[y]=f[y],y in cl&&Ae(Ko,y,f[y]);d!==!1&&ot("setSelect")}}o.setSelect=Es;function Id(f){
if(v[f].show)pe&&jc(ye[f],Bo);else if(pe&&It(ye[f],Bo),Ue){let y=No?Ut[0]:Ut[f];y!=null&&gn(y,-10,-10,ne,W)}}function On(f,d,y){ol(f,{min:d,max:y})}function an(f,d,y,b){d.focus!=null&&Ud(f),d.show!=null&&
v.forEach((_,O)=>{O>0&&(f==O||f==null)&&(_.show=d.show,Id(O),r==2?(On(_.facets[0].scale,null,null),On(_.facets[1].scale,null,null)):On(_.scale,null,null),$o())}),y!==!1&&ot("setSeries",f,d),b&&Mr("set\
Series",o,f,d)}o.setSeries=an;function Nd(f,d){qe(L[f],d)}function Hd(f,d){f.fill=ce(f.fill||null),f.dir=fe(f.dir,-1),d=d??L.length,L.splice(d,0,f)}function Dd(f){f==null?L.length=0:L.splice(f,1)}o.addBand=
Hd,o.setBand=Nd,o.delBand=Dd;function Fd(f,d){v[f].alpha=d,Ue&&Ut[f]!=null&&(Ut[f].style.opacity=d),pe&&ye[f]&&(ye[f].style.opacity=d)}let bn,Rn,eo,Wo={focus:!0};function Ud(f){if(f!=eo){let d=f==null,
y=cn.alpha!=1;v.forEach((b,_)=>{if(r==1||_>0){let O=d||_==0||_==f;b._focus=d?null:O,y&&Fd(_,O?1:cn.alpha)}}),eo=f,y&&$o()}}pe&&Io&&yt(Lh,oe,f=>{G._lock||(Jn(f),eo!=null&&an(null,Wo,!0,$e.setSeries))});
function fn(f,d,y){let b=B[d];y&&(f=f/he-(b.ori==1?We:ve));let _=ne;b.ori==1&&(_=W,f=_-f),b.dir==-1&&(f=_-f);let O=b._min,P=b._max,D=f/_,z=O+(P-O)*D,q=b.distr;return q==3?mr(10,z):q==4?qy(z,b.asinh):q==
100?b.bwd(z):z}function $d(f,d){let y=fn(f,T,d);return rn(y,t[0],Xe,et)}o.valToIdx=f=>rn(f,t[0]),o.posToIdx=$d,o.posToVal=fn,o.valToPos=(f,d,y)=>B[d].ori==0?s(f,B[d],y?Tt:ne,y?Ot:0):i(f,B[d],y?Yt:W,y?
Dt:0),o.setCursor=(f,d,y)=>{Ee=f.left,Oe=f.top,to(null,d,y)};function Ra(f,d){Ae(Ko,hr,Se.left=f),Ae(Ko,cs,Se.width=d)}function Ma(f,d){Ae(Ko,"top",Se.top=f),Ae(Ko,as,Se.height=d)}let Ar=C.ori==0?Ra:Ma,
Or=C.ori==1?Ra:Ma;function zd(){if(pe&&Q.live)for(let f=r==2?1:0;f<v.length;f++){if(f==0&&St)continue;let d=Q.values[f],y=0;for(let b in d)ht[f][y++].firstChild.nodeValue=d[b]}}function il(f,d){if(f!=
null&&(f.idxs?f.idxs.forEach((y,b)=>{se[b]=y}):Yy(f.idx)||se.fill(f.idx),Q.idx=se[0]),pe&&Q.live){for(let y=0;y<v.length;y++)(y>0||r==1&&!St)&&jd(y,se[y]);zd()}Ft=!1,d!==!1&&ot("setLegend")}o.setLegend=
il;function jd(f,d){let y=v[f],b=f==0&&U==2?Zt:t[f],_;St?_=y.values(o,f,d)??Tn:(_=y.value(o,d==null?null:b[d],f,d),_=_==null?Tn:{_}),Q.values[f]=_}function to(f,d,y){Aa=Ee,Oa=Oe,[Ee,Oe]=G.move(o,Ee,Oe),
G.left=Ee,G.top=Oe,Ue&&(zo&&gn(zo,Ze(Ee),0,ne,W),jo&&gn(jo,0,Ze(Oe),ne,W));let b,_=Xe>et;bn=xe,Rn=null;let O=C.ori==0?ne:W,P=C.ori==1?ne:W;if(Ee<0||ct==0||_){b=G.idx=null;for(let D=0;D<v.length;D++){let z=Ut[D];
z!=null&&gn(z,-10,-10,ne,W)}Io&&an(null,Wo,!0,f==null&&$e.setSeries),Q.live&&(se.fill(b),Ft=!0)}else{let D,z,q;r==1&&(D=C.ori==0?Ee:Oe,z=fn(D,T),b=G.idx=rn(z,t[0],Xe,et),q=I(t[0][b],C,O,0));let K=-10,
Y=-10,ee=0,ue=0,ae=!0,le="",J="";for(let Z=r==2?1:0;Z<v.length;Z++){let Te=v[Z],Ce=se[Z],rt=Ce==null?null:r==1?t[Z][Ce]:t[Z][1][Ce],be=G.dataIdx(o,Z,b,z),Pe=be==null?null:r==1?t[Z][be]:t[Z][1][be];if(Ft=
Ft||Pe!=rt||be!=Ce,se[Z]=be,Z>0&&Te.show){let Rt=be==null?-10:be==b?q:I(r==1?t[0][be]:t[Z][0][be],C,O,0),bt=Pe==null?-10:M(Pe,r==1?B[Te.scale]:B[Te.facets[1].scale],P,0);if(Io&&Pe!=null){let $t=C.ori==
1?Ee:Oe,Qt=Qe(cn.dist(o,Z,be,bt,$t));if(Qt<bn){let un=cn.bias;if(un!=0){let Mt=fn($t,Te.scale),zt=Pe>=0?1:-1,Jt=Mt>=0?1:-1;Jt==zt&&(Jt==1?un==1?Pe>=Mt:Pe<=Mt:un==1?Pe<=Mt:Pe>=Mt)&&(bn=Qt,Rn=Z)}else bn=
Qt,Rn=Z}}if(Ft||No){let $t,Qt;C.ori==0?($t=Rt,Qt=bt):($t=bt,Qt=Rt);let un,Mt,zt,Jt,hn,wt,kt=!0,no=pt.bbox;if(no!=null){kt=!1;let xt=no(o,Z);zt=xt.left,Jt=xt.top,un=xt.width,Mt=xt.height}else zt=$t,Jt=
Qt,un=Mt=pt.size(o,Z);if(wt=pt.fill(o,Z),hn=pt.stroke(o,Z),No)Z==Rn&&bn<=cn.prox&&(K=zt,Y=Jt,ee=un,ue=Mt,ae=kt,le=wt,J=hn);else{let xt=Ut[Z];xt!=null&&(Ho[Z]=zt,Do[Z]=Jt,Fh(xt,un,Mt,kt),Hh(xt,wt,hn),gn(
xt,Gt(zt),Gt(Jt),ne,W))}}}}if(No){let Z=cn.prox,Te=eo==null?bn<=Z:bn>Z||Rn!=eo;if(Ft||Te){let Ce=Ut[0];Ce!=null&&(Ho[0]=K,Do[0]=Y,Fh(Ce,ee,ue,ae),Hh(Ce,le,J),gn(Ce,Gt(K),Gt(Y),ne,W))}}}if(Se.show&&An)
if(f!=null){let[D,z]=$e.scales,[q,K]=$e.match,[Y,ee]=f.cursor.sync.scales,ue=f.cursor.drag;if(tt=ue._x,nt=ue._y,tt||nt){let{left:ae,top:le,width:J,height:Z}=f.select,Te=f.scales[Y].ori,Ce=f.posToVal,rt,
be,Pe,Rt,bt,$t=D!=null&&q(D,Y),Qt=z!=null&&K(z,ee);$t&&tt?(Te==0?(rt=ae,be=J):(rt=le,be=Z),Pe=B[D],Rt=I(Ce(rt,Y),Pe,O,0),bt=I(Ce(rt+be,Y),Pe,O,0),Ar(sn(Rt,bt),Qe(bt-Rt))):Ar(0,O),Qt&&nt?(Te==1?(rt=ae,
be=J):(rt=le,be=Z),Pe=B[z],Rt=M(Ce(rt,ee),Pe,P,0),bt=M(Ce(rt+be,ee),Pe,P,0),Or(sn(Rt,bt),Qe(bt-Rt))):Or(0,P)}else al()}else{let D=Qe(Aa-Ta),z=Qe(Oa-Ba);if(C.ori==1){let ee=D;D=z,z=ee}tt=at.x&&D>=at.dist,
nt=at.y&&z>=at.dist;let q=at.uni;q!=null?tt&&nt&&(tt=D>=q,nt=z>=q,!tt&&!nt&&(z>D?nt=!0:tt=!0)):at.x&&at.y&&(tt||nt)&&(tt=nt=!0);let K,Y;tt&&(C.ori==0?(K=Vo,Y=Ee):(K=qo,Y=Oe),Ar(sn(K,Y),Qe(Y-K)),nt||Or(
0,P)),nt&&(C.ori==1?(K=Vo,Y=Ee):(K=qo,Y=Oe),Or(sn(K,Y),Qe(Y-K)),tt||Ar(0,O)),!tt&&!nt&&(Ar(0,0),Or(0,0))}if(at._x=tt,at._y=nt,f==null){if(y){if($a!=null){let[D,z]=$e.scales;$e.values[0]=D!=null?fn(C.ori==
0?Ee:Oe,D):null,$e.values[1]=z!=null?fn(C.ori==1?Ee:Oe,z):null}Mr(Ic,o,Ee,Oe,ne,W,b)}if(Io){let D=y&&$e.setSeries,z=cn.prox;eo==null?bn<=z&&an(Rn,Wo,!0,D):bn>z?an(null,Wo,!0,D):Rn!=eo&&an(Rn,Wo,!0,D)}}
Ft&&(Q.idx=b,il()),d!==!1&&ot("setCursor")}let Mn=null;Object.defineProperty(o,"rect",{get(){return Mn==null&&Rr(!1),Mn}});function Rr(f=!1){f?Mn=null:(Mn=w.getBoundingClientRect(),ot("syncRect",Mn))}
function ka(f,d,y,b,_,O,P){G._lock||An&&f!=null&&f.movementX==0&&f.movementY==0||(ll(f,d,y,b,_,O,P,!1,f!=null),f!=null?to(null,!0,!0):to(d,!0,!1))}function ll(f,d,y,b,_,O,P,D,z){if(Mn==null&&Rr(!1),Jn(
f),f!=null)y=f.clientX-Mn.left,b=f.clientY-Mn.top;else{if(y<0||b<0){Ee=-10,Oe=-10;return}let[q,K]=$e.scales,Y=d.cursor.sync,[ee,ue]=Y.values,[ae,le]=Y.scales,[J,Z]=$e.match,Te=d.axes[0].side%2==1,Ce=C.
ori==0?ne:W,rt=C.ori==1?ne:W,be=Te?O:_,Pe=Te?_:O,Rt=Te?b:y,bt=Te?y:b;if(ae!=null?y=J(q,ae)?l(ee,B[q],Ce,0):-10:y=Ce*(Rt/be),le!=null?b=Z(K,le)?l(ue,B[K],rt,0):-10:b=rt*(bt/Pe),C.ori==1){let $t=y;y=b,b=
$t}}z&&(d==null||d.cursor.event.type==Ic)&&((y<=1||y>=ne-1)&&(y=So(y,ne)),(b<=1||b>=W-1)&&(b=So(b,W))),D?(Ta=y,Ba=b,[Vo,qo]=G.move(o,y,b)):(Ee=y,Oe=b)}let cl={width:0,height:0,left:0,top:0};function al(){
Es(cl,!1)}let La,Ca,Pa,Ia;function Na(f,d,y,b,_,O,P){An=!0,tt=nt=at._x=at._y=!1,ll(f,d,y,b,_,O,P,!0,!1),f!=null&&(yt(Nc,$c,Ha,!1),Mr(Mh,o,Vo,qo,ne,W,null));let{left:D,top:z,width:q,height:K}=Se;La=D,Ca=
z,Pa=q,Ia=K}function Ha(f,d,y,b,_,O,P){An=at._x=at._y=!1,ll(f,d,y,b,_,O,P,!1,!0);let{left:D,top:z,width:q,height:K}=Se,Y=q>0||K>0,ee=La!=D||Ca!=z||Pa!=q||Ia!=K;if(Y&&ee&&Es(Se),at.setScale&&Y&&ee){let ue=D,
ae=q,le=z,J=K;if(C.ori==1&&(ue=z,ae=K,le=D,J=q),tt&&On(T,fn(ue,T),fn(ue+ae,T)),nt)for(let Z in B){let Te=B[Z];Z!=T&&Te.from==null&&Te.min!=xe&&On(Z,fn(le+J,Z),fn(le,Z))}al()}else G.lock&&(G._lock=!G._lock,
to(d,!0,f!=null));f!=null&&(Lo(Nc,$c),Mr(Nc,o,Ee,Oe,ne,W,null))}function Vd(f,d,y,b,_,O,P){if(G._lock)return;Jn(f);let D=An;if(An){let z=!0,q=!0,K=10,Y,ee;C.ori==0?(Y=tt,ee=nt):(Y=nt,ee=tt),Y&&ee&&(z=
Ee<=K||Ee>=ne-K,q=Oe<=K||Oe>=W-K),Y&&z&&(Ee=Ee<Vo?0:ne),ee&&q&&(Oe=Oe<qo?0:W),to(null,!0,!0),An=!1}Ee=-10,Oe=-10,se.fill(null),to(null,!0,!0),D&&(An=D)}function Da(f,d,y,b,_,O,P){G._lock||(Jn(f),qi(),
al(),f!=null&&Mr(Ch,o,Ee,Oe,ne,W,null))}function Fa(){S.forEach(u1),Vi(o.width,o.height,!0)}Ao(ki,dr,Fa);let Go={};Go.mousedown=Na,Go.mousemove=ka,Go.mouseup=Ha,Go.dblclick=Da,Go.setSeries=(f,d,y,b)=>{
let _=$e.match[2];y=_(o,d,y),y!=-1&&an(y,b,!0,!1)},Ue&&(yt(Mh,w,Na),yt(Ic,w,ka),yt(kh,w,f=>{Jn(f),Rr(!1)}),yt(Lh,w,Vd),yt(Ch,w,Da),Yc.add(o),o.syncRect=Rr);let Ss=o.hooks=e.hooks||{};function ot(f,d,y){
nl?Br.push([f,d,y]):f in Ss&&Ss[f].forEach(b=>{b.call(null,o,d,y)})}(e.plugins||[]).forEach(f=>{for(let d in f.hooks)Ss[d]=(Ss[d]||[]).concat(f.hooks[d])});let Ua=(f,d,y)=>y,$e=qe({key:null,setSeries:!1,
filters:{pub:Vh,sub:Vh},scales:[T,v[1]?v[1].scale:null],match:[qh,qh,Ua],values:[null,null]},G.sync);$e.match.length==2&&$e.match.push(Ua),G.sync=$e;let $a=$e.key,fl=$p($a);function Mr(f,d,y,b,_,O,P){
$e.filters.pub(f,d,y,b,_,O,P)&&fl.pub(f,d,y,b,_,O,P)}fl.sub(o);function qd(f,d,y,b,_,O,P){$e.filters.sub(f,d,y,b,_,O,P)&&Go[f](null,d,y,b,_,O,P)}o.pub=qd;function Kd(){fl.unsub(o),Yc.delete(o),Wn.clear(),
Vc(ki,dr,Fa),a.remove(),oe?.remove(),ot("destroy")}o.destroy=Kd;function ul(){ot("init",e,t),ya(t||e.data,!1),k[T]?ol(T,k[T]):qi(),ys=Se.show&&(Se.width>0||Se.height>0),Qn=Ft=!0,Vi(e.width,e.height)}return v.
forEach(ma),S.forEach(Sd),n?n instanceof HTMLElement?(n.appendChild(a),ul()):n(o,ul):ul(),o}ut.assign=qe;ut.fmtNum=na;ut.rangeNum=Li;ut.rangeLog=Ii;ut.rangeAsinh=ea;ut.orient=Ro;ut.pxRatio=he;ut.join=
nb;ut.fmtDate=ra,ut.tzDate=pb;ut.sync=$p;{ut.addGap=Yb,ut.clipGaps=Di;let e=ut.paths={points:Wp};e.linear=Yp,e.stepped=Jb,e.bars=Xb,e.spline=t1}var Xp=132,h1=60;function p1({lines:e,format:t},n){let o={stroke:"#8b98ab",font:"11px system-ui",grid:{stroke:"#212a38",width:1},ticks:{show:!1}},r=s=>new Date(s*1e3).toISOString().slice(11,19);return{
width:0,height:Xp,padding:[8,24,0,0],legend:{show:!1},cursor:{y:!1,drag:{x:!1},sync:{key:"overview"}},scales:{x:{range:(s,i,l)=>[Math.min(i,l-h1),l]},y:{range:(s,i,l)=>[0,Math.max(4,(l??0)*1.1)]}},axes:[
{...o,size:22,space:90,values:(s,i)=>i.map(r)},{...o,size:52,space:26,values:(s,i)=>i.map(t)}],series:[{},...e.map(({colour:s},i)=>({stroke:s,width:1.5,fill:i===0?s+"24":void 0,points:{show:!1,size:3,
fill:s,filter:d1}}))],hooks:{setCursor:[s=>n(s.cursor.idx??null)]}}}function d1(e,t){let n=e.data[t];return Array.from(n.keys()).filter(o=>n[o]!=null&&n[o-1]==null&&n[o+1]==null)}function zi(e){let{title:t,
seconds:n,lines:o,format:r}=e,s=so(null),i=so(null),[l,c]=Ie(null);ft(()=>{let u=i.current=new ut(p1(e,c),[[]],s.current),h=new ResizeObserver(([m])=>u.setSize({width:m.contentRect.width,height:Xp}));
return h.observe(s.current),()=>{h.disconnect(),u.destroy()}},[]),ft(()=>{let u=n.map(h=>h.atMillis/1e3);i.current.setData([u,...o.map(({field:h})=>n.map(m=>m[h]))])},[n.at(-1)?.atMillis]);let a=n.at(
l??-1);return p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[t,p("span",{class:"legend",children:o.map(({name:u,colour:h,field:m})=>p("span",{children:[p("i",{class:"swatch",
style:{background:h}})," ",o.length>1&&u," ",(o.length===1||l!==null)&&p("b",{children:a?.[m]==null?"\u2013":r(a[m])})]}))})]}),p("div",{class:"plot",ref:s})]})}function m1(e,t,n){return e.isProvenLiar?[e.isHeard?"proven to have lied":"has lied, and is silent","bad"]:e.isHeard?e.offences>0?[Ve(e.offences,"bad message"),"warn"]:e.isVoting?n.halt?["heard, but h\
alted","warn"]:n.isCutOff?["heard, without a quorum","warn"]:t&&n.problem?["not ready","warn"]:e.isSlow?["votes late","warn"]:e.isShunned?["may not lead","warn"]:["healthy","good"]:["does not vote","w\
arn"]:["silent","bad"]}function ds(e){return p("div",{class:"card figure",children:[p("h2",{children:e.name}),p("strong",{class:e.tone,children:e.value}),p("span",{class:"faint",children:e.note})]})}function g1({
live:e}){let{quorum:t,counters:n,leadership:o}=e,r=ur(e),s=r.filter(E=>E.isVoting).length,i=r.filter(E=>E.isVoting&&!E.isSlow).length,l=s<t,c=e.noneToSpare?0:i-t,a=(E,R)=>E.reduce((v,S)=>v+R(S),0),u=e.
seconds.slice(-3),h=u.findLast(E=>E.batchP99Millis!==null),m=Math.round(a(e.seconds.slice(-10),E=>E.leaderChanges)),g=o.leaderless.length,w=e.halt||e.isCutOff,x=e.isCutOff?"no leader can act without a\
 quorum":"none waiting for a leader";return p("div",{class:"figures",children:[p(ds,{name:"Members voting",value:`${s} of ${r.length}`,note:l?`publishing needs ${t}`:`a quorum is ${t}, so ${c||"none"}\
 to spare`,tone:l||w?"bad":i<r.length?"warn":"good"}),p(ds,{name:"Messages a second",value:Le(a(u,E=>E.messages)/(u.length||1)),note:`certified in ${Ve(o.partitions.length,"partition")}`}),p(ds,{name:"\
Time to certify, p99",value:h?nn(h.batchP99Millis):"\u2013",note:h?`median ${nn(h.batchMedianMillis)}`:w?"nothing is certified":"no traffic"}),p(ds,{name:"Leader changes in 10 s",value:Le(m),note:g?`${Le(
g)} waiting for a leader`:x,tone:g||e.isCutOff?"bad":m?"warn":""}),p(ds,{name:"Clients of this node",value:Le(n["clients.connections"]??0),note:`${vt(n["disk.free-bytes"]??0)} of disk free`,tone:n["di\
sk.refusing"]?"bad":""})]})}function y1({counters:e}){let t=Object.keys(e).find(s=>s.startsWith("release.")),n=e["format.level"]??0,o=e["format.highest-level"]??0,r=n>0&&o>n?`, ready for ${o}`:"";return`${t?.
slice(8)??"?"}, level ${n||"?"}${r}`}function b1({live:e,topics:t}){let n=Bh(e),o=e.members.map(()=>0);for(let r of e.leadership.leaders)o[r]++;return p("section",{class:"card",children:[p("h2",{class:"\
with-legend",children:["Members, and who leads each partition",p("span",{class:"legend",children:[p("span",{children:"One square a partition, beside its usual leader, in the colour of its present one"}),
p("span",{children:[p("i",{class:"swatch changed"})," just changed"]}),p("span",{children:[p("i",{class:"swatch leaderless"})," waits for a leader"]}),p("span",{children:[p("i",{class:"swatch asleep"}),
" idle, leader silent"]})]})]}),e.members.map((r,s)=>{if(r.hasLeft)return null;let[i,l]=m1(r,s===e.self,e);return p("div",{class:"member","data-member":r.name,children:[p("div",{title:r.address,children:[
p("i",{class:"swatch",style:{background:Vn(s)}})," ",p("b",{children:r.name}),s===e.self&&p("span",{class:"faint",children:" this node"}),p("div",{children:[p("span",{class:`pill ${l}`,children:i})," ",
p("span",{class:"faint",children:["leads ",Le(o[s])]})]}),s===e.self&&p("div",{class:"faint",children:y1(e)})]}),p(Bi,{cells:n[s],most:Math.max(...n.map(c=>c.length)),live:e,topics:t})]})})]})}function ed({
live:e,topics:t}){let{seconds:n}=e;return p(Be,{children:[p(g1,{live:e}),p("div",{class:"plots",children:[p(zi,{title:"Messages certified a second",seconds:n,format:kc,lines:[{name:"messages",colour:"\
#2fc6a4",field:"messages"}]}),p(zi,{title:"Time to certify",seconds:n,format:nn,lines:[{name:"p99",colour:"#a98bfa",field:"batchP99Millis"},{name:"median",colour:"#4c9aff",field:"batchMedianMillis"},{
name:"own clients' mean",colour:"#f083c2",field:"clientMeanMillis"}]}),p(zi,{title:"Leader changes a second",seconds:n,format:kc,lines:[{name:"changes",colour:"#e9b949",field:"leaderChanges"}]})]}),p(
b1,{live:e,topics:t})]})}var w1=3e3,x1=["NO_ANSWER","STUCK","GROUP_HALTED","NOT_READY","NEARLY_FULL","NOT_LISTED","READY"],td=e=>e.toLowerCase().replace("_"," ");function nd({live:e}){let{value:t,error:n}=Kt("console/nodes",w1);
if(!t)return n?p("p",{class:"notice warn",children:n}):null;let o=x1.map(i=>t.filter(l=>l.state===i)).filter(i=>i.length>0),r=o.flat().filter(i=>i.state!=="READY"&&i.state!=="NOT_LISTED"),s=t.filter(i=>i.
isHere);return p("section",{class:"card own-nodes",children:[n&&p("p",{class:"notice warn",children:[n," What you see is the last that it said."]}),p("h2",{children:[e.members[e.self].name," has ",Ve(
t.length,"node"),":"," ",o.map(i=>`${i.length} ${td(i[0].state)}`).join(", ")]}),s.length>1&&p("p",{children:["This node hosts several groups. Open the console of group"," ",s.map(i=>p(Be,{children:[p(
"a",{href:`?group=${i.group}`,children:i.group})," "]}))]}),t.some(i=>i.state==="NOT_LISTED")&&p("p",{class:"faint",children:["To see them all, list their HTTP addresses as ",p("code",{children:"ownNo\
des"})," in this node's ",p("code",{children:"node.json"}),"."]}),r.length>0&&p("table",{children:[p("tr",{children:[p("th",{class:"number",children:"Group"}),p("th",{children:"Address"}),p("th",{children:"\
State"}),p("th",{children:"Problem"})]}),r.map(i=>p("tr",{children:[p("td",{class:"number",children:i.group}),p("td",{children:i.address??"this node"}),p("td",{children:td(i.state)}),p("td",{children:ke(
i.problem??"")})]}))]})]})}var _1={OPEN:"warn",APPROVED:"warn",ENACTED:"good",REJECTED:"bad",FAILED:"bad",EXPIRED:""};function v1({proposal:e,live:t}){let{state:n,approvals:o,rejections:r}=e,s=ur(t).map(i=>i.name).filter(i=>![...o,
...r].includes(i));return p("article",{class:"card proposal",children:[p("h2",{class:"with-legend",children:[p("span",{children:["Proposal ",e.number," ",p("span",{class:`pill ${_1[n]}`,children:n.toLowerCase()})]}),
p("span",{class:"faint",children:["by ",e.proposer,", ",Ye(e.proposedAtMillis)]})]}),e.reason&&p("blockquote",{children:p("bdi",{children:ke(e.reason)})}),p("table",{children:p("tbody",{children:e.differences.
map(({what:i,before:l,after:c})=>p("tr",{children:[p("td",{children:ke(i)}),p("td",{children:[p("span",{class:"faint",children:[ke(l??"(none)")," \u2192"]})," ",ke(c??"(none)")]})]}))})}),e.objection&&
p("p",{class:"bad",children:["It was not carried out: ",ke(e.objection)]}),p("p",{class:"signers",children:[o.map(i=>p("span",{class:"pill good",children:["\u2713 ",i]})),r.map(i=>p("span",{class:"pil\
l bad",children:["\u2717 ",i]})),n==="OPEN"&&s.map(i=>p("span",{class:"pill",children:i}))]}),n==="OPEN"&&p("p",{class:"faint",children:["It has ",o.length," of the ",t.quorum," approvals that it need\
s, and expires in"," ",nn(Math.max(0,e.expiresAtMillis-t.nowMillis)),". Members vote with"," ",p("code",{children:"tally proposal"}),"."]}),n==="APPROVED"&&p("p",{class:"warn",children:["The roster ha\
s not changed yet, and the old keys still count. It changes with"," ",p("code",{children:["tally roster enact ",e.number]}),", which must come before ",Ye(e.expiresAtMillis),"."]})]})}function od({live:e,
proposals:t,total:n}){return p("div",{class:"narrow",children:[p("p",{class:"faint",children:["The ",p("a",{href:"#/partition/0",children:"governance log"})," holds ",Ve(n,"proposal"),".",n>t.length&&
" These are the open and the newest ones."]}),t.map(o=>p(v1,{proposal:o,live:e},o.number))]})}var E1=2e3,S1=20,ha=["admission","intake","propose","prepare","commit","certify","acknowledge"],rd=[...ha,"total","deliver","peer-inbox","peer-send","sync"],ua=e=>e===void 0?"":nn(e/1e3),sd=e=>e.sort(
(t,n)=>t-n)[e.length>>1],T1={"Usual median":e=>sd(e.map(t=>t.p50Micros)),"Usual p99":e=>sd(e.map(t=>t.p99Micros)),Longest:e=>e.length>0?Math.max(...e.map(t=>t.maxMicros)):void 0};function B1({slice:e,
live:t,topics:n}){let o=Math.max(...Object.values(e.stageMicros)),r=(s,i)=>`${t.members[s].name} (${i})`;return p("tr",{children:[p("td",{children:Ye(e.atMillis).slice(11,19)}),p("td",{children:p("a",
{href:`#/partition/${e.partition}`,children:fr(n,e.partition)})}),p("td",{children:[r(e.firstLeader,e.firstView),e.view!==e.firstView&&`, then ${r(e.leader,e.view)}`]}),p("td",{class:"number",children:[
ua(e.totalMicros),!e.isAcknowledged&&" so far"]}),ha.map(s=>p("td",{class:e.stageMicros[s]===o?"number longest":"number faint","data-stage":s,children:ua(e.stageMicros[s])}))]})}function id({live:e,topics:t}){
let{value:n=[],error:o}=Kt("stages",E1),r=n.flatMap(i=>i.slowest).sort((i,l)=>l.totalMicros-i.totalMicros),s=i=>i.map(l=>p("th",{class:"number",children:l}));return p(Be,{children:[o&&p("p",{class:"no\
tice warn",children:o}),p("section",{class:"card stages",children:[p("h2",{children:"Each stage in the last five minutes"}),p("table",{children:[p("tr",{children:[p("th",{}),s(rd)]}),Object.entries(T1).
map(([i,l])=>p("tr",{children:[p("td",{children:i}),rd.map(c=>p("td",{class:"number",children:ua(l(n.flatMap(a=>a.stages[c]??[])))}))]}))]})]}),p("section",{class:"card stages slowest",children:[p("h2",
{children:"The slowest slices in the sample"}),r.length===0&&p("p",{class:"faint",children:"No app has published through this node in the last five minutes."}),p("table",{children:[p("tr",{children:[p(
"th",{children:"Ended (UTC)"}),p("th",{children:"Partition"}),p("th",{children:"Leader (view)"}),s(["total",...ha])]}),r.slice(0,S1).map(i=>p(B1,{slice:i,live:e,topics:t}))]})]})]})}var vr=200,A1=3e3,ld=2**60;function O1({retentionMillis:e,retentionBytes:t,leastMillis:n}){let o=e<ld?[nn(e)]:[],r=t<ld?[vt(t)]:[],s=n>0?`, but at least ${nn(n)}`:"";return[...o,...r].join(" or ")+s||
"for ever"}function cd({topics:e}){return p("table",{class:"topics",children:[p("thead",{children:p("tr",{children:[p("th",{children:"Topic"}),p("th",{class:"number",children:"Partitions"}),p("th",{children:"\
Groups"}),p("th",{children:"Kept"}),p("th",{children:"Owner"}),p("th",{children:"Publishers"}),p("th",{children:"Readers"})]})}),p("tbody",{children:e.map(t=>p("tr",{children:[p("td",{children:[p("a",
{href:`#/topics/${t.name}`,children:t.name})," ",!t.mayRead&&p("span",{class:"pill",children:"closed to this console"})]}),p("td",{class:"number",children:Le(t.partitions)}),p("td",{children:t.groups.
join(", ")}),p("td",{children:O1(t)}),p("td",{children:t.owner}),p("td",{children:t.publishers}),p("td",{children:t.readers})]},t.name))})]})}function ad({topics:e}){let[t,n]=Ie(""),o=e.filter(r=>r.name.
toLowerCase().includes(t.trim().toLowerCase()));return p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[Ve(e.length,"topic"),p("input",{type:"search",placeholder:"Find a topic",
onInput:r=>n(r.currentTarget.value)})]}),p(cd,{topics:o.slice(0,vr)}),o.length===0&&e.length>0&&p("p",{class:"faint",children:"No topic has that in its name."}),o.length>vr&&p("p",{class:"faint",children:[
"And ",Le(o.length-vr)," more. Search to find them."]}),e.length===0&&p("p",{class:"faint",children:["To make one: ",p("code",{children:"./tally topic create NAME --partitions 12"})]})]})}function R1({
topic:e,hosted:t}){let n=`console/counts?partition=${Mc(e,0)}`,{value:o,error:r}=Kt(n,A1);if(!o)return r?p("p",{class:"notice warn",children:r}):null;let s=t.filter(l=>o[l]),i=t.every(l=>l in o);return p(
"section",{class:"card counts",children:[p("h2",{children:[!i&&"At least ",Ve(s.reduce((l,c)=>l+o[c],0),"message")," ","kept, in ",Le(s.length)," of ",Ve(t.length,"partition")]}),p("div",{class:"legen\
d",children:[s.slice(0,vr).map(l=>p("span",{children:[p("a",{href:`#/partition/${l}`,children:["Partition ",Eo(e,l).index]}),":"," ",p("b",{children:Le(o[l])})]})),s.length>vr&&p("span",{children:["an\
d ",Le(s.length-vr)," more"]})]})]})}function fd({live:e,topics:t,name:n}){let o=t.find(i=>i.name===n);if(!o)return p("p",{class:"notice",children:"This node knows no such topic."});let r=Cc(e).filter(
({partition:i})=>Eo(o,i)),s=i=>{i.preventDefault();let l=new FormData(i.currentTarget).get("index");location.hash=`#/partition/${Mc(o,Number(l))}`};return p(Be,{children:[p("section",{class:"card",children:p(
cd,{topics:[o]})}),o.mayRead&&p(R1,{topic:o,hosted:r.map(({partition:i})=>i).sort((i,l)=>i-l)}),p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[Ve(r.length,"partition")," in \
this group, by leader",p("span",{class:"legend",children:e.members.map((i,l)=>!i.hasLeft&&p("span",{children:[p("i",{class:"swatch",style:{background:Vn(l)}})," ",i.name]}))})]}),p(Bi,{cells:r,most:r.
length,height:400,live:e,topics:t}),p("form",{onSubmit:s,children:[p("label",{children:["Click one to see its chain, or give its number:"," ",p("input",{name:"index",type:"number",min:0,max:o.partitions-
1,required:!0})]})," ",p("button",{children:"Show"})]})]})]})}function ud(e,t,n){return e?t?n?"WHOLE":"WHOLE SO FAR":"NOT CONCLUSIVE":"NOT WHOLE"}function M1({period:e,lacks:t,conclusive:n,final:o,hasOlder:r}){let{topic:s,partitions:i,sinceMillis:l,untilMillis:c,
terms:a}=e,u=i.reduce((g,w)=>g+BigInt(w.nextOffset)-BigInt(w.firstOffset),0n),h=l==="0"?"the beginning":Ye(l),m=`${Le(u)} ${u===1n?"message":"messages"} of ${s}, from ${h} until ${Ye(c)}`;return t.length>
0?p("p",{children:["MISSING: The period of ",m," lacks ",t.join(", and "),"."]}):p("p",{children:[ud(!0,n,o),": ",m,".",!a&&" Its proof is of version 1, which cannot show whether a recovery has cut in\
to the period, or whether these exports hold messages that one gave up.",a?.cutByARecovery&&" A recovery may have cut into this period. Messages that it gave up are no longer in the log, even if they \
had been acknowledged.",!o&&" It was made within 30 s of its end, so a message that was logged afterwards can have a time in it.",r&&" It also has messages from before its beginning."]})}function hd({
files:e,periods:t,partsWithoutProof:n,valid:o,conclusive:r}){let s=e.filter(({verdict:h})=>!h.valid),i=e.filter(({verdict:h})=>h.valid&&!h.conclusive),l=t.length+n.length>0;if(e.length<2&&!l)return null;
let c=t.every(h=>h.final),a=`${e.length-s.length-i.length} of ${Ve(e.length,"file")} valid and conclusive.`,u=(h,m)=>m.length>0&&p("p",{children:[h,": ",p("bdi",{children:m.map(({name:g})=>ke(g)).join(
", ")})]});return p("div",{class:`summary notice ${o?r&&c?"good":"warn":"bad"}`,children:[p("strong",{children:l?ud(o,r,c):a}),u("Did not pass",s),u("Not conclusive",i),u("MISSING: No valid whole.peri\
od shows that these parts are all",n.map(h=>e[h])),t.map(h=>p(M1,{...h}))]})}var k1=50,L1=64<<20;async function C1(e,t){let n={proofs:[],problems:[]};if(e.length>k1||e.reduce((o,r)=>o+r.size,0)>L1)return n.problems.push("Nothing was checked. This page takes 50 files and 64 MiB\
 at once. For more, use tally verify."),n;for(let o of e)try{let r=new Uint8Array(await o.arrayBuffer());if(t)n.roster={roster:is(new TextDecoder().decode(r)),origin:ke(o.name)};else{if(P1(o,r))continue;
pd(o)?n.problems.push(`${ke(o.name)} was ignored. To use it as the roster, choose it below.`):n.proofs.push({name:o.webkitRelativePath||o.name,contents:r})}}catch(r){let s=r instanceof He?`is not a ro\
ster: ${r.message}`:"cannot be read. If it is a folder, choose it below";n.problems.push(`${ke(o.name)} ${s}.`)}return n}var P1=({webkitRelativePath:e},t)=>e!==""&&Tc({name:e.slice(e.indexOf("/")+1),contents:t}),
pd=e=>/\.json$/i.test(e.name);function dd(e,t){let[n,o]=Ie({proofs:[],problems:[]}),r=so(e),s=async(i,l=!r.current&&i.length===1&&pd(i[0]))=>{let c=await C1(i,l);r.current||=c.roster!==void 0,o(a=>({...c,
roster:c.roster??a.roster,proofs:l?a.proofs:c.proofs}))};return ft(()=>{window.ondragover=i=>i.preventDefault(),window.ondrop=i=>{i.preventDefault(),t?.(),s([...i.dataTransfer?.files??[]])}},[]),[n,s]}
function I1({roster:e,origin:t}){let[n,o]=Ie(""),r=n.replace(/[\s…]/g,"").toLowerCase(),s=e.fingerprint.startsWith(r),i=e.present.members.map(l=>e.holder(l).name);return p("section",{class:"card",children:[
p("h2",{children:["The roster of ",p("bdi",{children:ke(e.name)})," ",p("span",{class:"faint",children:["epoch ",e.epoch,", from ",p("bdi",{children:t})]})]}),p("p",{class:"fingerprint",children:e.fingerprint.
match(/.{8}/g).map(l=>p("span",{children:l}))}),p("p",{class:"faint",children:i.join(" \xB7 ")}),p("label",{children:["Anybody can make up a roster, so compare this fingerprint with one that you trust\
.",p("input",{type:"text",spellcheck:!1,onInput:l=>o(l.currentTarget.value)})]}),r===e.fingerprint&&p("p",{class:"good",children:"\u2713 That is this roster's fingerprint."}),r&&r!==e.fingerprint&&s&&
p("p",{class:"warn",children:"That is how it begins. Only all 64 digits show that it is the same."}),r&&!s&&p("p",{class:"bad",children:"\u2717 That is not this roster's fingerprint."})]})}function md(e){
let{proofs:t,problems:n}=e.drops,o=e.drops.roster??e.usual,r=o?.roster,s=Sl(()=>r&&Bc(t,r),[t,r]),i=(l,c)=>{e.add([...l.files],c),l.value=""};return p("div",{class:"narrow",children:[p("label",{class:"\
dropzone",children:[p("strong",{children:["Drop a receipt, an export or evidence here",o?"":", and the exchange's roster.json by itself"]}),p("span",{class:"faint",children:"or click to choose. It is \
checked in this browser, and sent nowhere."}),p("input",{type:"file",multiple:!0,onChange:l=>i(l.currentTarget)})]}),p("label",{class:"faint",children:["Or check the folder of a period or a copy:"," ",
p("input",{type:"file",ref:l=>{l&&(l.webkitdirectory=!0)},onChange:l=>i(l.currentTarget)})]}),n.map(l=>p("p",{class:"notice bad",children:l})),!o&&t.length>0&&p("p",{class:"notice warn",children:"Now \
drop the roster, by itself. Nothing is checked without it."}),s&&p(hd,{...s}),s?.files.map(l=>p(Ti,{file:l.name,examination:l},l)),o&&p(I1,{...o}),p("label",{class:"faint",children:["Choose a roster t\
hat you trust: ",p("input",{type:"file",onChange:l=>i(l.currentTarget,!0)})]}),e.children]})}var gd=["overview","nodes","stages","topics","governance","evidence","verify"],N1=5e3;function H1(){let[e,t]=Ie(location.hash);return ft(()=>{window.onhashchange=()=>t(location.hash),t(location.hash)},
[]),e.slice(2).split("/")}function D1(e){let[t,n]=Ie();return ft(()=>{let o,r=()=>vo("roster.json").then(async s=>n({roster:is(await s.text()),origin:"this node"})).catch(()=>o=window.setTimeout(r,2e3));
return r(),()=>clearTimeout(o)},[e.fingerprint,e.epoch]),t}function F1({live:e,error:t}){let[n,o="",r]=H1(),s=n||"overview",i=Kt("console/governance",N1,e.governanceHeight),{topics:l=[],proposals:c=[],
proposalCount:a=0}=i.value??{},u=D1(e),[h,m]=dd(!0,()=>location.hash="#/verify"),g={governance:c.filter(x=>x.state==="OPEN"||x.state==="APPROVED").length,evidence:e.cases},w=s==="partition"?"topics":s;
return p(Be,{children:[p("header",{children:[p(Sh,{}),p("h1",{children:p("bdi",{children:ke(e.exchange)})}),p("nav",{children:gd.filter(x=>x!=="nodes"||e.groups>1).map(x=>p("a",{href:`#/${x}`,"aria-cu\
rrent":x===w?"page":void 0,children:[x,!!g[x]&&p("span",{class:`badge ${x}`,children:g[x]})]}))}),p("span",{class:"whose faint",children:["as seen by ",p("b",{children:e.members[e.self].name}),e.groups>
1&&` in group ${e.group}`," \xB7 roster"," ",p("a",{href:"#/verify",title:e.fingerprint,children:p("code",{children:[e.fingerprint.slice(0,16),"\u2026"]})})]})]}),p("main",{class:t&&s!=="verify"?"stal\
e":"",children:[t&&p("p",{class:"notice bad",children:[t," What you see is the last that it said."]}),!t&&p(Th,{live:e}),!t&&i.error&&p("p",{class:"notice warn",children:["Cannot read the governance l\
og. ",i.error]}),!gd.includes(w)&&p("p",{class:"notice",children:["There is no such page. Go to the ",p("a",{href:"#/overview",children:"overview"}),"."]}),s==="overview"&&p(ed,{live:e,topics:l}),s===
"nodes"&&p(nd,{live:e}),s==="stages"&&p(id,{live:e,topics:l}),s==="topics"&&i.value&&!o&&p(ad,{topics:l}),s==="topics"&&i.value&&o&&p(fd,{live:e,topics:l,name:o}),s==="partition"&&p(mh,{live:e,topics:l,
partition:Number(o),upTo:r}),s==="governance"&&i.value&&p(od,{live:e,proposals:c,total:a}),s==="evidence"&&p(_h,{cases:e.cases,roster:u?.roster}),s==="verify"&&p(md,{drops:h,add:m,usual:u,children:p("\
p",{class:"faint",children:["This node served the code that does the checking. To rely on no node, keep the"," ",p("a",{href:"verifier.html",download:!0,children:"verifier as one file"})," ","and the",
" ",p("a",{href:"roster.json",download:!0,children:"roster"}),", and compare both with another member's."]})})]})]})}function U1(){let{live:e,error:t}=Eh();return e?p(F1,{live:e,error:t}):p("main",{children:t&&
p("p",{class:"notice bad",children:t})})}tf(p(U1,{}),document.body.appendChild(document.createElement("div")));})();
