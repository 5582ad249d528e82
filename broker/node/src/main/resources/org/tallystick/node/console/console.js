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
"use strict";(()=>{var ge,Ka,Wd,kn,ul,Ms,Wa,Bs,Ga,pl,hl,Gd,kr=Symbol.for("pv"),ks={},Ls=[],Yd=/^m(i|n|o|s|text|space)$/,dl=Array.isArray,Ya=Ls.slice,ro=Object.assign;function oo(e){e&&e.parentNode&&e.remove()}function As(e,t,n,o,r){var s={type:e,props:t,key:n,ref:o,__k:null,__:null,__b:0,__e:null,__c:null,constructor:kr,__v:r||++Ka,__i:-1,__u:0};return!r&&ge.vnode&&ge.vnode(s),s}function Be(e){return e.children}function Os(e,t){this.props=e,this.context=t,this.__g=0}function Ln(e,t){if(t==null)return e.__&&Ln(e.__,e.__i+1);for(var n;t<e.__k.length;t++)if((n=e.__k[t])&&n.__e)return n.
__e;return typeof e.type!="function"||e.props.__P?null:Ln(e)}function Zd(e){var t,n=e.__v,o=n.__e,r=[],s=[],i=e.__P;i&&((t=ro({constructor:kr},n)).__v=n.__v+1,ge.vnode&&ge.vnode(t),ml(i,t,n,e.__n,i.namespaceURI,
32&n.__u?[o]:null,r,o||Ln(n),32&n.__u,s),t.__v=n.__v,t.__.__k[t.__i]=t,tf(r,t,s),n.__=n.__e=null,t.__e!=o&&Za(t))}function Za(e){if((e=e.__)&&e.__c&&!e.props.__P)return e.__e=null,e.__k.some(function(t){
return t&&(e.__e=t.__e)}),Za(e)}function Va(e){(8&e.__g||(e.__g|=8,kn.push(e),Ms++))&&ul==ge.debounceRendering||((ul=ge.debounceRendering)||queueMicrotask)(Qa)}function Qa(){try{for(var e,t=1;kn.length;)
kn.length>t&&kn.sort(Wa),e=kn.shift(),t=kn.length,8&e.__g&&Zd(e)}finally{(Ms=kn.length)&&(ul||queueMicrotask)(Qa)}}function Ja(e,t,n,o,r,s,i,l,c,a,u){var h,m,g,w,x,E,R=o.__k||Ls,v=t.length;for(c=Qd(n,
t,R,c,v),h=0;h<v;h++)(g=n.__k[h])!=null&&(m=~g.__i&&R[g.__i]||ks,g.__i=h,E=ml(e,g,m,r,s,i,l,c,a,u),w=g.__e,(m.ref!=g.ref||8&m.__u)&&(m.ref&&gl(m.ref,null,g,m),g.ref&&u.push(g.ref,g.__c||w,g)),x=x||w,4&
g.__u?(c=Xa(g,c,e,!m.__v),m.__e&&(m.__e=null)):typeof g.type=="function"&&E!==void 0?c=E:w&&(c=w.nextSibling),g.__u&=-21);return n.__e=x,c}function Qd(e,t,n,o,r){var s,i,l,c,a,u,h,m,g,w=n.length,x=w,E=0,
R=0,v=e.__k=Array(r);for(s=0;s<r;s++)(i=t[s])!=null&&typeof i!="boolean"&&typeof i!="function"?(typeof i!="object"||i.constructor===String?i=v[s]=As(null,i):dl(i)?i=v[s]=As(Be,{children:i}):i.constructor===
kr&&i.__b?i=v[s]=As(i.type,i.props,i.key,i.ref,i.__v):v[s]=i,c=s+E,i.__=e,i.__b=e.__b+1,l=null,~(a=i.__i=Jd(i,n,c,x))&&(x--,(l=n[a])&&(l.__u|=2)),l&&l.__v?(i.__u|=16,a==c-1?E--:a==c+1?E++:a!=c&&(a>c?E--:
E++,R=1)):(~a||(r>w?E--:r<w&&E++),typeof i.type!="function"&&(i.__u|=4))):v[s]=null;if(R){for(u=[],h=[],s=0;s<r;s++)if((i=v[s])&&16&i.__u){for(E=0,m=u.length;E<m;)u[g=E+m>>1]<i.__i?E=g+1:m=g;u[E]=i.__i,
h[s]=E+1}for(E=u.length;s--;)h[s]&&(h[s]==E?E--:v[s].__u|=4)}if(x)for(s=0;s<w;s++)!(l=n[s])||2&l.__u||(l.__e==o&&(o=Ln(l)),yl(l,l));return o}function Xa(e,t,n,o){var r,s,i,l;if(typeof e.type=="functio\
n"){if(e.props.__P)return t;if(r=e.__k)for(s=0;s<r.length;s++)r[s]&&(r[s].__=e,t=Xa(r[s],t,n,!1));return t}for(t&&!t.parentNode&&(t=Ln(e))&&!t.parentNode&&(t=null),i=e.__e,l=t;l&&l.nodeType==8;)l=l.nextSibling;
for(i!=l&&(!o&&n.moveBefore&&i.parentNode?n.moveBefore(i,t):n.insertBefore(i,t||null)),t=i;(t=t&&t.nextSibling)&&t.nodeType==8&&!t.data.startsWith("$s"););return t}function Jd(e,t,n,o){var r,s=e.key,i=e.type,l=t[n],c=l&&!(2&l.__u);if(l===null&&s==null||c&&s==l.key&&i==l.type)return n;if(o>(c?1:0)){for(r=n-1;r>=0;r--)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r;
for(r=n+1;r<t.length;r++)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r}return-1}function qa(e,t,n){n==null&&(n=""),t[0]=="-"?e.setProperty(t,n):e[t]=n}function Ts(e,t,n,o,r){var s,i;if(t=="sty\
le")if(typeof n=="string")e.style.cssText=n;else{if(typeof o=="string"&&(e.style.cssText=o=""),o)for(t in o)n&&t in n||qa(e.style,t);if(n)for(t in n)o&&n[t]==o[t]||qa(e.style,t,n[t])}else if(t[0]=="o"&&
t[1]=="n")typeof n!="function"&&(n=null),typeof o!="function"&&(o=null),(e.__e||(e.__e={}))[t]=n,n&&o||(i=hl[t]||(hl[t]=Xd(t)),(e.__a||(e.__a={}))[t]=pl,s=t!=(t=t.replace(Ga,"$1")),(t=t.slice(2))[0]<"\
a"&&(t=t.toLowerCase()),n?e.addEventListener(t,i,s):e.removeEventListener(t,i,s));else{if(r=="http://www.w3.org/2000/svg")t=t.replace(/xlink(H|:h)/,"h").replace(/sName$/,"s");else if(t!="width"&&t!="h\
eight"&&t!="href"&&t!="list"&&t!="form"&&t!="tabIndex"&&t!="download"&&t!="rowSpan"&&t!="colSpan"&&t!="role"&&t!="popover"&&t in e)try{return void(e[t]=n??"")}catch{}if(typeof n=="function")return;n==
null||n===!1&&t[4]!="-"?e.removeAttribute(t):e.setAttribute(t,t=="popover"&&n==1?"":n)}}function Xd(e){return function(t){var n=this.__e;if(n){if(n=n[e],t[Bs]==null)t[Bs]=pl++;else if(t[Bs]<this.__a[e])
return;return n(ge.event?ge.event(t):t)}}}function ml(e,t,n,o,r,s,i,l,c,a){var u,h,m,g,w,x,E,R,v,S,T,C,O,z,k,N,D,P,j=t.type;if(t.constructor!==kr)return null;128&n.__u&&(c=32&n.__u,u=n.__c.__z)&&(t.__u|=
c,h=s=[],u.nodeType==8?l=Rs(u,s):s.push(u),l=s[0]||l),(u=ge.__b)&&u(t);e:if(typeof j=="function"){m=i.length;try{if(R=t.props,v=(u=j.prototype)&&u.render,S=(u=j.contextType)&&o[u.__c],T=u?S?S.props.value:
u.__:o,(g=n.__c)?(t.__c=g,2&g.__g&&(g.__g|=1)):(v?t.__c=g=new j(R,T):(t.__c=g=new Os(R,T),g.constructor=j,g.render=t0),S&&S.sub(g),g.state||(g.state={}),g.__n=o,g.__g|=8,g.__h=[],g.__k=[]),v&&(g.__s||
(g.__s=g.state),j.getDerivedStateFromProps&&(g.__s==g.state&&(g.__s=ro({},g.__s)),ro(g.__s,j.getDerivedStateFromProps(R,g.__s)))),w=g.props,x=g.state,g.__v=t,n.__c){if(R!==w&&v&&!j.getDerivedStateFromProps&&
g.componentWillReceiveProps&&g.componentWillReceiveProps(R,T),t.__v==n.__v&&!(8&g.__g)||!(4&g.__g)&&g.shouldComponentUpdate&&g.shouldComponentUpdate(R,g.__s,T)===!1){t.__v!=n.__v&&(g.props=R,g.state=g.
__s,g.__g&=-9),t.__e=n.__e,t.__k=n.__k,t.__k.some(function(H){H&&(H.__=t)}),Ls.push.apply(g.__h,g.__k),g.__k=[],g.__h.length&&i.push(g),l=Ln(n);break e}g.componentWillUpdate&&g.componentWillUpdate(R,g.
__s,T),v&&g.componentDidUpdate&&g.__h.push(function(){g.componentDidUpdate(w,x,E)})}else v&&!j.getDerivedStateFromProps&&g.componentWillMount&&g.componentWillMount(),v&&g.componentDidMount&&g.__h.push(
g.componentDidMount);g.context=T,g.props=R,g.__P=e,g.__g&=-5,C=ge.__r,O=v?25:0;do g.__g&=-9,C&&C(t),u=g.render(g.props,g.state=g.__s,g.context);while(8&g.__g&&++O<25);v&&(Ls.push.apply(g.__h,g.__k),g.
__k=[]),g.state=g.__s,g.getChildContext&&(o=ro({},o,g.getChildContext())),v&&n.__c&&g.getSnapshotBeforeUpdate&&(E=g.getSnapshotBeforeUpdate(w,x)),z=u&&u.type===Be&&u.key==null?u.props.children:u,R.__P&&
(u=l,r=(e=R.__P).namespaceURI,c=s=null,n.props&&n.props.__P!=e&&(n.__k.some(function(H){H&&yl(H,H)}),n.__k=null),l=n.__k?Ln(n,0):null),l=Ja(e,dl(z)?z:[z],t,n,o,r,s,i,l,c,a),R.__P&&(t.__e=null,l=u),t.__u&=
-161,h&&h.some(oo),g.__h.length&&i.push(g),1&g.__g&&(g.__g&=-4)}catch(H){if(i.length=m,t.__v=null,c||s)if(H&&H.then){if(t.__u|=128|c,s){for(~(D=s.indexOf(l||void 0))||(D=s.length);(P=s[D-1])&&P.nodeType==
8;)D--;for(;D<s.length;D++)if(P=s[D])if(s[D]=null,k){if(P==N)break}else{if(P.nodeType!=8)break;P.data.startsWith("$s")&&(N=Rs(k=P))}}if(!k){for(;l&&l.nodeType==8&&l.nextSibling;)l=l.nextSibling;k=l}(u=
Rs(k=t.__c.__z||(t.__c.__z=k)))?(t.__e=k,l=u):t.__e=l,l=l&&l.nextSibling}else s&&s.some(oo);else t.__e=n.__e;t.__k||(t.__k=n.__k||[]),H&&H.then||ef(t),ge.__e(H,t,n)}}else l=t.__e=e0(n.__e,t,n,o,r,s,i,
c,a,e);return(u=ge.diffed)&&u(t),l}function Rs(e,t){if(e&&e.nodeType==8&&e.data.startsWith("$s"))for(var n=1;e=e.nextSibling;){if(e.nodeType==8){if(e.data.startsWith("$s"))n++;else if(e.data.startsWith(
"/$s")&&!--n)return e}t&&t.push(e)}}function ef(e){e&&(e.__c&&(e.__c.__g|=4),e.__k&&e.__k.some(ef))}function tf(e,t,n){for(var o=0;o<n.length;)gl(n[o++],n[o++],n[o++]);ge.__c&&ge.__c(t,e),e.some(function(r){
try{e=r.__h,r.__h=[],e.some(function(s){s.call(r)})}catch(s){ge.__e(s,r.__v)}})}function e0(e,t,n,o,r,s,i,l,c,a){var u,h,m,g,w,x,E,R,v=n.props||ks,S=t.props,T=t.type;if(T=="svg"?r="http://www.w3.org/2\
000/svg":T=="math"?r="http://www.w3.org/1998/Math/MathML":r||(r="http://www.w3.org/1999/xhtml"),s){for(u=0;u<s.length;u++)if((w=s[u])&&(T?w.localName==T:w.nodeType==3)){e=w,s[u]=null;break}}if(!e){if(R=
a.ownerDocument||document,!T)return R.createTextNode(S);e=R.createElementNS(r,T,S.is?S:a),l&&(ge.__m&&ge.__m(t,s),l=!1),s=null}if(T){if(a=T=="template"&&e.content||e,s=T=="textarea"&&S.defaultValue!=null?
null:s&&Ya.call(a.childNodes),!l&&s)for(v={},u=0;u<e.attributes.length;u++)v[(w=e.attributes[u]).name]=w.value;for(u in v)w=v[u],u=="dangerouslySetInnerHTML"?m=w:u=="children"||u in S||u=="value"&&"de\
faultValue"in S||u=="checked"&&"defaultChecked"in S||Ts(e,u,null,w,r);for(u in S)w=S[u],u=="children"?g=w:u=="dangerouslySetInnerHTML"?h=w:u=="value"?x=w:u=="checked"?E=w:l&&typeof w!="function"||v[u]===
w||Ts(e,u,w,v[u],r);h?(l||m&&(h.__html==m.__html||h.__html==e.innerHTML)||(e.innerHTML=h.__html),t.__k=[]):(m&&(e.textContent=""),(T=="foreignObject"||r=="http://www.w3.org/1998/Math/MathML"&&Yd.test(
T))&&(r="http://www.w3.org/1999/xhtml"),Ja(a,dl(g)?g:[g],t,n,o,r,s,i,s?s[0]:n.__k&&Ln(n,0),l,c),s&&s.some(oo)),l&&T!="textarea"||(u="value",T=="progress"&&x==null?e.removeAttribute(u):x==null||x===e[u]&&
(T!="progress"||x)||Ts(e,u,x,v[u],r),u="checked",E!=null&&E!=e[u]&&Ts(e,u,E,v[u],r))}else v===S||l&&e.data==S||(e.data=S);return e}function gl(e,t,n,o){try{typeof e=="function"?t?t.__x=e(t)||1:o&&(o=o.
__c||o.__e)&&(t=o.__x)&&(o.__x=null,typeof t=="function"?t():e(null)):e.current=t}catch(r){ge.__e(r,n)}}function yl(e,t,n){var o,r,s,i;if(ge.unmount&&ge.unmount(e),!(o=e.ref)||o.current&&o.current!=e.
__e||gl(o,null,t,e),o=e.__c){if(o.componentWillUnmount)try{o.componentWillUnmount()}catch(l){ge.__e(l,t)}o.__P=o.__n=null}if(o=e.__k)for(i=0;i<o.length;i++)o[i]&&yl(o[i],t,typeof e.type!="function"||n&&
!e.props.__P);!n&&(o=e.__c)&&(o=o.__z)&&(r=Rs(o,s=[]))&&(o==e.__e&&s.some(oo),oo(r),oo(o)),n||oo(e.__e),e.__e=e.__c=e.__=null}function t0(e,t,n){return this.constructor(e,n)}function nf(e,t){var n,o,r,
s;ge.__&&ge.__(e,t),t.nodeType==9&&(t=t.documentElement),o=(n=e&&32&e.__u)?null:t.__k,t.__k=As(Be,{children:[e]}),r=[],s=[],ml(t,t.__k,o||ks,ks,t.namespaceURI,o?null:t.firstChild?Ya.call(t.childNodes):
null,r,o?o.__e:t.firstChild,n,s),tf(r,t.__k,s),t.__k.props.children=null}ge={__e:function(e,t,n,o){for(var r,s,i;t=t.__;)if((r=t.__c)&&!(1&r.__g)){r.__g|=4;try{if((i=(s=r.constructor)&&s.getDerivedStateFromError)&&r.setState(s.getDerivedStateFromError(e)),r.componentDidCatch&&
(r.componentDidCatch(e,o||{}),i=1),i&&8&r.__g)return void(r.__g|=2)}catch(l){e=l}}throw Ms=0,e}},Ka=0,Wd=function(e){return e!=null&&e.constructor===kr},Os.prototype.setState=function(e,t){var n=this.
__s;n&&n!=this.state||(n=this.__s=ro({},this.state)),typeof e=="function"&&(e=e(ro({},n),this.props)),e&&(ro(n,e),this.__v&&(t&&this.__k.push(t),Va(this)))},Os.prototype.forceUpdate=function(e){this.__v&&
(this.__g|=4,e&&this.__h.push(e),Va(this))},Os.prototype.render=Be,kn=[],Ms=0,Wa=function(e,t){return e.__v.__b-t.__v.__b},Bs=Symbol(),Ga=/(PointerCapture)$|Capture$/i,pl=0,hl={},Gd=0;var Cr,Ge,bl,of,wl=Object.is,Cs=0,pf=[],xl=[],ze=ge,rf=ze.__b,sf=ze.__r,lf=ze.diffed,cf=ze.__c,af=ze.unmount,ff=ze.__;function vl(e,t){ze.__h&&ze.__h(Ge,e,Cs||t),Cs=0;var n=Ge.__H||(Ge.__H={__:[],__h:[]});
return e>=n.__.length&&n.__.push({}),n.__[e]}function Ne(e){return Cs=1,n0(mf,e)}function n0(e,t,n){var o=vl(Cr++,2);if(o.t=e,!o.__c&&(o.__=[n?n(t):mf(void 0,t),function(s){var i=(o.__N||o.__)[0],l=o.
t(i,s);wl(i,l)||(o.__N=[l,o.__[1]],o.__c.setState({}))}],o.__c=Ge,!Ge.__f)){Ge.__f=!0;var r=Ge.shouldComponentUpdate;Ge.shouldComponentUpdate=function(s,i,l){var c=this.__H;if(!c)return!0;var a=!1,u=this.
props!=s;if(c.__.some(function(m){m.__N&&(a=!0,wl(m.__[0],m.__N[0])||(u=!0))}),r){var h=r.call(this,s,i,l);return a?h||u:h}return!a||u}}return o.__}function ft(e,t){var n=vl(Cr++,3);!ze.__s&&df(n.__H,
t)&&(n.__P=!0,n.__=e,n.u=t,Ge.__H.__h.push(n))}function so(e){return Cs=5,El(function(){return{current:e}},[])}function El(e,t){var n=vl(Cr++,7);return df(n.__H,t)&&(n.__=e(),n.__H=t),n.__}function o0(){var e;do{for(;e=xl.shift();)try{Lr(e)}catch(n){ze.__e(n,{__:(e=e.__P)&&e.__v})}for(;e=pf.shift();){var t=e.__H;if(e.__P&&t)try{t.__h.some(Lr),t.__h.some(_l),t.__h=[]}catch(n){t.__h=[],ze.
__e(n,e.__v)}}}while(xl.length)}ze.__b=function(e){Ge=null,rf&&rf(e)},ze.__=function(e,t){e&&t.__k&&t.__k.__m&&(e.__m=t.__k.__m),ff&&ff(e,t)},ze.__r=function(e){sf&&sf(e),Cr=0;var t=(Ge=e.__c).__H;t&&
(bl==Ge?Ge.__h=[]:(t.__h.some(Lr),t.__h.some(_l),Cr=0),t.__h=[],t.__.some(function(n){n.__N&&(n.__=n.__N),n.u=n.__N=void 0})),bl=Ge},ze.diffed=function(e){lf&&lf(e);var t=e.__c;t&&t.__H&&(t.__H.__h.length&&
hf(pf.push(t)),t.__H.__.some(function(n){n.u&&(n.__H=n.u)})),bl=Ge=null},ze.__c=function(e,t){t.some(function(n){try{n.__h.some(Lr),n.__h=n.__h.filter(function(o){return!o.__||_l(o)})}catch(o){n.__h=[
function(){throw o}]}}),cf&&cf(e,t)},ze.unmount=function(e){af&&af(e);var t,n,o=e.__c;o&&o.__H&&(o.__H.__.some(function(r){try{if(r.__P&&r.__c){if(n===void 0){for(n=e.__;n&&(!n.__c||!n.__c.__P);)n=n.__;
n=n&&n.__c}r.__P=n,hf(xl.push(r))}else Lr(r)}catch(s){t=s}}),o.__H=void 0,t&&ze.__e(t,o.__v))};var uf=typeof requestAnimationFrame=="function";function r0(e){var t,n=function(){clearTimeout(o),uf&&cancelAnimationFrame(
t),setTimeout(e)},o=setTimeout(n,35);uf&&(t=requestAnimationFrame(n))}function hf(e){e!=1&&of==ze.requestAnimationFrame||((of=ze.requestAnimationFrame)||r0)(o0)}function Lr(e){var t=Ge,n=e.__c;typeof n==
"function"&&(e.__c=void 0,n()),Ge=t}function _l(e){var t=Ge;e.__c=e.__(),Ge=t}function df(e,t){return!e||e.length!=t.length||t.some(function(n,o){return!wl(n,e[o])})}function mf(e,t){return typeof t==
"function"?t(e):t}var s0=ArrayBuffer,He=Uint8Array,Ps=Uint16Array,i0=Int16Array;var Is=Int32Array,Sl=function(e,t,n){if(He.prototype.slice)return He.prototype.slice.call(e,t,n);(t==null||t<0)&&(t=0),(n==null||n>e.length)&&(n=e.length);var o=new He(n-t);return o.set(e.subarray(t,n)),
o},Ir=function(e,t,n,o){if(He.prototype.fill)return He.prototype.fill.call(e,t,n,o);for((n==null||n<0)&&(n=0),(o==null||o>e.length)&&(o=e.length);n<o;++n)e[n]=t;return e},l0=function(e,t,n,o){if(He.prototype.
copyWithin)return He.prototype.copyWithin.call(e,t,n,o);for((n==null||n<0)&&(n=0),(o==null||o>e.length)&&(o=e.length);n<o;)e[t++]=e[n++]};var c0=["invalid zstd data","window size too large (>2046MB)","invalid block type","FSE accuracy too high","match distance too far back","unexpected EOF"],Re=function(e,t,n){var o=new Error(t||c0[e]);
if(o.code=e,Error.captureStackTrace&&Error.captureStackTrace(o,Re),!n)throw o;return o},gf=function(e,t,n){for(var o=0,r=0;o<n;++o)r|=e[t++]<<(o<<3);return r},a0=function(e,t){return(e[t]|e[t+1]<<8|e[t+
2]<<16|e[t+3]<<24)>>>0},f0=function(e,t){var n=e[0]|e[1]<<8|e[2]<<16;if(n==3126568&&e[3]==253){var o=e[4],r=o>>5&1,s=o>>2&1,i=o&3,l=o>>6;o&8&&Re(0);var c=6-r,a=i==3?4:i,u=gf(e,c,a);c+=a;var h=l?1<<l:r,
m=gf(e,c,h)+(l==1&&256),g=m;if(!r){var w=1<<10+(e[5]>>3);g=w+(w>>3)*(e[5]&7)}g>2145386496&&Re(1);var x=new He((t==1?m||g:t?0:g)+12);return x[0]=1,x[4]=4,x[8]=8,{b:c+h,y:0,l:0,d:u,w:t&&t!=1?t:x.subarray(
12),e:g,o:new Is(x.buffer,0,3),u:m,c:s,m:Math.min(131072,g)}}else if((n>>4|e[3]<<20)==25481893)return a0(e,4)+8;Re(0)},io=function(e){for(var t=0;1<<t<=e;++t);return t-1},Nr=function(e,t,n){var o=(t<<
3)+4,r=(e[t]&15)+5;r>n&&Re(3);for(var s=1<<r,i=s,l=-1,c=-1,a=-1,u=s,h=new s0(512+(s<<2)),m=new i0(h,0,256),g=new Ps(h,0,256),w=new Ps(h,512,s),x=512+(s<<1),E=new He(h,x,s),R=new He(h,x+s);l<255&&i>0;){
var v=io(i+1),S=o>>3,T=(1<<v+1)-1,C=(e[S]|e[S+1]<<8|e[S+2]<<16)>>(o&7)&T,O=(1<<v)-1,z=T-i-1,k=C&O;if(k<z?(o+=v,C=k):(o+=v+1,C>O&&(C-=z)),m[++l]=--C,C==-1?(i+=C,E[--u]=l):i-=C,!C)do{var N=o>>3;c=(e[N]|
e[N+1]<<8)>>(o&7)&3,o+=2,l+=c}while(c==3)}(l>255||i)&&Re(0);for(var D=0,P=(s>>1)+(s>>3)+3,j=s-1,H=0;H<=l;++H){var M=m[H];if(M<1){g[H]=-M;continue}for(a=0;a<M;++a){E[D]=H;do D=D+P&j;while(D>=u)}}for(D&&
Re(0),a=0;a<s;++a){var L=g[E[a]]++,U=R[a]=r-io(L);w[a]=(L<<U)-s}return[o+7>>3,{b:r,s:E,n:R,t:w}]},u0=function(e,t){var n=0,o=-1,r=new He(292),s=e[t],i=r.subarray(0,256),l=r.subarray(256,268),c=new Ps(
r.buffer,268);if(s<128){var a=Nr(e,t+1,6),u=a[0],h=a[1];t+=s;var m=u<<3,g=e[t];g||Re(0);for(var w=0,x=0,E=h.b,R=E,v=(++t<<3)-8+io(g);v-=E,!(v<m);){var S=v>>3;if(w+=(e[S]|e[S+1]<<8)>>(v&7)&(1<<E)-1,i[++o]=
h.s[w],v-=R,v<m)break;S=v>>3,x+=(e[S]|e[S+1]<<8)>>(v&7)&(1<<R)-1,i[++o]=h.s[x],E=h.n[w],w=h.t[w],R=h.n[x],x=h.t[x]}++o>255&&Re(0)}else{for(o=s-127;n<o;n+=2){var T=e[++t];i[n]=T>>4,i[n+1]=T&15}++t}var C=0;
for(n=0;n<o;++n){var O=i[n];O>11&&Re(0),C+=O&&1<<O-1}var z=io(C)+1,k=1<<z,N=k-C;for(N&N-1&&Re(0),i[o++]=io(N)+1,n=0;n<o;++n){var O=i[n];++l[i[n]=O&&z+1-O]}var D=new He(k<<1),P=D.subarray(0,k),j=D.subarray(
k);for(c[z]=0,n=z;n>0;--n){var H=c[n];Ir(j,n,H,c[n-1]=H+l[n]*(1<<z-n))}for(c[0]!=k&&Re(0),n=0;n<o;++n){var M=i[n];if(M){var L=c[M];Ir(P,n,L,c[M]=L+(1<<z-M))}}return[t,{n:j,b:z,s:P}]},h0=Nr(new He([81,
16,99,140,49,198,24,99,12,33,196,24,99,102,102,134,70,146,4]),0,6)[1],p0=Nr(new He([33,20,196,24,99,140,33,132,16,66,8,33,132,16,66,8,33,68,68,68,68,68,68,68,68,36,9]),0,6)[1],d0=Nr(new He([32,132,16,
66,102,70,68,68,68,68,36,73,2]),0,5)[1],bf=function(e,t){for(var n=e.length,o=new Is(n),r=0;r<n;++r)o[r]=t,t+=1<<e[r];return o},Tl=new He(new Is([0,0,0,0,16843009,50528770,134678020,202050057,269422093]).
buffer,0,36),m0=bf(Tl,0),Bl=new He(new Is([0,0,0,0,0,0,0,0,16843009,50528770,117769220,185207048,252579084,16]).buffer,0,53),g0=bf(Bl,3),Pr=function(e,t,n){var o=e.length,r=t.length,s=e[o-1],i=(1<<n.b)-
1,l=-n.b;s||Re(0);for(var c=0,a=n.b,u=(o<<3)-8+io(s)-a,h=-1;u>l&&h<r;){var m=u>>3,g=(e[m]|e[m+1]<<8|e[m+2]<<16)>>(u&7);c=(c<<a|g)&i,t[++h]=n.s[c],u-=a=n.n[c]}(u!=l||h+1!=r)&&Re(0)},y0=function(e,t,n){
var o=6,r=t.length,s=r+3>>2,i=s<<1,l=s+i;Pr(e.subarray(o,o+=e[0]|e[1]<<8),t.subarray(0,s),n),Pr(e.subarray(o,o+=e[2]|e[3]<<8),t.subarray(s,i),n),Pr(e.subarray(o,o+=e[4]|e[5]<<8),t.subarray(i,l),n),Pr(
e.subarray(o),t.subarray(l),n)},b0=function(e,t,n){var o,r=t.b,s=e[r],i=s>>1&3;t.l=s&1;var l=s>>3|e[r+1]<<5|e[r+2]<<13,c=(r+=3)+l;if(i==1)return r>=e.length?void 0:(t.b=r+1,n?(Ir(n,e[r],t.y,t.y+=l),n):
Ir(new He(l),e[r]));if(!(c>e.length)){if(i==0)return t.b=c,n?(n.set(e.subarray(r,c),t.y),t.y+=l,n):Sl(e,r,c);if(i==2){var a=e[r],u=a&3,h=a>>2&3,m=a>>4,g=0,w=0;u<2?h&1?m|=e[++r]<<4|(h&2&&e[++r]<<12):m=
a>>3:(w=h,h<2?(m|=(e[++r]&63)<<4,g=e[r]>>6|e[++r]<<2):h==2?(m|=e[++r]<<4|(e[++r]&3)<<12,g=e[r]>>2|e[++r]<<6):(m|=e[++r]<<4|(e[++r]&63)<<12,g=e[r]>>6|e[++r]<<2|e[++r]<<10)),++r;var x=n?n.subarray(t.y,t.
y+t.m):new He(t.m),E=x.length-m;if(u==0)x.set(e.subarray(r,r+=m),E);else if(u==1)Ir(x,e[r++],E);else{var R=t.h;if(u==2){var v=u0(e,r);g+=r-(r=v[0]),t.h=R=v[1]}else R||Re(0);(w?y0:Pr)(e.subarray(r,r+=g),
x.subarray(E),R)}var S=e[r++];if(S){S==255?S=(e[r++]|e[r++]<<8)+32512:S>127&&(S=S-128<<8|e[r++]);var T=e[r++];T&3&&Re(0);for(var C=[p0,d0,h0],O=2;O>-1;--O){var z=T>>(O<<1)+2&3;if(z==1){var k=new He([0,
0,e[r++]]);C[O]={s:k.subarray(2,3),n:k.subarray(0,1),t:new Ps(k.buffer,0,1),b:0}}else z==2?(o=Nr(e,r,9-(O&1)),r=o[0],C[O]=o[1]):z==3&&(t.t||Re(0),C[O]=t.t[O])}var N=t.t=C,D=N[0],P=N[1],j=N[2],H=e[c-1];
H||Re(0);var M=(c<<3)-8+io(H)-j.b,L=M>>3,U=0,V=(e[L]|e[L+1]<<8)>>(M&7)&(1<<j.b)-1;L=(M-=P.b)>>3;var ie=(e[L]|e[L+1]<<8)>>(M&7)&(1<<P.b)-1;L=(M-=D.b)>>3;var te=(e[L]|e[L+1]<<8)>>(M&7)&(1<<D.b)-1;for(++S;--S;){
var X=j.s[V],se=j.n[V],Q=D.s[te],G=D.n[te],pe=P.s[ie],Ue=P.n[ie];L=(M-=pe)>>3;var de=1<<pe,oe=de+((e[L]|e[L+1]<<8|e[L+2]<<16|e[L+3]<<24)>>>(M&7)&de-1);L=(M-=Bl[Q])>>3;var Je=g0[Q]+((e[L]|e[L+1]<<8|e[L+
2]<<16)>>(M&7)&(1<<Bl[Q])-1);L=(M-=Tl[X])>>3;var Ke=m0[X]+((e[L]|e[L+1]<<8|e[L+2]<<16)>>(M&7)&(1<<Tl[X])-1);if(L=(M-=se)>>3,V=j.t[V]+((e[L]|e[L+1]<<8)>>(M&7)&(1<<se)-1),L=(M-=G)>>3,te=D.t[te]+((e[L]|e[L+
1]<<8)>>(M&7)&(1<<G)-1),L=(M-=Ue)>>3,ie=P.t[ie]+((e[L]|e[L+1]<<8)>>(M&7)&(1<<Ue)-1),oe>3)t.o[2]=t.o[1],t.o[1]=t.o[0],t.o[0]=oe-=3;else{var ye=oe-(Ke!=0);ye?(oe=ye==3?t.o[0]-1:t.o[ye],ye>1&&(t.o[2]=t.o[1]),
t.o[1]=t.o[0],t.o[0]=oe):oe=t.o[0]}for(var O=0;O<Ke;++O)x[U+O]=x[E+O];U+=Ke,E+=Ke;var ht=U-oe;if(ht<0){var gt=-ht,St=t.e+ht;gt>Je&&(gt=Je);for(var O=0;O<gt;++O)x[U+O]=t.w[St+O];U+=gt,Je-=gt,ht=0}for(var O=0;O<
Je;++O)x[U+O]=x[ht+O];U+=Je}if(U!=E)for(;E<x.length;)x[U++]=x[E++];else U=x.length;n?t.y+=U:x=Sl(x,0,U)}else if(n){if(t.y+=m,E)for(var O=0;O<m;++O)x[O]=x[E+O]}else E&&(x=Sl(x,E));return t.b=c,x}Re(2)}},
yf=function(e,t){if(e.length==1)return e[0];for(var n=new He(t),o=0,r=0;o<e.length;++o){var s=e[o];n.set(s,r),r+=s.length}return n};var wf=(function(){function e(t){this.ondata=t,this.c=[],this.l=0,this.z=0}return e.prototype.push=function(t,n){if(typeof this.s=="number"){var o=Math.min(t.length,this.s);t=t.subarray(o),this.s-=o}var r=t.
length,s=r+this.l;if(!this.s){if(n){if(!s){this.ondata(new He(0),!0);return}s<5&&Re(5)}else if(s<18){this.c.push(t),this.l=s;return}if(this.l&&(this.c.push(t),t=yf(this.c,s),this.c=[],this.l=0),typeof(this.
s=f0(t))=="number")return this.push(t,n)}if(typeof this.s!="number"){if(s<(this.z||3)){n&&Re(5),this.c.push(t),this.l=s;return}if(this.l&&(this.c.push(t),t=yf(this.c,s),this.c=[],this.l=0),!this.z&&s<
(this.z=t[this.s.b]&2?4:3+(t[this.s.b]>>3|t[this.s.b+1]<<5|t[this.s.b+2]<<13))){n&&Re(5),this.c.push(t),this.l=s;return}else this.z=0;for(;;){var i=b0(t,this.s);if(i)this.ondata(i,!1),l0(this.s.w,0,i.
length),this.s.w.set(i,this.s.w.length-i.length);else{n&&Re(5);var l=t.subarray(this.s.b);this.s.b=0,this.c.push(l),this.l+=l.length;return}if(this.s.l){var c=t.subarray(this.s.b);this.s=this.s.c*4,this.
push(c,n);return}}}else n&&Re(5)},e})();var Ns=BigInt(4294967295),xf=BigInt(32);function w0(e,t=!1){return t?{h:Number(e&Ns),l:Number(e>>xf&Ns)}:{h:Number(e>>xf&Ns)|0,l:Number(e&Ns)|0}}function _f(e,t=!1){let n=e.length,o=new Uint32Array(n),
r=new Uint32Array(n);for(let s=0;s<n;s++){let{h:i,l}=w0(e[s],t);[o[s],r[s]]=[i,l]}return[o,r]}var x0=e=>e/2**32|0,_0=e=>e>>>0;function vf(e,t,n,o){let r=x0(n),s=_0(n);e.setUint32(t,o?s:r,o),e.setUint32(t+4,o?r:s,o)}var Al=(e,t,n)=>e>>>n,Ol=(e,t,n)=>e<<32-n|t>>>n,lo=(e,t,n)=>e>>>n|t<<32-n,co=(e,t,n)=>e<<
32-n|t>>>n,Hr=(e,t,n)=>e<<64-n|t>>>n-32,Dr=(e,t,n)=>e>>>n-32|t<<64-n;function pn(e,t,n,o){let r=(t>>>0)+(o>>>0);return{h:e+n+(r/2**32|0)|0,l:r|0}}var Ef=(e,t,n)=>(e>>>0)+(t>>>0)+(n>>>0),Sf=(e,t,n,o)=>t+n+o+(e/2**32|0)|0,Tf=(e,t,n,o)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0),Bf=(e,t,n,o,r)=>t+
n+o+r+(e/2**32|0)|0,Af=(e,t,n,o,r)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0)+(r>>>0),Of=(e,t,n,o,r,s)=>t+n+o+r+s+(e/2**32|0)|0;function Hs(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var Rl=e=>e?`"${e}" `:"";function Fr(e,t=""){if(typeof e!=
"number")throw new TypeError(Rl(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(e)||e<0)throw new RangeError(Rl(t)+"expected integer >= 0, got "+e);return e}function dn(e,t,n=""){if(Hs(e)&&(t===void 0||e.length===t))return e;t!==void 0&&Fr(t,"length");let o=Hs(e),r=t!==void 0?` of length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=Rl(n)+"expect\
ed Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}var E0=(e,t)=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError((t==="object"?"":`"${t}" `)+"expected object, got type="+typeof e)},Rf=(e,t)=>{E0(e,t);let n=Object.getPrototypeOf(
e);if(n!==Object.prototype&&n!==null)throw new TypeError(`"${t}" expected plain object`);if(Object.hasOwn(e,"__proto__"))throw new TypeError(`"${t}.__proto__" is not allowed`)};function Ml(e,t=!0){if(e.
destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function kf(e,t){dn(e,void 0,"output");let n=t.outputLen;if(!(e.length>=n))throw new RangeError(
'"output" expected length >= '+n)}function Yo(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function Ds(e){return new DataView(e.buffer,e.byteOffset,e.byteLength)}function Xt(e,t){return e<<32-t|e>>>t}var Lf=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",S0=Array.from({length:256},(e,t)=>t.toString(16).padStart(2,"0"));function Zo(e){if(dn(e),Lf)return e.toHex();
let t="";for(let n=0;n<e.length;n++)t+=S0[e[n]];return t}function Mf(e){return e>=48&&e<=57?e-48:e>=65&&e<=70?e-55:e>=97&&e<=102?e-87:void 0}function Qo(e){if(typeof e!="string")throw new TypeError("h\
ex string expected, got "+typeof e);if(Lf)try{return Uint8Array.fromHex(e)}catch(r){throw r instanceof SyntaxError?new RangeError(r.message):r}let t=e.length,n=t/2;if(t%2)throw new RangeError("hex str\
ing expected, got unpadded hex of length "+t);let o=new Uint8Array(n);for(let r=0,s=0;r<n;r++,s+=2){let i=Mf(e.charCodeAt(s)),l=Mf(e.charCodeAt(s+1));if(i===void 0||l===void 0){let c=e[s]+e[s+1];throw new RangeError(
'hex string expected, got non-hex character "'+c+'" at index '+s)}o[r]=i*16+l}return o}function Fs(e){if(typeof e!="string")throw new TypeError("string expected");let t=new TextEncoder().encode(e);try{return new Uint8Array(t)}finally{Yo(t)}}function Ur(...e){let t=0;for(let o=0;o<e.length;o++){let r=e[o];dn(r),t+=r.length}let n=new Uint8Array(t);for(let o=0,r=0;o<e.length;o++){let s=e[o];n.set(s,r),r+=s.length}return n}function T0(e,t,n="opts"){return Rf(e,"defaults"),t!==void 0&&Rf(t,n),Object.assign(Object.create(null),e,t)}function kl(e,t={}){if(typeof e!="function")throw new TypeError('"hashCons" expected functi\
on, got type='+typeof e);t=T0({},t,"info");let n=(r,s)=>e(s).update(r).digest(),o=e(void 0);return n.outputLen=o.outputLen,n.blockLen=o.blockLen,n.canXOF=o.canXOF,n.create=r=>e(r),Object.assign(n,t),Object.
freeze(n)}function Cf(e=32){Fr(e,"bytesLength");let t=typeof globalThis=="object"?globalThis.crypto:null;if(typeof t?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be define\
d");if(e>65536)throw new RangeError(`"bytesLength" expected <= 65536, got ${e}`);return t.getRandomValues(new Uint8Array(e))}var Ll=e=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,e])});function Pf(e,t,n){return e&t^~e&n}function If(e,t,n){return e&t^e&n^t&n}var $r=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(t,n,o,r){
this.blockLen=t,this.outputLen=n,this.padOffset=o,this.isLE=r,this.buffer=new Uint8Array(t),this.view=Ds(this.buffer)}update(t){Ml(this),dn(t);let{view:n,buffer:o,blockLen:r}=this,s=t.length,i=!1;for(let l=0;l<
s;){let c=Math.min(r-this.pos,s-l);if(c===r){let a=Ds(t);for(;r<=s-l;l+=r)this.process(a,l);i=!0;continue}o.set(l===0&&c===s?t:t.subarray(l,l+c),this.pos),this.pos+=c,l+=c,this.pos===r&&(this.process(
n,0),this.pos=0,i=!0)}return this.length+=t.length,i&&this.roundClean(),this}digestInto(t){Ml(this),kf(t,this),this.finished=!0;let{buffer:n,view:o,blockLen:r,isLE:s}=this,{pos:i}=this;n[i++]=128,n.fill(
0,i),this.padOffset>r-i&&(this.process(o,0),n.fill(0)),vf(o,r-8,this.length*8,s),this.process(o,0),this.roundClean();let l=t===n?o:Ds(t),c=this.outputLen,a=c/4,u=this.get();if(c%4||a>u.length)throw new Error(
"invalid outputLen");for(let h=0;h<a;h++)l.setUint32(4*h,u[h],s)}digest(){let{buffer:t,outputLen:n}=this;this.digestInto(t);let o=t.slice(0,n);return this.destroy(),o}_cloneIntoMeta(t){let{buffer:n,length:o,
finished:r,destroyed:s,pos:i}=this;return t.destroyed=s,t.finished=r,t.length=o,t.pos=i,i&&t.buffer.set(n),t}clone(){return this._cloneInto()}},Nf=Uint32Array.from([1779033703,3144134277,1013904242,2773480762,
1359893119,2600822924,528734635,1541459225]);var Hf=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var B0=Uint32Array.from([1116352408,1899447441,3049323471,3921009573,961987163,1508970993,2453635748,2870763221,3624381080,310598401,607225278,1426881987,1925078388,2162078206,2614888103,3248222580,3835390401,
4022224774,264347078,604807628,770255983,1249150122,1555081692,1996064986,2554220882,2821834349,2952996808,3210313671,3336571891,3584528711,113926993,338241895,666307205,773529912,1294757372,1396182291,
1695183700,1986661051,2177026350,2456956037,2730485921,2820302411,3259730800,3345764771,3516065817,3600352804,4094571909,275423344,430227734,506948616,659060556,883997877,958139571,1322822218,1537002063,
1747873779,1955562222,2024104815,2227730452,2361852424,2428436474,2756734187,3204031479,3329325298]),Cn=new Uint32Array(64),Cl=class extends $r{A=0;B=0;C=0;D=0;E=0;F=0;G=0;H=0;constructor(t,n){super(64,
t,8,!1),this.A=n[0]|0,this.B=n[1]|0,this.C=n[2]|0,this.D=n[3]|0,this.E=n[4]|0,this.F=n[5]|0,this.G=n[6]|0,this.H=n[7]|0}get(){let{A:t,B:n,C:o,D:r,E:s,F:i,G:l,H:c}=this;return[t,n,o,r,s,i,l,c]}set(t,n,o,r,s,i,l,c){
this.A=t|0,this.B=n|0,this.C=o|0,this.D=r|0,this.E=s|0,this.F=i|0,this.G=l|0,this.H=c|0}_cloneInto(t){return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let h=0;h<
16;h++,n+=4)Cn[h]=t.getUint32(n,!1);for(let h=16;h<64;h++){let m=Cn[h-15],g=Cn[h-2],w=Xt(m,7)^Xt(m,18)^m>>>3,x=Xt(g,17)^Xt(g,19)^g>>>10;Cn[h]=x+Cn[h-7]+w+Cn[h-16]|0}let{A:o,B:r,C:s,D:i,E:l,F:c,G:a,H:u}=this;
for(let h=0;h<64;h++){let m=Xt(l,6)^Xt(l,11)^Xt(l,25),g=u+m+Pf(l,c,a)+B0[h]+Cn[h]|0,x=(Xt(o,2)^Xt(o,13)^Xt(o,22))+If(o,r,s)|0;u=a,a=c,c=l,l=i+g|0,i=s,s=r,r=o,o=g+x|0}o=o+this.A|0,r=r+this.B|0,s=s+this.
C|0,i=i+this.D|0,l=l+this.E|0,c=c+this.F|0,a=a+this.G|0,u=u+this.H|0,this.set(o,r,s,i,l,c,a,u)}roundClean(){Yo(Cn)}destroy(){this.destroyed=!0,this.set(0,0,0,0,0,0,0,0),Yo(this.buffer)}},Pl=class extends Cl{constructor(){
super(32,Nf)}};var Df=_f(["0x428a2f98d728ae22","0x7137449123ef65cd","0xb5c0fbcfec4d3b2f","0xe9b5dba58189dbbc","0x3956c25bf348b538","0x59f111f1b605d019","0x923f82a4af194f9b","0xab1c5ed5da6d8118","0xd807aa98a3030242",
"0x12835b0145706fbe","0x243185be4ee4b28c","0x550c7dc3d5ffb4e2","0x72be5d74f27b896f","0x80deb1fe3b1696b1","0x9bdc06a725c71235","0xc19bf174cf692694","0xe49b69c19ef14ad2","0xefbe4786384f25e3","0x0fc19dc6\
8b8cd5b5","0x240ca1cc77ac9c65","0x2de92c6f592b0275","0x4a7484aa6ea6e483","0x5cb0a9dcbd41fbd4","0x76f988da831153b5","0x983e5152ee66dfab","0xa831c66d2db43210","0xb00327c898fb213f","0xbf597fc7beef0ee4","\
0xc6e00bf33da88fc2","0xd5a79147930aa725","0x06ca6351e003826f","0x142929670a0e6e70","0x27b70a8546d22ffc","0x2e1b21385c26c926","0x4d2c6dfc5ac42aed","0x53380d139d95b3df","0x650a73548baf63de","0x766a0abb3\
c77b2a8","0x81c2c92e47edaee6","0x92722c851482353b","0xa2bfe8a14cf10364","0xa81a664bbc423001","0xc24b8b70d0f89791","0xc76c51a30654be30","0xd192e819d6ef5218","0xd69906245565a910","0xf40e35855771202a","0\
x106aa07032bbd1b8","0x19a4c116b8d2d0c8","0x1e376c085141ab53","0x2748774cdf8eeb99","0x34b0bcb5e19b48a8","0x391c0cb3c5c95a63","0x4ed8aa4ae3418acb","0x5b9cca4f7763e373","0x682e6ff3d6b2b8a3","0x748f82ee5d\
efb2fc","0x78a5636f43172f60","0x84c87814a1f0ab72","0x8cc702081a6439ec","0x90befffa23631e28","0xa4506cebde82bde9","0xbef9a3f7b2c67915","0xc67178f2e372532b","0xca273eceea26619c","0xd186b8c721c0c207","0x\
eada7dd6cde0eb1e","0xf57d4f7fee6ed178","0x06f067aa72176fba","0x0a637dc5a2c898a6","0x113f9804bef90dae","0x1b710b35131c471b","0x28db77f523047d84","0x32caab7b40c72493","0x3c9ebe0a15c9bebc","0x431d67c49c1\
00d4c","0x4cc5d4becb3e42b6","0x597f299cfc657e2a","0x5fcb6fab3ad6faec","0x6c44198c4a475817"].map(e=>BigInt(e))),A0=Df[0],O0=Df[1],Pn=new Uint32Array(80),In=new Uint32Array(80),Il=class extends $r{Ah=0;Al=0;Bh=0;Bl=0;Ch=0;Cl=0;Dh=0;Dl=0;Eh=0;El=0;Fh=0;Fl=0;Gh=0;Gl=0;Hh=0;Hl=0;constructor(t,n){
super(128,t,16,!1),this.Ah=n[0]|0,this.Al=n[1]|0,this.Bh=n[2]|0,this.Bl=n[3]|0,this.Ch=n[4]|0,this.Cl=n[5]|0,this.Dh=n[6]|0,this.Dl=n[7]|0,this.Eh=n[8]|0,this.El=n[9]|0,this.Fh=n[10]|0,this.Fl=n[11]|0,
this.Gh=n[12]|0,this.Gl=n[13]|0,this.Hh=n[14]|0,this.Hl=n[15]|0}get(){let{Ah:t,Al:n,Bh:o,Bl:r,Ch:s,Cl:i,Dh:l,Dl:c,Eh:a,El:u,Fh:h,Fl:m,Gh:g,Gl:w,Hh:x,Hl:E}=this;return[t,n,o,r,s,i,l,c,a,u,h,m,g,w,x,E]}set(t,n,o,r,s,i,l,c,a,u,h,m,g,w,x,E){
this.Ah=t|0,this.Al=n|0,this.Bh=o|0,this.Bl=r|0,this.Ch=s|0,this.Cl=i|0,this.Dh=l|0,this.Dl=c|0,this.Eh=a|0,this.El=u|0,this.Fh=h|0,this.Fl=m|0,this.Gh=g|0,this.Gl=w|0,this.Hh=x|0,this.Hl=E|0}_cloneInto(t){
return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let S=0;S<16;S++,n+=4)Pn[S]=t.getUint32(n),In[S]=t.getUint32(n+=4);for(let S=16;S<80;S++){let T=Pn[S-15]|0,C=In[S-
15]|0,O=lo(T,C,1)^lo(T,C,8)^Al(T,C,7),z=co(T,C,1)^co(T,C,8)^Ol(T,C,7),k=Pn[S-2]|0,N=In[S-2]|0,D=lo(k,N,19)^Hr(k,N,61)^Al(k,N,6),P=co(k,N,19)^Dr(k,N,61)^Ol(k,N,6),j=Tf(z,P,In[S-7],In[S-16]),H=Bf(j,O,D,
Pn[S-7],Pn[S-16]);Pn[S]=H|0,In[S]=j|0}let{Ah:o,Al:r,Bh:s,Bl:i,Ch:l,Cl:c,Dh:a,Dl:u,Eh:h,El:m,Fh:g,Fl:w,Gh:x,Gl:E,Hh:R,Hl:v}=this;for(let S=0;S<80;S++){let T=lo(h,m,14)^lo(h,m,18)^Hr(h,m,41),C=co(h,m,14)^
co(h,m,18)^Dr(h,m,41),O=h&g^~h&x,z=m&w^~m&E,k=Af(v,C,z,O0[S],In[S]),N=Of(k,R,T,O,A0[S],Pn[S]),D=k|0,P=lo(o,r,28)^Hr(o,r,34)^Hr(o,r,39),j=co(o,r,28)^Dr(o,r,34)^Dr(o,r,39),H=o&s^o&l^s&l,M=r&i^r&c^i&c;R=
x|0,v=E|0,x=g|0,E=w|0,g=h|0,w=m|0,{h,l:m}=pn(a|0,u|0,N|0,D|0),a=l|0,u=c|0,l=s|0,c=i|0,s=o|0,i=r|0;let L=Ef(D,j,M);o=Sf(L,N,P,H),r=L|0}({h:o,l:r}=pn(this.Ah|0,this.Al|0,o|0,r|0)),{h:s,l:i}=pn(this.Bh|0,
this.Bl|0,s|0,i|0),{h:l,l:c}=pn(this.Ch|0,this.Cl|0,l|0,c|0),{h:a,l:u}=pn(this.Dh|0,this.Dl|0,a|0,u|0),{h,l:m}=pn(this.Eh|0,this.El|0,h|0,m|0),{h:g,l:w}=pn(this.Fh|0,this.Fl|0,g|0,w|0),{h:x,l:E}=pn(this.
Gh|0,this.Gl|0,x|0,E|0),{h:R,l:v}=pn(this.Hh|0,this.Hl|0,R|0,v|0),this.set(o,r,s,i,l,c,a,u,h,m,g,w,x,E,R,v)}roundClean(){Yo(Pn,In)}destroy(){this.destroyed=!0,Yo(this.buffer),this.set(0,0,0,0,0,0,0,0,
0,0,0,0,0,0,0,0)}},Nl=class extends Il{constructor(){super(64,Hf)}};var Us=kl(()=>new Pl,Ll(1));var zr=kl(()=>new Nl,Ll(3));function zs(e,t,n=()=>{}){if(!Array.isArray(e))throw new TypeError(`"${t}" expected array, got type=${typeof e}`);for(let o=0;o<e.length;o++)n(e[o],`${t}[${o}]`);return e}var At=(e,t,n)=>dn(e,t,n),Hl=Fr;function Nn(e,t="object"){if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(t==="object"?"expected valid options object":`"${t}" expected object, got type=${typeof e}`);return e}function ao(e,t){
if(typeof e!="function")throw new TypeError(`"${t}" is invalid: expected function, got ${typeof e}`);return e}var Uf=Zo,Dl=(...e)=>Ur(...e),$f=e=>Qo(e),jr=Hs,Fl=e=>Cf(e),$s=BigInt(0),Ff=BigInt(1),R0=e=>e?
`"${e}" `:"";function wn(e,t=""){if(typeof e!="boolean")throw new TypeError(R0(t)+"expected boolean, got type="+typeof e);return e}function M0(e){if(typeof e=="bigint"){if(!Hn(e))throw new RangeError(
"positive bigint expected, got "+e)}else Hl(e);return e}function Jo(e,t=""){if(typeof e!="number"){let n=t&&`"${t}" `;throw new TypeError(n+"expected number, got type="+typeof e)}if(!Number.isSafeInteger(
e)){let n=t&&`"${t}" `;throw new RangeError(n+"expected safe integer, got "+e)}}function zf(e){if(typeof e!="string")throw new TypeError("hex string expected, got "+typeof e);return e===""?$s:BigInt("0x"+e)}function js(e){return zf(Zo(e))}function xn(e){return zf(Zo(Vr(dn(e)).reverse()))}
function fo(e,t){if(Fr(t),t===0)throw new Error("zero output length is invalid");e=M0(e);let n=t*2,o=e.toString(16);if(o.length>n)throw new RangeError("number is too large");return Qo(o.padStart(n,"0"))}
function jf(e,t){return fo(e,t).reverse()}function Vr(e){return Uint8Array.from(At(e))}function Hn(e){return typeof e=="bigint"&&$s<=e}function Ul(e,t,n){return Hn(e)&&Hn(t)&&Hn(n)&&t<=e&&e<n}function $l(e,t,n,o){if(!Ul(t,n,o))throw new RangeError("expected valid "+e+": "+n+" <= n < "+o+
", got "+t)}function zl(e){if(e<$s)throw new Error("expected non-negative bigint, got "+e);return e===$s?0:e.toString(2).length}var Vf=e=>(Jo(e,"n"),(Ff<<BigInt(e))-Ff);function Dn(e,t={},n={},o="object"){Nn(e,o),Nn(t,"fields"),Nn(n,"optFields");function r(i,l,c){let a=o==="object"?`param "${String(i)}"`:`"${o}.${String(i)}"`,u=e[i];if(!Object.hasOwn(e,i)&&(c?u!==void 0:
l!=="function"))throw new TypeError(`${a} is invalid: expected own property`);if(c&&u===void 0)return;let h=typeof u;if(h!==l||u===null)throw new TypeError(`${a} is invalid: expected ${l}, got ${h}`)}
let s=(i,l)=>Object.entries(i).forEach(([c,a])=>r(c,a,l));s(t,!1),s(n,!0)}var st=BigInt(0),Me=BigInt(1),uo=BigInt(2),Wf=BigInt(3),jl=BigInt(4),Gf=BigInt(5),k0=BigInt(7),Yf=BigInt(8),L0=BigInt(9),C0=BigInt(15),Zf=BigInt(16),P0=BigInt("0x10000000000000000");function je(e,t){if(t<=
st)throw new Error("mod: expected positive modulus, got "+t);let n=e%t;return n>=st?n:t+n}function I0(e,t,n){if(n<=Me)throw new Error("pow: expected modulus > 1, got "+n);if(typeof t!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof t);if(t<st)throw new Error("invalid exponent, negatives unsupported");if(t===st)return Me;if(t===Me)return e;let o=e%n;if(o<st&&(o+=n),t<P0){let l=Me;for(;t>
st;)t&Me&&(l=l*o%n),o=o*o%n,t>>=Me;return l}let r=[];for(;t>st;)r.push(Number(t&C0)),t>>=jl;let s=new Array(16);s[0]=Me,s[1]=o;for(let l=2;l<16;l++)s[l]=s[l-1]*o%n;let i=s[r[r.length-1]];for(let l=r.length-
2;l>=0;l--){i=i*i%n,i=i*i%n,i=i*i%n,i=i*i%n;let c=r[l];c!==0&&(i=i*s[c]%n)}return i}function en(e,t,n){if(n<=Me)throw new Error("pow2: expected modulus > 1, got "+n);if(t<st)throw new Error("pow2: exp\
ected non-negative exponent, got "+t);let o=e;for(;t-- >st;)o*=o,o%=n;return o}function qf(e,t){if(e===st)throw new Error("invert: expected non-zero number");if(t<=Me)throw new Error("invert: expected\
 modulus > 1, got "+t);let n=je(e,t),o=t,r=st,s=Me;for(;n!==st;){let l=o/n,c=o-n*l,a=r-s*l;o=n,n=c,r=s,s=a}if(o!==Me)throw new Error("invert: does not exist");return je(r,t)}function Vl(e,t,n){let o=e;if(!o.eql(o.sqr(t),n))throw new Error("Cannot find square root")}function ql(e,t){if((e&Me)===st)throw new Error(t+": expected odd modulus, got "+e)}function Qf(e,t){let n=e,
o=(n.ORDER+Me)/jl,r=n.pow(t,o);return Vl(n,r,t),r}function N0(e,t){let n=e,o=(n.ORDER-Gf)/Yf,r=n.mul(t,uo),s=n.pow(r,o),i=n.mul(t,s),l=n.mul(n.mul(i,uo),s),c=n.mul(i,n.sub(l,n.ONE));return Vl(n,c,t),c}
function H0(e){let t=Ks(e),n=Jf(e),o=n(t,t.neg(t.ONE)),r=n(t,o),s=n(t,t.neg(o)),i=(e+k0)/Zf;return((l,c)=>{let a=l,u=a.pow(c,i),h=a.mul(u,o),m=a.mul(u,r),g=a.mul(u,s),w=a.eql(a.sqr(h),c),x=a.eql(a.sqr(
m),c);u=a.cmov(u,h,w),h=a.cmov(g,m,x);let E=a.eql(a.sqr(h),c),R=a.cmov(u,h,E);return Vl(a,R,c),R})}function Jf(e){if(e<Wf)throw new Error("sqrt is not defined for small field");ql(e,"tonelliShanks");let t=e-
Me,n=0;for(;t%uo===st;)t/=uo,n++;let o=uo,r=Ks(e);for(;qr(r,o)===1;)if(o++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(n===1)return Qf;let s=r.pow(o,t),i=(t+Me)/uo;return function(c,a){
let u=c;if(u.is0(a))return a;if(qr(u,a)!==1)throw new Error("Cannot find square root");let h=n,m=u.mul(u.ONE,s),g=u.pow(a,t),w=u.pow(a,i);for(;!u.eql(g,u.ONE);){if(u.is0(g))throw new Error("Cannot fin\
d square root: probably non-prime P");let x=1,E=u.sqr(g);for(;!u.eql(E,u.ONE);)if(x++,E=u.sqr(E),x===h)throw new Error("Cannot find square root");let R=Me<<BigInt(h-x-1),v=u.pow(m,R);h=x,m=u.sqr(v),g=
u.mul(g,m),w=u.mul(w,v)}return w}}function D0(e){return ql(e,"Fp.sqrt"),e%jl===Wf?Qf:e%Yf===Gf?N0:e%Zf===L0?H0(e):Jf(e)}var Xf=(e,t)=>(je(e,t)&Me)===Me,F0=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Xo(e){if(Nn(e,"field"),typeof e.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof e.
ORDER);Jo(e.BYTES,"BYTES"),Jo(e.BITS,"BITS");for(let t of F0)ao(e[t],"field."+t);if(e.BYTES<1||e.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(e.ORDER<=Me)throw new Error("invali\
d field: expected ORDER > 1, got "+e.ORDER);return e}function qs(e,t,n=!1){Xo(e),zs(t,"nums"),wn(n,"passZero");let o=e,r=new Array(t.length).fill(n?o.ZERO:void 0),s=t.reduce((l,c,a)=>o.is0(c)?l:(r[a]=l,o.mul(l,c)),o.ONE),i=o.inv(s);return t.reduceRight(
(l,c,a)=>o.is0(c)?l:(r[a]=o.mul(l,r[a]),o.mul(l,c)),i),r}function qr(e,t){Xo(e);let n=e;ql(n.ORDER,"FpLegendre");let o=(n.ORDER-Me)/uo,r=n.pow(t,o),s=n.eql(r,n.ONE),i=n.eql(r,n.ZERO),l=n.eql(r,n.neg(n.ONE));if(!s&&!i&&!l)throw new Error("invalid Legendre sy\
mbol result");return s?1:i?0:-1}function U0(e,t){if(t!==void 0&&Hl(t),e<=st)throw new Error("invalid n length: expected positive n, got "+e);if(t!==void 0&&t<1)throw new Error("invalid n length: expected positive bit length, got "+t);
let n=zl(e);if(t!==void 0&&t<n)throw new Error(`invalid n length: expected nBitLength (${t}) >= bitLen(n) (${n})`);let o=t!==void 0?t:n,r=Math.ceil(o/8);return{nBitLength:o,nByteLength:r}}var Kf=new WeakMap,
Vs=class{ORDER;BITS;BYTES;isLE;ZERO=st;ONE=Me;_lengths;_mod;constructor(t,n={}){if(t<=Me)throw new Error("invalid field: expected ORDER > 1, got "+t);let o;this.isLE=!1,n!=null&&typeof n=="object"&&(typeof n.
BITS=="number"&&(o=n.BITS),typeof n.sqrt=="function"&&Object.defineProperty(this,"sqrt",{value:n.sqrt,enumerable:!0}),typeof n.isLE=="boolean"&&(this.isLE=n.isLE),n.allowedLengths&&(this._lengths=Object.
freeze(n.allowedLengths.slice())),typeof n.modFromBytes=="boolean"&&(this._mod=n.modFromBytes));let{nBitLength:r,nByteLength:s}=U0(t,o);if(s>2048)throw new Error("invalid field: expected ORDER of <= 2\
048 bytes");this.ORDER=t,this.BITS=r,this.BYTES=s,Object.freeze(this)}create(t){return je(t,this.ORDER)}isValid(t){if(typeof t!="bigint")throw new TypeError("invalid field element: expected bigint, go\
t "+typeof t);return st<=t&&t<this.ORDER}is0(t){return t===st}isValidNot0(t){return!this.is0(t)&&this.isValid(t)}isOdd(t){return(t&Me)===Me}neg(t){return je(-t,this.ORDER)}eql(t,n){return t===n}sqr(t){
return je(t*t,this.ORDER)}add(t,n){return je(t+n,this.ORDER)}sub(t,n){return je(t-n,this.ORDER)}mul(t,n){return je(t*n,this.ORDER)}pow(t,n){return I0(t,n,this.ORDER)}div(t,n){return je(t*qf(n,this.ORDER),
this.ORDER)}sqrN(t){return t*t}addN(t,n){return t+n}subN(t,n){return t-n}mulN(t,n){return t*n}inv(t){return qf(t,this.ORDER)}sqrt(t){let n=Kf.get(this);return n||Kf.set(this,n=D0(this.ORDER)),n(this,t)}toBytes(t){
return this.isLE?jf(t,this.BYTES):fo(t,this.BYTES)}fromBytes(t,n=!1){At(t);let{_lengths:o,BYTES:r,isLE:s,ORDER:i,_mod:l}=this;if(o){if(t.length<1||!o.includes(t.length)||t.length>r)throw new Error("Fi\
eld.fromBytes: expected "+o+" bytes, got "+t.length);let a=new Uint8Array(r);a.set(t,s?0:a.length-t.length),t=a}if(t.length!==r)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+t.length);
let c=s?xn(t):js(t);if(l&&(c=je(c,i)),!n&&!this.isValid(c))throw new Error("invalid field element: outside of range 0..ORDER");return c}invertBatch(t){return qs(this,t,!0)}cmov(t,n,o){return wn(o,"con\
dition"),o?n:t}};function Ks(e,t={}){return Object.freeze(Vs.prototype),new Vs(e,t)}var Gl=BigInt(0),Kr=BigInt(1),$0=BigInt(4),Kl=16,eu=128,z0=5,tu=2**31;function Wr(e){let t=e;if(typeof t!="function")throw new TypeError('"Point" expected constructor, got type='+typeof e);ao(t.fromAffine,
"Point.fromAffine"),ao(t.fromBytes,"Point.fromBytes"),ao(t.fromHex,"Point.fromHex"),Nn(t.BASE,"Point.BASE"),Nn(t.ZERO,"Point.ZERO"),Xo(t.Fp),Xo(t.Fn)}function ou(e,t){Wr(e),ru(t,e);let n=qs(e.Fp,t.map(
o=>o.Z));return t.map((o,r)=>e.fromAffine(o.toAffine(n[r])))}function j0(e,t,n=1){if(!Number.isSafeInteger(e)||e<n||e>t)throw new Error("invalid window size, expected ["+n+".."+t+"], got W="+e)}function V0(e,t){
let n=e*(4*t+128);if(n>tu)throw new Error("invalid window size: table would need ~"+Math.ceil(n/2**20)+" MiB, max "+tu/2**20+" MiB")}function q0(e,t){if(e!==void 0){ao(e,"randomBytes");try{let n=e(t);
if(!jr(n)||n.length!==t)return}catch{return}return e}}function ru(e,t){zs(e,"points"),e.forEach((n,o)=>{if(!(n instanceof t))throw new Error("invalid point at index "+o)})}function K0(e,t,n){if(!Array.
isArray(e))throw new Error("array of scalars expected");e.forEach((o,r)=>{if(!(n===void 0?t.isValid(o):Hn(o)&&o<n))throw new Error("invalid scalar at index "+r)})}var su=new WeakMap;function Wl(e){return su.
get(e)||1}function W0(e,t){let n=e.double(),o=[e];for(let r=1;r<t;r++)o.push(o[r-1].add(n));return o}function G0(e,t){let n=2**t,o=n/2,r=BigInt(n-1),s=[];for(;e>Gl;){let i=0;e&Kr&&(i=Number(e&r),i>=o&&
(i-=n),e-=BigInt(i)),s.push(i),e>>=Kr}return s}function Y0(e,t,n){let o=2**t,r=o/2,s=BigInt(o-1),i=BigInt(t),l=[];for(let c=0;c<n;c++){let a=Number(e&s);e>>=i,a>r&&(a-=o,e+=Kr),l.push(a)}if(e!==Gl)throw new Error(
"invalid wnaf");return l}function Z0(e,t,n){let o=0;for(let s of n)o=Math.max(o,s.length);let r=e;for(let s=o-1;s>=0;s--){s!==o-1&&(r=r.double());for(let i=0;i<n.length;i++){let l=n[i][s];if(l){let c=t[i][Math.
abs(l)-1>>1];r=r.add(l<0?c.negate():c)}}}return r}var Ws=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(t,n){Wr(t),this.randomBytes=q0(n,Kl),this.Point=
t,this.BASE=t.BASE,this.ZERO=t.ZERO,this.bits=t.Fn.BITS}buildWnafTable(t,n,o){let r=Math.ceil(o/n)+1,s=2**(n-1),i=[],l=t;for(let c=0;c<r;c++){let a=l;for(let u=0;u<s;u++)i.push(a),a=a.add(l);l=i[i.length-
1].double()}return{W:n,bits:o,windows:r,comp:i}}wnafCachedCT(t,n){let{W:o,windows:r,comp:s}=t,i=2**(o-1),l=Y0(n,o,r),c=this.ZERO,a=this.BASE;for(let u=0;u<r;u++){let h=l[u],m=u*i,g=Math.abs(h)-1,w=s[m];
for(let E=1;E<i;E++)w=E===g?s[m+E]:w;let x=w.negate();h===0?a=a.add(s[m]):c=c.add(h<0?x:w)}return{p:c,f:a}}getWnafPrecomputes(t,n,o,r){let s=this.wnafPrecomputes.get(n),i=s?.find(l=>l.W===t&&l.bits===
o);return i||(i=this.buildWnafTable(n,t,o),typeof r=="function"&&(i={...i,comp:r(i.comp)}),s||(s=[],this.wnafPrecomputes.set(n,s)),s.push(i)),i}assertPoint(t){if(!(t instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof t)}validateMulInput(t,n){if(this.assertPoint(t),!Ul(n,Kr,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(t,n,o,r){let s=Wl(t);return s===
1?this.fixedWindowCT(t,n,o):this.wnafCachedCT(this.getWnafPrecomputes(s,t,o,r),n)}mulCT(t,n,o){return this.validateMulInput(t,n),this.runCT(t,n,this.bits,o)}mulCTBlinded(t,n,o){if(this.validateMulInput(
t,n),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let r=this.Point.Fn.BITS+eu,s=this.randomBytes(Kl);if(!jr(s)||s.length!==Kl)throw new Error("randomBytes r\
eturned invalid byte array");s[0]=s[0]&63|128;let i=n+js(s)*this.Point.Fn.ORDER;return this.runCT(t,i,r,o)}fixedWindowCT(t,n,o){let r=z0,s=1<<r,i=Vf(r),l=new Array(s);l[0]=this.ZERO;for(let u=1;u<s;u++)
l[u]=l[u-1].add(t);let c=Math.ceil(o/r),a=this.ZERO;for(let u=c-1;u>=0;u--){if(u!==c-1)for(let g=0;g<r;g++)a=a.double();let h=Number(n>>BigInt(u*r)&i),m=l[0];for(let g=1;g<s;g++)m=g===h?l[g]:m;a=a.add(
m)}return{p:a,f:a}}shouldBlind(t,n){return this.randomBytes===void 0?!1:n===Kr?!0:t!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(t,n,o,r){return this.shouldBlind(t,o)?this.mulCTBlinded(t,n,r):this.mulCT(t,n,r)}mulUnsafe(t,n,o){if(this.assertPoint(t),!Hn(n))throw new Error("invalid scalar");
let r=Wl(t);if(r===1||n>=this.Point.Fn.ORDER)return Q0(this.Point,[t],[n],!0);let s=this.getWnafPrecomputes(r,t,this.bits,o);return this.wnafCachedCT(s,n).p}setWindowSize(t,n){this.assertPoint(t),j0(n,
this.bits);let o=Math.ceil((this.bits+eu)/n)+1;V0(o*2**(n-1),this.Point.Fp.BYTES),su.set(t,n),this.wnafPrecomputes.delete(t)}hasWindowSize(t){return Wl(t)!==1}};function Q0(e,t,n,o=!1){if(Wr(e),ru(t,e),
wn(o,"allowOversized"),K0(n,e.Fn,o?e.Fn.ORDER**$0:void 0),t.length!==n.length)throw new Error("arrays of points and scalars must have equal length");let r=t.map(i=>W0(i,4)),s=n.map(i=>G0(i,4));return Z0(
e.ZERO,r,s)}function nu(e,t,n){if(t){if(t.ORDER!==e)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Xo(t),t}else return Ks(e,{isLE:n})}function iu(e,t,n={},o){if(e!=="weierstrass"&&e!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(o===void 0&&(o=e==="edwards"),!t||typeof t!="object")throw new Error(`expected valid ${e} CURVE object`);Dn(n);for(let c of[
"p","n","h"]){let a=t[c];if(!(Hn(a)&&a!==Gl))throw new Error(`CURVE.${c} must be positive bigint`)}let r=nu(t.p,n.Fp,o),s=nu(t.n,n.Fn,o),l=["Gx","Gy","a",e==="weierstrass"?"b":"d"];for(let c of l)if(!r.
isValid(t[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return t=Object.freeze(Object.assign({},t)),{CURVE:t,Fp:r,Fn:s}}function lu(e,t){return function(o){let r=e(o);return{
secretKey:r,publicKey:t(r)}}}var Gs=BigInt(0),Ys=BigInt(1),Zs=BigInt(2),J0=BigInt(4),cu=BigInt(8);function X0(e,t,n,o){let r=e.sqr(n),s=e.sqr(o),i=e.add(e.mul(t.a,r),s),l=e.add(e.ONE,e.mul(t.d,e.mul(r,s)));return e.eql(i,l)}function au(e,t={}){
Dn(t,{},{},"extraOpts");let n=t,o=iu("edwards",e,n,n.FpFnLE),{Fp:r,Fn:s}=o,i=o.CURVE,{h:l}=i;if(qr(r,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
if(qr(r,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Dn(n,{},{uvRatio:"function",randomBytes:"function"});let c=n.randomBytes===void 0?Fl:n.randomBytes,
a=Zs<<BigInt(r.BYTES*8)-Ys;function u(v){if(!r.isOdd)throw new Error("Field does not have .isOdd()");return r.isOdd(v)}let h=n.uvRatio===void 0?(v,S)=>{try{return{isValid:!0,value:r.sqrt(r.div(v,S))}}catch{
return{isValid:!1,value:Gs}}}:n.uvRatio;if(!X0(r,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let m=r.eql(i.a,r.neg(r.ONE))?v=>r.neg(v):r.eql(i.a,r.ONE)?v=>v:v=>r.mul(i.a,v);function g(v,S,T=!1){
let C=T?Ys:Gs;return $l("coordinate "+v,S,C,a),S}function w(v){if(!(v instanceof x))throw new Error("EdwardsPoint expected")}class x{static BASE=new x(i.Gx,i.Gy,r.ONE,r.mul(i.Gx,i.Gy));static ZERO=new x(
r.ZERO,r.ONE,r.ONE,r.ZERO);static Fp=r;static Fn=s;X;Y;Z;T;constructor(S,T,C,O){this.X=g("x",S),this.Y=g("y",T),this.Z=g("z",C,!0),this.T=g("t",O),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof x)throw new Error("extended point not allowed");let{x:T,y:C}=S||{};return g("x",T),g("y",C),new x(T,C,r.ONE,r.mul(T,C))}static fromBytes(S,T=!1){let C=r.BYTES,{a:O,d:z}=i;S=Vr(At(S,C,"\
point")),wn(T,"zip215");let k=Vr(S),N=S[C-1];k[C-1]=N&-129;let D=xn(k),P=T?a:r.ORDER;$l("point.y",D,Gs,P);let j=r.sqr(D),H=r.sub(j,r.ONE),M=r.sub(r.mulN(z,j),O),{isValid:L,value:U}=h(H,M);if(!L)throw new Error(
"bad point: invalid y coordinate");let V=u(U),ie=(N&128)!==0;if(!T&&r.is0(U)&&ie)throw new Error("bad point: x=0 and x_0=1");return ie!==V&&(U=r.neg(U)),x.fromAffine({x:U,y:D})}static fromHex(S,T=!1){
return x.fromBytes($f(S),T)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,T=!0){return R.setWindowSize(this,S),T||this.multiply(Zs),this}assertValidity(){let S=this,
{a:T,d:C}=i;if(S.is0())throw new Error("bad point: ZERO");let{X:O,Y:z,Z:k,T:N}=S,D=r.sqr(O),P=r.sqr(z),j=r.sqr(k),H=r.sqr(j),M=r.mul(D,T),L=r.mul(r.add(M,P),j),U=r.add(H,r.mul(C,r.mul(D,P)));if(!r.eql(
L,U))throw new Error("bad point: equation left != right (1)");let V=r.mul(O,z),ie=r.mul(k,N);if(!r.eql(V,ie))throw new Error("bad point: equation left != right (2)")}equals(S){w(S);let{X:T,Y:C,Z:O}=this,
{X:z,Y:k,Z:N}=S,D=r.mul(T,N),P=r.mul(z,O),j=r.mul(C,N),H=r.mul(k,O);return r.eql(D,P)&&r.eql(j,H)}is0(){return this.equals(x.ZERO)}negate(){return new x(r.neg(this.X),this.Y,this.Z,r.neg(this.T))}double(){
let{X:S,Y:T,Z:C}=this,O=r.sqr(S),z=r.sqr(T),k=r.mul(r.sqr(C),Zs),N=m(O),D=r.addN(S,T),P=r.sub(r.subN(r.sqr(D),O),z),j=r.addN(N,z),H=r.subN(j,k),M=r.subN(N,z),L=r.mul(P,H),U=r.mul(j,M),V=r.mul(P,M),ie=r.
mul(H,j);return new x(L,U,ie,V)}add(S){w(S);let{d:T}=i,{X:C,Y:O,Z:z,T:k}=this,{X:N,Y:D,Z:P,T:j}=S,H=r.mul(C,N),M=r.mul(O,D),L=r.mul(r.mulN(k,T),j),U=r.mul(z,P),V=r.sub(r.subN(r.mulN(r.addN(C,O),r.addN(
N,D)),H),M),ie=r.subN(U,L),te=r.addN(U,L),X=r.sub(M,m(H)),se=r.mul(V,ie),Q=r.mul(te,X),G=r.mul(V,X),pe=r.mul(ie,te);return new x(se,Q,pe,G)}subtract(S){return w(S),this.add(S.negate())}multiply(S){if(!s.
isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:T,f:C}=R.mulSecret(this,S,l,E);return E([T,C])[0]}multiplyUnsafe(S){if(!s.isValid(S))throw new RangeError("inval\
id scalar: expected 0 <= sc < curve.n");return S===Gs?x.ZERO:this.is0()||S===Ys?this:R.mulUnsafe(this,S,E)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return R.mulUnsafe(this,i.n).
is0()}toAffine(S){let T=this,C=S;if(C!=null&&typeof C!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof C);let{X:O,Y:z,Z:k}=T,N=T.is0();C==null&&(C=N?r.create(cu):r.inv(k));
let D=r.mul(O,C),P=r.mul(z,C),j=r.mul(k,C);if(N)return{x:r.ZERO,y:r.ONE};if(!r.eql(j,r.ONE))throw new Error("invZ was invalid");return{x:D,y:P}}clearCofactor(){return l===Ys?this:l===Zs?this.double():
l===J0?this.double().double():l===cu?this.double().double().double():this.multiplyUnsafe(l)}toBytes(){let{x:S,y:T}=this.toAffine(),C=r.toBytes(T);return C[C.length-1]|=u(S)?128:0,C}toHex(){return Uf(this.
toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let E=v=>ou(x,v),R=new Ws(x,c);return R.bits>=6&&x.BASE.precompute(6),Object.freeze(x.prototype),Object.freeze(x),x}function fu(e,t,n={}){if(Wr(e),typeof t!="function")throw new Error('"hash" function param is required');let o=t,r=n;Dn(r,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let{prehash:s}=r,{BASE:i,Fp:l,Fn:c}=e,a=o.outputLen,u=2*l.BYTES;if(a!==void 0&&(Jo(a,"hash.outp\
utLen"),a!==u))throw new Error(`hash.outputLen must be ${u}, got ${a}`);let h=r.randomBytes===void 0?Fl:r.randomBytes,m=r.toMontgomery,g=r.toMontgomerySecret,w=r.adjustScalarBytes===void 0?M=>M:r.adjustScalarBytes,
x=r.domain===void 0?(M,L,U)=>{if(wn(U,"phflag"),L.length||U)throw new Error("Contexts/pre-hash are not supported");return M}:r.domain;function E(M){return c.create(xn(M))}function R(M){let L=N.secretKey;
At(M,N.secretKey,"secretKey");let U=At(o(M),2*L,"hashedSecretKey"),V=w(U.slice(0,L)),ie=U.slice(L,2*L),te=E(V);return{head:V,prefix:ie,scalar:te}}function v(M){let{head:L,prefix:U,scalar:V}=R(M),ie=i.
multiply(V),te=ie.toBytes();return{head:L,prefix:U,scalar:V,point:ie,pointBytes:te}}function S(M){return v(M).pointBytes}function T(M=Uint8Array.of(),...L){let U=Dl(...L);return E(o(x(U,At(M,void 0,"c\
ontext"),!!s)))}function C(M,L,U={}){Dn(U,{},{},"options"),M=Vr(At(M,void 0,"message")),s&&(M=s(M));let{prefix:V,scalar:ie,pointBytes:te}=v(L),X=T(U.context,V,M),se=i.multiply(X).toBytes(),Q=T(U.context,
se,te,M),G=c.create(X+Q*ie);if(!c.isValid(G))throw new Error("sign failed: invalid s");let pe=Dl(se,c.toBytes(G));return At(pe,N.signature,"result")}let O={zip215:r.zip215};function z(M,L,U,V=O){Dn(V);
let{context:ie}=V,te=V.zip215===void 0?!!O.zip215:V.zip215,X=N.signature;M=At(M,X,"signature"),L=At(L,void 0,"message"),U=At(U,N.publicKey,"publicKey"),te!==void 0&&wn(te,"zip215"),s&&(L=s(L));let se=X/
2,Q=M.subarray(0,se),G=xn(M.subarray(se,X)),pe,Ue,de;try{pe=e.fromBytes(U,te),Ue=e.fromBytes(Q,te),de=i.multiplyUnsafe(G)}catch{return!1}if(!te&&pe.isSmallOrder())return!1;let oe=T(ie,Q,U,L);return Ue.
add(pe.multiplyUnsafe(oe)).subtract(de).clearCofactor().is0()}let k=l.BYTES,N={secretKey:k,publicKey:k,signature:2*k,seed:k};function D(M){return M=M===void 0?h(N.seed):M,At(M,N.seed,"seed")}function P(M){
return jr(M)&&M.length===N.secretKey}function j(M,L){try{return!!e.fromBytes(M,L===void 0?O.zip215:L)}catch{return!1}}let H={getExtendedPublicKey:v,randomSecretKey:D,isValidSecretKey:P,isValidPublicKey:j,
toMontgomery(M){if(m===void 0)throw new Error("Montgomery conversion is not supported for this curve");return m(e.fromBytes(M))},toMontgomerySecret(M){if(g===void 0)throw new Error("Montgomery convers\
ion is not supported for this curve");return g(M)}};return Object.freeze(N),Object.freeze(H),Object.freeze({keygen:lu(D,S),getPublicKey:S,sign:C,verify:z,utils:H,Point:e,lengths:N})}var Yl=BigInt(1),uu=BigInt(2);var em=BigInt(5),tm=BigInt(8),Zl=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),nm={p:Zl,n:BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:tm,
a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6d\
c5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function om(e){let t=BigInt(10),n=BigInt(20),o=BigInt(40),r=BigInt(80),s=Zl,l=e*e%
s*e%s,c=en(l,uu,s)*l%s,a=en(c,Yl,s)*e%s,u=en(a,em,s)*a%s,h=en(u,t,s)*u%s,m=en(h,n,s)*h%s,g=en(m,o,s)*m%s,w=en(g,r,s)*g%s,x=en(w,r,s)*g%s,E=en(x,t,s)*u%s;return{pow_p_5_8:en(E,uu,s)*e%s,b2:l}}function du(e){
return e[0]&=248,e[31]&=127,e[31]|=64,e}var hu=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function rm(e,t){let n=Zl,o=je(t*t*t,n),r=je(o*o*t,n),s=om(e*r).pow_p_5_8,
i=je(e*o*s,n),l=je(t*i*i,n),c=i,a=je(i*hu,n),u=l===e,h=l===je(-e,n),m=l===je(-e*hu,n);return u&&(i=c),(h||m)&&(i=a),Xf(i,n)&&(i=je(-i,n)),{isValid:u||h,value:i}}var Ql=au(nm,{uvRatio:rm}),pu=Ql.Fp;function sm(e){
let{y:t}=e;return pu.toBytes(pu.div(Yl+t,Yl-t))}function im(e){let t=Ql.Fp.BYTES;return dn(e,t),du(zr(e.subarray(0,t))).subarray(0,t)}function lm(e){return fu(Ql,zr,Object.assign({adjustScalarBytes:du,toMontgomery:sm,toMontgomerySecret:im,zip215:!0},e))}var mu=lm({});var De=class extends Error{},er=class extends De{constructor(t){super(`it is of a version that this release cannot read, or is damaged: ${t}`)}},tr=class extends De{};function B(e,t){if(!e)throw new De(
t)}var Le=Zo,it=Ur;function re(e,t){return e.length===t.length&&e.every((n,o)=>n===t[o])}function nr(e){return/^[A-Za-z0-9._-]{1,249}$/.test(e)&&e!=="."&&e!==".."}var Lt=e=>Uint8Array.of(e),tn=e=>Uint8Array.
of(e>>>8,e),jt=e=>Uint8Array.of(e>>>24,e>>>16,e>>>8,e);function ho(e){let t=Fs(e);return it(tn(t.length),t)}var cm=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),we=class e{constructor(t){this.input=
t;this.view=new DataView(t.buffer,t.byteOffset,t.length)}input;position=0;view;static whole(t,n){let o=new e(t);try{let r=n(o);return B(o.isAtEnd(),"there are bytes left over"),r}catch(r){throw r instanceof
De&&!(r instanceof er)?new er(r.message):r}}isAtEnd(){return this.position===this.input.length}since(t){return this.input.subarray(t,this.position)}skip(t){return B(t<=this.input.length-this.position,
"it ends too soon"),this.position+=t,this.position-t}take(t){return this.since(this.skip(t))}u8(){return this.view.getUint8(this.skip(1))}u16(){return this.view.getUint16(this.skip(2))}u32(){let t=this.
view.getUint32(this.skip(4));return B(t<2**31,"a u32 is out of range"),t}u64(t=62n){let n=this.view.getBigUint64(this.skip(8));return B(n<1n<<t,"a u64 is out of range"),n}bool(){let t=this.u8();return B(
t<=1,"a bool is neither 0 nor 1"),t===1}hash(){return this.take(32)}key(){return this.take(32)}sig(){return this.take(64)}bytes(){return this.take(this.u32())}text(t=this.u16()){let n=this.take(t);try{
return cm.decode(n)}catch{throw new De("a text is not UTF-8")}}name(t=this.u16()){let n=this.text(t);return B(nr(n),"a name has characters or a length that names may not have"),n}times(t,n){let o=[];for(;o.
length<t;)o.push(n(this));return o}list(t,n,o){let r=this.u32();return B(t<=r&&r<=n,`a list has ${r} items, and may have ${t} to ${n}`),this.times(r,o)}option(t){return this.bool()?t(this):void 0}};var Jl=mu.Point,gu=Jl.Fn.ORDER,am=256,fm=16384,um=16,or=new Map;function hm(e){try{let t=Jl.fromBytes(e,!1);return!t.is0()&&t.isTorsionFree()?t:void 0}catch{return}}function pm(e){let t=Le(e),n=or.get(
t)??{point:hm(e),uses:0};return or.delete(t),or.set(t,n),or.size>am&&or.delete(or.keys().next().value),++n.uses===um&&n.point?.precompute(6),n.point}var Qs=new Set,dm;function Ct(e,t,n){if(e.length!==32||n.length!==64)return!1;let o=zr(it(n.subarray(0,32),e,t)),r=Le(it(o,n.subarray(32)));return Qs.has(r)?!0:dm?.(e,t,n)??mm(e,xn(o)%gu,n)?(Qs.size===fm&&Qs.clear(),Qs.
add(r),!0):!1}function mm(e,t,n){let o=n.subarray(0,32),r=xn(n.subarray(32)),s=pm(e);if(!s||r>=gu)return!1;let i=Jl.BASE.multiplyUnsafe(r).subtract(s.multiplyUnsafe(t));return!i.is0()&&re(i.toBytes(),
o)}function Vt(e,t,...n){return it(ho("tallystick/1/ed25519/"+e),t,...n)}var dt={leaf:0,node:1,header:2,slice:3,chainStart:4,roster:5,checkpoint:8,motion:10,messageKey:15};function mt(e,...t){let n=Us.create().update(Lt(e));for(let o of t)n.update(o);return n.digest()}var _t=(...e)=>mt(
dt.leaf,...e);function Xl(e){let t=e;for(;t.length>1;){let n=[];for(let o=0;o<t.length;o+=2){let r=t[o+1];n.push(r?mt(dt.node,t[o],r):t[o])}t=n}return t[0]}function yu(e,t,n){B(t<n,"a path's index is \
outside its tree");let o=[];for(let r=t,s=n-1n;s>0n;r>>=1n,s>>=1n){let i=(r&1n)===1n;(i||r<s)&&o.push({sibling:e.hash(),isOnLeft:i})}return o}function Fn(e){let t=e.u16(),n=e.u16();return{index:t,size:n,
steps:yu(e,BigInt(t),BigInt(n))}}function rr(e){let t=e.u64(),n=e.u64();return{index:t,size:n,steps:yu(e,t,n)}}function Pt(e,t){return e.steps.reduce((n,{sibling:o,isOnLeft:r})=>r?mt(dt.node,o,n):mt(dt.
node,n,o),t)}var Gr=1114112,gm=4096,ym=4096,bm=1e3,bu=2**30,wu=1n<<60n,wm=31,xm=4,_m=16,vm=2097152,xu=2**15,_u=2**14;function Tu(e){let t=e.position,n=e.u8(),o=e.u16(),r=o>=xu,s=o>=xu+_u,i=e.name(r?o%_u:o),l=e.key();
e.key();let c=r?e.u64():0n;if(B(!r||c>0n&&i!=="authority","a guest must expire, and cannot carry votes"),s){let w=e.u64();B(w>0n&&w!==c,"a renewal must have another expiry")}let a=e.since(t),u=e.u64(63n),
h=e.u64();B(u<1n<<62n||h>1n,"a named ID's instance is out of range");let m=e.u32(),g=e.since(t).subarray(0,-4);return e.u64(),e.u64(),{member:n,app:i,guestUntilMillis:c,isRenewal:s,signingKey:l,encodedApp:a,
encodedPublisher:g,instance:u,expiresAtMillis:h,partition:m,firstSequence:e.u64()}}function Bu(e){let t=e.position;return{path:Fn(e),signature:e.sig(),credential:e.sig(),encoded:e.since(t)}}function Au(e){
let t=e.position;return{...Tu(e),count:e.u16(),recordsRoot:e.hash(),encodedHeader:e.since(t),authorship:Bu(e)}}function Em(e){let t=e.position,n=Tu(e),o=e.since(t),r=Bu(e),s=e.bytes();B(s.length<=Gr+4,
"a slice is too large");let i=[],l=new we(s);do B(i.length<gm,"a slice has too many records"),i.push(l.bytes());while(!l.isAtEnd());let c=Xl(i.map(u=>_t(u))),a=it(o,tn(i.length),c);return{...n,count:i.
length,recordsRoot:c,encodedHeader:a,authorship:r,records:i}}function ec(e,t){return _t(jt(t),mt(dt.slice,e.encodedHeader,e.authorship.encoded))}function Js(e,t){let{path:n,signature:o}=e.authorship,r=Vt(
"request",t,tn(n.size),Pt(n,_t(e.encodedHeader)));return Ct(e.signingKey,r,o)}var vu=5;function Sm(e){let t=e.u32(),n=t>>>24;return B(n!==1,"level 1 must be written as 0"),B(n<=vu,`a batch is of forma\
t level ${n}, and this release reads levels up to ${vu}`),{level:n||1,epoch:t&16777215}}function Yr(e){let t=e.position;return{group:e.u16(),...Sm(e),partition:e.u32(),height:e.u64(),firstOffset:e.u64(),
recordCount:e.u32(),sliceCount:e.u16(),timeMillis:e.u64(),governanceHeight:e.u64(),slicesRoot:e.hash(),parent:e.hash(),hash:mt(dt.header,e.since(t))}}var Un=e=>e.firstOffset+BigInt(e.recordCount);function $n(e){
e.slice(1).forEach((t,n)=>{let o=e[n];B(re(t.parent,o.hash)&&t.partition===o.partition&&t.height===o.height+1n&&t.firstOffset===Un(o)&&t.timeMillis>=o.timeMillis&&t.governanceHeight>=o.governanceHeight,
`the batch at height ${t.height} does not follow the one before it`)})}function sr(e){B(e.slice(1).every((t,n)=>t.epoch>=e[n].epoch),"the epoch falls along the chain")}function Eu(e){e.u32();let t=e.u64(),
n=e.u64(),o=e.u64();e.u64(),e.hash(),e.u64();let r=e.hash();return e.u32(),e.hash(),{height:t,nextOffset:n,timeMillis:o,historyRoot:r}}function Su(e){let t=(e.u64()+59999n)/60000n,n=Math.min(Number(t),
2**31-1);e.u64();let o=e.u16(),r=e.u16();B(r<=_m,"a checkpoint lists too many credentials");let i=e.times(r,()=>(e.u32(),o===1?e.u32():n)).every(c=>c===n);B(o===(i?0:1),"a checkpoint's set of credenti\
als has the wrong form");let l=e.bytes();B(l.length<=64&&l.at(-1)!==0,"a checkpoint's filter is too long, or ends in a zero")}function Tm(e){e.u8(),e.list(0,xm,()=>{e.u64(),e.hash(),Su(e)}),Su(e)}function Bm(e){
let t=1n<<60n,n=1n<<61n,o=(i,l,c)=>B(i<=l&&l<=c,"a checkpoint's retention is out of range"),r=e.u64(),s=e.u64();o(1000n,r,t),s<n?o(1024n,s,t):(o(1024n,s-n,t-1n),o(1000n,e.u64(),r))}function po(e){let t=e.
position,n=Eu(e),o=Eu(e);Bm(e);let r=e.u32(),s=e.hash(),i=e.u32();B(i%bu<=bm,"a checkpoint's recovery is out of range"),e.u64(),e.u64();let l=e.bytes();if(B(l.length<=32768&&l.at(-1)!==0,"a checkpoint\
's set of rows is too long, or ends in a zero"),e.list(0,wm,Tm),i>=bu){let c=BigInt.asIntN(64,e.u64(64n));B(-wu<=c&&c<=wu,"a checkpoint's watched time is out of range")}return{...n,start:o,placements:r,
placementsRoot:s,hash:mt(dt.checkpoint,e.since(t))}}function Xs(e){let t=e.position,n=Yr(e);B(n.sliceCount<=ym,"a batch has too many slices");let o=0,r=[],s=e.times(n.sliceCount,()=>{let l=Em(e);return B(
e.position-t<=vm,"a batch is too large"),B(l.partition===n.partition,"a slice is in a batch of another partition"),B(l.guestUntilMillis===0n||n.level>=4,"a batch's level has no guests"),B(!l.isRenewal||
n.level>=5,"a batch's level has no guests of that kind"),r.push(ec(l,o)),o+=l.count,l}),i=s.length>0?Xl(r):po(e).hash;return B(o===n.recordCount&&re(i,n.slicesRoot),`the batch at height ${n.height} do\
es not hold what its header says`),{header:n,slices:s,length:e.position-t}}var Am=1024,Om=8<<20;function Rm(e,t){let n=new Uint8Array(t),o=r=>{for(let s=r===15?255:0;s===255;r+=s)s=e.u8();return r};for(let r=0;;){let s=e.u8(),i=e.take(o(s>>4));if(n.set(i,r),r+=i.length,e.isAtEnd())
return n.subarray(0,r);let l=e.u8()|e.u8()<<8,c=r+4+o(s&15);for(B(0<l&&l<=r&&c<=t,"a match lies outside the body");r<c;r++)n[r]=n[r-l]}}function Mm(e,t){let[,,,,n=0,o=0]=e,r=(n&32)!==0;B(r||2**(10+(o>>
3))<=Om,"a window is too large");let s=[],i=t;return new wf(l=>{B((i-=l.length)>=0,"a body is longer than it says"),s.push(l)}).push(e,!0),it(...s)}function Ou(e){let t=()=>e.option(()=>e.bytes()),n=e.
option(()=>BigInt.asIntN(64,e.u64(64n))),o=t(),r=e.u16();B(r<=Am,"a record has too many headers");let s=e.times(r,()=>({name:e.text(),value:t()}));return{key:o,value:t(),headers:s,timestampMillis:n}}function ei(e){
try{let t=new we(e),n=t.u8();if(n===0)return we.whole(e.subarray(1),Ou);let o=t.u32();B(n<=2&&o<Gr,"it is not a record");let r=n===1?Rm(t,o):Mm(e.subarray(t.position),o);return r.length===o?we.whole(r,
Ou):void 0}catch{return}}var Zr=2,Ru=3,km=1024,qt=31,Qr=256;function Lm(e){let t=e.position;return{partition:e.u32(),view:e.u64(),height:e.u64(),batchHash:e.hash(),encoded:e.since(t)}}function Cm(e){let t=e.take(e.u8());return B(
t.at(-1)!==0,"a set of leaves ends in a zero byte"),{leftOut:t,signer:e.u8(),path:Fn(e),signature:e.sig()}}function zn(e,t){let n=e.u8();return B(n<=(t?Ru:Zr),"a proof is of an unknown phase"),{phase:Math.
min(n,Zr),leaf:Lm(e),path:Fn(e),entries:e.list(0,qt,Cm),anchor:n===Ru?Pm(e):void 0}}function mo(e,t){return{headers:e.list(1,Qr,Yr),certificate:zn(e,t)}}function Pm(e){return{path:rr(e),checkpoint:po(
e),...mo(e,!1)}}function Jr(e,t,n,o,r){let{index:s,size:i}=n.path;B(i<=km,"a bundle has too many leaves"),B(((o.leftOut[s>>3]??0)>>(s&7)&1)===0,`member ${o.signer} did not vote for it`);let l=Pt(n.path,
_t(tn(s),n.leaf.encoded)),c=_t(Lt(n.phase),l,tn(i),Lt(o.leftOut.length),o.leftOut),a=[tn(t),Lt(o.signer),tn(o.path.size),Pt(o.path,c)],u=r.find(({key:h,first:m})=>Ct(h,Vt("envelope",e.exchange,jt(m),...a),
o.signature));return B(u!==void 0,`the signature of ${e.lastName(o.signer)} is wrong`),u}function Mu(e,t,n){return e.tenures(t.group,n).filter(o=>o.last>=t.epoch).reverse()}function ku(e,t,n){return n.
entries.map(o=>Jr(e,t.group,n,o,Mu(e,t,o.signer)).owner)}function tc(e,t){return e.partition===t.partition&&e.height===t.height&&re(e.batchHash,t.hash)}function go(e,t,n){B(n.phase===Zr,"the votes in \
a certificate are not attestations"),B(tc(n.leaf,t),`the certificate is not for the batch at height ${t.height}`),B(e.allows(t.epoch,t.governanceHeight),"a batch is of another epoch than the roster sa\
ys"),B(t.partition!==0||t.group===0,"a governance batch is not of group 0");let o=new Set(n.entries.map(h=>h.signer));B(o.size===n.entries.length,"a member signs a certificate twice");let{members:r,quorum:s,
lastEpoch:i}=e.votersIn(t.group,n.leaf.view);B(o.size>=s,`a certificate has ${o.size} signatures, and needs ${s}`),B([...o].every(h=>r.includes(h)),"a signer had no seat in the certificate's view"),B(
t.epoch<=i,"a batch is certified by the members of an earlier epoch");let l=n.entries.filter(h=>{let m=Mu(e,t,h.signer);return!Jr(e,t.group,n,h,m).isRetired}),{anchor:c,leaf:a}=n,u=c!==void 0&&Im(e,t,
a,c);return l.length>e.present.faults||u}function yo(e,{headers:t,certificate:n}){return $n(t),sr(t),B(t.every(o=>o.group===t[0].group),"the headers are not of one group"),go(e,t.at(-1),n)}function Im(e,t,n,o){
let{checkpoint:r,path:s}=o,i=o.headers[0];return B(i.sliceCount===0&&re(i.slicesRoot,r.hash),"an anchor is not its header's checkpoint"),B(i.partition===t.partition&&i.group===t.group,"an anchor is of\
 another log"),B(o.certificate.leaf.view>=n.view,"an anchor is of an earlier view than what it anchors"),B(s.index===t.height-1n&&s.size===r.height&&re(Pt(s,t.hash),r.historyRoot),"an anchor's history\
 does not hold the batch"),yo(e,o)}var Lu=2**24-1,Nm=2**30,Hm=1e3,Cu=4,Dm=131072,Fm=/^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;function Pu(e){let t={signing:e.key(),agreement:e.key()};return e.times(2,()=>{let n=e.
position;e.text();let o=e.position-n-2;B(1<=o&&o<=255&&e.u16()!==0,"an address is malformed")}),t}function nc(e){let t=e.position,n=e.u16(),[o,r]=n===0?[e.u8(),e.u16()]:[0,n];B(r!==0&&(n!==0||o!==0),"\
a charter is for group 0");let s=e.list(Cu,qt,Pu),i=e.since(t);return{group:r,generation:o,nodes:s,signed:i,signatures:e.list(0,qt,()=>e.sig())}}function oc(e){return{epoch:e.u32(),batch:Xs(e),certificate:zn(
e,!0)}}function jn(e){let t=e.u32(),n=Math.max(0,t-Nm);return B((n||t)<=Lu,"an epoch is out of range"),{neededEpoch:n,changes:e.times(n?0:t,oc),charter:e.option(nc)}}function Um(e){let t=e.text();return t===
""?{holder:void 0,keepsCredentials:!1,nodes:[]}:(B(nr(t),"a name has characters or a length that names may not have"),{holder:{name:t,authorityKey:e.key()},keepsCredentials:e.bool(),nodes:e.list(0,Hm,
()=>({group:e.u16(),keys:Pu(e)}))})}function $m(e){let t=e.position;e.take(9);let n=e.u64();return B(Fm.test(e.text()),"a motion's reason is too long, or has hidden characters"),B(e.u32()===1&&e.u8()===
32,"a motion is not for one change of a seat"),{expiresAtMillis:n,epoch:e.u32(),member:e.u8(),...Um(e),hash:mt(dt.motion,e.since(t))}}function zm(e){B(e.u8()===4,"an approval is not a vote");let t=e.hash(),
n=e.u8();return B(e.u8()===1,"a vote does not approve"),{motion:t,member:n,signature:e.sig()}}function jm(e){return B(e.u8()===32,"the record is not an enactment"),{motion:$m(e),approvals:e.list(0,qt,
zm)}}function Vm(e,t,n){let o=new Set,r=l=>{B(!o.has(Le(l))&&!e.hasUsed(Le(l)),"a change brings back a key that has been used"),o.add(Le(l))},s=t.member===e.seats?void 0:e.holder(t.member),i=n.name!==
s?.name;if(i){let l=e.everyHolder().some(c=>c.name===n.name);B(!l&&!t.keepsCredentials,"a new member takes over a name or credentials")}(i||!re(n.authorityKey,s.authorityKey))&&r(n.authorityKey),t.nodes.
forEach(({group:l,keys:c},a)=>{B(l>(t.nodes[a-1]?.group??-1),"a change's nodes are out of order");let u=e.keysOf(l,t.member);(!u||!re(u.signing,c.signing)||!re(u.agreement,c.agreement))&&r(c.signing)})}
function rc(e,{epoch:t,batch:n,certificate:o}){if(t<=e.epoch)return e;B(t===e.epoch+1&&t<=Lu,`the change to epoch ${e.epoch+1} is missing`);let{header:r,slices:s}=n;B(r.partition===0&&r.epoch===e.epoch,
"a change is not from the present governance log"),B(r.recordCount===1,"a change is not alone in its batch");let i=s[0].records[0];B(i.length<=Dm,"an enactment is too large");let{motion:l,approvals:c}=we.
whole(i,jm);if(B(l.epoch===t,"a change is for another epoch than its proof"),B(r.timeMillis<=l.expiresAtMillis,"a change was enacted after it had expired"),l.holder)Vm(e,l,l.holder);else{let{members:R}=e.
present;B(r.level>=4&&R.includes(l.member),"a member leaves before level 4, or has no seat"),B(R.length>Cu,"a change leaves fewer than four members")}if(l.member===e.seats){B(r.level>=4&&e.seats<qt,"a\
 seat is added before level 4, or beyond the 31st");let R=T=>l.nodes.some(C=>C.group===T);B([...e.foundingGroups.keys()].every(R),"a new seat lacks a node in a founding group");let v=c.pop(),S=Vt("vot\
e",e.exchange,e.exchange,Lt(qt),Lt(1));B(v?.member===qt&&re(v.motion,e.exchange)&&Ct(l.holder.authorityKey,S,v.signature),"a new member has not accepted its seat")}let a=new Set(c.map(R=>R.member));B(
a.size===c.length&&a.size>=e.present.quorum,"a change has no quorum of approvals");for(let{motion:R,member:v,signature:S}of c){let T=Vt("vote",e.exchange,R,Lt(v),Lt(1)),{name:C,authorityKey:O}=e.holder(
v);B(re(R,l.hash)&&Ct(O,T,S),`${C} did not approve`)}B(!o.anchor&&go(e,r,o),"a change is not conclusively certified");let u=new Map(l.nodes.map(({group:R,keys:v})=>[R,v])),{member:h,holder:m,keepsCredentials:g}=l,
w=o.leaf.view>>40n>0n,{height:x,level:E}=r;return e.withChange({member:h,holder:m,keepsCredentials:g,nodes:u,beganAtHeight:x,level:E,followsARecovery:w})}function _n(e,{neededEpoch:t,changes:n,charter:o},r){
if(t>e.epoch)throw new tr(`it takes a roster of epoch ${t} or later to check, and this one is of epoch ${e.epoch}. Update the roster`);let s=n.reduce(rc,e),i=r<s.foundingGroups.length;if(!o)return B(i,
`group ${r} is not in the roster, and has no charter`),s;B(o.group===r&&!i,"the charter is not for the file's group, or that group needs none"),B(o.signatures.length===o.nodes.length,"the charter does\
 not have a signature for each node");let l=Vt("charter",s.exchange,o.signed);for(let c=0;c<=s.epoch;c++){let{number:a,members:u}=s.generationIn(c),h=(g,w)=>Ct(s.holder(u[w],c).authorityKey,l,g);if(o.
generation===a&&o.nodes.length===u.length&&o.signatures.every(h))return s.withCharter(r,o.nodes,c)}B(!1,"the charter is not signed by all the members")}var Iu=(e,t)=>t===0?e:Iu(t,e%t);function qm(e,t,n){return n[Km(e,t,n.length)]}function Km(e,t,n){let o=e%n,r=Number(t%BigInt(n));if(r===0)return o;let s=n-1,i=Math.floor(e/n),l=Math.floor(i/s)%s+1;for(;Iu(
l,s)!==1;)l++;return(o+1+(i%s+(r-1)*l)%s)%n}function Wm(e,t,n,o){let[r,s]=[e.leaf,t.leaf],i=[e,t].filter(c=>c.phase===Zr).length;B(r.partition===s.partition,"the votes are about different partitions"),
B(r.view>>40n===s.view>>40n,"a recovery lies between the votes");let l=n[0];return l?(B(i===2,"only attestations can be linked"),$n(n),B(tc(s,n.at(-1))&&l.height===r.height+1n,"the link does not join \
the two votes"),B(!re(l.parent,r.batchHash),"the two batches are on one chain"),"fork"):(B(r.height===s.height&&!re(r.batchHash,s.batchHash),"the votes do not conflict"),i===2?"fork":(B(r.view===s.view,
"the votes are of different views"),i===0?"double-vote":(B(e.entries.length===1&&e.entries[0].signer===qm(r.partition,r.view,o()),"such votes conflict only for the view's leader"),"two-proposals")))}function Nu(e,t){
let{setting:n,group:o,first:r,second:s,link:i}=we.whole(e,h=>({setting:jn(h),group:h.u16(),first:zn(h,!1),second:zn(h,!1),link:h.list(0,Qr,Yr)})),l=r.entries.map(h=>h.signer);B(l.length>0&&l.length===
s.entries.length&&l.every((h,m)=>h===s.entries[m].signer&&h>(l[m-1]??-1)),"the two proofs do not list the same signers in order");let c=_n(t,n,o),a=Wm(r,s,i,()=>c.votersIn(o,r.leaf.view).members),u=l.
map((h,m)=>{let g=Jr(c,o,r,r.entries[m],c.tenures(o,h)),w=Jr(c,o,s,s.entries[m],[g]);return{member:h,name:w.owner,retired:w.isRetired}});return{valid:!0,kind:"evidence",conclusive:u.every(h=>!h.retired),
partitionId:r.leaf.partition,offence:a,group:o,height:String(r.leaf.height),culprits:u}}var ir=1e4,Hu=2**30;function Gm(e){let t=e.position,n=e.name(),o=e.u32(),r=o>=Hu,s=r?o-Hu:o,i=e.u32(),l=e.u32();B(i!==0&&s+l<=ir,"a placement is out of range");let c=e.list(1,l,()=>e.u16());return{topic:n,
firstIndex:s,firstPartition:i,partitionCount:l,groups:c,isEncrypted:r,encoded:e.since(t)}}function sc(e){return{placement:Gm(e),path:rr(e),checkpoint:po(e),certified:mo(e,!0)}}function ti(e){return{setting:jn(
e),...sc(e)}}function ic(e,t){let{placement:n,path:o,checkpoint:r,certified:s}=t;B(o.size===BigInt(r.placements)&&re(Pt(o,_t(n.encoded)),r.placementsRoot),"the topic is not one that the checkpoint sta\
tes");let i=s.headers[0];return B(i.partition===0&&i.sliceCount===0&&re(i.slicesRoot,r.hash),"the topic's checkpoint is not one of the governance log"),yo(e,s)}function ni(e,t,n){let{setting:o,placement:r}=t,
s=_n(e,o,n.group),i=ic(s,t),l=n.partition-r.firstPartition;B(0<=l&&l<r.partitionCount,"the partition is not in the topic"),B(r.groups[l%r.groups.length]===n.group,"another group hosts the partition");
let c={topic:r.topic,partition:r.firstIndex+l,group:n.group};return{roster:s,conclusive:i,place:c}}function oi(e,t,n){let{epoch:o}=n,{name:r}=e.holder(t.member,o),s=(i,...l)=>Ct(i,Vt("credential",e.exchange,
t.encodedApp,...l),t.authorship.credential);return B(e.issuers(t.member,o).some(i=>s(i)||e.signsItsName(t.member,i)&&s(i,ho(r))),`the credential of ${t.app} is not from ${r}`),r}function ri(e){let t=0;return n=>e.subarray(t,t+=n)}var Ym=16777216;function bo(e){let t=new we(e(4)).u32();return B(t<=33554432,"a part is too large"),new we(e(t)).take(t)}function si(e){let t=e.list(1,Qr,Xs);return B(t.reduce((n,o)=>n+o.length,0)<=Ym,
"a range is too large"),{batches:t,certificate:zn(e,!0)}}function Du(e,t,n){let o=we.whole(bo(e),ti),r=we.whole(bo(e),si),s=r.batches[0].header,{roster:i,place:l,conclusive:c}=ni(t,o,s);if(s.height===
1n){let g=mt(dt.chainStart,i.exchange,jt(s.partition));B(re(s.parent,g)&&s.firstOffset===0n,"the first batch does not follow the chain's start")}let a,u,h=0n;for(;;){let g=r.batches.map(x=>x.header);B(
g.every(x=>x.group===s.group),"the batches are not of one group"),$n(a?[a,...g]:g),sr(g),a=g.at(-1),u=go(i,a,r.certificate);for(let{header:x,slices:E}of r.batches)for(let R of E)oi(i,R,x),Js(R,i.exchange)||
(h+=BigInt(R.count));for(let x of r.batches)n?.(x,o.placement.isEncrypted);let w=bo(e);if(w.length===0)break;r=we.whole(w,si)}return B(e(1).length===0,"there are bytes left over"),{verdict:{valid:!0,kind:"\
export",conclusive:u&&c,partitionId:s.partition,...l,firstOffset:String(s.firstOffset),nextOffset:String(Un(a)),firstHeight:String(s.height),lastHeight:String(a.height),chainHash:Le(a.hash),unsigned:String(
h)},times:{firstMillis:String(s.timeMillis),lastMillis:String(a.timeMillis)}}}var Zm=64,Qm=30000n;function Jm(e){let t=e.position;return{member:e.u8(),epoch:e.u32(),topic:e.u32(),partitionCount:e.u32(),dateMillis:e.u64(),heights:e.list(0,ir,()=>e.u64()),signed:e.since(t),signature:e.
sig()}}function Xm(e){let t=()=>mo(e,!0),n={before:e.option(t),trim:e.option(po),after:e.option(t)};return B(!n.trim||!!n.before,"a checkpoint lacks its header"),n}function eg(e){let t=e.position;return{
ofACopy:e.bool(),cutByARecovery:e.bool(),lastHashes:e.list(0,ir,()=>e.hash()),signed:e.since(t)}}function tg(e,t){return{since:e.u64(),until:e.u64(),setting:jn(e),proofs:e.list(1,Zm,sc),words:e.list(1,
ir+1,()=>({charter:e.option(nc),ends:e.list(1,qt,Jm)})),bounds:e.list(1,ir,Xm),terms:t===1?void 0:eg(e)}}function ng(e,t,n,o){let{epoch:r}=o[0];B(r<=e.epoch,"a node's word is from a later epoch than t\
he roster");let{number:s,members:i,quorum:l}=e.generationIn(r),c=o.filter((u,h)=>{B(u.epoch===r&&u.member>(o[h-1]?.member??-1),"the nodes' words are out of order"),B(i.includes(u.member),"a node had n\
o seat in the epoch of its word");let m=Vt("ends",e.exchange,n,tn(t),u.signed),g=e.tenures(t,u.member).find(({key:w,last:x})=>x>=r&&Ct(w,m,u.signature));return B(g!==void 0,`the signature of ${e.lastName(
u.member)} is wrong`),!g.isRetired});B(o.length>=l,"too few nodes have given their word");let a=e.generationsFrom(s-1).map(u=>u.members.length-u.quorum);return c.length>e.present.faults+Math.max(...a)}
function og({before:e,trim:t,after:n},o,r){let s=e?.headers[0];B(!t||s.sliceCount===0&&re(s.slicesRoot,t.hash),"a checkpoint is not its header's");let i=t?.start??(s&&{nextOffset:Un(s),timeMillis:s.timeMillis});
B(!i||i.timeMillis<o,"a batch that is left out is not from before the period");let l=n?.headers[0],c=i?.nextOffset??0n,a=l?l.timeMillis>=r?l.firstOffset:Un(l):0n;return B(c<=a,"a partition ends before\
 it begins"),[c,a]}function rg(e,t,n){let o=e?.headers[0];return o?o.timeMillis>=n||o.height>=t:t===0n}function lc(e,t,n){let{since:o,until:r,setting:s,proofs:i,words:l,bounds:c,terms:a}=we.whole(e,k=>tg(
k,n));B(o<r,"the period ends before it begins");let u=_n(t,s,0),{topic:h,firstPartition:m}=i[0].placement,g=i.map(k=>ic(u,k)),w=[];for(let{placement:k}of i){B(k.topic===h&&k.firstIndex===w.length,"the\
 placements are out of order");for(let N=0;N<k.partitionCount;N++)w.push({id:k.firstPartition+N,group:k.groups[N%k.groups.length]})}B(c.length===w.length,"the period does not have every partition of t\
he topic");let x=[...new Set([0,...w.map(({group:k})=>k)])].sort((k,N)=>k-N);B(l.length===x.length,"the period does not have the word of every group");let E=c.map(k=>og(k,o,r)),R=[o,r,...E.flat()].map(
k=>fo(k,8)),v=_t(it(...R,a?.signed??new Uint8Array)),S=[...E.keys()].filter(k=>E[k][0]<E[k][1]);B(!a||a.lastHashes.length===S.length,"the period does not have one hash for each partition with messages");
let T=new Map(S.map((k,N)=>{let D=c[k].after.headers[0],P=D.timeMillis<r&&D.recordCount>0;return[k,a?Le(a.lastHashes[N]):P?Le(D.hash):void 0]})),C=l.flatMap(({ends:k})=>k.map(N=>N.dateMillis-Qm)).reduce(
(k,N)=>N<k?N:k,r);l.forEach(({charter:k,ends:N},D)=>{let P=x[D],j=_n(u,{neededEpoch:0,changes:[],charter:k},P),H=[...w.keys()].filter(M=>w[M].group===P);g.push(ng(j,P,v,N));for(let M of N)B(M.topic===
m,"a node's word is about another topic"),B(M.partitionCount===w.length&&M.heights.length===H.length,`the topic has ${M.partitionCount} partitions, by a node's word`),B(M.dateMillis>=r,"a node's word \
is from before the period's end"),H.forEach((L,U)=>B(rg(c[L].after,M.heights[U],r),`partition ${L} goes on, by a node's word`));for(let M of H)for(let L of[c[M].before,c[M].after].filter(U=>U!==void 0)){
let U=L.headers[0];B(U.partition===w[M].id&&U.group===P,"an end is of another partition"),g.push(yo(j,L))}});let O={valid:!0,kind:"period",conclusive:g.every(Boolean),partitionId:m,topic:h,sinceMillis:String(
o),untilMillis:String(r),closedUntilMillis:String(C<0n?0n:C),...a&&{terms:{ofACopy:a.ofACopy,cutByARecovery:a.cutByARecovery}},partitions:E.map(([k,N],D)=>({partitionId:w[D].id,firstOffset:String(k),nextOffset:String(
N)})),lastHashes:E.map((k,N)=>T.get(N)??"")},z=c.map(({before:k})=>k?.headers[0]);return{verdict:O,startHashes:z.map(k=>k&&k.recordCount>0?Le(k.hash):"")}}function cc(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var li=e=>e?`"${e}" `:"";function sg(e,t=""){if(typeof e!=
"boolean")throw new TypeError(li(t)+"expected boolean, got type="+typeof e);return e}function ci(e,t=""){if(typeof e!="number")throw new TypeError(li(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(
e)||e<0)throw new RangeError(li(t)+"expected integer >= 0, got "+e);return e}function lt(e,t,n=""){if(cc(e)&&(t===void 0||e.length===t))return e;t!==void 0&&ci(t,"length");let o=cc(e),r=t!==void 0?` o\
f length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=li(n)+"expected Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}function ai(e,t=!0){if(e.destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function ig(e,t){lt(e,void 0,"output");let n=t.outputLen;if(!(e.
length>=n))throw new RangeError('"output" expected length >= '+n)}function ac(e,t){if(ig(e,t),!ar(e))throw new Error("invalid output, must be aligned")}function Fu(e){return new Uint8Array(e.buffer,e.
byteOffset,e.byteLength)}function vn(e){return new Uint32Array(e.buffer,e.byteOffset,Math.floor(e.byteLength/4))}function mn(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function lr(e){return new DataView(
e.buffer,e.byteOffset,e.byteLength)}var cr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function fc(e){return e<<24&4278190080|e<<8&16711680|e>>>8&65280|e>>>24&255}var Fe=cr?e=>e:e=>fc(
e)>>>0;function lg(e){for(let t=0;t<e.length;t++)e[t]=fc(e[t]);return e}var Xr=cr?e=>e:lg;function Uu(e,t){if(e=lt(e),t=lt(t),e.length!==t.length)return!1;let n=0;for(let o=0;o<e.length;o++)n|=e[o]^t[o];return n===0}function uc(e,t,n){let o=t,r=n||(()=>[]),s=(l,c)=>o(c,...r(l)).update(l).digest(),
i=o(new Uint8Array(e),...r(new Uint8Array(0)));return s.outputLen=i.outputLen,s.blockLen=i.blockLen,s.create=(l,...c)=>o(l,...c),s}var $u=(e,t)=>{function n(o,...r){if(lt(o,void 0,"key"),e.nonceLength!==
void 0){let h=r[0];lt(h,e.varSizeNonce?void 0:e.nonceLength,"nonce")}let s=e.tagLength,i=e.nonceLength!==void 0?1:0;if(!e.withAAD){for(let h=i;h<r.length;h++)if(cc(r[h]))throw new Error("AAD not suppo\
rted")}e.withAAD&&r[i]!==void 0&&lt(r[i],void 0,"AAD");let l=t(o,...r),c=(h,m)=>{if(m!==void 0){if(h!==2)throw new Error("cipher output not supported");lt(m,void 0,"output")}},a=!1;return{encrypt(h,m){
if(a)throw new Error("cannot encrypt() twice with same key + nonce");return a=!0,lt(h,void 0,"data"),c(l.encrypt.length,m),l.encrypt(h,m)},decrypt(h,m){if(lt(h,void 0,"data"),s&&h.length<s)throw new Error(
'"ciphertext" expected length >= tagLength='+s);return c(l.decrypt.length,m),l.decrypt(h,m)}}}return Object.assign(n,e),n};function zu(e,t,n=!0){if(t===void 0)return new Uint8Array(e);if(lt(t,e,"outpu\
t"),n&&!ar(t))throw new Error("invalid output, must be aligned");return t}function ju(e,t,n){ci(e),ci(t),sg(n);let o=new Uint8Array(16),r=lr(o);return r.setBigUint64(0,BigInt(t),n),r.setBigUint64(8,BigInt(
e),n),o}function ar(e){return e.byteOffset%4===0}function wo(e){return Uint8Array.from(lt(e))}var xo=16,Vu=new Uint8Array(16),es=vn(Vu),cg=225,ag=(e,t,n,o)=>{let r=o&1;return{s3:n<<31|o>>>1,s2:t<<31|n>>>1,s1:e<<31|t>>>1,s0:e>>>1^cg<<24&-(r&1)}},fi=e=>(e>>>0&255)<<24|(e>>>8&255)<<16|(e>>>16&255)<<
8|e>>>24&255|0;var fg=e=>e>64*1024?8:e>1024?4:2,hc=class{blockLen=xo;outputLen=xo;s0=0;s1=0;s2=0;s3=0;finished=!1;destroyed=!1;t;W;windowSize;constructor(t,n){lt(t,16,"key"),t=wo(t);let o=lr(t),r=o.getUint32(0,!1),s=o.
getUint32(4,!1),i=o.getUint32(8,!1),l=o.getUint32(12,!1),c=[];for(let w=0;w<128;w++)c.push({s0:fi(r),s1:fi(s),s2:fi(i),s3:fi(l)}),{s0:r,s1:s,s2:i,s3:l}=ag(r,s,i,l);let a=fg(n||1024);if(![1,2,4,8].includes(
a))throw new Error("ghash: invalid window size, expected 2, 4 or 8");this.W=a;let h=128/a,m=this.windowSize=2**a,g=[];for(let w=0;w<h;w++)for(let x=0;x<m;x++){let E=0,R=0,v=0,S=0;for(let T=0;T<a;T++){
if(!(x>>>a-T-1&1))continue;let{s0:O,s1:z,s2:k,s3:N}=c[a*w+T];E^=O,R^=z,v^=k,S^=N}g.push({s0:E,s1:R,s2:v,s3:S})}this.t=g}_updateBlock(t,n,o,r){t^=this.s0,n^=this.s1,o^=this.s2,r^=this.s3;let{W:s,t:i,windowSize:l}=this,
c=0,a=0,u=0,h=0,m=(1<<s)-1,g=0;for(let w of[t,n,o,r])for(let x=0;x<4;x++){let E=w>>>8*x&255;for(let R=8/s-1;R>=0;R--){let v=E>>>s*R&m,{s0:S,s1:T,s2:C,s3:O}=i[g*l+v];c^=S,a^=T,u^=C,h^=O,g+=1}}this.s0=c,
this.s1=a,this.s2=u,this.s3=h}update(t){ai(this),lt(t),t=wo(t);let n=vn(t),o=Math.floor(t.length/xo),r=t.length%xo;for(let s=0;s<o;s++)this._updateBlock(Fe(n[s*4+0]),Fe(n[s*4+1]),Fe(n[s*4+2]),Fe(n[s*4+
3]));return r&&(Vu.set(t.subarray(o*xo)),this._updateBlock(Fe(es[0]),Fe(es[1]),Fe(es[2]),Fe(es[3])),mn(es)),this}destroy(){this.destroyed=!0;let{t}=this;for(let n of t)n.s0=0,n.s1=0,n.s2=0,n.s3=0}digestInto(t){
ai(this),ac(t,this),this.finished=!0;let{s0:n,s1:o,s2:r,s3:s}=this,i=vn(t);i[0]=n,i[1]=o,i[2]=r,i[3]=s,cr||Xr(i.subarray(0,xo/4))}digest(){let t=new Uint8Array(xo);return this.digestInto(t),this.destroy(),
t}};var pc=uc(16,(e,t)=>new hc(e,t),e=>[e.length]);var mc=16,ug=4,ui=new Uint8Array(mc);var hg=283;function pg(e){if(![16,24,32].includes(e.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+e.length)}function gc(e){return e<<1^hg&-(e>>7)}function qu(e,t){
let n=0;for(;t>0;t>>=1)n^=e&-(t&1),e=gc(e);return n}var dg=(()=>{let e=new Uint8Array(256);for(let n=0,o=1;n<256;n++,o^=gc(o))e[n]=o;let t=new Uint8Array(256);t[0]=99;for(let n=0;n<255;n++){let o=e[255-n];o|=o<<8,t[e[n]]=(o^o>>4^o>>5^o>>6^o>>7^99)&255}
return mn(e),t})();var mg=e=>e<<24|e>>>8,dc=e=>e<<8|e>>>24;function gg(e,t){if(e.length!==256)throw new Error("wrong sbox length");let n=new Uint32Array(256).map((a,u)=>t(e[u])),o=n.map(dc),r=o.map(dc),s=r.map(dc),i=new Uint32Array(
256*256),l=new Uint32Array(256*256),c=new Uint16Array(256*256);for(let a=0;a<256;a++)for(let u=0;u<256;u++){let h=a*256+u;i[h]=n[a]^o[u],l[h]=r[a]^s[u],c[h]=e[a]<<8|e[u]}return{sbox:e,sbox2:c,T0:n,T1:o,
T2:r,T3:s,T01:i,T23:l}}var Wu=gg(dg,e=>qu(e,3)<<24|e<<16|e<<8|qu(e,2));var yg=(()=>{let e=new Uint8Array(16);for(let t=0,n=1;t<16;t++,n=gc(n))e[t]=n;return e})();function bg(e){lt(e);let t=e.length;pg(e);let{sbox2:n}=Wu,o=[];(!cr||!ar(e))&&o.push(e=wo(e));let r=Xr(vn(e)),
s=r.length,i=c=>ts(n,c,c,c,c),l=new Uint32Array(t+28);l.set(r);for(let c=s;c<l.length;c++){let a=l[c-1];c%s===0?a=i(mg(a))^yg[c/s-1]:s>6&&c%s===4&&(a=i(a)),l[c]=l[c-s]^a}return mn(...o),l}function hi(e,t,n,o,r,s){return e[n<<8&65280|o>>>8&255]^t[r>>>8&65280|s>>>24&255]}function ts(e,t,n,o,r){return e[t&255|n&65280]|e[o>>>16&255|r>>>16&65280]<<16}function Ku(e,t,n,o,r){let{sbox2:s,T01:i,
T23:l}=Wu,c=0;t^=e[c++],n^=e[c++],o^=e[c++],r^=e[c++];let a=e.length/4-2;for(let w=0;w<a;w++){let x=e[c++]^hi(i,l,t,n,o,r),E=e[c++]^hi(i,l,n,o,r,t),R=e[c++]^hi(i,l,o,r,t,n),v=e[c++]^hi(i,l,r,t,n,o);t=
x,n=E,o=R,r=v}let u=e[c++]^ts(s,t,n,o,r),h=e[c++]^ts(s,n,o,r,t),m=e[c++]^ts(s,o,r,t,n),g=e[c++]^ts(s,r,t,n,o);return{s0:u,s1:h,s2:m,s3:g}}function pi(e,t,n,o,r){lt(n,mc,"nonce"),lt(o),r=zu(o.length,r);let s=n,i=vn(s),l=lr(s),c=vn(o),a=vn(r),u=t?0:12,h=o.length,m=l.getUint32(u,t);for(let w=0;w+4<=c.length;w+=4){let{s0:x,s1:E,s2:R,s3:v}=Ku(
e,Fe(i[0]),Fe(i[1]),Fe(i[2]),Fe(i[3]));a[w+0]=c[w+0]^Fe(x),a[w+1]=c[w+1]^Fe(E),a[w+2]=c[w+2]^Fe(R),a[w+3]=c[w+3]^Fe(v),m=m+1>>>0,l.setUint32(u,m,t)}let g=mc*Math.floor(c.length/ug);if(g<h){let{s0:w,s1:x,
s2:E,s3:R}=Ku(e,Fe(i[0]),Fe(i[1]),Fe(i[2]),Fe(i[3])),v=new Uint32Array([w,x,E,R]);Xr(v);let S=Fu(v);for(let T=g,C=0;T<h;T++,C++)r[T]=o[T]^S[C];mn(v)}return r}function wg(e,t,n,o,r){let s=r?r.length:0,i=e.create(n,o.length+s);r&&i.update(r);let l=ju(8*o.length,8*s,t);i.update(o),i.update(l);let c=i.digest();return mn(l),c}var Gu=$u({blockSize:16,nonceLength:12,
tagLength:16,withAAD:!0,varSizeNonce:!0},function(t,n,o){if(n.length<8)throw new Error("aes/gcm: invalid nonce length");let r=16;function s(l,c,a){let u=wg(pc,!1,l,a,o);for(let h=0;h<c.length;h++)u[h]^=
c[h];return u}function i(){let l=bg(t),c=ui.slice(),a=ui.slice();if(pi(l,!1,a,a,c),n.length===12)a.set(n);else{let h=ui.slice();lr(h).setBigUint64(8,BigInt(n.length*8),!1);let g=pc.create(c).update(n).
update(h);g.digestInto(a),g.destroy()}let u=pi(l,!1,a,ui);return{xk:l,authKey:c,counter:a,tagMask:u}}return{encrypt(l){let{xk:c,authKey:a,counter:u,tagMask:h}=i(),m=new Uint8Array(l.length+r),g=[c,a,u,
h];ar(l)||g.push(l=wo(l)),pi(c,!1,u,l,m.subarray(0,l.length));let w=s(a,h,m.subarray(0,m.length-r));return g.push(w),m.set(w,l.length),mn(...g),m},decrypt(l){let{xk:c,authKey:a,counter:u,tagMask:h}=i(),
m=[c,a,h,u];ar(l)||m.push(l=wo(l));let g=l.subarray(0,-r),w=l.subarray(-r),x=s(a,h,g);if(m.push(x),!Uu(x,w))throw mn(...m),new Error("aes-gcm: invalid tag");let E=pi(c,!1,u,g);return mn(...m),E}}});var xg=128,Zu=37,yc=Zu+32,_g=12,vg=16,Yu="the key in the receipt does not open its message",ns=e=>e.length>=yc+vg&&e[0]===xg;function di(e,t,n,o){B(re(mt(dt.messageKey,t),e.subarray(Zu,yc)),Yu);let r=fo(
n.firstSequence+BigInt(o),8),s=it(jt(n.partition),n.encodedPublisher,r);try{return Gu(t,new Uint8Array(_g),s).decrypt(e.subarray(yc))}catch{throw new De(Yu)}}function Qu(e,t){let n=we.whole(e,O=>{let z={provenance:ti(O),record:O.bytes(),inSlice:Fn(O),slice:Au(O),recordsBefore:O.u32(),inBatch:Fn(O),certified:mo(O,!0)},k=z.provenance.placement.isEncrypted&&ns(
z.record);return{...z,messageKey:k&&!O.isAtEnd()?O.key():void 0}}),{record:o,inSlice:r,slice:s,recordsBefore:i,inBatch:l,certified:c}=n,a=c.headers[0],u=_t(o);B(o.length<=Gr,"the record is too large"),
B(r.size===s.count&&re(Pt(r,u),s.recordsRoot),"the record is not the one that was published"),B(l.size===a.sliceCount&&re(Pt(l,ec(s,i)),a.slicesRoot)&&s.partition===a.partition,"the publisher's slice \
is not in the batch");let{roster:h,place:m,conclusive:g}=ni(t,n.provenance,a),w=yo(h,c)&&g,x=oi(h,s,a),E=n.messageKey&&di(o,n.messageKey,s,r.index),R={valid:!0,kind:"receipt",conclusive:w,partitionId:a.
partition,...m,publisher:{member:x,app:s.app,...s.guestUntilMillis>0n&&{guestUntilMillis:String(s.guestUntilMillis)}},offset:String(a.firstOffset+BigInt(i+r.index)),timeMillis:String(a.timeMillis),chainHash:Le(
a.hash),instance:String(s.instance),expiresAtMillis:String(s.expiresAtMillis),sequence:String(s.firstSequence+BigInt(r.index)),recordHash:Le(u),...E&&{openedRecord:Le(E)}},v=E??o,S=!E&&n.provenance.placement.
isEncrypted&&ns(o),T={record:v,isEncrypted:S,signers:ku(h,a,c.certificate)};return Js(s,h.exchange)?{verdict:R,contents:T}:{verdict:{...R,valid:!1,kind:"unsigned-receipt",reason:"the message is logged\
, but the publisher's signature is wrong"},contents:T}}var Eg=70,Sg=32;function Ju(e,t,n){let{setting:o,path:r,batches:s,certificate:i}=we.whole(bo(e),x=>({setting:jn(x),path:rr(x),...si(x)})),l=_n(t,o,0),c=s.map(x=>x.header);B(c[0].partition===0,"its ren\
ewal is not from the governance log"),$n(c),sr(c);let a=go(l,c.at(-1),i),u=Us.create(),h=new Uint8Array,g=n(x=>(u.update(h),h=e(x)),a?l.asOf(c[0].epoch):l);u.update("openedRecord"in g.verdict?h.subarray(
0,-Sg):h);let w=it(Lt(Eg),Pt(r,_t(u.digest())));return B(s[0].slices.some(x=>x.records.some(E=>re(E,w))),"its renewal is for another file"),g}var eh=/^tallystick-(receipt|export|evidence|period|renewed)-[0-9]+\n?$/,Tg=22;function os(e){let t="";for(let n=0;n<Tg&&!t.endsWith(`
`);n++)t+=String.fromCharCode(...e(1));return t}function th(e){let t=os(e);if(t===`tallystick-renewed-1
`){try{bo(e)}catch(n){if(n instanceof De)return!1;throw n}t=os(e)}return t.startsWith("tallystick-period-")}var nh=e=>eh.test(os(e));function bc(e,t,n){let o=os(e);return o===`tallystick-renewed-1
`?Ju(e,t,(r,s)=>Xu(r,s,n)):Xu(e,t,n,o)}function Xu(e,t,n,o=os(e)){let r=()=>{let s=e(33554432);return B(o.length+s.length<=33554432,"it is too large"),s};switch(o){case`tallystick-receipt-1
`:return Qu(r(),t);case`tallystick-export-1
`:return Du(e,t,n);case`tallystick-period-1
`:return lc(r(),t,1);case`tallystick-period-2
`:return lc(r(),t,2);case`tallystick-evidence-1
`:return{verdict:Nu(r(),t)};default:throw eh.test(o)?new er(o.trim()):new De("it is not a Tallystick receipt, export or piece of evidence")}}function mi(e,t){return wc(()=>bc(typeof e=="function"?e:ri(
e),t))}function wc(e){try{return e()}catch(t){if(t instanceof De)return{verdict:{valid:!1,reason:t.message},needsLaterRoster:t instanceof tr};throw t}}var Bg=1n<<63n,_c=(e,t)=>e<t?e:t,vc=(e,t)=>e>t?e:t,oh=({first:e,next:t,index:n})=>`offsets ${e} to ${t-1n} of partition ${n}`,Ec=e=>`one version of ${oh(e)}, since these files hold two, as after a rec\
overy`;function Sc(e){return e.partitions.map(({partitionId:t,firstOffset:n,nextOffset:o},r)=>({index:r,partitionId:t,first:BigInt(n),next:BigInt(o),lastHash:e.lastHashes[r]}))}function Ag(e){let t=(n,o)=>({
file:o,period:n,stretches:Sc(n),lacks:[],conclusive:n.conclusive,oldest:Bg,closedUntil:BigInt(n.closedUntilMillis)});return e.flatMap(({verdict:n},o)=>n.kind==="period"?[t(n,o)]:[]).sort(({period:n},{
period:o})=>n.partitionId-o.partitionId||Number(BigInt(n.sinceMillis)-BigInt(o.sinceMillis)||BigInt(n.untilMillis)-BigInt(o.untilMillis)))}var xc=({verdict:e})=>e.valid&&e.conclusive;function Og(e){let t=o=>(xc(
e[o])?0:2)+(e[o].hasKeys?0:1),n=new Map;for(let o of[...e.keys()].sort((r,s)=>t(r)-t(s))){let{verdict:r,holders:s}=e[o];if(r.kind==="export")for(let i of s.keys()){let l=`${r.partitionId}/${i}`;n.set(
l,[...n.get(l)??[],o])}}return n}function rh({stretches:e},t=new Map){for(let{partitionId:n,next:o}of e)t.set(n,vc(o,t.get(n)??0n));return t}var sh=(e,{stretches:t})=>t.every(({partitionId:n,first:o})=>o<=
(e.get(n)??0n));function Rg(e,t){let n=new Map,o;for(let r of e.filter(({period:s,file:i})=>s.terms?.ofACopy??t[i].liesInACopy)){if(o?.partitionId===r.period.partitionId&&!sh(n,r)){let s=new Date(Number(
o.untilMillis)).toJSON();r.lacks.push(`all between this period and the one until ${s}`)}o=r.period,rh(r,n)}}function Mg(e,t,n){let o=new Map;for(let r of t){let s=`${r.stretch.partitionId}/${r.stretch.
next}`;o.set(s,[...o.get(s)??[],r])}for(let{file:r,stretches:s}of e)for(let{index:i,partitionId:l,first:c}of s){let a=n[r].startHashes[i];for(let{claim:u,stretch:h,part:m}of o.get(`${l}/${c}`)??[])a&&
a!==n[m].holders.get(c-1n).hash&&u.lacks.push(Ec(h))}}function kg(e,t){let n=new Map,o=new Map;for(let r of[...e].sort((s,i)=>Number(s.stretch.first-i.stretch.first))){let{partitionId:s,next:i}=r.stretch,
l=o.get(s),c=vc(r.stretch.first,l?.stretch.next??0n),a=_c(c,i)-1n;if(l&&c>r.stretch.first&&t(r.part,a)!==t(l.part,a))for(let{claim:u,stretch:h}of[r,l])u.lacks.push(Ec(h));c<i&&(n.set(r,{file:r.part,partitionId:s,
firstOffset:String(c),nextOffset:String(i)}),o.set(s,r))}return e.flatMap(r=>n.get(r)??[])}function Lg(e){for(let t=e.length-2;t>=0;t--){let[n,o]=[e[t],e[t+1]];o.period.partitionId===n.period.partitionId&&
o.lacks.length===0&&o.conclusive&&sh(rh(n),o)&&(n.closedUntil=vc(n.closedUntil,_c(o.closedUntil,o.oldest)))}}function ih(e){let t=Ag(e),n=Og(e),o=(u,h)=>e[u].holders.get(h)?.hash,r=[],s=new Set,i=new Set;
for(let u of t)for(let h of u.stretches.filter(({first:m,next:g})=>m<g)){let m=E=>o(E,h.next-1n),g=(n.get(`${h.partitionId}/${h.first}`)??[]).filter(m),w=g.filter(E=>!h.lastHash||m(E)===h.lastHash),x=w[0];
if(x===void 0){i.add(h.partitionId),u.lacks.push(oh(h)+(g.length>0?", since the export with those offsets holds other messages, as after a recovery":""));continue}for(let E of w)s.add(E);w.some(E=>m(E)!==
m(x))&&u.lacks.push(Ec(h)),r.push({claim:u,stretch:h,part:x}),u.conclusive&&=xc(e[x]),u.oldest=_c(u.oldest,e[x].holders.get(h.first).timeMillis)}Rg(t,e),Mg(t,r,e);let l=kg(r,o);Lg(t);let c=[...e.keys()].
filter(u=>{let{verdict:h,isNamedAsAPart:m}=e[u];return h.kind==="export"&&m&&!s.has(u)&&!i.has(h.partitionId)}),a=c.length===0&&t.every(({lacks:u})=>u.length===0)&&e.every(({verdict:u})=>u.valid);return{
valid:a,conclusive:a&&e.every(xc),periods:t.map(({file:u,period:h,lacks:m,conclusive:g,closedUntil:w,oldest:x})=>({file:u,period:h,lacks:m,conclusive:g&&m.length===0,final:w>=BigInt(h.untilMillis),hasOlder:x<
BigInt(h.sinceMillis)})),partsWithoutProof:c,rows:a?l:[]}}var rs=Fs(`tallystick-keys-1
`),lh=32,ch="the file of its keys does not have a key for each of its offsets",gi=class{constructor(t){this.source=t;let n=t(rs.length+16);B(n.length===rs.length+16&&re(n.subarray(0,rs.length),rs),"th\
e file of its keys does not begin like one");let o=new we(n.subarray(rs.length));this.next=o.u64(),this.end=o.u64()}source;next;end;keyOf(t){let n;for(;this.next<=t&&this.next<this.end;this.next++){let o=this.
source(lh);B(o.length===lh,ch),this.next===t&&(n=o)}return n?.some(o=>o!==0)?n:void 0}open({header:t,slices:n}){let o=t.firstOffset;for(let r of n)r.records.forEach((s,i)=>{let l=this.keyOf(o);try{l&&
ns(s)&&di(s,l,r,i)}catch(c){throw c instanceof De?new De(`its key for offset ${o} does not open that message`):c}o++})}finish(){this.keyOf(this.end),B(this.next===this.end&&this.source(1).length===0,ch)}};var Tc=".keys",Cg=/(^|\/)period-part-[0-9]{4}\.export$/,Pg=/(^|\/)until-[0-9]{8}T[0-9]{6}\.[0-9]{3}Z\/[^/]+$/,Ig=/(^|\/)(\.period-lock|\.period-draft\/[^/]+|\.draft[0-9]+\.tmp)$/;function yi({contents:e},t){
return typeof e=="function"?e(t):t(ri(e))}function Bc(e){let{name:t}=e,n=t.endsWith(".receipt")&&!/(^|\/)\._[^/]*$/.test(t),o=()=>n||yi(e,nh);return Ig.test(t)||/(^|\/)\./.test(t)&&!o()}function Ng(e){
let t=new Map;for(let{verdict:n}of e)for(let{partitionId:o,first:r,next:s}of n.kind==="period"?Sc(n):[])t.has(o)||t.set(o,[]),r<s&&t.get(o).push(r,s-1n);for(let n of t.values())n.sort((o,r)=>Number(o-
r));return t}function ah(e,t,n,o){let r=new Map,s=0,i=c=>{let a=yi(e,u=>bc(u,n,(h,m)=>{let{header:g}=h,w=o.get(g.partition)??[];for(;s<w.length&&w[s]<Un(g);s++)w[s]>=g.firstOffset&&r.set(w[s],{hash:Le(
g.hash),timeMillis:g.timeMillis});m&&c?.open(h)}));return c?.finish(),a};return{examination:wc(()=>t?yi(t,c=>i(new gi(c))):i()),holders:r}}function Ac(e,t){let n=new Map(e.map(a=>[a.name,a])),o=e.filter(
({name:a})=>!(a.endsWith(Tc)&&n.has(a.slice(0,-Tc.length)))),r=a=>n.get(a.name+Tc),s=new Map(o.filter(a=>yi(a,th)).map(a=>[a,ah(a,r(a),t,new Map)])),i=Ng([...s.values()].map(({examination:a})=>a)),l=o.
map(a=>s.get(a)??ah(a,r(a),t,i)),c=o.map((a,u)=>({verdict:l[u].examination.verdict,holders:l[u].holders,startHashes:l[u].examination.startHashes??[],hasKeys:r(a)!==void 0,isNamedAsAPart:Cg.test(a.name),
liesInACopy:Pg.test(a.name)}));return{...ih(c),files:o.map(({name:a},u)=>({name:a,...l[u].examination}))}}function Hg(e,t,n){let o=Math.floor((t.length-1)/3);return{number:e,members:t,faults:o,quorum:Math.floor((t.length+o)/2)+1,lastEpoch:n}}var bi=class e{constructor(t,n,o,r,s=[],i,l=new Map){this.name=t;
this.exchange=n;this.founders=o;this.foundingGroups=r;this.changes=s;this.chartered=i;this.usedSince=l;let c=o.length,a=[...o.keys()],u=m=>this.generations.push(Hg(this.generations.length,a,m));s.forEach(
({member:m,holder:g},w)=>{g&&m<c||(u(w),a=g?[...a,c++]:a.filter(x=>x!==m))}),u(this.epoch),this.seats=c;let h=s.at(-1);for(let m of h?fh(h):this.everyKey())l.set(m,Math.min(this.epoch,l.get(m)??1/0))}name;exchange;founders;foundingGroups;changes;chartered;usedSince;knownTenures=new Map;generations=[];seats;get fingerprint(){
return Le(this.exchange)}get epoch(){return this.changes.length}get present(){return this.generations.at(-1)}generationIn(t){return this.generations.find(n=>t<=n.lastEpoch)??this.present}generationsFrom(t){
return this.generations.filter(n=>n.number>=t)}votersIn(t,n){let o=this.generations[Number(n>>32n&0xffn)];return B(o!==void 0,"a view is of a later generation than the roster"),B(o.lastEpoch>=this.firstEpochOf(
t),"a view is older than its group's charter"),o}firstEpochOf(t){return t===this.chartered?.group?this.chartered.signedIn:0}firstNodeOf(t,n){return(t===this.chartered?.group?this.chartered.nodes:this.
foundingGroups[t])?.[this.generationIn(this.firstEpochOf(t)).members.indexOf(n)]}withChange(t){let n=[...this.changes,t];return new e(this.name,this.exchange,this.founders,this.foundingGroups,n,void 0,
this.usedSince)}asOf(t){let n=this.changes.slice(0,t);return new e(this.name,this.exchange,this.founders,this.foundingGroups,n,void 0,this.usedSince)}withCharter(t,n,o){let r={group:t,nodes:n,signedIn:o};
return new e(this.name,this.exchange,this.founders,this.foundingGroups,this.changes,r,this.usedSince)}holder(t,n=this.epoch){let o=this.changes.findLast((s,i)=>i<n&&s.member===t),r=o?o.holder:this.founders[t];
return B(r!==void 0,`there is no member ${t}`),r}lastName(t){let n=this.changes.findIndex(o=>o.member===t&&!o.holder);return this.holder(t,n<0?this.epoch:n).name}issuers(t,n){return this.changes.slice(
0,n).filter(o=>o.member===t).reduce((o,{holder:r,keepsCredentials:s})=>r?[r.authorityKey,...s?o:[]]:[],this.foundingKeysOf(t))}foundingKeysOf(t){return this.founders.slice(t,t+1).map(n=>n.authorityKey)}signsItsName(t,n){
let o=this.changes.find(r=>r.member===t&&r.holder&&re(r.holder.authorityKey,n));return o!==void 0&&o.level>=3&&!this.foundingKeysOf(t).some(r=>re(r,n))}allows(t,n){let o=this.changes.findLastIndex(r=>r.
beganAtHeight<=n)+1;return t===o||t<o&&this.changes[t].followsARecovery}keysOf(t,n){return this.changes.findLast(r=>r.member===n&&r.nodes.has(t))?.nodes.get(t)??this.foundingGroups[t]?.[n]}tenures(t,n){
let o=`${t}/${n}`,r=this.knownTenures.get(o)??this.findTenures(t,n);return this.knownTenures.set(o,r),r}findTenures(t,n){let o=this.firstNodeOf(t,n),r=this.changes.some((i,l)=>l<this.firstEpochOf(t)&&
i.member===n&&!i.holder);B(!r,`member ${n} had left before group ${t} was added`);let s=[];if(o){let i=this.holder(n,this.firstEpochOf(t)).name;s.push({key:o.signing,owner:i,first:0,last:this.epoch,isRetired:!1})}
return this.changes.forEach((i,l)=>{if(i.member!==n)return;let c=i.nodes.get(t)?.signing,a=s[0],u=c&&!(a&&re(c,a.key));a&&(u||!i.holder)&&Object.assign(a,{last:l,isRetired:!0}),u&&s.unshift({key:c,owner:i.
holder.name,first:l+1,last:this.epoch,isRetired:!1})}),B(s.length>0,`the roster has no node of member ${n} in group ${t}`),s}everyHolder(){return[...this.founders,...this.changes.flatMap(t=>t.holder??
[])]}everyKey(){return[...[...this.founders.map(n=>n.authorityKey),...this.foundingGroups.flat().map(n=>n.signing)].map(Le),...this.changes.flatMap(fh)]}hasUsed(t){return(this.usedSince.get(t)??1/0)<=
this.epoch&&this.everyKey().includes(t)}};function fh({holder:e,nodes:t}){return e?[e.authorityKey,...[...t.values()].map(n=>n.signing)].map(Le):[]}function _o(e,t){return B(typeof e=="object"&&e!==null,`there is no "${t}"`),e[t]}function hh(e,t){let n=_o(e,t);return B(typeof n=="string",`"${t}" is not a text`),n}function wi(e,t){let n=_o(e,t);return B(
Array.isArray(n),`"${t}" is not a list`),n}function ss(e,t,n){let o=_o(e,t);return B(typeof o=="string"&&/^[0-9a-f]*$/i.test(o)&&o.length%2===0,`"${t}" is not hex`),B(n===void 0||o.length===2*n,`"${t}\
" does not have ${n} bytes`),Qo(o)}function Dg(e){let t=hh(e,"name");return B(nr(t),"a member's name is not a name"),{name:t,authorityKey:ss(e,"authorityKey",32)}}function Fg(e){return wi(e,"nodes").map(
t=>({signing:ss(t,"signingKey",32),agreement:ss(t,"agreementKey",32)}))}function Ug(e,t,n,o){return mt(dt.roster,ho(e),jt(t.length),...t.map(r=>it(ho(r.name),r.authorityKey)),jt(n.length),...n.map(r=>it(
...r.flatMap(s=>[s.signing,s.agreement]))),...o===void 0?[]:[jt(o)])}function $g(e){return e.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g,(t,n)=>n??"")}var uh=e=>new Set(e).size===e.length;function is(e){
let t;try{t=JSON.parse($g(e))}catch{throw new De("it is not JSON")}let n=hh(t,"name");B(nr(n),"the exchange's name is not a name"),B([void 0,1].includes(_o(t,"version")),"it is of an unknown version");
let o=wi(t,"members").map(Dg),r=wi(t,"groups").map(Fg);B(4<=o.length&&o.length<=qt,"it does not have 4 to 31 members"),B(uh(o.map(u=>u.name)),"two members have one name"),B(r.length>0&&r.length<=2**16,
"it has no groups, or too many"),B(r.every(u=>u.length===o.length),"a group does not have one node for each member");let s=_o(t,"diskGib");B(s===void 0||Number.isInteger(s)&&8<=s&&s<=2**24,"its disk i\
s not a size");let i=new bi(n,Ug(n,o,r,s),o,r);B(uh(i.everyKey()),"a key appears twice"),B(re(i.exchange,ss(t,"exchange",32)),"its fingerprint is not that of its contents");let c=(_o(t,"changes")===void 0?
[]:wi(t,"changes")).map(u=>we.whole(ss(u,"proof"),oc)),a=c.reduce(rc,i);return B(_o(t,"epoch")===c.length&&a.epoch===c.length,"its changes do not lead to its epoch"),a}var zg=5e3,xi=class extends Error{};function Oc(e){let t=new URLSearchParams(location.search).get("group");return t===null?e:`${e}${e.includes("?")?"&":"?"}group=${encodeURIComponent(t)}`}async function vo(e){
let t=await fetch(Oc(e),{signal:AbortSignal.timeout(zg)}).catch(()=>{throw new Error("The node does not answer.")});if(t.status===403||t.status===404)throw new xi(await t.text());if(!t.ok)throw new Error(
await t.text());return t}function Rc(e,t){let n=!1,o=async()=>{n||(document.hidden||await t(),setTimeout(o,e))};return o(),()=>n=!0}function Kt(e,t,n){let[o,r]=Ne({});return ft(()=>{let s=!0,i=Rc(t,async()=>{
try{let l=await(await vo(e)).json();s&&r({path:e,value:l})}catch(l){let c=a=>a.path!==e||l instanceof xi?void 0:a.value;s&&r(a=>({path:e,value:c(a),error:l.message}))}});return()=>{s=!1,i()}},[e,t,n]),
o.path===e?o:{}}function Mc(e,t){return e.find(n=>Eo(n,t))}function Eo(e,t){for(let{firstIndex:n,firstPartition:o,partitionCount:r,groups:s}of e.placements){let i=t-o;if(0<=i&&i<r)return{index:n+i,group:s[i%
s.length]}}}function kc(e,t){let{firstIndex:n,firstPartition:o}=e.placements.findLast(r=>r.firstIndex<=t);return o+t-n}function fr(e,t){let n=Mc(e,t);return n?`${n.name} / ${Eo(n,t).index}`:t===0?"The\
 governance log":`Partition ${t}`}var jg=new Intl.NumberFormat("en",{maximumFractionDigits:0}),Vg=new Intl.NumberFormat("en",{notation:"compact",maximumSignificantDigits:3}),Ce=e=>jg.format(e),Lc=e=>Vg.format(e),Ve=(e,t,n=t+"s")=>`${Ce(
e)} ${e===1?t:n}`;function ph(e,t){let[n,o]=t.findLast(([,r])=>e>=r)??t[0];return`${Number((e/o).toFixed(1)).toLocaleString("en")} ${n}`}function vt(e){return ph(e,["B","KiB","MiB","GiB","TiB"].map((t,n)=>[
t,1024**n]))}function nn(e){return ph(e,Object.entries({ms:1,s:1e3,min:6e4,h:36e5,d:864e5}))}function Ye(e){let t=new Date(Number(e));return isNaN(t.getTime())?`${e} ms after 1970`:t.toISOString().replace(
"T"," ").replace("Z"," UTC")}var qg=["#4c9aff","#2fc6a4","#e9b949","#a98bfa","#f083c2","#93cf55","#f4915a"];function Vn(e){return qg[e]??`hsl(${30+e*113%290} 55% ${e%2?45:72}%)`}var Kg=Symbol.for("pv"),Wg=0;function p(e,t,n,o,r,s){t||(t={});var i,l,c=t;if("ref"in c&&typeof e!="function")for(l in c={},t)l=="ref"?i=t[l]:c[l]=t[l];var a={type:e,props:c,key:n,ref:i,__k:null,__:null,__b:0,__e:null,__c:null,constructor:Kg,
__v:--Wg,__i:-1,__u:0};return(r||s)&&(a.__source=r,a.__self=s),ge.vnode&&ge.vnode(a),a}var vi=4096,Gg=/[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;function ke(e){return e.replace(Gg,t=>t===`
`?"\u27E8LF\u27E9":`\u27E8U+${Yg(t)}\u27E9`)}var Yg=e=>e.codePointAt(0).toString(16).toUpperCase().padStart(4,"0");function Cc(e,t){try{return ke(new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(
e,{stream:t}))}catch{return"hex "+Array.from(e,n=>n.toString(16).padStart(2,"0")).join(" ")}}function Zg(e,t){let n=new DataView(e.buffer,e.byteOffset,e.length),o=0,r=c=>({start:e.subarray(o,o+=c),length:c}),
s=()=>n.getUint16((o+=2)-2),i=()=>{let c=n.getUint8(o++);if(c>1)throw new RangeError;return c===1},l=()=>i()?r(n.getUint32((o+=4)-4)):void 0;try{if(i())return;i()&&r(8);let c=l(),a=s();for(let h=0;h<a;h++)
r(s()),l();let u=l();return o===t?{key:c,headers:a,value:u}:void 0}catch{return o>e.length&&o<=t?"unreached":void 0}}var Qg=(e,t)=>e===128&&t>=85;function _i({field:e,isKey:t}){let n=e.start.subarray(
0,vi),o=n.length<e.length;return p(Be,{children:[p("bdi",{class:t?"payload key":"payload",children:Cc(n,o)}),o&&p("span",{class:"faint",children:[" \u2026 ",vt(e.length)," in all"]})]})}function dh({start:e,
length:t,isCommand:n}){let o=n?void 0:[,"LZ4","zstd"][e[0]??0];if(o)return p("span",{class:"faint",children:`${vt(t)}, compressed with ${o}`});if(!n&&Qg(e[0],t))return p("span",{class:"faint",children:`${vt(
t)}, encrypted`});if(n)return p(_i,{field:{start:e,length:t}});let r=Zg(e,t);return r==="unreached"?p("span",{class:"faint",children:`${vt(t)}, with too long a key or headers to show the value here`}):
r?p(Be,{children:[r.value?p(_i,{field:r.value}):p("span",{class:"faint",children:"no value"}),r.key&&p(Be,{children:[p("span",{class:"faint",children:" with the key "}),p(_i,{field:r.key,isKey:!0})]}),
!!r.headers&&p("span",{class:"faint",children:[" and ",Ve(r.headers,"header")]})]}):p(Be,{children:[p("span",{class:"faint",children:"not a record: "}),p(_i,{field:{start:e,length:t}})]})}var Jg=1500,Xg=3e4,ey=e=>Uint8Array.from(atob(e),t=>t.charCodeAt(0));function ty({batch:e}){return p("div",{class:"signers",children:e.members.map((t,n)=>t===""?null:e.signers.includes(n)?p("span",{class:"\
signer signed",style:{borderColor:Vn(n)},children:t}):p("span",{class:"signer",title:"Not in this node's certificate, which needs only a quorum",children:t}))})}function ny({batch:e,isGovernance:t}){let n=e.
records-e.messages.length;return p("li",{children:[p("div",{class:"with-legend",children:[p("span",{children:[p("b",{children:["Height ",Ce(e.height)]})," ",p("code",{title:e.hash,children:e.hash.slice(
0,12)})," ",p("span",{class:"faint",children:["after ",p("code",{title:e.parent,children:e.parent.slice(0,12)})," \xB7 ",Ye(e.timeMillis)," \xB7"," ",e.records?Ve(e.records,"message"):"a checkpoint","\
, ",vt(e.bytes),e.certifiedAtHeight>e.height&&` \xB7 signed at ${Ce(e.certifiedAtHeight)}`]})]}),p(ty,{batch:e})]}),e.messages.map(({offset:o,publisher:r,length:s,start:i})=>p("div",{class:"message",children:[
p("span",{class:"faint",children:[o," \xB7 ",r]}),p("span",{children:i===null?vt(s):p(dh,{start:ey(i),length:s,isCommand:t})})]})),n>0&&p("div",{class:"message faint",children:["and ",Ce(n)," more"]})]})}
function mh(e){let{live:t,topics:n,partition:o}=e,r=e.upTo&&Number(e.upTo),s=`console/chain?partition=${o}${r?`&upTo=${r}`:""}`,{value:i,error:l}=Kt(s,r?Xg:Jg),c=t.members[t.leadership.leaders[t.leadership.
partitions.indexOf(o)]??-1],a=Mc(n,o),u=a?Eo(a,o).group:t.group,h=i?.batches.at(-1)?.height??0,m=`#/partition/${o}`;return u!==t.group?p("p",{class:"notice",children:["Group ",u," holds this partition\
. Use a console of that group."]}):p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[p("span",{children:[fr(n,o)," ",p("span",{class:"faint",children:["ID ",o,c&&`, led by ${c.
name}`]})]}),i&&p("span",{class:"legend",children:[r?p("a",{href:m,children:"Follow the newest"}):i.height>0&&p("a",{href:`${m}/${i.height}`,children:"Pause"}),h>i.trimmedHeight+1&&p("a",{href:`${m}/${h-
1}`,children:"Older"})]})]}),l&&p("p",{class:"notice warn",children:l}),i?.height===0&&p("p",{class:"faint",children:"Nothing has been published here yet."}),p("ol",{class:"chain",children:i?.batches.
map(g=>p(ny,{batch:g,isGovernance:o===0},g.height))}),!!i?.trimmedHeight&&p("p",{class:"faint",children:["Batches up to height ",Ce(i.trimmedHeight)," have expired."]}),i?.batches.some(g=>g.messages[0]?.
start===null)&&p("p",{class:"faint",children:["To see what messages contain, set ",p("code",{children:'"console": "messages"'})," in this node's configuration."]})]})}function oy(e){let t=document.createElement("a");t.href=URL.createObjectURL(new Blob([e.slice()],{type:"application/octet-stream"})),t.download="message.bin",t.click(),URL.revokeObjectURL(t.href)}function Ei({
value:e,isKey:t}){let[n,o]=Ne(!1),r=e.length>vi,s=n?e:e.subarray(0,vi);return p(Be,{children:[p("bdi",{class:t?"payload whole key":"payload whole",children:Cc(s,s.length<e.length).split("\u27E8LF\u27E9").
map((i,l)=>l===0?i:[p("span",{class:"faint",children:"\u27E8LF\u27E9"}),p("br",{}),i])}),r&&p("p",{children:[!n&&p("button",{onClick:()=>o(!0),children:["Show all ",vt(e.length)]})," ",p("button",{onClick:()=>oy(
e),children:"Save"})]})]})}function gh({record:e,isEncrypted:t}){if(t)return{Message:p("span",{class:"faint",children:[vt(e.length),", encrypted"]})};let n=ei(e);if(!n)return{"Not a record":p(Ei,{value:e})};
let{key:o,value:r,headers:s,timestampMillis:i}=n;return{Message:r?p(Ei,{value:r}):p("span",{class:"faint",children:"no value"}),...o&&{Key:p(Ei,{value:o,isKey:!0})},...s.length>0&&{Headers:s.map(({name:l,
value:c})=>p("div",{children:[p("bdi",{class:"payload key",children:ke(l)})," ",c&&p(Ei,{value:c})]}))},...i!==void 0&&{Timestamp:`${Ye(String(i))}, by the publisher's word`}}}var ry={fork:"attested two batches that cannot both be in the log","double-vote":"voted for two different batches in one place","two-proposals":"as leader, backed two different batches in one place"},
yh="It rests on retired keys, or on no more members than may lie today. Anybody who has obtained those keys could have made it.";function bh({of:e}){return p("dl",{children:Object.entries(e).map(([t,n])=>p(
Be,{children:[p("dt",{children:t}),p("dd",{children:n})]}))})}function wh(e,t){return{...gh(t),...e.openedRecord!==void 0&&{Encrypted:"Its key shows what the publisher sealed. Any reader can check tha\
t it could open it too."},Topic:e.topic,"Published by":`${e.publisher.member}/${e.publisher.app}, as its message ${e.sequence}`,...e.publisher.guestUntilMillis&&{Guest:`until ${Ye(e.publisher.guestUntilMillis)}`},
"Logged at":`offset ${e.offset} of partition ${e.partition}, in group ${e.group}`,Time:Ye(e.timeMillis),"Signed by":t.signers.join(", "),"Chain hash":p("code",{children:e.chainHash})}}function sy(e,{times:t}){
return{Topic:e.topic,Messages:`${Ce(BigInt(e.nextOffset)-BigInt(e.firstOffset))}, from offset ${e.firstOffset}`,Logged:`${Ye(t.firstMillis)} to ${Ye(t.lastMillis)}`,Batches:`heights ${e.firstHeight} t\
o ${e.lastHeight} of partition ${e.partition}, in group ${e.group}`,"Chain hash":p("code",{children:e.chainHash})}}function iy({topic:e,partitions:t,sinceMillis:n,untilMillis:o}){return{Topic:`${e}, w\
ith ${Ve(t.length,"partition")}`,Period:`from ${n==="0"?"the beginning":Ye(n)} until ${Ye(o)}`,Messages:Ce(t.reduce((r,s)=>r+BigInt(s.nextOffset)-BigInt(s.firstOffset),0n))}}function ly(e){return{Names:e.
culprits.map(({name:t,retired:n})=>t+(n?" (by a retired key)":"")).join(", "),Offence:ry[e.offence],Where:`height ${e.height} of the partition with ID ${e.partitionId}, in group ${e.group}`}}function Si({
file:e,examination:t}){let{verdict:n,contents:o}=t,r=l=>p("h3",{children:[l," ",p("bdi",{class:"faint",children:ke(e)})]});if(n.kind==="unsigned-receipt")return p("article",{class:"verdict warn",children:[
r("Logged, but not signed"),p("p",{children:"Its sender put a wrong signature on it. That this app published it is the quorum's word only."}),!n.conclusive&&p("p",{children:yh}),p(bh,{of:wh(n,o)})]});
if(t.needsLaterRoster)return p("article",{class:"verdict warn",children:[r("Cannot be checked with this roster"),p("p",{children:["It may be true, but ",!n.valid&&n.reason,"."]})]});if(!n.valid)return p(
"article",{class:"verdict bad",children:[r("\u2717 Not valid"),p("p",{children:["It proves nothing under this roster: ",n.reason,"."]})]});let s=n.kind==="receipt"?wh(n,o):n.kind==="export"?sy(n,t):n.
kind==="period"?iy(n):ly(n),i=n.kind==="export"&&n.unsigned!=="0";return p("article",{class:`verdict ${n.conclusive&&!i?"good":"warn"}`,children:[r(`\u2713 Valid ${n.kind}${n.conclusive?"":", but not \
conclusive"}`),!n.conclusive&&p("p",{children:yh}),i&&p("p",{children:[n.unsigned," of its messages are in the log without a right signature by their app."]}),p(bh,{of:s})]})}var cy=1e4,xh=Promise.resolve();function ay({id:e,charge:t,roster:n}){let[o,r]=Ne(),[s,i]=Ne(),l=`console/evidence/${encodeURIComponent(e)}`;return ft(()=>{xh=xh.then(()=>vo(l)).then(async c=>r(mi(new Uint8Array(
await c.arrayBuffer()),n))).catch(c=>i(c.message))},[l,n]),p("section",{class:"card",children:[p("h2",{class:"with-legend charge",children:[ke(t),p("a",{href:Oc(l),download:e,children:"Save"})]}),o&&p(
Si,{file:"checked in this browser",examination:o}),s&&!o&&p("p",{class:"notice warn",children:["It was not checked. ",s]})]})}function _h({cases:e,roster:t}){let{value:n,error:o}=Kt("console/evidence",
cy,e);return p("div",{class:"narrow",children:[o&&p("p",{class:"notice warn",children:o}),!o&&n?.length===0&&p("p",{class:"notice good",children:"This node holds no evidence against any member."}),p("\
p",{class:"faint",children:["A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An honest member never does. To check one offline: ",p("code",
{children:"tally verify FILE --roster roster.json"})]}),t&&n?.map(r=>p(ay,{...r,roster:t},r.id))]})}var fy=400,uy=3e5;function vh(e,t){if(!e)return{...t,changedAt:new Map};let{partitions:n,leaders:o}=e.leadership;o.forEach((s,i)=>{t.leadership.partitions[i]===n[i]&&t.leadership.leaders[i]!==s&&e.changedAt.
set(n[i],performance.now())});let r=e.seconds.filter(s=>s.atMillis>t.nowMillis-uy);return{...t,seconds:[...r,...t.seconds],changedAt:e.changedAt}}function Eh(){let[e,t]=Ne({});return ft(()=>{let n,o=async r=>(await vo(
`console/overview?since=${r}`)).json();return Rc(fy,async()=>{try{let r=await o(n?.seconds.at(-1)?.atMillis??0);n=n&&(n.self!==r.self||n.fingerprint!==r.fingerprint)?vh(void 0,await o(0)):vh(n,r),t({live:n})}catch(r){
t({live:n,error:r.message})}})},[]),e}var ur=e=>e.members.filter(t=>!t.hasLeft);function Sh(){return p("svg",{class:"logo",viewBox:"0 0 28 20","aria-hidden":"true",children:[p("path",{d:"M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z",fill:"#e9b949"}),p("path",{d:"M1 18\
h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z",fill:"#b98a22"})]})}function Th({live:e}){let{quorum:t,halt:n,problem:o,noneToSpare:r,nearlyFull:s}=e,i=ur(e),l=i.filter(u=>!u.isVoting).map(u=>u.name),c=i.filter(u=>u.isSlow).map(u=>u.name),a=i.filter(u=>!u.isHeard).map(
u=>u.name);return n?p("p",{class:"notice bad",children:["This group is halted. ",n]}):e.isCutOff?p("p",{class:"notice bad",children:["This group is halted, or this node is cut off from it. Publishing \
needs ",t," of ",i.length," members.",a.length>0&&` It does not hear ${a.join(", ")}.`," ",p("code",{children:"tally status"})," asks every member."]}):o?p("p",{class:"notice warn",children:["This nod\
e is not ready. ",o]}):r?p("p",{class:"notice warn",children:["This node is well. ",r,l.length>0&&` Not voting: ${l.join(", ")}.`,c.length>0&&` Voting late: ${c.join(", ")}.`]}):s?p("p",{class:"notice\
 warn",children:["This group is nearly full. ",s]}):null}var hy=3e3,py=80,dy=49,my="#ff4d5e",gy="#39445a";function Pc({leadership:e}){let t=new Set(e.leaderless);return e.partitions.map((n,o)=>({partition:n,leader:e.leaders[o],isLeaderless:t.has(n)}))}function Bh(e){
let t=e.members.map(()=>[]),n=t.filter((o,r)=>!e.members[r].hasLeft);for(let o of Pc(e))n[o.partition%n.length].push(o);return t}function yy(e,t,n){let o=24;for(;o>3&&Math.floor(t/o)*Math.floor(n/o)<e;)
o--;let r=Math.max(1,Math.floor(t/o));return{side:o,columns:r,rows:Math.max(1,Math.ceil(e/r))}}function by(e,t,n,o,r){let s=performance.now(),i=o-(o>12?2:o>3?1:0),l=!1;return t.forEach(({partition:c,leader:a,
isLeaderless:u},h)=>{let m=w=>{e.fillStyle=w,e.fillRect(h%r*o,Math.floor(h/r)*o,i,i)};m(u?my:n.members[a].isHeard?Vn(a):gy);let g=1-(s-(n.changedAt.get(c)??-1/0))/hy;g>0&&!u&&(m(`rgb(255 255 255 / ${g}\
)`),l=!0)}),l}function Ti(e){let{cells:t,live:n}=e,o=so(null),[r,s]=Ne(0),[i,l]=Ne(),{side:c,columns:a,rows:u}=yy(e.most,r,e.height??dy);ft(()=>{let w=new ResizeObserver(([x])=>s(Math.floor(x.contentRect.
width)));return w.observe(o.current.parentElement),()=>w.disconnect()},[]),ft(()=>{if(r===0)return;let w=o.current;Object.assign(w,{width:r*devicePixelRatio,height:u*c*devicePixelRatio}),Object.assign(
w.style,{width:`${r}px`,height:`${u*c}px`});let x=w.getContext("2d");x.scale(devicePixelRatio,devicePixelRatio);let E,R=()=>{by(x,t,n,c,a)&&(E=window.setTimeout(R,py))};return R(),()=>clearTimeout(E)},
[n,t.length,t[0]?.partition,r]);let h=(w,x)=>w<a*c?t[Math.floor(x/c)*a+Math.floor(w/c)]:void 0,m=i&&h(i.x,i.y),g=w=>{let x=h(w.offsetX,w.offsetY);x&&(location.hash=`#/partition/${x.partition}`)};return p(
"div",{class:"band",children:[p("canvas",{ref:o,role:"img","aria-label":`The leaders of ${t.length} partitions`,onMouseMove:w=>l({x:w.offsetX,y:w.offsetY}),onMouseLeave:()=>l(void 0),onClick:g}),m&&p(
"div",{class:"tip",style:{left:`${Math.min(i.x,r-240)}px`,top:`${i.y+18}px`},children:[p("b",{children:fr(e.topics,m.partition)}),p("br",{}),m.isLeaderless?"waits for":"led by"," ",n.members[m.leader].
name]})]})}var wy="uplot",xy="u-hz",_y="u-vt",vy="u-title",Ey="u-wrap",Sy="u-under",Ty="u-over",By="u-axis",Bo="u-off",Ay="u-select",Oy="u-cursor-x",Ry="u-cursor-y",My="u-cursor-pt",ky="u-legend",Ly="u-live",Cy="\
u-inline",Py="u-series",Iy="u-marker",Ah="u-label",Ny="u-value",cs="width",as="height";var Oh="bottom",hr="left",Ic="right",Jc="#000",Rh=Jc+"0",Nc="mousemove",Mh="mousedown",Hc="mouseup",kh="mouseenter",Lh="mouseleave",Ch="dblclick",Hy="resize",Dy="scroll",Ph="change",Mi="dppxchange",Xc="\
--",wr=typeof window<"u",zc=wr?document:null,dr=wr?window:null,Fy=wr?navigator:null,he,Bi;function jc(){let e=devicePixelRatio;he!=e&&(he=e,Bi&&qc(Ph,Bi,jc),Bi=matchMedia(`(min-resolution: ${he-.001}d\
ppx) and (max-resolution: ${he+.001}dppx)`),Ao(Ph,Bi,jc),dr.dispatchEvent(new CustomEvent(Mi)))}function It(e,t){if(t!=null){let n=e.classList;!n.contains(t)&&n.add(t)}}function Vc(e,t){let n=e.classList;
n.contains(t)&&n.remove(t)}function Ae(e,t,n){e.style[t]=n+"px"}function on(e,t,n,o){let r=zc.createElement(e);return t!=null&&It(r,t),n?.insertBefore(r,o),r}function Wt(e,t){return on("div",e,t)}var Ih=new WeakMap;
function gn(e,t,n,o,r){let s="translate("+t+"px,"+n+"px)",i=Ih.get(e);s!=i&&(e.style.transform=s,Ih.set(e,s),t<0||n<0||t>o||n>r?It(e,Bo):Vc(e,Bo))}var Nh=new WeakMap;function Hh(e,t,n){let o=t+n,r=Nh.
get(e);o!=r&&(Nh.set(e,o),e.style.background=t,e.style.borderColor=n)}var Dh=new WeakMap;function Fh(e,t,n,o){let r=t+""+n,s=Dh.get(e);r!=s&&(Dh.set(e,r),e.style.height=n+"px",e.style.width=t+"px",e.style.
marginLeft=o?-t/2+"px":0,e.style.marginTop=o?-n/2+"px":0)}var ea={passive:!0},Uy={...ea,capture:!0};function Ao(e,t,n,o){t.addEventListener(e,n,o?Uy:ea)}function qc(e,t,n,o){t.removeEventListener(e,n,
ea)}wr&&jc();function rn(e,t,n,o){let r;n=n||0,o=o||t.length-1;let s=o<=2147483647;for(;o-n>1;)r=s?n+o>>1:Nt((n+o)/2),t[r]<e?n=r:o=r;return e-t[n]<=t[o]-e?n:o}function pp(e){return(n,o,r)=>{let s=-1,i=-1;
for(let l=o;l<=r;l++)if(e(n[l])){s=l;break}for(let l=r;l>=o;l--)if(e(n[l])){i=l;break}return[s,i]}}var dp=e=>e!=null,mp=e=>e!=null&&e>0,Ci=pp(dp),$y=pp(mp);function zy(e,t,n,o=0,r=!1){let s=r?$y:Ci,i=r?
mp:dp;[t,n]=s(e,t,n);let l=e[t],c=e[t];if(t>-1)if(o==1)l=e[t],c=e[n];else if(o==-1)l=e[n],c=e[t];else for(let a=t;a<=n;a++){let u=e[a];i(u)&&(u<l?l=u:u>c&&(c=u))}return[l??xe,c??-xe]}function Pi(e,t,n,o){
let r=zh(e),s=zh(t);e==t&&(r==-1?(e*=n,t/=n):(e/=n,t*=n));let i=n==10?En:gp,l=r==1?Nt:Gt,c=s==1?Gt:Nt,a=l(i(Qe(e))),u=c(i(Qe(t))),h=mr(n,a),m=mr(n,u);return n==10&&(a<0&&(h=_e(h,-a)),u<0&&(m=_e(m,-u))),
o||n==2?(e=h*r,t=m*s):(e=xp(e,h),t=Ii(t,m)),[e,t]}function ta(e,t,n,o){let r=Pi(e,t,n,o);return e==0&&(r[0]=0),t==0&&(r[1]=0),r}var na=.1,Uh={mode:3,pad:na},us={pad:0,soft:null,mode:0},jy={min:us,max:us};
function ki(e,t,n,o){return Ni(n)?$h(e,t,n):(us.pad=n,us.soft=o?0:null,us.mode=o?3:0,$h(e,t,jy))}function fe(e,t){return e??t}function Vy(e,t,n){for(t=fe(t,0),n=fe(n,e.length-1);t<=n;){if(e[t]!=null)return!0;
t++}return!1}function $h(e,t,n){let o=n.min,r=n.max,s=fe(o.pad,0),i=fe(r.pad,0),l=fe(o.hard,-xe),c=fe(r.hard,xe),a=fe(o.soft,xe),u=fe(r.soft,-xe),h=fe(o.mode,0),m=fe(r.mode,0),g=t-e,w=En(g),x=Et(Qe(e),
Qe(t)),E=En(x),R=Qe(E-w);(g<1e-24||R>10)&&(g=0,(e==0||t==0)&&(g=1e-24,h==2&&a!=xe&&(s=0),m==2&&u!=-xe&&(i=0)));let v=g||x||1e3,S=En(v),T=mr(10,Nt(S)),C=v*(g==0?e==0?.1:1:s),O=_e(xp(e-C,T/10),24),z=e>=
a&&(h==1||h==3&&O<=a||h==2&&O>=a)?a:xe,k=Et(l,O<z&&e>=z?z:sn(z,O)),N=v*(g==0?t==0?.1:1:i),D=_e(Ii(t+N,T/10),24),P=t<=u&&(m==1||m==3&&D>=u||m==2&&D<=u)?u:-xe,j=sn(c,D>P&&t<=P?P:Et(P,D));return k==j&&k==
0&&(j=100),[k,j]}var qy=new Intl.NumberFormat(wr?Fy.language:"en-US"),oa=e=>qy.format(e),Ht=Math,Ri=Ht.PI,Qe=Ht.abs,Nt=Ht.floor,Ze=Ht.round,Gt=Ht.ceil,sn=Ht.min,Et=Ht.max,mr=Ht.pow,zh=Ht.sign,En=Ht.log10,
gp=Ht.log2,Ky=(e,t=1)=>Ht.sinh(e)*t,Dc=(e,t=1)=>Ht.asinh(e/t),xe=1/0;function jh(e){return(En((e^e>>31)-(e>>31))|0)+1}function Kc(e,t,n){return sn(Et(e,t),n)}function yp(e){return typeof e=="function"}
function ce(e){return yp(e)?e:()=>e}var Wy=()=>{},bp=e=>e,wp=(e,t)=>t,Gy=e=>null,Vh=e=>!0,qh=(e,t)=>e==t,Yy=/\.\d*?(?=9{6,}|0{6,})/gm,Oo=e=>{if(vp(e)||Kn.has(e))return e;let t=`${e}`,n=t.match(Yy);if(n==
null)return e;let o=n[0].length-1;if(t.indexOf("e-")!=-1){let[r,s]=t.split("e");return+`${Oo(r)}e${s}`}return _e(e,o)};function So(e,t){return Oo(_e(Oo(e/t))*t)}function Ii(e,t){return Oo(Gt(Oo(e/t))*
t)}function xp(e,t){return Oo(Nt(Oo(e/t))*t)}function _e(e,t=0){if(vp(e))return e;let n=10**t,o=e*n*(1+Number.EPSILON);return Ze(o)/n}var Kn=new Map;function _p(e){return((""+e).split(".")[1]||"").length}
function ps(e,t,n,o){let r=[],s=o.map(_p);for(let i=t;i<n;i++){let l=Qe(i),c=_e(mr(e,i),l);for(let a=0;a<o.length;a++){let u=e==10?+`${o[a]}e${i}`:o[a]*c,h=(i>=0?0:l)+(i>=s[a]?0:s[a]),m=e==10?u:_e(u,h);
r.push(m),Kn.set(m,h)}}return r}var hs={},ra=[],gr=[null,null],qn=Array.isArray,vp=Number.isInteger,Zy=e=>e===void 0;function Kh(e){return typeof e=="string"}function Ni(e){let t=!1;if(e!=null){let n=e.
constructor;t=n==null||n==Object}return t}function Qy(e){return e!=null&&typeof e=="object"}var Jy=Object.getPrototypeOf(Uint8Array),Ep="__proto__";function yr(e,t=Ni){let n;if(qn(e)){let o=e.find(r=>r!=
null);if(qn(o)||t(o)){n=Array(e.length);for(let r=0;r<e.length;r++)n[r]=yr(e[r],t)}else n=e.slice()}else if(e instanceof Jy)n=e.slice();else if(t(e)){n={};for(let o in e)o!=Ep&&(n[o]=yr(e[o],t))}else n=
e;return n}function qe(e){let t=arguments;for(let n=1;n<t.length;n++){let o=t[n];for(let r in o)r!=Ep&&(Ni(e[r])?qe(e[r],yr(o[r])):e[r]=yr(o[r]))}return e}var Xy=0,eb=1,tb=2;function nb(e,t,n){for(let o=0,
r,s=-1;o<t.length;o++){let i=t[o];if(i>s){for(r=i-1;r>=0&&e[r]==null;)e[r--]=null;for(r=i+1;r<n&&e[r]==null;)e[s=r++]=null}}}function ob(e,t){if(ib(e)){let i=e[0].slice();for(let l=1;l<e.length;l++)i.
push(...e[l].slice(1));return lb(i[0])||(i=sb(i)),i}let n=new Set;for(let i=0;i<e.length;i++){let c=e[i][0],a=c.length;for(let u=0;u<a;u++)n.add(c[u])}let o=[Array.from(n).sort((i,l)=>i-l)],r=o[0].length,
s=new Map;for(let i=0;i<r;i++)s.set(o[0][i],i);for(let i=0;i<e.length;i++){let l=e[i],c=l[0];for(let a=1;a<l.length;a++){let u=l[a],h=Array(r).fill(void 0),m=t?t[i][a]:eb,g=[];for(let w=0;w<u.length;w++){
let x=u[w],E=s.get(c[w]);x===null?m!=Xy&&(h[E]=x,m==tb&&g.push(E)):h[E]=x}nb(h,g,r),o.push(h)}}return o}var rb=typeof queueMicrotask>"u"?e=>Promise.resolve().then(e):queueMicrotask;function sb(e){let t=e[0],
n=t.length,o=Array(n);for(let s=0;s<o.length;s++)o[s]=s;o.sort((s,i)=>t[s]-t[i]);let r=[];for(let s=0;s<e.length;s++){let i=e[s],l=Array(n);for(let c=0;c<n;c++)l[c]=i[o[c]];r.push(l)}return r}function ib(e){
let t=e[0][0],n=t.length;for(let o=1;o<e.length;o++){let r=e[o][0];if(r.length!=n)return!1;if(r!=t){for(let s=0;s<n;s++)if(r[s]!=t[s])return!1}}return!0}function lb(e,t=100){let n=e.length;if(n<=1)return!0;
let o=0,r=n-1;for(;o<=r&&e[o]==null;)o++;for(;r>=o&&e[r]==null;)r--;if(r<=o)return!0;let s=Et(1,Nt((r-o+1)/t));for(let i=e[o],l=o+s;l<=r;l+=s){let c=e[l];if(c!=null){if(c<=i)return!1;i=c}}return!0}var Sp=[
"January","February","March","April","May","June","July","August","September","October","November","December"],Tp=["Sunday","Monday","Tuesday","Wednesday","Thursday","Friday","Saturday"];function Bp(e){
return e.slice(0,3)}var cb=Tp.map(Bp),ab=Sp.map(Bp),fb={MMMM:Sp,MMM:ab,WWWW:Tp,WWW:cb};function ls(e){return(e<10?"0":"")+e}function ub(e){return(e<10?"00":e<100?"0":"")+e}var hb={YYYY:e=>e.getFullYear(),
YY:e=>(e.getFullYear()+"").slice(2),MMMM:(e,t)=>t.MMMM[e.getMonth()],MMM:(e,t)=>t.MMM[e.getMonth()],MM:e=>ls(e.getMonth()+1),M:e=>e.getMonth()+1,DD:e=>ls(e.getDate()),D:e=>e.getDate(),WWWW:(e,t)=>t.WWWW[e.
getDay()],WWW:(e,t)=>t.WWW[e.getDay()],HH:e=>ls(e.getHours()),H:e=>e.getHours(),h:e=>{let t=e.getHours();return t==0?12:t>12?t-12:t},AA:e=>e.getHours()>=12?"PM":"AM",aa:e=>e.getHours()>=12?"pm":"am",a:e=>e.
getHours()>=12?"p":"a",mm:e=>ls(e.getMinutes()),m:e=>e.getMinutes(),ss:e=>ls(e.getSeconds()),s:e=>e.getSeconds(),fff:e=>ub(e.getMilliseconds())};function sa(e,t){t=t||fb;let n=[],o=/\{([a-z]+)\}|[^{]+/gi,
r;for(;r=o.exec(e);)n.push(r[0][0]=="{"?hb[r[1]]:r[0]);return s=>{let i="";for(let l=0;l<n.length;l++)i+=typeof n[l]=="string"?n[l]:n[l](s,t);return i}}var pb=new Intl.DateTimeFormat().resolvedOptions().
timeZone;function db(e,t){let n;return t=="UTC"||t=="Etc/UTC"?n=new Date(+e+e.getTimezoneOffset()*6e4):t==pb?n=e:(n=new Date(e.toLocaleString("en-US",{timeZone:t})),n.setMilliseconds(e.getMilliseconds())),
n}var Ap=e=>e%1==0,Li=[1,2,2.5,5],mb=ps(10,-32,0,Li),Op=ps(10,0,32,Li),gb=Op.filter(Ap),To=mb.concat(Op),ia=`
`,Rp="{YYYY}",Wh=ia+Rp,Mp="{M}/{D}",fs=ia+Mp,Ai=fs+"/{YY}",kp="{aa}",yb="{h}:{mm}",pr=yb+kp,Gh=ia+pr,Yh=":{ss}",me=null;function Lp(e){let t=e*1e3,n=t*60,o=n*60,r=o*24,s=r*30,i=r*365,c=(e==1?ps(10,0,3,
Li).filter(Ap):ps(10,-3,0,Li)).concat([t,t*5,t*10,t*15,t*30,n,n*5,n*10,n*15,n*30,o,o*2,o*3,o*4,o*6,o*8,o*12,r,r*2,r*3,r*4,r*5,r*6,r*7,r*8,r*9,r*10,r*15,s,s*2,s*3,s*4,s*6,i,i*2,i*5,i*10,i*25,i*50,i*100]),
a=[[i,Rp,me,me,me,me,me,me,1],[r*28,"{MMM}",Wh,me,me,me,me,me,1],[r,Mp,Wh,me,me,me,me,me,1],[o,"{h}"+kp,Ai,me,fs,me,me,me,1],[n,pr,Ai,me,fs,me,me,me,1],[t,Yh,Ai+" "+pr,me,fs+" "+pr,me,Gh,me,1],[e,Yh+"\
.{fff}",Ai+" "+pr,me,fs+" "+pr,me,Gh,me,1]];function u(h){return(m,g,w,x,E,R)=>{let v=[],S=E>=i,T=E>=s&&E<i,C=h(w),O=_e(C*e,3),z=Fc(C.getFullYear(),S?0:C.getMonth(),T||S?1:C.getDate()),k=_e(z*e,3);if(T||
S){let N=T?E/s:0,D=S?E/i:0,P=O==k?O:_e(Fc(z.getFullYear()+D,z.getMonth()+N,1)*e,3),j=new Date(Ze(P/e)),H=j.getFullYear(),M=j.getMonth();for(let L=0;P<=x;L++){let U=Fc(H+D*L,M+N*L,1),V=U-h(_e(U*e,3));P=
_e((+U+V)*e,3),P<=x&&v.push(P)}}else{let N=E>=r?r:E,D=Nt(w)-Nt(O),P=k+D+Ii(O-k,N);v.push(P);let j=h(P),H=j.getHours()+j.getMinutes()/n+j.getSeconds()/o,M=E/o,L=m.axes[g]._space,U=R/L;for(;P=_e(P+E,e==
1?0:3),!(P>x);)if(M>1){let V=Nt(_e(H+M,6))%24,X=h(P).getHours()-V;X>1&&(X=-1),P-=X*o,H=(H+M)%24;let se=v[v.length-1];_e((P-se)/E,3)*U>=.7&&v.push(P)}else v.push(P)}return v}}return[c,a,u]}var[bb,wb,xb]=Lp(
1),[_b,vb,Eb]=Lp(.001);ps(2,-53,53,[1]);function Zh(e,t){return e.map(n=>n.map((o,r)=>r==0||r==8||o==null?o:t(r==1||n[8]==0?o:n[1]+o)))}function Qh(e,t){return(n,o,r,s,i)=>{let l=t.find(w=>i>=w[0])||t[t.
length-1],c,a,u,h,m,g;return o.map(w=>{let x=e(w),E=x.getFullYear(),R=x.getMonth(),v=x.getDate(),S=x.getHours(),T=x.getMinutes(),C=x.getSeconds(),O=E!=c&&l[2]||R!=a&&l[3]||v!=u&&l[4]||S!=h&&l[5]||T!=m&&
l[6]||C!=g&&l[7]||l[1];return c=E,a=R,u=v,h=S,m=T,g=C,O(x)})}}function Sb(e,t){let n=sa(t);return(o,r,s,i,l)=>r.map(c=>n(e(c)))}function Fc(e,t,n){return new Date(e,t,n)}function Jh(e,t){return t(e)}var Tb="\
{YYYY}-{MM}-{DD} {h}:{mm}{aa}";function Xh(e,t){return(n,o,r,s)=>s==null?Xc:t(e(o))}function Bb(e,t){let n=e.series[t];return n.width?n.stroke(e,t):n.points.width?n.points.stroke(e,t):null}function Ab(e,t){
return e.series[t].fill(e,t)}var Ob={show:!0,live:!0,isolate:!1,mount:Wy,markers:{show:!0,width:2,stroke:Bb,fill:Ab,dash:"solid"},idx:null,idxs:null,values:[]};function Rb(e,t){let n=e.cursor.points,o=Wt(),
r=n.size(e,t);Ae(o,cs,r),Ae(o,as,r);let s=r/-2;Ae(o,"marginLeft",s),Ae(o,"marginTop",s);let i=n.width(e,t,r);return i&&Ae(o,"borderWidth",i),o}function Mb(e,t){let n=e.series[t].points;return n._fill||
n._stroke}function kb(e,t){let n=e.series[t].points;return n._stroke||n._fill}function Lb(e,t){return e.series[t].points.size}var Uc=[0,0];function Cb(e,t,n){return Uc[0]=t,Uc[1]=n,Uc}function Oi(e,t,n,o=!0){
return r=>{r.button==0&&(!o||r.target==t)&&n(r)}}function $c(e,t,n,o=!0){return r=>{(!o||r.target==t)&&n(r)}}var Pb={show:!0,x:!0,y:!0,lock:!1,move:Cb,points:{one:!1,show:Rb,size:Lb,width:0,stroke:kb,
fill:Mb},bind:{mousedown:Oi,mouseup:Oi,click:Oi,dblclick:Oi,mousemove:$c,mouseleave:$c,mouseenter:$c},drag:{setScale:!0,x:!0,y:!1,dist:0,uni:null,click:(e,t)=>{t.stopPropagation(),t.stopImmediatePropagation()},
_x:!1,_y:!1},focus:{dist:(e,t,n,o,r)=>o-r,prox:-1,bias:0},hover:{skip:[void 0],prox:null,bias:0},left:-10,top:-10,idx:null,dataIdx:null,idxs:null,event:null},Cp={show:!0,stroke:"rgba(0,0,0,0.07)",width:2},
la=qe({},Cp,{filter:wp}),Pp=qe({},la,{size:10}),Ip=qe({},Cp,{show:!1}),ca='12px system-ui, -apple-system, "Segoe UI", Roboto, "Helvetica Neue", Arial, "Noto Sans", sans-serif, "Apple Color Emoji", "Se\
goe UI Emoji", "Segoe UI Symbol", "Noto Color Emoji"',Np="bold "+ca,Hp=1.5,ep={show:!0,scale:"x",stroke:Jc,space:50,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Np,side:2,grid:la,ticks:Pp,
border:Ip,font:ca,lineGap:Hp,rotate:0},Ib="Value",Nb="Time",tp={show:!0,scale:"x",auto:!1,sorted:1,min:xe,max:-xe,idxs:[]};function Hb(e,t,n,o,r){return t.map(s=>s==null?"":oa(s))}function Db(e,t,n,o,r,s,i){
let l=[],c=Kn.get(r)||0;n=i?n:_e(Ii(n,r),c);for(let a=n;a<=o;a=_e(a+r,c))l.push(Object.is(a,-0)?0:a);return l}function Wc(e,t,n,o,r,s,i){let l=[],c=e.scales[e.axes[t].scale].log,a=c==10?En:gp,u=Nt(a(n));
r=mr(c,u),c==10&&(r=To[rn(r,To)]);let h=n,m=r*c;c==10&&(m=To[rn(m,To)]);do l.push(h),h=h+r,c==10&&!Kn.has(h)&&(h=_e(h,Kn.get(r))),h>=m&&(r=h,m=r*c,c==10&&(m=To[rn(m,To)]));while(h<=o);return l}function Fb(e,t,n,o,r,s,i){
let c=e.scales[e.axes[t].scale].asinh,a=o>c?Wc(e,t,Et(c,n),o,r):[c],u=o>=0&&n<=0?[0]:[];return(n<-c?Wc(e,t,Et(c,-o),-n,r):[c]).reverse().map(m=>-m).concat(u,a)}var Dp=/./,Ub=/[12357]/,$b=/[125]/,np=/1/,
Gc=(e,t,n,o)=>e.map((r,s)=>t==4&&r==0||s%o==0&&n.test(r.toExponential()[r<0?1:0])?r:null);function zb(e,t,n,o,r){let s=e.axes[n],i=s.scale,l=e.scales[i],c=e.valToPos,a=s._space,u=c(10,i),h=c(9,i)-u>=a?
Dp:c(7,i)-u>=a?Ub:c(5,i)-u>=a?$b:np;if(h==np){let m=Qe(c(1,i)-u);if(m<a)return Gc(t.slice().reverse(),l.distr,h,Gt(a/m)).reverse()}return Gc(t,l.distr,h,1)}function jb(e,t,n,o,r){let s=e.axes[n],i=s.scale,
l=s._space,c=e.valToPos,a=Qe(c(1,i)-c(2,i));return a<l?Gc(t.slice().reverse(),3,Dp,Gt(l/a)).reverse():t}function Vb(e,t,n,o){return o==null?Xc:t==null?"":oa(t)}var op={show:!0,scale:"y",stroke:Jc,space:30,
gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Np,side:3,grid:la,ticks:Pp,border:Ip,font:ca,lineGap:Hp,rotate:0};function qb(e,t){let n=3+(e||1)*2;return _e(n*t,3)}function Kb(e,t){let{scale:n,
idxs:o}=e.series[0],r=e._data[0],s=e.valToPos(r[o[0]],n,!0),i=e.valToPos(r[o[1]],n,!0),l=Qe(i-s),c=e.series[t],a=l/(c.points.space*he);return o[1]-o[0]<=a}var rp={scale:null,auto:!0,sorted:0,min:xe,max:-xe},
Fp=(e,t,n,o,r)=>r,sp={show:!0,auto:!0,sorted:0,gaps:Fp,alpha:1,facets:[qe({},rp,{scale:"x"}),qe({},rp,{scale:"y"})]},ip={scale:"y",auto:!0,sorted:0,show:!0,spanGaps:!1,gaps:Fp,alpha:1,points:{show:Kb,
filter:null},values:null,min:xe,max:-xe,idxs:[],path:null,clip:null};function Wb(e,t,n,o,r){return n/10}var Up={time:!0,auto:!0,distr:1,log:10,asinh:1,min:null,max:null,dir:1,ori:0},Gb=qe({},Up,{time:!1,
ori:1}),lp={};function $p(e,t){let n=lp[e];return n||(n={key:e,plots:[],sub(o){n.plots.push(o)},unsub(o){n.plots=n.plots.filter(r=>r!=o)},pub(o,r,s,i,l,c,a){for(let u=0;u<n.plots.length;u++)n.plots[u]!=
r&&n.plots[u].pub(o,r,s,i,l,c,a)}},e!=null&&(lp[e]=n)),n}var br=1,Yc=2;function Ro(e,t,n){let o=e.mode,r=e.series[t],s=o==2?e._data[t]:e._data,i=e.scales,l=e.bbox,c=s[0],a=o==2?s[1]:s[t],u=o==2?i[r.facets[0].
scale]:i[e.series[0].scale],h=o==2?i[r.facets[1].scale]:i[r.scale],m=l.left,g=l.top,w=l.width,x=l.height,E=e.valToPosH,R=e.valToPosV;return u.ori==0?n(r,c,a,u,h,E,R,m,g,w,x,Di,xr,Ui,jp,qp):n(r,c,a,u,h,
R,E,g,m,x,w,Fi,_r,ua,Vp,Kp)}function aa(e,t){let n=0,o=0,r=fe(e.bands,ra);for(let s=0;s<r.length;s++){let i=r[s];i.series[0]==t?n=i.dir:i.series[1]==t&&(i.dir==1?o|=1:o|=2)}return[n,o==1?-1:o==2?1:o==
3?2:0]}function Yb(e,t,n,o,r){let s=e.mode,i=e.series[t],l=s==2?i.facets[1].scale:i.scale,c=e.scales[l];return r==-1?c.min:r==1?c.max:c.distr==3?c.dir==1?c.min:c.max:0}function Sn(e,t,n,o,r,s){return Ro(
e,t,(i,l,c,a,u,h,m,g,w,x,E)=>{let R=i.pxRound,v=a.dir*(a.ori==0?1:-1),S=a.ori==0?xr:_r,T,C;v==1?(T=n,C=o):(T=o,C=n);let O=R(h(l[T],a,x,g)),z=R(m(c[T],u,E,w)),k=R(h(l[C],a,x,g)),N=R(m(s==1?u.max:u.min,
u,E,w)),D=new Path2D(r);return S(D,k,N),S(D,O,N),S(D,O,z),D})}function Hi(e,t,n,o,r,s){let i=null;if(e.length>0){i=new Path2D;let l=t==0?Ui:ua,c=n;for(let h=0;h<e.length;h++){let m=e[h];if(m[1]>m[0]){
let g=m[0]-c;g>0&&l(i,c,o,g,o+s),c=m[1]}}let a=n+r-c,u=10;a>0&&l(i,c,o-u/2,a,o+s+u)}return i}function Zb(e,t,n){let o=e[e.length-1];o&&o[0]==t?o[1]=n:e.push([t,n])}function fa(e,t,n,o,r,s,i){let l=[],
c=e.length;for(let a=r==1?n:o;a>=n&&a<=o;a+=r)if(t[a]===null){let h=a,m=a;if(r==1)for(;++a<=o&&t[a]===null;)m=a;else for(;--a>=n&&t[a]===null;)m=a;let g=s(e[h]),w=m==h?g:s(e[m]),x=h-r;g=i<=0&&x>=0&&x<
c?s(e[x]):g;let R=m+r;w=i>=0&&R>=0&&R<c?s(e[R]):w,w>=g&&l.push([g,w])}return l}function cp(e){return e==0?bp:e==1?Ze:t=>So(t,e)}function zp(e){let t=e==0?Di:Fi,n=e==0?(r,s,i,l,c,a)=>{r.arcTo(s,i,l,c,a)}:
(r,s,i,l,c,a)=>{r.arcTo(i,s,c,l,a)},o=e==0?(r,s,i,l,c)=>{r.rect(s,i,l,c)}:(r,s,i,l,c)=>{r.rect(i,s,c,l)};return(r,s,i,l,c,a=0,u=0)=>{a==0&&u==0?o(r,s,i,l,c):(a=sn(a,l/2,c/2),u=sn(u,l/2,c/2),t(r,s+a,i),
n(r,s+l,i,s+l,i+c,a),n(r,s+l,i+c,s,i+c,u),n(r,s,i+c,s,i,u),n(r,s,i,s+l,i,a),r.closePath())}}var Di=(e,t,n)=>{e.moveTo(t,n)},Fi=(e,t,n)=>{e.moveTo(n,t)},xr=(e,t,n)=>{e.lineTo(t,n)},_r=(e,t,n)=>{e.lineTo(
n,t)},Ui=zp(0),ua=zp(1),jp=(e,t,n,o,r,s)=>{e.arc(t,n,o,r,s)},Vp=(e,t,n,o,r,s)=>{e.arc(n,t,o,r,s)},qp=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(t,n,o,r,s,i)},Kp=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(n,t,r,o,i,s)};
function Wp(e){return(t,n,o,r,s)=>Ro(t,n,(i,l,c,a,u,h,m,g,w,x,E)=>{let{pxRound:R,points:v}=i,S,T;a.ori==0?(S=Di,T=jp):(S=Fi,T=Vp);let C=_e(v.width*he,3),O=(v.size-v.width)/2*he,z=_e(O*2,3),k=new Path2D,
N=new Path2D,{left:D,top:P,width:j,height:H}=t.bbox;Ui(N,D-z,P-z,j+z*2,H+z*2);let M=L=>{if(c[L]!=null){let U=R(h(l[L],a,x,g)),V=R(m(c[L],u,E,w));S(k,U+O,V),T(k,U,V,O,0,Ri*2)}};if(s)s.forEach(M);else for(let L=o;L<=
r;L++)M(L);return{stroke:C>0?k:null,fill:k,clip:N,flags:br|Yc}})}function Gp(e){return(t,n,o,r,s,i)=>{o!=r&&(s!=o&&i!=o&&e(t,n,o),s!=r&&i!=r&&e(t,n,r),e(t,n,i))}}var Qb=Gp(xr),Jb=Gp(_r);function Yp(e){
let t=fe(e?.alignGaps,0);return(n,o,r,s)=>Ro(n,o,(i,l,c,a,u,h,m,g,w,x,E)=>{[r,s]=Ci(c,r,s);let R=i.pxRound,v=H=>R(h(H,a,x,g)),S=H=>R(m(H,u,E,w)),T,C;a.ori==0?(T=xr,C=Qb):(T=_r,C=Jb);let O=a.dir*(a.ori==
0?1:-1),z={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:br},k=z.stroke,N=!1;if(s-r>=x*4){let H=G=>n.posToVal(G,a.key,!0),M=null,L=null,U,V,ie,te=v(l[O==1?r:s]),X=v(l[r]),se=v(l[s]),
Q=H(O==1?X+1:se-1);for(let G=O==1?r:s;G>=r&&G<=s;G+=O){let pe=l[G],de=(O==1?pe<Q:pe>Q)?te:v(pe),oe=c[G];de==te?oe!=null?(V=oe,M==null?(T(k,de,S(V)),U=M=L=V):V<M?M=V:V>L&&(L=V)):oe===null&&(N=!0):(M!=null&&
C(k,te,S(M),S(L),S(U),S(V)),oe!=null?(V=oe,T(k,de,S(V)),M=L=U=V):(M=L=null,oe===null&&(N=!0)),te=de,Q=H(te+O))}M!=null&&M!=L&&ie!=te&&C(k,te,S(M),S(L),S(U),S(V))}else for(let H=O==1?r:s;H>=r&&H<=s;H+=
O){let M=c[H];M===null?N=!0:M!=null&&T(k,v(l[H]),S(M))}let[P,j]=aa(n,o);if(i.fill!=null||P!=0){let H=z.fill=new Path2D(k),M=i.fillTo(n,o,i.min,i.max,P),L=S(M),U=v(l[r]),V=v(l[s]);O==-1&&([V,U]=[U,V]),
T(H,V,L),T(H,U,L)}if(!i.spanGaps){let H=[];N&&H.push(...fa(l,c,r,s,O,v,t)),z.gaps=H=i.gaps(n,o,r,s,H),z.clip=Hi(H,a.ori,g,w,x,E)}return j!=0&&(z.band=j==2?[Sn(n,o,r,s,k,-1),Sn(n,o,r,s,k,1)]:Sn(n,o,r,s,
k,j)),z})}function Xb(e){let t=fe(e.align,1),n=fe(e.ascDesc,!1),o=fe(e.alignGaps,0),r=fe(e.extend,!1);return(s,i,l,c)=>Ro(s,i,(a,u,h,m,g,w,x,E,R,v,S)=>{[l,c]=Ci(h,l,c);let T=a.pxRound,{left:C,width:O}=s.
bbox,z=X=>T(w(X,m,v,E)),k=X=>T(x(X,g,S,R)),N=m.ori==0?xr:_r,D={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:br},P=D.stroke,j=m.dir*(m.ori==0?1:-1),H=k(h[j==1?l:c]),M=z(u[j==1?l:c]),
L=M,U=M;r&&t==-1&&(U=C,N(P,U,H)),N(P,M,H);for(let X=j==1?l:c;X>=l&&X<=c;X+=j){let se=h[X];if(se==null)continue;let Q=z(u[X]),G=k(se);t==1?N(P,Q,H):N(P,L,G),N(P,Q,G),H=G,L=Q}let V=L;r&&t==1&&(V=C+O,N(P,
V,H));let[ie,te]=aa(s,i);if(a.fill!=null||ie!=0){let X=D.fill=new Path2D(P),se=a.fillTo(s,i,a.min,a.max,ie),Q=k(se);N(X,V,Q),N(X,U,Q)}if(!a.spanGaps){let X=[];X.push(...fa(u,h,l,c,j,z,o));let se=a.width*
he/2,Q=n||t==1?se:-se,G=n||t==-1?-se:se;X.forEach(pe=>{pe[0]+=Q,pe[1]+=G}),D.gaps=X=a.gaps(s,i,l,c,X),D.clip=Hi(X,m.ori,E,R,v,S)}return te!=0&&(D.band=te==2?[Sn(s,i,l,c,P,-1),Sn(s,i,l,c,P,1)]:Sn(s,i,l,
c,P,te)),D})}function ap(e,t,n,o,r,s,i=xe){if(e.length>1){let l=null;for(let c=0,a=1/0;c<e.length;c++)if(t[c]!==void 0){if(l!=null){let u=Qe(e[c]-e[l]);u<a&&(a=u,i=Qe(n(e[c],o,r,s)-n(e[l],o,r,s)))}l=c}}
return i}function e1(e){e=e||hs;let t=fe(e.size,[.6,xe,1]),n=e.align||0,o=e.gap||0,r=e.radius;r=r==null?[0,0]:typeof r=="number"?[r,0]:r;let s=ce(r),i=1-t[0],l=fe(t[1],xe),c=fe(t[2],1),a=fe(e.disp,hs),
u=fe(e.each,g=>{}),{fill:h,stroke:m}=a;return(g,w,x,E)=>Ro(g,w,(R,v,S,T,C,O,z,k,N,D,P)=>{let j=R.pxRound,H=n,M=o*he,L=l*he,U=c*he,V,ie;T.ori==0?[V,ie]=s(g,w):[ie,V]=s(g,w);let te=T.dir*(T.ori==0?1:-1),
X=T.ori==0?Ui:ua,se=T.ori==0?u:(W,ve,We,Co,Yn,ln,Zn)=>{u(W,ve,We,Yn,Co,Zn,ln)},Q=fe(g.bands,ra).find(W=>W.series[0]==w),G=Q!=null?Q.dir:0,pe=R.fillTo(g,w,R.min,R.max,G),Ue=j(z(pe,C,P,N)),de,oe,Je,Ke=D,
ye=j(R.width*he),ht=!1,gt=null,St=null,Tn=null,Mo=null;h!=null&&(ye==0||m!=null)&&(ht=!0,gt=h.values(g,w,x,E),St=new Map,new Set(gt).forEach(W=>{W!=null&&St.set(W,new Path2D)}),ye>0&&(Tn=m.values(g,w,
x,E),Mo=new Map,new Set(Tn).forEach(W=>{W!=null&&Mo.set(W,new Path2D)})));let{x0:ko,size:Er}=a;if(ko!=null&&Er!=null){H=1,v=ko.values(g,w,x,E),ko.unit==2&&(v=v.map(We=>g.posToVal(k+We*D,T.key,!0)));let W=Er.
values(g,w,x,E);Er.unit==2?oe=W[0]*D:oe=O(W[0],T,D,k)-O(0,T,D,k),Ke=ap(v,S,O,T,D,k,Ke),Je=Ke-oe+M}else Ke=ap(v,S,O,T,D,k,Ke),Je=Ke*i+M,oe=Ke-Je;Je<1&&(Je=0),ye>=oe/2&&(ye=0),Je<5&&(j=bp);let ms=Je>0,Wn=Ke-
Je-(ms?ye:0);oe=j(Kc(Wn,U,L)),de=(H==0?oe/2:H==te?0:oe)-H*te*((H==0?M/2:0)+(ms?ye/2:0));let yt={stroke:null,fill:null,clip:null,band:null,gaps:null,flags:0},Lo=ht?null:new Path2D,yn=null;if(Q!=null)yn=
g.data[Q.series[1]];else{let{y0:W,y1:ve}=a;W!=null&&ve!=null&&(S=ve.values(g,w,x,E),yn=W.values(g,w,x,E))}let Gn=V*oe,ne=ie*oe;for(let W=te==1?x:E;W>=x&&W<=E;W+=te){let ve=S[W];if(ve==null)continue;if(yn!=
null){let Tt=yn[W]??0;if(ve-Tt==0)continue;Ue=z(Tt,C,P,N)}let We=T.distr!=2||a!=null?v[W]:W,Co=O(We,T,D,k),Yn=z(fe(ve,pe),C,P,N),ln=j(Co-de),Zn=j(Et(Yn,Ue)),Ot=j(sn(Yn,Ue)),Dt=Zn-Ot;if(ve!=null){let Tt=ve<
0?ne:Gn,Yt=ve<0?Gn:ne;ht?(ye>0&&Tn[W]!=null&&X(Mo.get(Tn[W]),ln,Ot+Nt(ye/2),oe,Et(0,Dt-ye),Tt,Yt),gt[W]!=null&&X(St.get(gt[W]),ln,Ot+Nt(ye/2),oe,Et(0,Dt-ye),Tt,Yt)):X(Lo,ln,Ot+Nt(ye/2),oe,Et(0,Dt-ye),
Tt,Yt),se(g,w,W,ln-ye/2,Ot,oe+ye,Dt)}}return ye>0?yt.stroke=ht?Mo:Lo:ht||(yt._fill=R.width==0?R._fill:R._stroke??R._fill,yt.width=0),yt.fill=ht?St:Lo,yt})}function t1(e,t){let n=fe(t?.alignGaps,0);return(o,r,s,i)=>Ro(
o,r,(l,c,a,u,h,m,g,w,x,E,R)=>{[s,i]=Ci(a,s,i);let v=l.pxRound,S=V=>v(m(V,u,E,w)),T=V=>v(g(V,h,R,x)),C,O,z;u.ori==0?(C=Di,z=xr,O=qp):(C=Fi,z=_r,O=Kp);let k=u.dir*(u.ori==0?1:-1),N=S(c[k==1?s:i]),D=N,P=[],
j=[];for(let V=k==1?s:i;V>=s&&V<=i;V+=k)if(a[V]!=null){let te=c[V],X=S(te);P.push(D=X),j.push(T(a[V]))}let H={stroke:e(P,j,C,z,O,v),fill:null,clip:null,band:null,gaps:null,flags:br},M=H.stroke,[L,U]=aa(
o,r);if(l.fill!=null||L!=0){let V=H.fill=new Path2D(M),ie=l.fillTo(o,r,l.min,l.max,L),te=T(ie);z(V,D,te),z(V,N,te)}if(!l.spanGaps){let V=[];V.push(...fa(c,a,s,i,k,S,n)),H.gaps=V=l.gaps(o,r,s,i,V),H.clip=
Hi(V,u.ori,w,x,E,R)}return U!=0&&(H.band=U==2?[Sn(o,r,s,i,M,-1),Sn(o,r,s,i,M,1)]:Sn(o,r,s,i,M,U)),H})}function n1(e){return t1(o1,e)}function o1(e,t,n,o,r,s){let i=e.length;if(i<2)return null;let l=new Path2D;
if(n(l,e[0],t[0]),i==2)o(l,e[1],t[1]);else{let c=Array(i),a=Array(i-1),u=Array(i-1),h=Array(i-1);for(let m=0;m<i-1;m++)u[m]=t[m+1]-t[m],h[m]=e[m+1]-e[m],a[m]=u[m]/h[m];c[0]=a[0];for(let m=1;m<i-1;m++)
a[m]===0||a[m-1]===0||a[m-1]>0!=a[m]>0?c[m]=0:(c[m]=3*(h[m-1]+h[m])/((2*h[m]+h[m-1])/a[m-1]+(h[m]+2*h[m-1])/a[m]),isFinite(c[m])||(c[m]=0));c[i-1]=a[i-2];for(let m=0;m<i-1;m++)r(l,e[m]+h[m]/3,t[m]+c[m]*
h[m]/3,e[m+1]-h[m]/3,t[m+1]-c[m+1]*h[m]/3,e[m+1],t[m+1])}return l}var Zc=new Set;function fp(){for(let e of Zc)e.syncRect(!0)}wr&&(Ao(Hy,dr,fp),Ao(Dy,dr,fp,!0),Ao(Mi,dr,()=>{ut.pxRatio=he}));var r1=Yp(),
s1=Wp();function up(e,t,n,o){return(o?[e[0],e[1]].concat(e.slice(2)):[e[0]].concat(e.slice(1))).map((s,i)=>Qc(s,i,t,n))}function i1(e,t){return e.map((n,o)=>o==0?{}:qe({},t,n))}function Qc(e,t,n,o){return qe(
{},t==0?n:o,e)}function Zp(e,t,n){return t==null?gr:[t,n]}var l1=Zp;function c1(e,t,n){return t==null?gr:ki(t,n,na,!0)}function Qp(e,t,n,o){return t==null?gr:Pi(t,n,e.scales[o].log,!1)}var a1=Qp;function Jp(e,t,n,o){
return t==null?gr:ta(t,n,e.scales[o].log,!1)}var f1=Jp;function u1(e,t,n,o,r){let s=Et(jh(e),jh(t)),i=t-e,l=rn(r/o*i,n);do{let c=n[l],a=o*c/i;if(a>=r&&s+(c<5?Kn.get(c):0)<=17)return[c,a]}while(++l<n.length);
return[0,0]}function hp(e){let t,n;return e=e.replace(/(\d+)px/,(o,r)=>(t=Ze((n=+r)*he))+"px"),[e,t,n]}function h1(e){e.show&&[e.font,e.labelFont].forEach(t=>{let n=_e(t[2]*he,1);t[0]=t[0].replace(/[0-9.]+px/,
n+"px"),t[1]=n})}function ut(e,t,n){let o={mode:fe(e.mode,1)},r=o.mode;function s(f,d,y,b){let _=d.valToPct(f);return b+y*(d.dir==-1?1-_:_)}function i(f,d,y,b){let _=d.valToPct(f);return b+y*(d.dir==-1?
_:1-_)}function l(f,d,y,b){return d.ori==0?s(f,d,y,b):i(f,d,y,b)}o.valToPosH=s,o.valToPosV=i;let c=!1;o.status=0;let a=o.root=Wt(wy);if(e.id!=null&&(a.id=e.id),It(a,e.class),e.title){let f=Wt(vy,a);f.
textContent=e.title}let u=on("canvas"),h=o.ctx=u.getContext("2d"),m=Wt(Ey,a);Ao("click",m,f=>{f.target===w&&(Ee!=Vo||Oe!=qo)&&at.click(o,f)},!0);let g=o.under=Wt(Sy,m);m.appendChild(u);let w=o.over=Wt(
Ty,m);e=yr(e);let x=+fe(e.pxAlign,1),E=cp(x);(e.plugins||[]).forEach(f=>{f.opts&&(e=f.opts(o,e)||e)});let R=e.ms||.001,v=o.series=r==1?up(e.series||[],tp,ip,!1):i1(e.series||[null],sp),S=o.axes=up(e.axes||
[],ep,op,!0),T=o.scales={},C=o.bands=e.bands||[];C.forEach(f=>{f.fill=ce(f.fill||null),f.dir=fe(f.dir,-1)});let O=r==2?v[1].facets[0].scale:v[0].scale,z={axes:Ld,series:Ad},k=(e.drawOrder||["axes","se\
ries"]).map(f=>z[f]);function N(f){let d=f.distr==3?y=>En(y>0?y:f.clamp(o,y,f.min,f.max,f.key)):f.distr==4?y=>Dc(y,f.asinh):f.distr==100?y=>f.fwd(y):y=>y;return y=>{let b=d(y),{_min:_,_max:A}=f,I=A-_;
return(b-_)/I}}function D(f){let d=T[f];if(d==null){let y=(e.scales||hs)[f]||hs;if(y.from!=null){D(y.from);let b=qe({},T[y.from],y,{key:f});b.valToPct=N(b),T[f]=b}else{d=T[f]=qe({},f==O?Up:Gb,y),d.key=
f;let b=d.time,_=d.range,A=qn(_);if((f!=O||r==2&&!b)&&(A&&(_[0]==null||_[1]==null)&&(_={min:_[0]==null?Uh:{mode:1,hard:_[0],soft:_[0]},max:_[1]==null?Uh:{mode:1,hard:_[1],soft:_[1]}},A=!1),!A&&Ni(_))){
let I=_;_=(F,$,q)=>$==null?gr:ki($,q,I)}d.range=ce(_||(b?l1:f==O?d.distr==3?a1:d.distr==4?f1:Zp:d.distr==3?Qp:d.distr==4?Jp:c1)),d.auto=ce(A?!1:d.auto),d.clamp=ce(d.clamp||Wb),d._min=d._max=null,d.valToPct=
N(d)}}}D("x"),D("y"),r==1&&v.forEach(f=>{D(f.scale)}),S.forEach(f=>{D(f.scale)});for(let f in e.scales)D(f);let P=T[O],j=P.distr,H,M;P.ori==0?(It(a,xy),H=s,M=i):(It(a,_y),H=i,M=s);let L={};for(let f in T){
let d=T[f];(d.min!=null||d.max!=null)&&(L[f]={min:d.min,max:d.max},d.min=d.max=null)}let U=e.tzDate||(f=>new Date(Ze(f/R))),V=e.fmtDate||sa,ie=R==1?xb(U):Eb(U),te=Qh(U,Zh(R==1?wb:vb,V)),X=Xh(U,Jh(Tb,V)),
se=[],Q=o.legend=qe({},Ob,e.legend),G=o.cursor=qe({},Pb,{drag:{y:r==2}},e.cursor),pe=Q.show,Ue=G.show,de=Q.markers;Q.idxs=se,de.width=ce(de.width),de.dash=ce(de.dash),de.stroke=ce(de.stroke),de.fill=ce(
de.fill);let oe,Je,Ke,ye=[],ht=[],gt,St=!1,Tn={};if(Q.live){let f=v[1]?v[1].values:null;St=f!=null,gt=St?f(o,1,0):{_:0};for(let d in gt)Tn[d]=Xc}if(pe)if(oe=on("table",ky,a),Ke=on("tbody",null,oe),Q.mount(
o,oe),St){Je=on("thead",null,oe,Ke);let f=on("tr",null,Je);on("th",null,f);for(var Mo in gt)on("th",Ah,f).textContent=Mo}else It(oe,Cy),Q.live&&It(oe,Ly);let ko={show:!0},Er={show:!1};function ms(f,d){
if(d==0&&(St||!Q.live||r==2))return gr;let y=[],b=on("tr",Py,Ke,Ke.childNodes[d]);It(b,f.class),f.show||It(b,Bo);let _=on("th",null,b);if(de.show){let F=Wt(Iy,_);if(d>0){let $=de.width(o,d);$&&(F.style.
border=$+"px "+de.dash(o,d)+" "+de.stroke(o,d)),F.style.background=de.fill(o,d)}}let A=Wt(Ah,_);f.label instanceof HTMLElement?A.appendChild(f.label):A.textContent=f.label,d>0&&(de.show||(A.style.color=
f.width>0?de.stroke(o,d):de.fill(o,d)),yt("click",_,F=>{if(G._lock)return;Jn(F);let $=v.indexOf(f);if((F.ctrlKey||F.metaKey)!=Q.isolate){let q=v.some((K,Y)=>Y>0&&Y!=$&&K.show);v.forEach((K,Y)=>{Y>0&&an(
Y,q?Y==$?ko:Er:ko,!0,$e.setSeries)})}else an($,{show:!f.show},!0,$e.setSeries)},!1),Io&&yt(kh,_,F=>{G._lock||(Jn(F),an(v.indexOf(f),Wo,!0,$e.setSeries))},!1));for(var I in gt){let F=on("td",Ny,b);F.textContent=
"--",y.push(F)}return[b,y]}let Wn=new Map;function yt(f,d,y,b=!0){let _=Wn.get(d)||{},A=G.bind[f](o,d,y,b);A&&(Ao(f,d,_[f]=A),Wn.set(d,_))}function Lo(f,d,y){let b=Wn.get(d)||{};for(let _ in b)(f==null||
_==f)&&(qc(_,d,b[_]),delete b[_]);f==null&&Wn.delete(d)}let yn=0,Gn=0,ne=0,W=0,ve=0,We=0,Co=ve,Yn=We,ln=ne,Zn=W,Ot=0,Dt=0,Tt=0,Yt=0;o.bbox={};let zi=!1,gs=!1,Po=!1,Qn=!1,ys=!1,Ft=!1;function ji(f,d,y){
(y||f!=o.width||d!=o.height)&&da(f,d),Uo(!1),Po=!0,gs=!0,$o()}function da(f,d){o.width=yn=ne=f,o.height=Gn=W=d,ve=We=0,xd(),_d();let y=o.bbox;Ot=y.left=So(ve*he,.5),Dt=y.top=So(We*he,.5),Tt=y.width=So(
ne*he,.5),Yt=y.height=So(W*he,.5)}let yd=3;function bd(){let f=!1,d=0;for(;!f;){d++;let y=Md(d),b=kd(d);f=d==yd||y&&b,f||(da(o.width,o.height),gs=!0)}}function wd({width:f,height:d}){ji(f,d)}o.setSize=
wd;function xd(){let f=!1,d=!1,y=!1,b=!1;S.forEach((_,A)=>{if(_.show&&_._show){let{side:I,_size:F}=_,$=I%2,q=_.label!=null?_.labelSize:0,K=F+q;K>0&&($?(ne-=K,I==3?(ve+=K,b=!0):y=!0):(W-=K,I==0?(We+=K,
f=!0):d=!0))}}),Xn[0]=f,Xn[1]=y,Xn[2]=d,Xn[3]=b,ne-=Bn[1]+Bn[3],ve+=Bn[3],W-=Bn[2]+Bn[0],We+=Bn[0]}function _d(){let f=ve+ne,d=We+W,y=ve,b=We;function _(A,I){switch(A){case 1:return f+=I,f-I;case 2:return d+=
I,d-I;case 3:return y-=I,y+I;case 0:return b-=I,b+I}}S.forEach((A,I)=>{if(A.show&&A._show){let F=A.side;A._pos=_(F,A._size),A.label!=null&&(A._lpos=_(F,A.labelSize))}})}if(G.dataIdx==null){let f=G.hover,
d=f.skip=new Set(f.skip??[]);d.add(void 0);let y=f.prox=ce(f.prox),b=f.bias??=0;G.dataIdx=(_,A,I,F)=>{if(A==0)return I;let $=I,q=y(_,A,I,F)??xe,K=q>=0&&q<xe,Y=P.ori==0?ne:W,ee=G.left,ue=t[0],ae=t[A];if(d.
has(ae[I])){$=null;let le=null,J=null,Z;if(b==0||b==-1)for(Z=I;le==null&&Z-- >0;)d.has(ae[Z])||(le=Z);if(b==0||b==1)for(Z=I;J==null&&Z++<ae.length;)d.has(ae[Z])||(J=Z);if(le!=null||J!=null)if(K){let Te=le==
null?-1/0:H(ue[le],P,Y,0),Pe=J==null?1/0:H(ue[J],P,Y,0),rt=ee-Te,be=Pe-ee;rt<=be?rt<=q&&($=le):be<=q&&($=J)}else $=J==null?le:le==null?J:I-le<=J-I?le:J}else K&&Qe(ee-H(ue[I],P,Y,0))>q&&($=null);return $}}
let Jn=f=>{G.event=f};G.idxs=se,G._lock=!1;let pt=G.points;pt.show=ce(pt.show),pt.size=ce(pt.size),pt.stroke=ce(pt.stroke),pt.width=ce(pt.width),pt.fill=ce(pt.fill);let cn=o.focus=qe({},e.focus||{alpha:.3},
G.focus),Io=cn.prox>=0,No=Io&&pt.one,Ut=[],Ho=[],Do=[];function ma(f,d){let y=pt.show(o,d);if(y instanceof HTMLElement)return It(y,My),It(y,f.class),gn(y,-10,-10,ne,W),w.insertBefore(y,Ut[d]),y}function ga(f,d){
if(r==1||d>0){let y=r==1&&T[f.scale].time,b=f.value;f.value=y?Kh(b)?Xh(U,Jh(b,V)):b||X:b||Vb,f.label=f.label||(y?Nb:Ib)}if(No||d>0){f.width=f.width==null?1:f.width,f.paths=f.paths||r1||Gy,f.fillTo=ce(
f.fillTo||Yb),f.pxAlign=+fe(f.pxAlign,x),f.pxRound=cp(f.pxAlign),f.stroke=ce(f.stroke||null),f.fill=ce(f.fill||null),f._stroke=f._fill=f._paths=f._focus=null;let y=qb(Et(1,f.width),1),b=f.points=qe({},
{size:y,width:Et(1,y*.2),stroke:f.stroke,space:y*2,paths:s1,_stroke:null,_fill:null},f.points);b.show=ce(b.show),b.filter=ce(b.filter),b.fill=ce(b.fill),b.stroke=ce(b.stroke),b.paths=ce(b.paths),b.pxAlign=
f.pxAlign}if(pe){let y=ms(f,d);ye.splice(d,0,y[0]),ht.splice(d,0,y[1]),Q.values.push(null)}if(Ue){se.splice(d,0,null);let y=null;No?d==0&&(y=ma(f,d)):d>0&&(y=ma(f,d)),Ut.splice(d,0,y),Ho.splice(d,0,0),
Do.splice(d,0,0)}ot("addSeries",d)}function vd(f,d){d=d??v.length,f=r==1?Qc(f,d,tp,ip):Qc(f,d,{},sp),v.splice(d,0,f),ga(v[d],d)}o.addSeries=vd;function Ed(f){if(v.splice(f,1),pe){Q.values.splice(f,1),
ht.splice(f,1);let d=ye.splice(f,1)[0];Lo(null,d.firstChild),d.remove()}Ue&&(se.splice(f,1),Ut.splice(f,1)[0].remove(),Ho.splice(f,1),Do.splice(f,1)),ot("delSeries",f)}o.delSeries=Ed;let Xn=[!1,!1,!1,
!1];function Sd(f,d){if(f._show=f.show,f.show){let y=f.side%2,b=T[f.scale];b==null&&(f.scale=y?v[1].scale:O,b=T[f.scale]);let _=b.time;f.size=ce(f.size),f.space=ce(f.space),f.rotate=ce(f.rotate),qn(f.
incrs)&&f.incrs.forEach(I=>{!Kn.has(I)&&Kn.set(I,_p(I))}),f.incrs=ce(f.incrs||(b.distr==2?gb:_?R==1?bb:_b:To)),f.splits=ce(f.splits||(_&&b.distr==1?ie:b.distr==3?Wc:b.distr==4?Fb:Db)),f.stroke=ce(f.stroke),
f.grid.stroke=ce(f.grid.stroke),f.ticks.stroke=ce(f.ticks.stroke),f.border.stroke=ce(f.border.stroke);let A=f.values;f.values=qn(A)&&!qn(A[0])?ce(A):_?qn(A)?Qh(U,Zh(A,V)):Kh(A)?Sb(U,A):A||te:A||Hb,f.filter=
ce(f.filter||(b.distr>=3&&b.log==10?zb:b.distr==3&&b.log==2?jb:wp)),f.font=hp(f.font),f.labelFont=hp(f.labelFont),f._size=f.size(o,null,d,0),f._space=f._rotate=f._incrs=f._found=f._splits=f._values=null,
f._size>0&&(Xn[d]=!0,f._el=Wt(By,m))}}function Sr(f,d,y,b){let[_,A,I,F]=y,$=d%2,q=0;return $==0&&(F||A)&&(q=d==0&&!_||d==2&&!I?Ze(ep.size/3):0),$==1&&(_||I)&&(q=d==1&&!A||d==3&&!F?Ze(op.size/2):0),q}let ya=o.
padding=(e.padding||[Sr,Sr,Sr,Sr]).map(f=>ce(fe(f,Sr))),Bn=o._padding=ya.map((f,d)=>f(o,d,Xn,0)),ct,Xe=null,et=null,bs=r==1?v[0].idxs:null,Zt=null,Tr=!1;function ba(f,d){if(t=f??[],o.data=o._data=t,r==
2){ct=0;for(let y=1;y<v.length;y++)ct+=t[y][0].length}else{t.length==0&&(o.data=o._data=t=[[]]),Zt=t[0],ct=Zt.length;let y=t;if(j==2){y=t.slice();let b=y[0]=Array(ct);for(let _=0;_<ct;_++)b[_]=_}o._data=
t=y}if(Uo(!0),ot("setData"),j==2&&(Po=!0),d!==!1){let y=P;y.auto(o,Tr)?Vi():On(O,y.min,y.max),Qn=Qn||G.left>=0,Ft=!0,$o()}}o.setData=ba;function Vi(){Tr=!0;let f,d;r==1&&(ct>0?(Xe=bs[0]=0,et=bs[1]=ct-
1,f=t[0][Xe],d=t[0][et],j==2?(f=Xe,d=et):f==d&&(j==3?[f,d]=Pi(f,f,P.log,!1):j==4?[f,d]=ta(f,f,P.log,!1):P.time?d=f+Ze(86400/R):[f,d]=ki(f,d,na,!0))):(Xe=bs[0]=f=null,et=bs[1]=d=null)),On(O,f,d)}let ws,
Fo,qi,Ki,Wi,Gi,Yi,Zi,Qi,Bt;function wa(f,d,y,b,_,A){f??=Rh,y??=ra,b??="butt",_??=Rh,A??="round",f!=ws&&(h.strokeStyle=ws=f),_!=Fo&&(h.fillStyle=Fo=_),d!=qi&&(h.lineWidth=qi=d),A!=Wi&&(h.lineJoin=Wi=A),
b!=Gi&&(h.lineCap=Gi=b),y!=Ki&&h.setLineDash(Ki=y)}function xa(f,d,y,b){d!=Fo&&(h.fillStyle=Fo=d),f!=Yi&&(h.font=Yi=f),y!=Zi&&(h.textAlign=Zi=y),b!=Qi&&(h.textBaseline=Qi=b)}function Ji(f,d,y,b,_=0){if(b.
length>0&&f.auto(o,Tr)&&(d==null||d.min==null)){let A=fe(Xe,0),I=fe(et,b.length-1),F=y.min==null?zy(b,A,I,_,f.distr==3):[y.min,y.max];f.min=sn(f.min,y.min=F[0]),f.max=Et(f.max,y.max=F[1])}}let _a={min:null,
max:null};function Td(){for(let b in T){let _=T[b];L[b]==null&&(_.min==null||L[O]!=null&&_.auto(o,Tr))&&(L[b]=_a)}for(let b in T){let _=T[b];L[b]==null&&_.from!=null&&L[_.from]!=null&&(L[b]=_a)}L[O]!=
null&&Uo(!0);let f={};for(let b in L){let _=L[b];if(_!=null){let A=f[b]=yr(T[b],Qy);if(_.min!=null)qe(A,_);else if(b!=O||r==2)if(ct==0&&A.from==null){let I=A.range(o,null,null,b);A.min=I[0],A.max=I[1]}else
A.min=xe,A.max=-xe}}if(ct>0){v.forEach((b,_)=>{if(r==1){let A=b.scale,I=L[A];if(I==null)return;let F=f[A];if(_==0){let $=F.range(o,F.min,F.max,A);F.min=$[0],F.max=$[1],Xe=rn(F.min,t[0]),et=rn(F.max,t[0]),
et-Xe>1&&(t[0][Xe]<F.min&&Xe++,t[0][et]>F.max&&et--),b.min=Zt[Xe],b.max=Zt[et]}else b.show&&b.auto&&Ji(F,I,b,t[_],b.sorted);b.idxs[0]=Xe,b.idxs[1]=et}else if(_>0&&b.show&&b.auto){let[A,I]=b.facets,F=A.
scale,$=I.scale,[q,K]=t[_],Y=f[F],ee=f[$];Y!=null&&Ji(Y,L[F],A,q,A.sorted),ee!=null&&Ji(ee,L[$],I,K,I.sorted),b.min=I.min,b.max=I.max}});for(let b in f){let _=f[b],A=L[b];if(_.from==null&&(A==null||A.
min==null)){let I=_.range(o,_.min==xe?null:_.min,_.max==-xe?null:_.max,b);_.min=I[0],_.max=I[1]}}}for(let b in f){let _=f[b];if(_.from!=null){let A=f[_.from];if(A.min==null)_.min=_.max=null;else{let I=_.
range(o,A.min,A.max,b);_.min=I[0],_.max=I[1]}}}let d={},y=!1;for(let b in f){let _=f[b],A=T[b];if(A.min!=_.min||A.max!=_.max){A.min=_.min,A.max=_.max;let I=A.distr;A._min=I==3?En(A.min):I==4?Dc(A.min,
A.asinh):I==100?A.fwd(A.min):A.min,A._max=I==3?En(A.max):I==4?Dc(A.max,A.asinh):I==100?A.fwd(A.max):A.max,d[b]=y=!0}}if(y){v.forEach((b,_)=>{r==2?_>0&&d.y&&(b._paths=null):d[b.scale]&&(b._paths=null)});
for(let b in d)Po=!0,ot("setScale",b);Ue&&G.left>=0&&(Qn=Ft=!0)}for(let b in L)L[b]=null}function Bd(f){let d=Kc(Xe-1,0,ct-1),y=Kc(et+1,0,ct-1);for(;f[d]==null&&d>0;)d--;for(;f[y]==null&&y<ct-1;)y++;return[
d,y]}function Ad(){if(ct>0){let f=v.some(d=>d._focus)&&Bt!=cn.alpha;f&&(h.globalAlpha=Bt=cn.alpha),v.forEach((d,y)=>{if(y>0&&d.show&&(va(y,!1),va(y,!0),d._paths==null)){let b=Bt;Bt!=d.alpha&&(h.globalAlpha=
Bt=d.alpha);let _=r==2?[0,t[y][0].length-1]:Bd(t[y]);d._paths=d.paths(o,y,_[0],_[1]),Bt!=b&&(h.globalAlpha=Bt=b)}}),v.forEach((d,y)=>{if(y>0&&d.show){let b=Bt;Bt!=d.alpha&&(h.globalAlpha=Bt=d.alpha),d.
_paths!=null&&Ea(y,!1);{let _=d._paths!=null?d._paths.gaps:null,A=d.points.show(o,y,Xe,et,_),I=d.points.filter(o,y,A,_);(A||I)&&(d.points._paths=d.points.paths(o,y,Xe,et,I),Ea(y,!0))}Bt!=b&&(h.globalAlpha=
Bt=b),ot("drawSeries",y)}}),f&&(h.globalAlpha=Bt=1)}}function va(f,d){let y=d?v[f].points:v[f];y._stroke=y.stroke(o,f),y._fill=y.fill(o,f)}function Ea(f,d){let y=d?v[f].points:v[f],{stroke:b,fill:_,clip:A,
flags:I,_stroke:F=y._stroke,_fill:$=y._fill,_width:q=y.width}=y._paths;q=_e(q*he,3);let K=null,Y=q%2/2;d&&$==null&&($=q>0?"#fff":F);let ee=y.pxAlign==1&&Y>0;if(ee&&h.translate(Y,Y),!d){let ue=Ot-q/2,ae=Dt-
q/2,le=Tt+q,J=Yt+q;K=new Path2D,K.rect(ue,ae,le,J)}d?Xi(F,q,y.dash,y.cap,$,b,_,I,A):Od(f,F,q,y.dash,y.cap,$,b,_,I,K,A),ee&&h.translate(-Y,-Y)}function Od(f,d,y,b,_,A,I,F,$,q,K){let Y=!1;$!=0&&C.forEach(
(ee,ue)=>{if(ee.series[0]==f){let ae=v[ee.series[1]],le=t[ee.series[1]],J=(ae._paths||hs).band;qn(J)&&(J=ee.dir==1?J[0]:J[1]);let Z,Te=null;ae.show&&J&&Vy(le,Xe,et)?(Te=ee.fill(o,ue)||A,Z=ae._paths.clip):
J=null,Xi(d,y,b,_,Te,I,F,$,q,K,Z,J),Y=!0}}),Y||Xi(d,y,b,_,A,I,F,$,q,K)}let Sa=br|Yc;function Xi(f,d,y,b,_,A,I,F,$,q,K,Y){wa(f,d,y,b,_),($||q||Y)&&(h.save(),$&&h.clip($),q&&h.clip(q)),Y?(F&Sa)==Sa?(h.clip(
Y),K&&h.clip(K),_s(_,I),xs(f,A,d)):F&Yc?(_s(_,I),h.clip(Y),xs(f,A,d)):F&br&&(h.save(),h.clip(Y),K&&h.clip(K),_s(_,I),h.restore(),xs(f,A,d)):(_s(_,I),xs(f,A,d)),($||q||Y)&&h.restore()}function xs(f,d,y){
y>0&&(d instanceof Map?d.forEach((b,_)=>{h.strokeStyle=ws=_,h.stroke(b)}):d!=null&&f&&h.stroke(d))}function _s(f,d){d instanceof Map?d.forEach((y,b)=>{h.fillStyle=Fo=b,h.fill(y)}):d!=null&&f&&h.fill(d)}
function Rd(f,d,y,b){let _=S[f],A;if(b<=0)A=[0,0];else{let I=_._space=_.space(o,f,d,y,b),F=_._incrs=_.incrs(o,f,d,y,b,I);A=u1(d,y,F,b,I)}return _._found=A}function el(f,d,y,b,_,A,I,F,$,q){let K=I%2/2;
x==1&&h.translate(K,K),wa(F,I,$,q,F),h.beginPath();let Y,ee,ue,ae,le=_+(b==0||b==3?-A:A);y==0?(ee=_,ae=le):(Y=_,ue=le);for(let J=0;J<f.length;J++)d[J]!=null&&(y==0?Y=ue=f[J]:ee=ae=f[J],h.moveTo(Y,ee),
h.lineTo(ue,ae));h.stroke(),x==1&&h.translate(-K,-K)}function Md(f){let d=!0;return S.forEach((y,b)=>{if(!y.show)return;let _=T[y.scale];if(_.min==null){y._show&&(d=!1,y._show=!1,Uo(!1));return}else y.
_show||(d=!1,y._show=!0,Uo(!1));let A=y.side,I=A%2,{min:F,max:$}=_,[q,K]=Rd(b,F,$,I==0?ne:W);if(K==0)return;let Y=_.distr==2,ee=y._splits=y.splits(o,b,F,$,q,K,Y),ue=_.distr==2?ee.map(Z=>Zt[Z]):ee,ae=_.
distr==2?Zt[ee[1]]-Zt[ee[0]]:q,le=y._values=y.values(o,y.filter(o,ue,b,K,ae),b,K,ae);y._rotate=A==2?y.rotate(o,le,b,K):0;let J=y._size;y._size=Gt(y.size(o,le,b,f)),J!=null&&y._size!=J&&(d=!1)}),d}function kd(f){
let d=!0;return ya.forEach((y,b)=>{let _=y(o,b,Xn,f);_!=Bn[b]&&(d=!1),Bn[b]=_}),d}function Ld(){for(let f=0;f<S.length;f++){let d=S[f];if(!d.show||!d._show)continue;let y=d.side,b=y%2,_,A,I=d.stroke(o,
f),F=y==0||y==3?-1:1,[$,q]=d._found;if(d.label!=null){let wt=d.labelGap*F,kt=Ze((d._lpos+wt)*he);xa(d.labelFont[0],I,"center",y==2?"top":Oh),h.save(),b==1?(_=A=0,h.translate(kt,Ze(Dt+Yt/2)),h.rotate((y==
3?-Ri:Ri)/2)):(_=Ze(Ot+Tt/2),A=kt);let no=yp(d.label)?d.label(o,f,$,q):d.label;h.fillText(no,_,A),h.restore()}if(q==0)continue;let K=T[d.scale],Y=b==0?Tt:Yt,ee=b==0?Ot:Dt,ue=d._splits,ae=K.distr==2?ue.
map(wt=>Zt[wt]):ue,le=K.distr==2?Zt[ue[1]]-Zt[ue[0]]:$,J=d.ticks,Z=d.border,Te=J.show?J.size:0,Pe=Ze(Te*he),rt=Ze((d.alignTo==2?d._size-Te-d.gap:d.gap)*he),be=d._rotate*-Ri/180,Ie=E(d._pos*he),Rt=(Pe+
rt)*F,bt=Ie+Rt;A=b==0?bt:0,_=b==1?bt:0;let $t=d.font[0],Qt=d.align==1?hr:d.align==2?Ic:be>0?hr:be<0?Ic:b==0?"center":y==3?Ic:hr,un=be||b==1?"middle":y==2?"top":Oh;xa($t,I,Qt,un);let Mt=d.font[1]*d.lineGap,
zt=ue.map(wt=>E(l(wt,K,Y,ee))),Jt=d._values;for(let wt=0;wt<Jt.length;wt++){let kt=Jt[wt];if(kt!=null){b==0?_=zt[wt]:A=zt[wt],kt=""+kt;let no=kt.indexOf(`
`)==-1?[kt]:kt.split(/\n/gm);for(let xt=0;xt<no.length;xt++){let ja=no[xt];be?(h.save(),h.translate(_,A+xt*Mt),h.rotate(be),h.fillText(ja,0,0),h.restore()):h.fillText(ja,_,A+xt*Mt)}}}J.show&&el(zt,J.filter(
o,ae,f,q,le),b,y,Ie,Pe,_e(J.width*he,3),J.stroke(o,f),J.dash,J.cap);let hn=d.grid;hn.show&&el(zt,hn.filter(o,ae,f,q,le),b,b==0?2:1,b==0?Dt:Ot,b==0?Yt:Tt,_e(hn.width*he,3),hn.stroke(o,f),hn.dash,hn.cap),
Z.show&&el([Ie],[1],b==0?1:0,b==0?1:2,b==1?Dt:Ot,b==1?Yt:Tt,_e(Z.width*he,3),Z.stroke(o,f),Z.dash,Z.cap)}ot("drawAxes")}function Uo(f){v.forEach((d,y)=>{y>0&&(d._paths=null,f&&(r==1?(d.min=null,d.max=
null):d.facets.forEach(b=>{b.min=null,b.max=null})))})}let vs=!1,tl=!1,Br=[];function Cd(){tl=!1;for(let f=0;f<Br.length;f++)ot(...Br[f]);Br.length=0}function $o(){vs||(rb(Ta),vs=!0)}function Pd(f,d=!1){
vs=!0,tl=d,f(o),Ta(),d&&Br.length>0&&queueMicrotask(Cd)}o.batch=Pd;function Ta(){if(zi&&(Td(),zi=!1),Po&&(bd(),Po=!1),gs){if(Ae(g,hr,ve),Ae(g,"top",We),Ae(g,cs,ne),Ae(g,as,W),Ae(w,hr,ve),Ae(w,"top",We),
Ae(w,cs,ne),Ae(w,as,W),Ae(m,cs,yn),Ae(m,as,Gn),u.width=Ze(yn*he),u.height=Ze(Gn*he),S.forEach(({_el:f,_show:d,_size:y,_pos:b,side:_})=>{if(f!=null)if(d){let A=_===3||_===0?y:0,I=_%2==1;Ae(f,I?"left":"\
top",b-A),Ae(f,I?"width":"height",y),Ae(f,I?"top":"left",I?We:ve),Ae(f,I?"height":"width",I?W:ne),Vc(f,Bo)}else It(f,Bo)}),ws=Fo=qi=Wi=Gi=Yi=Zi=Qi=Ki=null,Bt=1,Rr(!0),ve!=Co||We!=Yn||ne!=ln||W!=Zn){Uo(
!1);let f=ne/ln,d=W/Zn;if(Ue&&!Qn&&G.left>=0){G.left*=f,G.top*=d,zo&&gn(zo,Ze(G.left),0,ne,W),jo&&gn(jo,0,Ze(G.top),ne,W);for(let y=0;y<Ut.length;y++){let b=Ut[y];b!=null&&(Ho[y]*=f,Do[y]*=d,gn(b,Gt(Ho[y]),
Gt(Do[y]),ne,W))}}if(Se.show&&!ys&&Se.left>=0&&Se.width>0){Se.left*=f,Se.width*=f,Se.top*=d,Se.height*=d;for(let y in ll)Ae(Ko,y,Se[y])}Co=ve,Yn=We,ln=ne,Zn=W}ot("setSize"),gs=!1}yn>0&&Gn>0&&(h.clearRect(
0,0,u.width,u.height),ot("drawClear"),k.forEach(f=>f()),ot("draw")),Se.show&&ys&&(Es(Se),ys=!1),Ue&&Qn&&(to(null,!0,!1),Qn=!1),Q.show&&Q.live&&Ft&&(sl(),Ft=!1),c||(c=!0,o.status=1,ot("ready")),Tr=!1,vs=
!1}o.redraw=(f,d)=>{Po=d||!1,f!==!1?On(O,P.min,P.max):$o()};function nl(f,d){let y=T[f];if(y.from==null){if(ct==0){let b=y.range(o,d.min,d.max,f);d.min=b[0],d.max=b[1]}if(d.min>d.max){let b=d.min;d.min=
d.max,d.max=b}if(ct>1&&d.min!=null&&d.max!=null&&d.max-d.min<1e-16)return;f==O&&y.distr==2&&ct>0&&(d.min=rn(d.min,t[0]),d.max=rn(d.max,t[0]),d.min==d.max&&d.max++),L[f]=d,zi=!0,$o()}}o.setScale=nl;let ol,
rl,zo,jo,Ba,Aa,Vo,qo,Oa,Ra,Ee,Oe,An=!1,at=G.drag,tt=at.x,nt=at.y;Ue&&(G.x&&(ol=Wt(Oy,w)),G.y&&(rl=Wt(Ry,w)),P.ori==0?(zo=ol,jo=rl):(zo=rl,jo=ol),Ee=G.left,Oe=G.top);let Se=o.select=qe({show:!0,over:!0,
left:0,width:0,top:0,height:0},e.select),Ko=Se.show?Wt(Ay,Se.over?w:g):null;function Es(f,d){if(Se.show){for(let y in f)Se[y]=f[y],y in ll&&Ae(Ko,y,f[y]);d!==!1&&ot("setSelect")}}o.setSelect=Es;function Id(f){
if(v[f].show)pe&&Vc(ye[f],Bo);else if(pe&&It(ye[f],Bo),Ue){let y=No?Ut[0]:Ut[f];y!=null&&gn(y,-10,-10,ne,W)}}function On(f,d,y){nl(f,{min:d,max:y})}function an(f,d,y,b){d.focus!=null&&Ud(f),d.show!=null&&
v.forEach((_,A)=>{A>0&&(f==A||f==null)&&(_.show=d.show,Id(A),r==2?(On(_.facets[0].scale,null,null),On(_.facets[1].scale,null,null)):On(_.scale,null,null),$o())}),y!==!1&&ot("setSeries",f,d),b&&Mr("set\
Series",o,f,d)}o.setSeries=an;function Nd(f,d){qe(C[f],d)}function Hd(f,d){f.fill=ce(f.fill||null),f.dir=fe(f.dir,-1),d=d??C.length,C.splice(d,0,f)}function Dd(f){f==null?C.length=0:C.splice(f,1)}o.addBand=
Hd,o.setBand=Nd,o.delBand=Dd;function Fd(f,d){v[f].alpha=d,Ue&&Ut[f]!=null&&(Ut[f].style.opacity=d),pe&&ye[f]&&(ye[f].style.opacity=d)}let bn,Rn,eo,Wo={focus:!0};function Ud(f){if(f!=eo){let d=f==null,
y=cn.alpha!=1;v.forEach((b,_)=>{if(r==1||_>0){let A=d||_==0||_==f;b._focus=d?null:A,y&&Fd(_,A?1:cn.alpha)}}),eo=f,y&&$o()}}pe&&Io&&yt(Lh,oe,f=>{G._lock||(Jn(f),eo!=null&&an(null,Wo,!0,$e.setSeries))});
function fn(f,d,y){let b=T[d];y&&(f=f/he-(b.ori==1?We:ve));let _=ne;b.ori==1&&(_=W,f=_-f),b.dir==-1&&(f=_-f);let A=b._min,I=b._max,F=f/_,$=A+(I-A)*F,q=b.distr;return q==3?mr(10,$):q==4?Ky($,b.asinh):q==
100?b.bwd($):$}function $d(f,d){let y=fn(f,O,d);return rn(y,t[0],Xe,et)}o.valToIdx=f=>rn(f,t[0]),o.posToIdx=$d,o.posToVal=fn,o.valToPos=(f,d,y)=>T[d].ori==0?s(f,T[d],y?Tt:ne,y?Ot:0):i(f,T[d],y?Yt:W,y?
Dt:0),o.setCursor=(f,d,y)=>{Ee=f.left,Oe=f.top,to(null,d,y)};function Ma(f,d){Ae(Ko,hr,Se.left=f),Ae(Ko,cs,Se.width=d)}function ka(f,d){Ae(Ko,"top",Se.top=f),Ae(Ko,as,Se.height=d)}let Ar=P.ori==0?Ma:ka,
Or=P.ori==1?Ma:ka;function zd(){if(pe&&Q.live)for(let f=r==2?1:0;f<v.length;f++){if(f==0&&St)continue;let d=Q.values[f],y=0;for(let b in d)ht[f][y++].firstChild.nodeValue=d[b]}}function sl(f,d){if(f!=
null&&(f.idxs?f.idxs.forEach((y,b)=>{se[b]=y}):Zy(f.idx)||se.fill(f.idx),Q.idx=se[0]),pe&&Q.live){for(let y=0;y<v.length;y++)(y>0||r==1&&!St)&&jd(y,se[y]);zd()}Ft=!1,d!==!1&&ot("setLegend")}o.setLegend=
sl;function jd(f,d){let y=v[f],b=f==0&&j==2?Zt:t[f],_;St?_=y.values(o,f,d)??Tn:(_=y.value(o,d==null?null:b[d],f,d),_=_==null?Tn:{_}),Q.values[f]=_}function to(f,d,y){Oa=Ee,Ra=Oe,[Ee,Oe]=G.move(o,Ee,Oe),
G.left=Ee,G.top=Oe,Ue&&(zo&&gn(zo,Ze(Ee),0,ne,W),jo&&gn(jo,0,Ze(Oe),ne,W));let b,_=Xe>et;bn=xe,Rn=null;let A=P.ori==0?ne:W,I=P.ori==1?ne:W;if(Ee<0||ct==0||_){b=G.idx=null;for(let F=0;F<v.length;F++){let $=Ut[F];
$!=null&&gn($,-10,-10,ne,W)}Io&&an(null,Wo,!0,f==null&&$e.setSeries),Q.live&&(se.fill(b),Ft=!0)}else{let F,$,q;r==1&&(F=P.ori==0?Ee:Oe,$=fn(F,O),b=G.idx=rn($,t[0],Xe,et),q=H(t[0][b],P,A,0));let K=-10,
Y=-10,ee=0,ue=0,ae=!0,le="",J="";for(let Z=r==2?1:0;Z<v.length;Z++){let Te=v[Z],Pe=se[Z],rt=Pe==null?null:r==1?t[Z][Pe]:t[Z][1][Pe],be=G.dataIdx(o,Z,b,$),Ie=be==null?null:r==1?t[Z][be]:t[Z][1][be];if(Ft=
Ft||Ie!=rt||be!=Pe,se[Z]=be,Z>0&&Te.show){let Rt=be==null?-10:be==b?q:H(r==1?t[0][be]:t[Z][0][be],P,A,0),bt=Ie==null?-10:M(Ie,r==1?T[Te.scale]:T[Te.facets[1].scale],I,0);if(Io&&Ie!=null){let $t=P.ori==
1?Ee:Oe,Qt=Qe(cn.dist(o,Z,be,bt,$t));if(Qt<bn){let un=cn.bias;if(un!=0){let Mt=fn($t,Te.scale),zt=Ie>=0?1:-1,Jt=Mt>=0?1:-1;Jt==zt&&(Jt==1?un==1?Ie>=Mt:Ie<=Mt:un==1?Ie<=Mt:Ie>=Mt)&&(bn=Qt,Rn=Z)}else bn=
Qt,Rn=Z}}if(Ft||No){let $t,Qt;P.ori==0?($t=Rt,Qt=bt):($t=bt,Qt=Rt);let un,Mt,zt,Jt,hn,wt,kt=!0,no=pt.bbox;if(no!=null){kt=!1;let xt=no(o,Z);zt=xt.left,Jt=xt.top,un=xt.width,Mt=xt.height}else zt=$t,Jt=
Qt,un=Mt=pt.size(o,Z);if(wt=pt.fill(o,Z),hn=pt.stroke(o,Z),No)Z==Rn&&bn<=cn.prox&&(K=zt,Y=Jt,ee=un,ue=Mt,ae=kt,le=wt,J=hn);else{let xt=Ut[Z];xt!=null&&(Ho[Z]=zt,Do[Z]=Jt,Fh(xt,un,Mt,kt),Hh(xt,wt,hn),gn(
xt,Gt(zt),Gt(Jt),ne,W))}}}}if(No){let Z=cn.prox,Te=eo==null?bn<=Z:bn>Z||Rn!=eo;if(Ft||Te){let Pe=Ut[0];Pe!=null&&(Ho[0]=K,Do[0]=Y,Fh(Pe,ee,ue,ae),Hh(Pe,le,J),gn(Pe,Gt(K),Gt(Y),ne,W))}}}if(Se.show&&An)
if(f!=null){let[F,$]=$e.scales,[q,K]=$e.match,[Y,ee]=f.cursor.sync.scales,ue=f.cursor.drag;if(tt=ue._x,nt=ue._y,tt||nt){let{left:ae,top:le,width:J,height:Z}=f.select,Te=f.scales[Y].ori,Pe=f.posToVal,rt,
be,Ie,Rt,bt,$t=F!=null&&q(F,Y),Qt=$!=null&&K($,ee);$t&&tt?(Te==0?(rt=ae,be=J):(rt=le,be=Z),Ie=T[F],Rt=H(Pe(rt,Y),Ie,A,0),bt=H(Pe(rt+be,Y),Ie,A,0),Ar(sn(Rt,bt),Qe(bt-Rt))):Ar(0,A),Qt&&nt?(Te==1?(rt=ae,
be=J):(rt=le,be=Z),Ie=T[$],Rt=M(Pe(rt,ee),Ie,I,0),bt=M(Pe(rt+be,ee),Ie,I,0),Or(sn(Rt,bt),Qe(bt-Rt))):Or(0,I)}else cl()}else{let F=Qe(Oa-Ba),$=Qe(Ra-Aa);if(P.ori==1){let ee=F;F=$,$=ee}tt=at.x&&F>=at.dist,
nt=at.y&&$>=at.dist;let q=at.uni;q!=null?tt&&nt&&(tt=F>=q,nt=$>=q,!tt&&!nt&&($>F?nt=!0:tt=!0)):at.x&&at.y&&(tt||nt)&&(tt=nt=!0);let K,Y;tt&&(P.ori==0?(K=Vo,Y=Ee):(K=qo,Y=Oe),Ar(sn(K,Y),Qe(Y-K)),nt||Or(
0,I)),nt&&(P.ori==1?(K=Vo,Y=Ee):(K=qo,Y=Oe),Or(sn(K,Y),Qe(Y-K)),tt||Ar(0,A)),!tt&&!nt&&(Ar(0,0),Or(0,0))}if(at._x=tt,at._y=nt,f==null){if(y){if(za!=null){let[F,$]=$e.scales;$e.values[0]=F!=null?fn(P.ori==
0?Ee:Oe,F):null,$e.values[1]=$!=null?fn(P.ori==1?Ee:Oe,$):null}Mr(Nc,o,Ee,Oe,ne,W,b)}if(Io){let F=y&&$e.setSeries,$=cn.prox;eo==null?bn<=$&&an(Rn,Wo,!0,F):bn>$?an(null,Wo,!0,F):Rn!=eo&&an(Rn,Wo,!0,F)}}
Ft&&(Q.idx=b,sl()),d!==!1&&ot("setCursor")}let Mn=null;Object.defineProperty(o,"rect",{get(){return Mn==null&&Rr(!1),Mn}});function Rr(f=!1){f?Mn=null:(Mn=w.getBoundingClientRect(),ot("syncRect",Mn))}
function La(f,d,y,b,_,A,I){G._lock||An&&f!=null&&f.movementX==0&&f.movementY==0||(il(f,d,y,b,_,A,I,!1,f!=null),f!=null?to(null,!0,!0):to(d,!0,!1))}function il(f,d,y,b,_,A,I,F,$){if(Mn==null&&Rr(!1),Jn(
f),f!=null)y=f.clientX-Mn.left,b=f.clientY-Mn.top;else{if(y<0||b<0){Ee=-10,Oe=-10;return}let[q,K]=$e.scales,Y=d.cursor.sync,[ee,ue]=Y.values,[ae,le]=Y.scales,[J,Z]=$e.match,Te=d.axes[0].side%2==1,Pe=P.
ori==0?ne:W,rt=P.ori==1?ne:W,be=Te?A:_,Ie=Te?_:A,Rt=Te?b:y,bt=Te?y:b;if(ae!=null?y=J(q,ae)?l(ee,T[q],Pe,0):-10:y=Pe*(Rt/be),le!=null?b=Z(K,le)?l(ue,T[K],rt,0):-10:b=rt*(bt/Ie),P.ori==1){let $t=y;y=b,b=
$t}}$&&(d==null||d.cursor.event.type==Nc)&&((y<=1||y>=ne-1)&&(y=So(y,ne)),(b<=1||b>=W-1)&&(b=So(b,W))),F?(Ba=y,Aa=b,[Vo,qo]=G.move(o,y,b)):(Ee=y,Oe=b)}let ll={width:0,height:0,left:0,top:0};function cl(){
Es(ll,!1)}let Ca,Pa,Ia,Na;function Ha(f,d,y,b,_,A,I){An=!0,tt=nt=at._x=at._y=!1,il(f,d,y,b,_,A,I,!0,!1),f!=null&&(yt(Hc,zc,Da,!1),Mr(Mh,o,Vo,qo,ne,W,null));let{left:F,top:$,width:q,height:K}=Se;Ca=F,Pa=
$,Ia=q,Na=K}function Da(f,d,y,b,_,A,I){An=at._x=at._y=!1,il(f,d,y,b,_,A,I,!1,!0);let{left:F,top:$,width:q,height:K}=Se,Y=q>0||K>0,ee=Ca!=F||Pa!=$||Ia!=q||Na!=K;if(Y&&ee&&Es(Se),at.setScale&&Y&&ee){let ue=F,
ae=q,le=$,J=K;if(P.ori==1&&(ue=$,ae=K,le=F,J=q),tt&&On(O,fn(ue,O),fn(ue+ae,O)),nt)for(let Z in T){let Te=T[Z];Z!=O&&Te.from==null&&Te.min!=xe&&On(Z,fn(le+J,Z),fn(le,Z))}cl()}else G.lock&&(G._lock=!G._lock,
to(d,!0,f!=null));f!=null&&(Lo(Hc,zc),Mr(Hc,o,Ee,Oe,ne,W,null))}function Vd(f,d,y,b,_,A,I){if(G._lock)return;Jn(f);let F=An;if(An){let $=!0,q=!0,K=10,Y,ee;P.ori==0?(Y=tt,ee=nt):(Y=nt,ee=tt),Y&&ee&&($=
Ee<=K||Ee>=ne-K,q=Oe<=K||Oe>=W-K),Y&&$&&(Ee=Ee<Vo?0:ne),ee&&q&&(Oe=Oe<qo?0:W),to(null,!0,!0),An=!1}Ee=-10,Oe=-10,se.fill(null),to(null,!0,!0),F&&(An=F)}function Fa(f,d,y,b,_,A,I){G._lock||(Jn(f),Vi(),
cl(),f!=null&&Mr(Ch,o,Ee,Oe,ne,W,null))}function Ua(){S.forEach(h1),ji(o.width,o.height,!0)}Ao(Mi,dr,Ua);let Go={};Go.mousedown=Ha,Go.mousemove=La,Go.mouseup=Da,Go.dblclick=Fa,Go.setSeries=(f,d,y,b)=>{
let _=$e.match[2];y=_(o,d,y),y!=-1&&an(y,b,!0,!1)},Ue&&(yt(Mh,w,Ha),yt(Nc,w,La),yt(kh,w,f=>{Jn(f),Rr(!1)}),yt(Lh,w,Vd),yt(Ch,w,Fa),Zc.add(o),o.syncRect=Rr);let Ss=o.hooks=e.hooks||{};function ot(f,d,y){
tl?Br.push([f,d,y]):f in Ss&&Ss[f].forEach(b=>{b.call(null,o,d,y)})}(e.plugins||[]).forEach(f=>{for(let d in f.hooks)Ss[d]=(Ss[d]||[]).concat(f.hooks[d])});let $a=(f,d,y)=>y,$e=qe({key:null,setSeries:!1,
filters:{pub:Vh,sub:Vh},scales:[O,v[1]?v[1].scale:null],match:[qh,qh,$a],values:[null,null]},G.sync);$e.match.length==2&&$e.match.push($a),G.sync=$e;let za=$e.key,al=$p(za);function Mr(f,d,y,b,_,A,I){
$e.filters.pub(f,d,y,b,_,A,I)&&al.pub(f,d,y,b,_,A,I)}al.sub(o);function qd(f,d,y,b,_,A,I){$e.filters.sub(f,d,y,b,_,A,I)&&Go[f](null,d,y,b,_,A,I)}o.pub=qd;function Kd(){al.unsub(o),Zc.delete(o),Wn.clear(),
qc(Mi,dr,Ua),a.remove(),oe?.remove(),ot("destroy")}o.destroy=Kd;function fl(){ot("init",e,t),ba(t||e.data,!1),L[O]?nl(O,L[O]):Vi(),ys=Se.show&&(Se.width>0||Se.height>0),Qn=Ft=!0,ji(e.width,e.height)}return v.
forEach(ga),S.forEach(Sd),n?n instanceof HTMLElement?(n.appendChild(a),fl()):n(o,fl):fl(),o}ut.assign=qe;ut.fmtNum=oa;ut.rangeNum=ki;ut.rangeLog=Pi;ut.rangeAsinh=ta;ut.orient=Ro;ut.pxRatio=he;ut.join=
ob;ut.fmtDate=sa,ut.tzDate=db;ut.sync=$p;{ut.addGap=Zb,ut.clipGaps=Hi;let e=ut.paths={points:Wp};e.linear=Yp,e.stepped=Xb,e.bars=e1,e.spline=n1}var Xp=132,p1=60;function d1({lines:e,format:t},n){let o={stroke:"#8b98ab",font:"11px system-ui",grid:{stroke:"#212a38",width:1},ticks:{show:!1}},r=s=>new Date(s*1e3).toISOString().slice(11,19);return{
width:0,height:Xp,padding:[8,24,0,0],legend:{show:!1},cursor:{y:!1,drag:{x:!1},sync:{key:"overview"}},scales:{x:{range:(s,i,l)=>[Math.min(i,l-p1),l]},y:{range:(s,i,l)=>[0,Math.max(4,(l??0)*1.1)]}},axes:[
{...o,size:22,space:90,values:(s,i)=>i.map(r)},{...o,size:52,space:26,values:(s,i)=>i.map(t)}],series:[{},...e.map(({colour:s},i)=>({stroke:s,width:1.5,fill:i===0?s+"24":void 0,points:{show:!1,size:3,
fill:s,filter:m1}}))],hooks:{setCursor:[s=>n(s.cursor.idx??null)]}}}function m1(e,t){let n=e.data[t];return Array.from(n.keys()).filter(o=>n[o]!=null&&n[o-1]==null&&n[o+1]==null)}function $i(e){let{title:t,
seconds:n,lines:o,format:r}=e,s=so(null),i=so(null),[l,c]=Ne(null);ft(()=>{let u=i.current=new ut(d1(e,c),[[]],s.current),h=new ResizeObserver(([m])=>u.setSize({width:m.contentRect.width,height:Xp}));
return h.observe(s.current),()=>{h.disconnect(),u.destroy()}},[]),ft(()=>{let u=n.map(h=>h.atMillis/1e3);i.current.setData([u,...o.map(({field:h})=>n.map(m=>m[h]))])},[n.at(-1)?.atMillis]);let a=n.at(
l??-1);return p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[t,p("span",{class:"legend",children:o.map(({name:u,colour:h,field:m})=>p("span",{children:[p("i",{class:"swatch",
style:{background:h}})," ",o.length>1&&u," ",(o.length===1||l!==null)&&p("b",{children:a?.[m]==null?"\u2013":r(a[m])})]}))})]}),p("div",{class:"plot",ref:s})]})}function g1(e,t,n){return e.isProvenLiar?[e.isHeard?"proven to have lied":"has lied, and is silent","bad"]:e.isHeard?e.offences>0?[Ve(e.offences,"bad message"),"warn"]:e.isVoting?n.halt?["heard, but h\
alted","warn"]:n.isCutOff?["heard, without a quorum","warn"]:t&&n.problem?["not ready","warn"]:e.isSlow?["votes late","warn"]:e.isShunned?["may not lead","warn"]:["healthy","good"]:["does not vote","w\
arn"]:["silent","bad"]}function ds(e){return p("div",{class:"card figure",children:[p("h2",{children:e.name}),p("strong",{class:e.tone,children:e.value}),p("span",{class:"faint",children:e.note})]})}function y1({
live:e}){let{quorum:t,counters:n,leadership:o}=e,r=ur(e),s=r.filter(E=>E.isVoting).length,i=r.filter(E=>E.isVoting&&!E.isSlow).length,l=s<t,c=e.noneToSpare?0:i-t,a=(E,R)=>E.reduce((v,S)=>v+R(S),0),u=e.
seconds.slice(-3),h=u.findLast(E=>E.batchP99Millis!==null),m=Math.round(a(e.seconds.slice(-10),E=>E.leaderChanges)),g=o.leaderless.length,w=e.halt||e.isCutOff,x=e.isCutOff?"no leader can act without a\
 quorum":"none waiting for a leader";return p("div",{class:"figures",children:[p(ds,{name:"Members voting",value:`${s} of ${r.length}`,note:l?`publishing needs ${t}`:`a quorum is ${t}, so ${c||"none"}\
 to spare`,tone:l||w?"bad":i<r.length?"warn":"good"}),p(ds,{name:"Messages a second",value:Ce(a(u,E=>E.messages)/(u.length||1)),note:`certified in ${Ve(o.partitions.length,"partition")}`}),p(ds,{name:"\
Time to certify, p99",value:h?nn(h.batchP99Millis):"\u2013",note:h?`median ${nn(h.batchMedianMillis)}`:w?"nothing is certified":"no traffic"}),p(ds,{name:"Leader changes in 10 s",value:Ce(m),note:g?`${Ce(
g)} waiting for a leader`:x,tone:g||e.isCutOff?"bad":m?"warn":""}),p(ds,{name:"Clients of this node",value:Ce(n["clients.connections"]??0),note:`${vt(n["disk.free-bytes"]??0)} of disk free`,tone:n["di\
sk.refusing"]?"bad":""})]})}function b1({counters:e}){let t=Object.keys(e).find(s=>s.startsWith("release.")),n=e["format.level"]??0,o=e["format.highest-level"]??0,r=n>0&&o>n?`, ready for ${o}`:"";return`${t?.
slice(8)??"?"}, level ${n||"?"}${r}`}function w1({live:e,topics:t}){let n=Bh(e),o=e.members.map(()=>0);for(let r of e.leadership.leaders)o[r]++;return p("section",{class:"card",children:[p("h2",{class:"\
with-legend",children:["Members, and who leads each partition",p("span",{class:"legend",children:[p("span",{children:"One square a partition, beside its usual leader, in the colour of its present one"}),
p("span",{children:[p("i",{class:"swatch changed"})," just changed"]}),p("span",{children:[p("i",{class:"swatch leaderless"})," waits for a leader"]}),p("span",{children:[p("i",{class:"swatch asleep"}),
" idle, leader silent"]})]})]}),e.members.map((r,s)=>{if(r.hasLeft)return null;let[i,l]=g1(r,s===e.self,e);return p("div",{class:"member","data-member":r.name,children:[p("div",{title:r.address,children:[
p("i",{class:"swatch",style:{background:Vn(s)}})," ",p("b",{children:r.name}),s===e.self&&p("span",{class:"faint",children:" this node"}),p("div",{children:[p("span",{class:`pill ${l}`,children:i})," ",
p("span",{class:"faint",children:["leads ",Ce(o[s])]})]}),s===e.self&&p("div",{class:"faint",children:b1(e)})]}),p(Ti,{cells:n[s],most:Math.max(...n.map(c=>c.length)),live:e,topics:t})]})})]})}function ed({
live:e,topics:t}){let{seconds:n}=e;return p(Be,{children:[p(y1,{live:e}),p("div",{class:"plots",children:[p($i,{title:"Messages certified a second",seconds:n,format:Lc,lines:[{name:"messages",colour:"\
#2fc6a4",field:"messages"}]}),p($i,{title:"Time to certify",seconds:n,format:nn,lines:[{name:"p99",colour:"#a98bfa",field:"batchP99Millis"},{name:"median",colour:"#4c9aff",field:"batchMedianMillis"},{
name:"own clients' mean",colour:"#f083c2",field:"clientMeanMillis"}]}),p($i,{title:"Leader changes a second",seconds:n,format:Lc,lines:[{name:"changes",colour:"#e9b949",field:"leaderChanges"}]})]}),p(
w1,{live:e,topics:t})]})}var x1=3e3,_1=["NO_ANSWER","STUCK","GROUP_HALTED","NOT_READY","NEARLY_FULL","NOT_LISTED","READY"],td=e=>e.toLowerCase().replace("_"," ");function nd({live:e}){let{value:t,error:n}=Kt("console/nodes",x1);
if(!t)return n?p("p",{class:"notice warn",children:n}):null;let o=_1.map(i=>t.filter(l=>l.state===i)).filter(i=>i.length>0),r=o.flat().filter(i=>i.state!=="READY"&&i.state!=="NOT_LISTED"),s=t.filter(i=>i.
isHere);return p("section",{class:"card own-nodes",children:[n&&p("p",{class:"notice warn",children:[n," What you see is the last that it said."]}),p("h2",{children:[e.members[e.self].name," has ",Ve(
t.length,"node"),":"," ",o.map(i=>`${i.length} ${td(i[0].state)}`).join(", ")]}),s.length>1&&p("p",{children:["This node hosts several groups. Open the console of group"," ",s.map(i=>p(Be,{children:[p(
"a",{href:`?group=${i.group}`,children:i.group})," "]}))]}),t.some(i=>i.state==="NOT_LISTED")&&p("p",{class:"faint",children:["To see them all, list their HTTP addresses as ",p("code",{children:"ownNo\
des"})," in this node's ",p("code",{children:"node.json"}),"."]}),r.length>0&&p("table",{children:[p("tr",{children:[p("th",{class:"number",children:"Group"}),p("th",{children:"Address"}),p("th",{children:"\
State"}),p("th",{children:"Problem"})]}),r.map(i=>p("tr",{children:[p("td",{class:"number",children:i.group}),p("td",{children:i.address??"this node"}),p("td",{children:td(i.state)}),p("td",{children:ke(
i.problem??"")})]}))]})]})}var v1={OPEN:"warn",APPROVED:"warn",ENACTED:"good",REJECTED:"bad",FAILED:"bad",EXPIRED:""};function E1({proposal:e,live:t}){let{state:n,approvals:o,rejections:r}=e,s=ur(t).map(i=>i.name).filter(i=>![...o,
...r].includes(i));return p("article",{class:"card proposal",children:[p("h2",{class:"with-legend",children:[p("span",{children:["Proposal ",e.number," ",p("span",{class:`pill ${v1[n]}`,children:n.toLowerCase()})]}),
p("span",{class:"faint",children:["by ",e.proposer,", ",Ye(e.proposedAtMillis)]})]}),e.reason&&p("blockquote",{children:p("bdi",{children:ke(e.reason)})}),p("table",{children:p("tbody",{children:e.differences.
map(({what:i,before:l,after:c})=>p("tr",{children:[p("td",{children:ke(i)}),p("td",{children:[p("span",{class:"faint",children:[ke(l??"(none)")," \u2192"]})," ",ke(c??"(none)")]})]}))})}),e.objection&&
p("p",{class:"bad",children:["It was not carried out: ",ke(e.objection)]}),p("p",{class:"signers",children:[o.map(i=>p("span",{class:"pill good",children:["\u2713 ",i]})),r.map(i=>p("span",{class:"pil\
l bad",children:["\u2717 ",i]})),n==="OPEN"&&s.map(i=>p("span",{class:"pill",children:i}))]}),n==="OPEN"&&p("p",{class:"faint",children:["It has ",o.length," of the ",t.quorum," approvals that it need\
s, and expires in"," ",nn(Math.max(0,e.expiresAtMillis-t.nowMillis)),". Members vote with"," ",p("code",{children:"tally proposal"}),"."]}),n==="APPROVED"&&p("p",{class:"warn",children:["The roster ha\
s not changed yet, and the old keys still count. It changes with"," ",p("code",{children:["tally roster enact ",e.number]}),", which must come before ",Ye(e.expiresAtMillis),"."]})]})}function od({live:e,
proposals:t,total:n}){return p("div",{class:"narrow",children:[p("p",{class:"faint",children:["The ",p("a",{href:"#/partition/0",children:"governance log"})," holds ",Ve(n,"proposal"),".",n>t.length&&
" These are the open and the newest ones."]}),t.map(o=>p(E1,{proposal:o,live:e},o.number))]})}var S1=2e3,T1=20,pa=["admission","intake","propose","prepare","commit","certify","acknowledge"],rd=[...pa,"total","deliver","peer-inbox","peer-send","sync"],ha=e=>e===void 0?"":nn(e/1e3),sd=e=>e.sort(
(t,n)=>t-n)[e.length>>1],B1={"Usual median":e=>sd(e.map(t=>t.p50Micros)),"Usual p99":e=>sd(e.map(t=>t.p99Micros)),Longest:e=>e.length>0?Math.max(...e.map(t=>t.maxMicros)):void 0};function A1({slice:e,
live:t,topics:n}){let o=Math.max(...Object.values(e.stageMicros)),r=(s,i)=>`${t.members[s].name} (${i})`;return p("tr",{children:[p("td",{children:Ye(e.atMillis).slice(11,19)}),p("td",{children:p("a",
{href:`#/partition/${e.partition}`,children:fr(n,e.partition)})}),p("td",{children:[r(e.firstLeader,e.firstView),e.view!==e.firstView&&`, then ${r(e.leader,e.view)}`]}),p("td",{class:"number",children:[
ha(e.totalMicros),!e.isAcknowledged&&" so far"]}),pa.map(s=>p("td",{class:e.stageMicros[s]===o?"number longest":"number faint","data-stage":s,children:ha(e.stageMicros[s])}))]})}function id({live:e,topics:t}){
let{value:n=[],error:o}=Kt("stages",S1),r=n.flatMap(i=>i.slowest).sort((i,l)=>l.totalMicros-i.totalMicros),s=i=>i.map(l=>p("th",{class:"number",children:l}));return p(Be,{children:[o&&p("p",{class:"no\
tice warn",children:o}),p("section",{class:"card stages",children:[p("h2",{children:"Each stage in the last five minutes"}),p("table",{children:[p("tr",{children:[p("th",{}),s(rd)]}),Object.entries(B1).
map(([i,l])=>p("tr",{children:[p("td",{children:i}),rd.map(c=>p("td",{class:"number",children:ha(l(n.flatMap(a=>a.stages[c]??[])))}))]}))]})]}),p("section",{class:"card stages slowest",children:[p("h2",
{children:"The slowest slices in the sample"}),r.length===0&&p("p",{class:"faint",children:"No app has published through this node in the last five minutes."}),p("table",{children:[p("tr",{children:[p(
"th",{children:"Ended (UTC)"}),p("th",{children:"Partition"}),p("th",{children:"Leader (view)"}),s(["total",...pa])]}),r.slice(0,T1).map(i=>p(A1,{slice:i,live:e,topics:t}))]})]})]})}var vr=200,O1=3e3,ld=2**60;function R1({retentionMillis:e,retentionBytes:t,leastMillis:n}){let o=e<ld?[nn(e)]:[],r=t<ld?[vt(t)]:[],s=n>0?`, but at least ${nn(n)}`:"";return[...o,...r].join(" or ")+s||
"for ever"}function cd({topics:e}){return p("table",{class:"topics",children:[p("thead",{children:p("tr",{children:[p("th",{children:"Topic"}),p("th",{class:"number",children:"Partitions"}),p("th",{children:"\
Groups"}),p("th",{children:"Kept"}),p("th",{children:"Owner"}),p("th",{children:"Publishers"}),p("th",{children:"Readers"})]})}),p("tbody",{children:e.map(t=>p("tr",{children:[p("td",{children:[p("a",
{href:`#/topics/${t.name}`,children:t.name})," ",!t.mayRead&&p("span",{class:"pill",children:"closed to this console"})]}),p("td",{class:"number",children:Ce(t.partitions)}),p("td",{children:t.groups.
join(", ")}),p("td",{children:R1(t)}),p("td",{children:t.owner}),p("td",{children:t.publishers}),p("td",{children:t.readers})]},t.name))})]})}function ad({topics:e}){let[t,n]=Ne(""),o=e.filter(r=>r.name.
toLowerCase().includes(t.trim().toLowerCase()));return p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[Ve(e.length,"topic"),p("input",{type:"search",placeholder:"Find a topic",
onInput:r=>n(r.currentTarget.value)})]}),p(cd,{topics:o.slice(0,vr)}),o.length===0&&e.length>0&&p("p",{class:"faint",children:"No topic has that in its name."}),o.length>vr&&p("p",{class:"faint",children:[
"And ",Ce(o.length-vr)," more. Search to find them."]}),e.length===0&&p("p",{class:"faint",children:["To make one: ",p("code",{children:"./tally topic create NAME --partitions 12"})]})]})}function M1({
topic:e,hosted:t}){let n=`console/counts?partition=${kc(e,0)}`,{value:o,error:r}=Kt(n,O1);if(!o)return r?p("p",{class:"notice warn",children:r}):null;let s=t.filter(l=>o[l]),i=t.every(l=>l in o);return p(
"section",{class:"card counts",children:[p("h2",{children:[!i&&"At least ",Ve(s.reduce((l,c)=>l+o[c],0),"message")," ","kept, in ",Ce(s.length)," of ",Ve(t.length,"partition")]}),p("div",{class:"legen\
d",children:[s.slice(0,vr).map(l=>p("span",{children:[p("a",{href:`#/partition/${l}`,children:["Partition ",Eo(e,l).index]}),":"," ",p("b",{children:Ce(o[l])})]})),s.length>vr&&p("span",{children:["an\
d ",Ce(s.length-vr)," more"]})]})]})}function fd({live:e,topics:t,name:n}){let o=t.find(i=>i.name===n);if(!o)return p("p",{class:"notice",children:"This node knows no such topic."});let r=Pc(e).filter(
({partition:i})=>Eo(o,i)),s=i=>{i.preventDefault();let l=new FormData(i.currentTarget).get("index");location.hash=`#/partition/${kc(o,Number(l))}`};return p(Be,{children:[p("section",{class:"card",children:p(
cd,{topics:[o]})}),o.mayRead&&p(M1,{topic:o,hosted:r.map(({partition:i})=>i).sort((i,l)=>i-l)}),p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[Ve(r.length,"partition")," in \
this group, by leader",p("span",{class:"legend",children:e.members.map((i,l)=>!i.hasLeft&&p("span",{children:[p("i",{class:"swatch",style:{background:Vn(l)}})," ",i.name]}))})]}),p(Ti,{cells:r,most:r.
length,height:400,live:e,topics:t}),p("form",{onSubmit:s,children:[p("label",{children:["Click one to see its chain, or give its number:"," ",p("input",{name:"index",type:"number",min:0,max:o.partitions-
1,required:!0})]})," ",p("button",{children:"Show"})]})]})]})}function ud(e,t,n){return e?t?n?"WHOLE":"WHOLE SO FAR":"NOT CONCLUSIVE":"NOT WHOLE"}function k1({period:e,lacks:t,conclusive:n,final:o,hasOlder:r}){let{topic:s,partitions:i,sinceMillis:l,untilMillis:c,
terms:a}=e,u=i.reduce((g,w)=>g+BigInt(w.nextOffset)-BigInt(w.firstOffset),0n),h=l==="0"?"the beginning":Ye(l),m=`${Ce(u)} ${u===1n?"message":"messages"} of ${s}, from ${h} until ${Ye(c)}`;return t.length>
0?p("p",{children:["MISSING: The period of ",m," lacks ",t.join(", and "),"."]}):p("p",{children:[ud(!0,n,o),": ",m,".",!a&&" Its proof is of version 1, which cannot show whether a recovery has cut in\
to the period, or whether these exports hold messages that one gave up.",a?.cutByARecovery&&" A recovery may have cut into this period. Messages that it gave up are no longer in the log, even if they \
had been acknowledged.",!o&&" It was made within 30 s of its end, so a message that was logged afterwards can have a time in it.",r&&" It also has messages from before its beginning."]})}function hd({
files:e,periods:t,partsWithoutProof:n,valid:o,conclusive:r}){let s=e.filter(({verdict:h})=>!h.valid),i=e.filter(({verdict:h})=>h.valid&&!h.conclusive),l=t.length+n.length>0;if(e.length<2&&!l)return null;
let c=t.every(h=>h.final),a=`${e.length-s.length-i.length} of ${Ve(e.length,"file")} valid and conclusive.`,u=(h,m)=>m.length>0&&p("p",{children:[h,": ",p("bdi",{children:m.map(({name:g})=>ke(g)).join(
", ")})]});return p("div",{class:`summary notice ${o?r&&c?"good":"warn":"bad"}`,children:[p("strong",{children:l?ud(o,r,c):a}),u("Did not pass",s),u("Not conclusive",i),u("MISSING: No valid whole.peri\
od shows that these parts are all",n.map(h=>e[h])),t.map(h=>p(k1,{...h}))]})}var L1=50,C1=64<<20;async function P1(e,t){let n={proofs:[],problems:[]};if(e.length>L1||e.reduce((o,r)=>o+r.size,0)>C1)return n.problems.push("Nothing was checked. This page takes 50 files and 64 MiB\
 at once. For more, use tally verify."),n;for(let o of e)try{let r=new Uint8Array(await o.arrayBuffer());if(t)n.roster={roster:is(new TextDecoder().decode(r)),origin:ke(o.name)};else{if(I1(o,r))continue;
pd(o)?n.problems.push(`${ke(o.name)} was ignored. To use it as the roster, choose it below.`):n.proofs.push({name:o.webkitRelativePath||o.name,contents:r})}}catch(r){let s=r instanceof De?`is not a ro\
ster: ${r.message}`:"cannot be read. If it is a folder, choose it below";n.problems.push(`${ke(o.name)} ${s}.`)}return n}var I1=({webkitRelativePath:e},t)=>e!==""&&Bc({name:e.slice(e.indexOf("/")+1),contents:t}),
pd=e=>/\.json$/i.test(e.name);function dd(e,t){let[n,o]=Ne({proofs:[],problems:[]}),r=so(e),s=async(i,l=!r.current&&i.length===1&&pd(i[0]))=>{let c=await P1(i,l);r.current||=c.roster!==void 0,o(a=>({...c,
roster:c.roster??a.roster,proofs:l?a.proofs:c.proofs}))};return ft(()=>{window.ondragover=i=>i.preventDefault(),window.ondrop=i=>{i.preventDefault(),t?.(),s([...i.dataTransfer?.files??[]])}},[]),[n,s]}
function N1({roster:e,origin:t}){let[n,o]=Ne(""),r=n.replace(/[\s…]/g,"").toLowerCase(),s=e.fingerprint.startsWith(r),i=e.present.members.map(l=>e.holder(l).name);return p("section",{class:"card",children:[
p("h2",{children:["The roster of ",p("bdi",{children:ke(e.name)})," ",p("span",{class:"faint",children:["epoch ",e.epoch,", from ",p("bdi",{children:t})]})]}),p("p",{class:"fingerprint",children:e.fingerprint.
match(/.{8}/g).map(l=>p("span",{children:l}))}),p("p",{class:"faint",children:i.join(" \xB7 ")}),p("label",{children:["Anybody can make up a roster, so compare this fingerprint with one that you trust\
.",p("input",{type:"text",spellcheck:!1,onInput:l=>o(l.currentTarget.value)})]}),r===e.fingerprint&&p("p",{class:"good",children:"\u2713 That is this roster's fingerprint."}),r&&r!==e.fingerprint&&s&&
p("p",{class:"warn",children:"That is how it begins. Only all 64 digits show that it is the same."}),r&&!s&&p("p",{class:"bad",children:"\u2717 That is not this roster's fingerprint."})]})}function md(e){
let{proofs:t,problems:n}=e.drops,o=e.drops.roster??e.usual,r=o?.roster,s=El(()=>r&&Ac(t,r),[t,r]),i=(l,c)=>{e.add([...l.files],c),l.value=""};return p("div",{class:"narrow",children:[p("label",{class:"\
dropzone",children:[p("strong",{children:["Drop a receipt, an export or evidence here",o?"":", and the exchange's roster.json by itself"]}),p("span",{class:"faint",children:"or click to choose. It is \
checked in this browser, and sent nowhere."}),p("input",{type:"file",multiple:!0,onChange:l=>i(l.currentTarget)})]}),p("label",{class:"faint",children:["Or check the folder of a period or a copy:"," ",
p("input",{type:"file",ref:l=>{l&&(l.webkitdirectory=!0)},onChange:l=>i(l.currentTarget)})]}),n.map(l=>p("p",{class:"notice bad",children:l})),!o&&t.length>0&&p("p",{class:"notice warn",children:"Now \
drop the roster, by itself. Nothing is checked without it."}),s&&p(hd,{...s}),s?.files.map(l=>p(Si,{file:l.name,examination:l},l)),o&&p(N1,{...o}),p("label",{class:"faint",children:["Choose a roster t\
hat you trust: ",p("input",{type:"file",onChange:l=>i(l.currentTarget,!0)})]}),e.children]})}var gd=["overview","nodes","stages","topics","governance","evidence","verify"],H1=5e3;function D1(){let[e,t]=Ne(location.hash);return ft(()=>{window.onhashchange=()=>t(location.hash),t(location.hash)},
[]),e.slice(2).split("/")}function F1(e){let[t,n]=Ne();return ft(()=>{let o,r=()=>vo("roster.json").then(async s=>n({roster:is(await s.text()),origin:"this node"})).catch(()=>o=window.setTimeout(r,2e3));
return r(),()=>clearTimeout(o)},[e.fingerprint,e.epoch]),t}function U1({live:e,error:t}){let[n,o="",r]=D1(),s=n||"overview",i=Kt("console/governance",H1,e.governanceHeight),{topics:l=[],proposals:c=[],
proposalCount:a=0}=i.value??{},u=F1(e),[h,m]=dd(!0,()=>location.hash="#/verify"),g={governance:c.filter(x=>x.state==="OPEN"||x.state==="APPROVED").length,evidence:e.cases},w=s==="partition"?"topics":s;
return p(Be,{children:[p("header",{children:[p(Sh,{}),p("h1",{children:p("bdi",{children:ke(e.exchange)})}),p("nav",{children:gd.filter(x=>x!=="nodes"||e.groups>1).map(x=>p("a",{href:`#/${x}`,"aria-cu\
rrent":x===w?"page":void 0,children:[x,!!g[x]&&p("span",{class:`badge ${x}`,children:g[x]})]}))}),p("span",{class:"whose faint",children:["as seen by ",p("b",{children:e.members[e.self].name}),e.groups>
1&&` in group ${e.group}`," \xB7 roster"," ",p("a",{href:"#/verify",title:e.fingerprint,children:p("code",{children:[e.fingerprint.slice(0,16),"\u2026"]})})]})]}),p("main",{class:t&&s!=="verify"?"stal\
e":"",children:[t&&p("p",{class:"notice bad",children:[t," What you see is the last that it said."]}),!t&&p(Th,{live:e}),!t&&i.error&&p("p",{class:"notice warn",children:["Cannot read the governance l\
og. ",i.error]}),!gd.includes(w)&&p("p",{class:"notice",children:["There is no such page. Go to the ",p("a",{href:"#/overview",children:"overview"}),"."]}),s==="overview"&&p(ed,{live:e,topics:l}),s===
"nodes"&&p(nd,{live:e}),s==="stages"&&p(id,{live:e,topics:l}),s==="topics"&&i.value&&!o&&p(ad,{topics:l}),s==="topics"&&i.value&&o&&p(fd,{live:e,topics:l,name:o}),s==="partition"&&p(mh,{live:e,topics:l,
partition:Number(o),upTo:r}),s==="governance"&&i.value&&p(od,{live:e,proposals:c,total:a}),s==="evidence"&&p(_h,{cases:e.cases,roster:u?.roster}),s==="verify"&&p(md,{drops:h,add:m,usual:u,children:p("\
p",{class:"faint",children:["This node served the code that does the checking. To rely on no node, keep the"," ",p("a",{href:"verifier.html",download:!0,children:"verifier as one file"})," ","and the",
" ",p("a",{href:"roster.json",download:!0,children:"roster"}),", and compare both with another member's."]})})]})]})}function $1(){let{live:e,error:t}=Eh();return e?p(U1,{live:e,error:t}):p("main",{children:t&&
p("p",{class:"notice bad",children:t})})}nf(p($1,{}),document.body.appendChild(document.createElement("div")));})();
