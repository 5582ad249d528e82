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
"use strict";(()=>{var ge,Oa,Ed,kn,ol,Rs,Ma,Ss,ka,sl,rl,Sd,Mr=Symbol.for("pv"),Os={},Ms=[],Td=/^m(i|n|o|s|text|space)$/,il=Array.isArray,La=Ms.slice,oo=Object.assign;function no(e){e&&e.parentNode&&e.remove()}function Ts(e,t,n,o,r){var s={type:e,props:t,key:n,ref:o,__k:null,__:null,__b:0,__e:null,__c:null,constructor:Mr,__v:r||++Oa,__i:-1,__u:0};return!r&&ge.vnode&&ge.vnode(s),s}function Be(e){return e.children}function Bs(e,t){this.props=e,this.context=t,this.__g=0}function Ln(e,t){if(t==null)return e.__&&Ln(e.__,e.__i+1);for(var n;t<e.__k.length;t++)if((n=e.__k[t])&&n.__e)return n.
__e;return typeof e.type!="function"||e.props.__P?null:Ln(e)}function Bd(e){var t,n=e.__v,o=n.__e,r=[],s=[],i=e.__P;i&&((t=oo({constructor:Mr},n)).__v=n.__v+1,ge.vnode&&ge.vnode(t),ll(i,t,n,e.__n,i.namespaceURI,
32&n.__u?[o]:null,r,o||Ln(n),32&n.__u,s),t.__v=n.__v,t.__.__k[t.__i]=t,Ha(r,t,s),n.__=n.__e=null,t.__e!=o&&Ca(t))}function Ca(e){if((e=e.__)&&e.__c&&!e.props.__P)return e.__e=null,e.__k.some(function(t){
return t&&(e.__e=t.__e)}),Ca(e)}function Aa(e){(8&e.__g||(e.__g|=8,kn.push(e),Rs++))&&ol==ge.debounceRendering||((ol=ge.debounceRendering)||queueMicrotask)(Pa)}function Pa(){try{for(var e,t=1;kn.length;)
kn.length>t&&kn.sort(Ma),e=kn.shift(),t=kn.length,8&e.__g&&Bd(e)}finally{(Rs=kn.length)&&(ol||queueMicrotask)(Pa)}}function Ia(e,t,n,o,r,s,i,l,c,f,u){var h,m,g,w,_,v,O=o.__k||Ms,E=t.length;for(c=Ad(n,
t,O,c,E),h=0;h<E;h++)(g=n.__k[h])!=null&&(m=~g.__i&&O[g.__i]||Os,g.__i=h,v=ll(e,g,m,r,s,i,l,c,f,u),w=g.__e,(m.ref!=g.ref||8&m.__u)&&(m.ref&&cl(m.ref,null,g,m),g.ref&&u.push(g.ref,g.__c||w,g)),_=_||w,4&
g.__u?(c=Na(g,c,e,!m.__v),m.__e&&(m.__e=null)):typeof g.type=="function"&&v!==void 0?c=v:w&&(c=w.nextSibling),g.__u&=-21);return n.__e=_,c}function Ad(e,t,n,o,r){var s,i,l,c,f,u,h,m,g,w=n.length,_=w,v=0,
O=0,E=e.__k=Array(r);for(s=0;s<r;s++)(i=t[s])!=null&&typeof i!="boolean"&&typeof i!="function"?(typeof i!="object"||i.constructor===String?i=E[s]=Ts(null,i):il(i)?i=E[s]=Ts(Be,{children:i}):i.constructor===
Mr&&i.__b?i=E[s]=Ts(i.type,i.props,i.key,i.ref,i.__v):E[s]=i,c=s+v,i.__=e,i.__b=e.__b+1,l=null,~(f=i.__i=Rd(i,n,c,_))&&(_--,(l=n[f])&&(l.__u|=2)),l&&l.__v?(i.__u|=16,f==c-1?v--:f==c+1?v++:f!=c&&(f>c?v--:
v++,O=1)):(~f||(r>w?v--:r<w&&v++),typeof i.type!="function"&&(i.__u|=4))):E[s]=null;if(O){for(u=[],h=[],s=0;s<r;s++)if((i=E[s])&&16&i.__u){for(v=0,m=u.length;v<m;)u[g=v+m>>1]<i.__i?v=g+1:m=g;u[v]=i.__i,
h[s]=v+1}for(v=u.length;s--;)h[s]&&(h[s]==v?v--:E[s].__u|=4)}if(_)for(s=0;s<w;s++)!(l=n[s])||2&l.__u||(l.__e==o&&(o=Ln(l)),al(l,l));return o}function Na(e,t,n,o){var r,s,i,l;if(typeof e.type=="functio\
n"){if(e.props.__P)return t;if(r=e.__k)for(s=0;s<r.length;s++)r[s]&&(r[s].__=e,t=Na(r[s],t,n,!1));return t}for(t&&!t.parentNode&&(t=Ln(e))&&!t.parentNode&&(t=null),i=e.__e,l=t;l&&l.nodeType==8;)l=l.nextSibling;
for(i!=l&&(!o&&n.moveBefore&&i.parentNode?n.moveBefore(i,t):n.insertBefore(i,t||null)),t=i;(t=t&&t.nextSibling)&&t.nodeType==8&&!t.data.startsWith("$s"););return t}function Rd(e,t,n,o){var r,s=e.key,i=e.type,l=t[n],c=l&&!(2&l.__u);if(l===null&&s==null||c&&s==l.key&&i==l.type)return n;if(o>(c?1:0)){for(r=n-1;r>=0;r--)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r;
for(r=n+1;r<t.length;r++)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r}return-1}function Ra(e,t,n){n==null&&(n=""),t[0]=="-"?e.setProperty(t,n):e[t]=n}function Es(e,t,n,o,r){var s,i;if(t=="sty\
le")if(typeof n=="string")e.style.cssText=n;else{if(typeof o=="string"&&(e.style.cssText=o=""),o)for(t in o)n&&t in n||Ra(e.style,t);if(n)for(t in n)o&&n[t]==o[t]||Ra(e.style,t,n[t])}else if(t[0]=="o"&&
t[1]=="n")typeof n!="function"&&(n=null),typeof o!="function"&&(o=null),(e.__e||(e.__e={}))[t]=n,n&&o||(i=rl[t]||(rl[t]=Od(t)),(e.__a||(e.__a={}))[t]=sl,s=t!=(t=t.replace(ka,"$1")),(t=t.slice(2))[0]<"\
a"&&(t=t.toLowerCase()),n?e.addEventListener(t,i,s):e.removeEventListener(t,i,s));else{if(r=="http://www.w3.org/2000/svg")t=t.replace(/xlink(H|:h)/,"h").replace(/sName$/,"s");else if(t!="width"&&t!="h\
eight"&&t!="href"&&t!="list"&&t!="form"&&t!="tabIndex"&&t!="download"&&t!="rowSpan"&&t!="colSpan"&&t!="role"&&t!="popover"&&t in e)try{return void(e[t]=n??"")}catch{}if(typeof n=="function")return;n==
null||n===!1&&t[4]!="-"?e.removeAttribute(t):e.setAttribute(t,t=="popover"&&n==1?"":n)}}function Od(e){return function(t){var n=this.__e;if(n){if(n=n[e],t[Ss]==null)t[Ss]=sl++;else if(t[Ss]<this.__a[e])
return;return n(ge.event?ge.event(t):t)}}}function ll(e,t,n,o,r,s,i,l,c,f){var u,h,m,g,w,_,v,O,E,S,T,L,A,H,I,F,U,P,z=t.type;if(t.constructor!==Mr)return null;128&n.__u&&(c=32&n.__u,u=n.__c.__z)&&(t.__u|=
c,h=s=[],u.nodeType==8?l=As(u,s):s.push(u),l=s[0]||l),(u=ge.__b)&&u(t);e:if(typeof z=="function"){m=i.length;try{if(O=t.props,E=(u=z.prototype)&&u.render,S=(u=z.contextType)&&o[u.__c],T=u?S?S.props.value:
u.__:o,(g=n.__c)?(t.__c=g,2&g.__g&&(g.__g|=1)):(E?t.__c=g=new z(O,T):(t.__c=g=new Bs(O,T),g.constructor=z,g.render=kd),S&&S.sub(g),g.state||(g.state={}),g.__n=o,g.__g|=8,g.__h=[],g.__k=[]),E&&(g.__s||
(g.__s=g.state),z.getDerivedStateFromProps&&(g.__s==g.state&&(g.__s=oo({},g.__s)),oo(g.__s,z.getDerivedStateFromProps(O,g.__s)))),w=g.props,_=g.state,g.__v=t,n.__c){if(O!==w&&E&&!z.getDerivedStateFromProps&&
g.componentWillReceiveProps&&g.componentWillReceiveProps(O,T),t.__v==n.__v&&!(8&g.__g)||!(4&g.__g)&&g.shouldComponentUpdate&&g.shouldComponentUpdate(O,g.__s,T)===!1){t.__v!=n.__v&&(g.props=O,g.state=g.
__s,g.__g&=-9),t.__e=n.__e,t.__k=n.__k,t.__k.some(function(N){N&&(N.__=t)}),Ms.push.apply(g.__h,g.__k),g.__k=[],g.__h.length&&i.push(g),l=Ln(n);break e}g.componentWillUpdate&&g.componentWillUpdate(O,g.
__s,T),E&&g.componentDidUpdate&&g.__h.push(function(){g.componentDidUpdate(w,_,v)})}else E&&!z.getDerivedStateFromProps&&g.componentWillMount&&g.componentWillMount(),E&&g.componentDidMount&&g.__h.push(
g.componentDidMount);g.context=T,g.props=O,g.__P=e,g.__g&=-5,L=ge.__r,A=E?25:0;do g.__g&=-9,L&&L(t),u=g.render(g.props,g.state=g.__s,g.context);while(8&g.__g&&++A<25);E&&(Ms.push.apply(g.__h,g.__k),g.
__k=[]),g.state=g.__s,g.getChildContext&&(o=oo({},o,g.getChildContext())),E&&n.__c&&g.getSnapshotBeforeUpdate&&(v=g.getSnapshotBeforeUpdate(w,_)),H=u&&u.type===Be&&u.key==null?u.props.children:u,O.__P&&
(u=l,r=(e=O.__P).namespaceURI,c=s=null,n.props&&n.props.__P!=e&&(n.__k.some(function(N){N&&al(N,N)}),n.__k=null),l=n.__k?Ln(n,0):null),l=Ia(e,il(H)?H:[H],t,n,o,r,s,i,l,c,f),O.__P&&(t.__e=null,l=u),t.__u&=
-161,h&&h.some(no),g.__h.length&&i.push(g),1&g.__g&&(g.__g&=-4)}catch(N){if(i.length=m,t.__v=null,c||s)if(N&&N.then){if(t.__u|=128|c,s){for(~(U=s.indexOf(l||void 0))||(U=s.length);(P=s[U-1])&&P.nodeType==
8;)U--;for(;U<s.length;U++)if(P=s[U])if(s[U]=null,I){if(P==F)break}else{if(P.nodeType!=8)break;P.data.startsWith("$s")&&(F=As(I=P))}}if(!I){for(;l&&l.nodeType==8&&l.nextSibling;)l=l.nextSibling;I=l}(u=
As(I=t.__c.__z||(t.__c.__z=I)))?(t.__e=I,l=u):t.__e=l,l=l&&l.nextSibling}else s&&s.some(no);else t.__e=n.__e;t.__k||(t.__k=n.__k||[]),N&&N.then||Da(t),ge.__e(N,t,n)}}else l=t.__e=Md(n.__e,t,n,o,r,s,i,
c,f,e);return(u=ge.diffed)&&u(t),l}function As(e,t){if(e&&e.nodeType==8&&e.data.startsWith("$s"))for(var n=1;e=e.nextSibling;){if(e.nodeType==8){if(e.data.startsWith("$s"))n++;else if(e.data.startsWith(
"/$s")&&!--n)return e}t&&t.push(e)}}function Da(e){e&&(e.__c&&(e.__c.__g|=4),e.__k&&e.__k.some(Da))}function Ha(e,t,n){for(var o=0;o<n.length;)cl(n[o++],n[o++],n[o++]);ge.__c&&ge.__c(t,e),e.some(function(r){
try{e=r.__h,r.__h=[],e.some(function(s){s.call(r)})}catch(s){ge.__e(s,r.__v)}})}function Md(e,t,n,o,r,s,i,l,c,f){var u,h,m,g,w,_,v,O,E=n.props||Os,S=t.props,T=t.type;if(T=="svg"?r="http://www.w3.org/2\
000/svg":T=="math"?r="http://www.w3.org/1998/Math/MathML":r||(r="http://www.w3.org/1999/xhtml"),s){for(u=0;u<s.length;u++)if((w=s[u])&&(T?w.localName==T:w.nodeType==3)){e=w,s[u]=null;break}}if(!e){if(O=
f.ownerDocument||document,!T)return O.createTextNode(S);e=O.createElementNS(r,T,S.is?S:f),l&&(ge.__m&&ge.__m(t,s),l=!1),s=null}if(T){if(f=T=="template"&&e.content||e,s=T=="textarea"&&S.defaultValue!=null?
null:s&&La.call(f.childNodes),!l&&s)for(E={},u=0;u<e.attributes.length;u++)E[(w=e.attributes[u]).name]=w.value;for(u in E)w=E[u],u=="dangerouslySetInnerHTML"?m=w:u=="children"||u in S||u=="value"&&"de\
faultValue"in S||u=="checked"&&"defaultChecked"in S||Es(e,u,null,w,r);for(u in S)w=S[u],u=="children"?g=w:u=="dangerouslySetInnerHTML"?h=w:u=="value"?_=w:u=="checked"?v=w:l&&typeof w!="function"||E[u]===
w||Es(e,u,w,E[u],r);h?(l||m&&(h.__html==m.__html||h.__html==e.innerHTML)||(e.innerHTML=h.__html),t.__k=[]):(m&&(e.textContent=""),(T=="foreignObject"||r=="http://www.w3.org/1998/Math/MathML"&&Td.test(
T))&&(r="http://www.w3.org/1999/xhtml"),Ia(f,il(g)?g:[g],t,n,o,r,s,i,s?s[0]:n.__k&&Ln(n,0),l,c),s&&s.some(no)),l&&T!="textarea"||(u="value",T=="progress"&&_==null?e.removeAttribute(u):_==null||_===e[u]&&
(T!="progress"||_)||Es(e,u,_,E[u],r),u="checked",v!=null&&v!=e[u]&&Es(e,u,v,E[u],r))}else E===S||l&&e.data==S||(e.data=S);return e}function cl(e,t,n,o){try{typeof e=="function"?t?t.__x=e(t)||1:o&&(o=o.
__c||o.__e)&&(t=o.__x)&&(o.__x=null,typeof t=="function"?t():e(null)):e.current=t}catch(r){ge.__e(r,n)}}function al(e,t,n){var o,r,s,i;if(ge.unmount&&ge.unmount(e),!(o=e.ref)||o.current&&o.current!=e.
__e||cl(o,null,t,e),o=e.__c){if(o.componentWillUnmount)try{o.componentWillUnmount()}catch(l){ge.__e(l,t)}o.__P=o.__n=null}if(o=e.__k)for(i=0;i<o.length;i++)o[i]&&al(o[i],t,typeof e.type!="function"||n&&
!e.props.__P);!n&&(o=e.__c)&&(o=o.__z)&&(r=As(o,s=[]))&&(o==e.__e&&s.some(no),no(r),no(o)),n||no(e.__e),e.__e=e.__c=e.__=null}function kd(e,t,n){return this.constructor(e,n)}function Ua(e,t){var n,o,r,
s;ge.__&&ge.__(e,t),t.nodeType==9&&(t=t.documentElement),o=(n=e&&32&e.__u)?null:t.__k,t.__k=Ts(Be,{children:[e]}),r=[],s=[],ll(t,t.__k,o||Os,Os,t.namespaceURI,o?null:t.firstChild?La.call(t.childNodes):
null,r,o?o.__e:t.firstChild,n,s),Ha(r,t.__k,s),t.__k.props.children=null}ge={__e:function(e,t,n,o){for(var r,s,i;t=t.__;)if((r=t.__c)&&!(1&r.__g)){r.__g|=4;try{if((i=(s=r.constructor)&&s.getDerivedStateFromError)&&r.setState(s.getDerivedStateFromError(e)),r.componentDidCatch&&
(r.componentDidCatch(e,o||{}),i=1),i&&8&r.__g)return void(r.__g|=2)}catch(l){e=l}}throw Rs=0,e}},Oa=0,Ed=function(e){return e!=null&&e.constructor===Mr},Bs.prototype.setState=function(e,t){var n=this.
__s;n&&n!=this.state||(n=this.__s=oo({},this.state)),typeof e=="function"&&(e=e(oo({},n),this.props)),e&&(oo(n,e),this.__v&&(t&&this.__k.push(t),Aa(this)))},Bs.prototype.forceUpdate=function(e){this.__v&&
(this.__g|=4,e&&this.__h.push(e),Aa(this))},Bs.prototype.render=Be,kn=[],Rs=0,Ma=function(e,t){return e.__v.__b-t.__v.__b},Ss=Symbol(),ka=/(PointerCapture)$|Capture$/i,sl=0,rl={},Sd=0;var Lr,Ke,fl,Fa,ul=Object.is,ks=0,Ya=[],hl=[],Fe=ge,$a=Fe.__b,za=Fe.__r,qa=Fe.diffed,Va=Fe.__c,ja=Fe.unmount,Ka=Fe.__;function dl(e,t){Fe.__h&&Fe.__h(Ke,e,ks||t),ks=0;var n=Ke.__H||(Ke.__H={__:[],__h:[]});
return e>=n.__.length&&n.__.push({}),n.__[e]}function Pe(e){return ks=1,Ld(Qa,e)}function Ld(e,t,n){var o=dl(Lr++,2);if(o.t=e,!o.__c&&(o.__=[n?n(t):Qa(void 0,t),function(s){var i=(o.__N||o.__)[0],l=o.
t(i,s);ul(i,l)||(o.__N=[l,o.__[1]],o.__c.setState({}))}],o.__c=Ke,!Ke.__f)){Ke.__f=!0;var r=Ke.shouldComponentUpdate;Ke.shouldComponentUpdate=function(s,i,l){var c=this.__H;if(!c)return!0;var f=!1,u=this.
props!=s;if(c.__.some(function(m){m.__N&&(f=!0,ul(m.__[0],m.__N[0])||(u=!0))}),r){var h=r.call(this,s,i,l);return f?h||u:h}return!f||u}}return o.__}function ct(e,t){var n=dl(Lr++,3);!Fe.__s&&Za(n.__H,
t)&&(n.__P=!0,n.__=e,n.u=t,Ke.__H.__h.push(n))}function ro(e){return ks=5,ml(function(){return{current:e}},[])}function ml(e,t){var n=dl(Lr++,7);return Za(n.__H,t)&&(n.__=e(),n.__H=t),n.__}function Cd(){var e;do{for(;e=hl.shift();)try{kr(e)}catch(n){Fe.__e(n,{__:(e=e.__P)&&e.__v})}for(;e=Ya.shift();){var t=e.__H;if(e.__P&&t)try{t.__h.some(kr),t.__h.some(pl),t.__h=[]}catch(n){t.__h=[],Fe.
__e(n,e.__v)}}}while(hl.length)}Fe.__b=function(e){Ke=null,$a&&$a(e)},Fe.__=function(e,t){e&&t.__k&&t.__k.__m&&(e.__m=t.__k.__m),Ka&&Ka(e,t)},Fe.__r=function(e){za&&za(e),Lr=0;var t=(Ke=e.__c).__H;t&&
(fl==Ke?Ke.__h=[]:(t.__h.some(kr),t.__h.some(pl),Lr=0),t.__h=[],t.__.some(function(n){n.__N&&(n.__=n.__N),n.u=n.__N=void 0})),fl=Ke},Fe.diffed=function(e){qa&&qa(e);var t=e.__c;t&&t.__H&&(t.__H.__h.length&&
Ga(Ya.push(t)),t.__H.__.some(function(n){n.u&&(n.__H=n.u)})),fl=Ke=null},Fe.__c=function(e,t){t.some(function(n){try{n.__h.some(kr),n.__h=n.__h.filter(function(o){return!o.__||pl(o)})}catch(o){n.__h=[
function(){throw o}]}}),Va&&Va(e,t)},Fe.unmount=function(e){ja&&ja(e);var t,n,o=e.__c;o&&o.__H&&(o.__H.__.some(function(r){try{if(r.__P&&r.__c){if(n===void 0){for(n=e.__;n&&(!n.__c||!n.__c.__P);)n=n.__;
n=n&&n.__c}r.__P=n,Ga(hl.push(r))}else kr(r)}catch(s){t=s}}),o.__H=void 0,t&&Fe.__e(t,o.__v))};var Wa=typeof requestAnimationFrame=="function";function Pd(e){var t,n=function(){clearTimeout(o),Wa&&cancelAnimationFrame(
t),setTimeout(e)},o=setTimeout(n,35);Wa&&(t=requestAnimationFrame(n))}function Ga(e){e!=1&&Fa==Fe.requestAnimationFrame||((Fa=Fe.requestAnimationFrame)||Pd)(Cd)}function kr(e){var t=Ke,n=e.__c;typeof n==
"function"&&(e.__c=void 0,n()),Ke=t}function pl(e){var t=Ke;e.__c=e.__(),Ke=t}function Za(e,t){return!e||e.length!=t.length||t.some(function(n,o){return!ul(n,e[o])})}function Qa(e,t){return typeof t==
"function"?t(e):t}var Id=ArrayBuffer,Ie=Uint8Array,Ls=Uint16Array,Nd=Int16Array;var Cs=Int32Array,gl=function(e,t,n){if(Ie.prototype.slice)return Ie.prototype.slice.call(e,t,n);(t==null||t<0)&&(t=0),(n==null||n>e.length)&&(n=e.length);var o=new Ie(n-t);return o.set(e.subarray(t,n)),
o},Pr=function(e,t,n,o){if(Ie.prototype.fill)return Ie.prototype.fill.call(e,t,n,o);for((n==null||n<0)&&(n=0),(o==null||o>e.length)&&(o=e.length);n<o;++n)e[n]=t;return e},Dd=function(e,t,n,o){if(Ie.prototype.
copyWithin)return Ie.prototype.copyWithin.call(e,t,n,o);for((n==null||n<0)&&(n=0),(o==null||o>e.length)&&(o=e.length);n<o;)e[t++]=e[n++]};var Hd=["invalid zstd data","window size too large (>2046MB)","invalid block type","FSE accuracy too high","match distance too far back","unexpected EOF"],Oe=function(e,t,n){var o=new Error(t||Hd[e]);
if(o.code=e,Error.captureStackTrace&&Error.captureStackTrace(o,Oe),!n)throw o;return o},Xa=function(e,t,n){for(var o=0,r=0;o<n;++o)r|=e[t++]<<(o<<3);return r},Ud=function(e,t){return(e[t]|e[t+1]<<8|e[t+
2]<<16|e[t+3]<<24)>>>0},Fd=function(e,t){var n=e[0]|e[1]<<8|e[2]<<16;if(n==3126568&&e[3]==253){var o=e[4],r=o>>5&1,s=o>>2&1,i=o&3,l=o>>6;o&8&&Oe(0);var c=6-r,f=i==3?4:i,u=Xa(e,c,f);c+=f;var h=l?1<<l:r,
m=Xa(e,c,h)+(l==1&&256),g=m;if(!r){var w=1<<10+(e[5]>>3);g=w+(w>>3)*(e[5]&7)}g>2145386496&&Oe(1);var _=new Ie((t==1?m||g:t?0:g)+12);return _[0]=1,_[4]=4,_[8]=8,{b:c+h,y:0,l:0,d:u,w:t&&t!=1?t:_.subarray(
12),e:g,o:new Cs(_.buffer,0,3),u:m,c:s,m:Math.min(131072,g)}}else if((n>>4|e[3]<<20)==25481893)return Ud(e,4)+8;Oe(0)},so=function(e){for(var t=0;1<<t<=e;++t);return t-1},Ir=function(e,t,n){var o=(t<<
3)+4,r=(e[t]&15)+5;r>n&&Oe(3);for(var s=1<<r,i=s,l=-1,c=-1,f=-1,u=s,h=new Id(512+(s<<2)),m=new Nd(h,0,256),g=new Ls(h,0,256),w=new Ls(h,512,s),_=512+(s<<1),v=new Ie(h,_,s),O=new Ie(h,_+s);l<255&&i>0;){
var E=so(i+1),S=o>>3,T=(1<<E+1)-1,L=(e[S]|e[S+1]<<8|e[S+2]<<16)>>(o&7)&T,A=(1<<E)-1,H=T-i-1,I=L&A;if(I<H?(o+=E,L=I):(o+=E+1,L>A&&(L-=H)),m[++l]=--L,L==-1?(i+=L,v[--u]=l):i-=L,!L)do{var F=o>>3;c=(e[F]|
e[F+1]<<8)>>(o&7)&3,o+=2,l+=c}while(c==3)}(l>255||i)&&Oe(0);for(var U=0,P=(s>>1)+(s>>3)+3,z=s-1,N=0;N<=l;++N){var M=m[N];if(M<1){g[N]=-M;continue}for(f=0;f<M;++f){v[U]=N;do U=U+P&z;while(U>=u)}}for(U&&
Oe(0),f=0;f<s;++f){var k=g[v[f]]++,q=O[f]=r-so(k);w[f]=(k<<q)-s}return[o+7>>3,{b:r,s:v,n:O,t:w}]},$d=function(e,t){var n=0,o=-1,r=new Ie(292),s=e[t],i=r.subarray(0,256),l=r.subarray(256,268),c=new Ls(
r.buffer,268);if(s<128){var f=Ir(e,t+1,6),u=f[0],h=f[1];t+=s;var m=u<<3,g=e[t];g||Oe(0);for(var w=0,_=0,v=h.b,O=v,E=(++t<<3)-8+so(g);E-=v,!(E<m);){var S=E>>3;if(w+=(e[S]|e[S+1]<<8)>>(E&7)&(1<<v)-1,i[++o]=
h.s[w],E-=O,E<m)break;S=E>>3,_+=(e[S]|e[S+1]<<8)>>(E&7)&(1<<O)-1,i[++o]=h.s[_],v=h.n[w],w=h.t[w],O=h.n[_],_=h.t[_]}++o>255&&Oe(0)}else{for(o=s-127;n<o;n+=2){var T=e[++t];i[n]=T>>4,i[n+1]=T&15}++t}var L=0;
for(n=0;n<o;++n){var A=i[n];A>11&&Oe(0),L+=A&&1<<A-1}var H=so(L)+1,I=1<<H,F=I-L;for(F&F-1&&Oe(0),i[o++]=so(F)+1,n=0;n<o;++n){var A=i[n];++l[i[n]=A&&H+1-A]}var U=new Ie(I<<1),P=U.subarray(0,I),z=U.subarray(
I);for(c[H]=0,n=H;n>0;--n){var N=c[n];Pr(z,n,N,c[n-1]=N+l[n]*(1<<H-n))}for(c[0]!=I&&Oe(0),n=0;n<o;++n){var M=i[n];if(M){var k=c[M];Pr(P,n,k,c[M]=k+(1<<H-M))}}return[t,{n:z,b:H,s:P}]},zd=Ir(new Ie([81,
16,99,140,49,198,24,99,12,33,196,24,99,102,102,134,70,146,4]),0,6)[1],qd=Ir(new Ie([33,20,196,24,99,140,33,132,16,66,8,33,132,16,66,8,33,68,68,68,68,68,68,68,68,36,9]),0,6)[1],Vd=Ir(new Ie([32,132,16,
66,102,70,68,68,68,68,36,73,2]),0,5)[1],ef=function(e,t){for(var n=e.length,o=new Cs(n),r=0;r<n;++r)o[r]=t,t+=1<<e[r];return o},yl=new Ie(new Cs([0,0,0,0,16843009,50528770,134678020,202050057,269422093]).
buffer,0,36),jd=ef(yl,0),bl=new Ie(new Cs([0,0,0,0,0,0,0,0,16843009,50528770,117769220,185207048,252579084,16]).buffer,0,53),Kd=ef(bl,3),Cr=function(e,t,n){var o=e.length,r=t.length,s=e[o-1],i=(1<<n.b)-
1,l=-n.b;s||Oe(0);for(var c=0,f=n.b,u=(o<<3)-8+so(s)-f,h=-1;u>l&&h<r;){var m=u>>3,g=(e[m]|e[m+1]<<8|e[m+2]<<16)>>(u&7);c=(c<<f|g)&i,t[++h]=n.s[c],u-=f=n.n[c]}(u!=l||h+1!=r)&&Oe(0)},Wd=function(e,t,n){
var o=6,r=t.length,s=r+3>>2,i=s<<1,l=s+i;Cr(e.subarray(o,o+=e[0]|e[1]<<8),t.subarray(0,s),n),Cr(e.subarray(o,o+=e[2]|e[3]<<8),t.subarray(s,i),n),Cr(e.subarray(o,o+=e[4]|e[5]<<8),t.subarray(i,l),n),Cr(
e.subarray(o),t.subarray(l),n)},Gd=function(e,t,n){var o,r=t.b,s=e[r],i=s>>1&3;t.l=s&1;var l=s>>3|e[r+1]<<5|e[r+2]<<13,c=(r+=3)+l;if(i==1)return r>=e.length?void 0:(t.b=r+1,n?(Pr(n,e[r],t.y,t.y+=l),n):
Pr(new Ie(l),e[r]));if(!(c>e.length)){if(i==0)return t.b=c,n?(n.set(e.subarray(r,c),t.y),t.y+=l,n):gl(e,r,c);if(i==2){var f=e[r],u=f&3,h=f>>2&3,m=f>>4,g=0,w=0;u<2?h&1?m|=e[++r]<<4|(h&2&&e[++r]<<12):m=
f>>3:(w=h,h<2?(m|=(e[++r]&63)<<4,g=e[r]>>6|e[++r]<<2):h==2?(m|=e[++r]<<4|(e[++r]&3)<<12,g=e[r]>>2|e[++r]<<6):(m|=e[++r]<<4|(e[++r]&63)<<12,g=e[r]>>6|e[++r]<<2|e[++r]<<10)),++r;var _=n?n.subarray(t.y,t.
y+t.m):new Ie(t.m),v=_.length-m;if(u==0)_.set(e.subarray(r,r+=m),v);else if(u==1)Pr(_,e[r++],v);else{var O=t.h;if(u==2){var E=$d(e,r);g+=r-(r=E[0]),t.h=O=E[1]}else O||Oe(0);(w?Wd:Cr)(e.subarray(r,r+=g),
_.subarray(v),O)}var S=e[r++];if(S){S==255?S=(e[r++]|e[r++]<<8)+32512:S>127&&(S=S-128<<8|e[r++]);var T=e[r++];T&3&&Oe(0);for(var L=[qd,Vd,zd],A=2;A>-1;--A){var H=T>>(A<<1)+2&3;if(H==1){var I=new Ie([0,
0,e[r++]]);L[A]={s:I.subarray(2,3),n:I.subarray(0,1),t:new Ls(I.buffer,0,1),b:0}}else H==2?(o=Ir(e,r,9-(A&1)),r=o[0],L[A]=o[1]):H==3&&(t.t||Oe(0),L[A]=t.t[A])}var F=t.t=L,U=F[0],P=F[1],z=F[2],N=e[c-1];
N||Oe(0);var M=(c<<3)-8+so(N)-z.b,k=M>>3,q=0,V=(e[k]|e[k+1]<<8)>>(M&7)&(1<<z.b)-1;k=(M-=P.b)>>3;var se=(e[k]|e[k+1]<<8)>>(M&7)&(1<<P.b)-1;k=(M-=U.b)>>3;var te=(e[k]|e[k+1]<<8)>>(M&7)&(1<<U.b)-1;for(++S;--S;){
var J=z.s[V],re=z.n[V],Q=U.s[te],G=U.n[te],pe=P.s[se],De=P.n[se];k=(M-=pe)>>3;var de=1<<pe,oe=de+((e[k]|e[k+1]<<8|e[k+2]<<16|e[k+3]<<24)>>>(M&7)&de-1);k=(M-=bl[Q])>>3;var Ye=Kd[Q]+((e[k]|e[k+1]<<8|e[k+
2]<<16)>>(M&7)&(1<<bl[Q])-1);k=(M-=yl[J])>>3;var Ve=jd[J]+((e[k]|e[k+1]<<8|e[k+2]<<16)>>(M&7)&(1<<yl[J])-1);if(k=(M-=re)>>3,V=z.t[V]+((e[k]|e[k+1]<<8)>>(M&7)&(1<<re)-1),k=(M-=G)>>3,te=U.t[te]+((e[k]|e[k+
1]<<8)>>(M&7)&(1<<G)-1),k=(M-=De)>>3,se=P.t[se]+((e[k]|e[k+1]<<8)>>(M&7)&(1<<De)-1),oe>3)t.o[2]=t.o[1],t.o[1]=t.o[0],t.o[0]=oe-=3;else{var ye=oe-(Ve!=0);ye?(oe=ye==3?t.o[0]-1:t.o[ye],ye>1&&(t.o[2]=t.o[1]),
t.o[1]=t.o[0],t.o[0]=oe):oe=t.o[0]}for(var A=0;A<Ve;++A)_[q+A]=_[v+A];q+=Ve,v+=Ve;var ut=q-oe;if(ut<0){var gt=-ut,St=t.e+ut;gt>Ye&&(gt=Ye);for(var A=0;A<gt;++A)_[q+A]=t.w[St+A];q+=gt,Ye-=gt,ut=0}for(var A=0;A<
Ye;++A)_[q+A]=_[ut+A];q+=Ye}if(q!=v)for(;v<_.length;)_[q++]=_[v++];else q=_.length;n?t.y+=q:_=gl(_,0,q)}else if(n){if(t.y+=m,v)for(var A=0;A<m;++A)_[A]=_[v+A]}else v&&(_=gl(_,v));return t.b=c,_}Oe(2)}},
Ja=function(e,t){if(e.length==1)return e[0];for(var n=new Ie(t),o=0,r=0;o<e.length;++o){var s=e[o];n.set(s,r),r+=s.length}return n};var tf=(function(){function e(t){this.ondata=t,this.c=[],this.l=0,this.z=0}return e.prototype.push=function(t,n){if(typeof this.s=="number"){var o=Math.min(t.length,this.s);t=t.subarray(o),this.s-=o}var r=t.
length,s=r+this.l;if(!this.s){if(n){if(!s){this.ondata(new Ie(0),!0);return}s<5&&Oe(5)}else if(s<18){this.c.push(t),this.l=s;return}if(this.l&&(this.c.push(t),t=Ja(this.c,s),this.c=[],this.l=0),typeof(this.
s=Fd(t))=="number")return this.push(t,n)}if(typeof this.s!="number"){if(s<(this.z||3)){n&&Oe(5),this.c.push(t),this.l=s;return}if(this.l&&(this.c.push(t),t=Ja(this.c,s),this.c=[],this.l=0),!this.z&&s<
(this.z=t[this.s.b]&2?4:3+(t[this.s.b]>>3|t[this.s.b+1]<<5|t[this.s.b+2]<<13))){n&&Oe(5),this.c.push(t),this.l=s;return}else this.z=0;for(;;){var i=Gd(t,this.s);if(i)this.ondata(i,!1),Dd(this.s.w,0,i.
length),this.s.w.set(i,this.s.w.length-i.length);else{n&&Oe(5);var l=t.subarray(this.s.b);this.s.b=0,this.c.push(l),this.l+=l.length;return}if(this.s.l){var c=t.subarray(this.s.b);this.s=this.s.c*4,this.
push(c,n);return}}}else n&&Oe(5)},e})();var Ps=BigInt(4294967295),nf=BigInt(32);function Yd(e,t=!1){return t?{h:Number(e&Ps),l:Number(e>>nf&Ps)}:{h:Number(e>>nf&Ps)|0,l:Number(e&Ps)|0}}function of(e,t=!1){let n=e.length,o=new Uint32Array(n),
r=new Uint32Array(n);for(let s=0;s<n;s++){let{h:i,l}=Yd(e[s],t);[o[s],r[s]]=[i,l]}return[o,r]}var Zd=e=>e/2**32|0,Qd=e=>e>>>0;function rf(e,t,n,o){let r=Zd(n),s=Qd(n);e.setUint32(t,o?s:r,o),e.setUint32(t+4,o?r:s,o)}var wl=(e,t,n)=>e>>>n,_l=(e,t,n)=>e<<32-n|t>>>n,io=(e,t,n)=>e>>>n|t<<32-n,lo=(e,t,n)=>e<<
32-n|t>>>n,Nr=(e,t,n)=>e<<64-n|t>>>n-32,Dr=(e,t,n)=>e>>>n-32|t<<64-n;function pn(e,t,n,o){let r=(t>>>0)+(o>>>0);return{h:e+n+(r/2**32|0)|0,l:r|0}}var sf=(e,t,n)=>(e>>>0)+(t>>>0)+(n>>>0),lf=(e,t,n,o)=>t+n+o+(e/2**32|0)|0,cf=(e,t,n,o)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0),af=(e,t,n,o,r)=>t+
n+o+r+(e/2**32|0)|0,ff=(e,t,n,o,r)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0)+(r>>>0),uf=(e,t,n,o,r,s)=>t+n+o+r+s+(e/2**32|0)|0;function Is(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var xl=e=>e?`"${e}" `:"";function Hr(e,t=""){if(typeof e!=
"number")throw new TypeError(xl(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(e)||e<0)throw new RangeError(xl(t)+"expected integer >= 0, got "+e);return e}function dn(e,t,n=""){if(Is(e)&&(t===void 0||e.length===t))return e;t!==void 0&&Hr(t,"length");let o=Is(e),r=t!==void 0?` of length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=xl(n)+"expect\
ed Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}var Jd=(e,t)=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError((t==="object"?"":`"${t}" `)+"expected object, got type="+typeof e)},hf=(e,t)=>{Jd(e,t);let n=Object.getPrototypeOf(
e);if(n!==Object.prototype&&n!==null)throw new TypeError(`"${t}" expected plain object`);if(Object.hasOwn(e,"__proto__"))throw new TypeError(`"${t}.__proto__" is not allowed`)};function vl(e,t=!0){if(e.
destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function df(e,t){dn(e,void 0,"output");let n=t.outputLen;if(!(e.length>=n))throw new RangeError(
'"output" expected length >= '+n)}function Wo(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function Ns(e){return new DataView(e.buffer,e.byteOffset,e.byteLength)}function Jt(e,t){return e<<32-t|e>>>t}var mf=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",e0=Array.from({length:256},(e,t)=>t.toString(16).padStart(2,"0"));function Go(e){if(dn(e),mf)return e.toHex();
let t="";for(let n=0;n<e.length;n++)t+=e0[e[n]];return t}function pf(e){return e>=48&&e<=57?e-48:e>=65&&e<=70?e-55:e>=97&&e<=102?e-87:void 0}function Yo(e){if(typeof e!="string")throw new TypeError("h\
ex string expected, got "+typeof e);if(mf)try{return Uint8Array.fromHex(e)}catch(r){throw r instanceof SyntaxError?new RangeError(r.message):r}let t=e.length,n=t/2;if(t%2)throw new RangeError("hex str\
ing expected, got unpadded hex of length "+t);let o=new Uint8Array(n);for(let r=0,s=0;r<n;r++,s+=2){let i=pf(e.charCodeAt(s)),l=pf(e.charCodeAt(s+1));if(i===void 0||l===void 0){let c=e[s]+e[s+1];throw new RangeError(
'hex string expected, got non-hex character "'+c+'" at index '+s)}o[r]=i*16+l}return o}function gf(e){if(typeof e!="string")throw new TypeError("string expected");let t=new TextEncoder().encode(e);try{return new Uint8Array(t)}finally{Wo(t)}}function Ur(...e){let t=0;for(let o=0;o<e.length;o++){let r=e[o];dn(r),t+=r.length}let n=new Uint8Array(t);for(let o=0,r=0;o<e.length;o++){let s=e[o];n.set(s,r),r+=s.length}return n}function t0(e,t,n="opts"){return hf(e,"defaults"),t!==void 0&&hf(t,n),Object.assign(Object.create(null),e,t)}function El(e,t={}){if(typeof e!="function")throw new TypeError('"hashCons" expected functi\
on, got type='+typeof e);t=t0({},t,"info");let n=(r,s)=>e(s).update(r).digest(),o=e(void 0);return n.outputLen=o.outputLen,n.blockLen=o.blockLen,n.canXOF=o.canXOF,n.create=r=>e(r),Object.assign(n,t),Object.
freeze(n)}function yf(e=32){Hr(e,"bytesLength");let t=typeof globalThis=="object"?globalThis.crypto:null;if(typeof t?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be define\
d");if(e>65536)throw new RangeError(`"bytesLength" expected <= 65536, got ${e}`);return t.getRandomValues(new Uint8Array(e))}var Sl=e=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,e])});function bf(e,t,n){return e&t^~e&n}function wf(e,t,n){return e&t^e&n^t&n}var Fr=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(t,n,o,r){
this.blockLen=t,this.outputLen=n,this.padOffset=o,this.isLE=r,this.buffer=new Uint8Array(t),this.view=Ns(this.buffer)}update(t){vl(this),dn(t);let{view:n,buffer:o,blockLen:r}=this,s=t.length,i=!1;for(let l=0;l<
s;){let c=Math.min(r-this.pos,s-l);if(c===r){let f=Ns(t);for(;r<=s-l;l+=r)this.process(f,l);i=!0;continue}o.set(l===0&&c===s?t:t.subarray(l,l+c),this.pos),this.pos+=c,l+=c,this.pos===r&&(this.process(
n,0),this.pos=0,i=!0)}return this.length+=t.length,i&&this.roundClean(),this}digestInto(t){vl(this),df(t,this),this.finished=!0;let{buffer:n,view:o,blockLen:r,isLE:s}=this,{pos:i}=this;n[i++]=128,n.fill(
0,i),this.padOffset>r-i&&(this.process(o,0),n.fill(0)),rf(o,r-8,this.length*8,s),this.process(o,0),this.roundClean();let l=t===n?o:Ns(t),c=this.outputLen,f=c/4,u=this.get();if(c%4||f>u.length)throw new Error(
"invalid outputLen");for(let h=0;h<f;h++)l.setUint32(4*h,u[h],s)}digest(){let{buffer:t,outputLen:n}=this;this.digestInto(t);let o=t.slice(0,n);return this.destroy(),o}_cloneIntoMeta(t){let{buffer:n,length:o,
finished:r,destroyed:s,pos:i}=this;return t.destroyed=s,t.finished=r,t.length=o,t.pos=i,i&&t.buffer.set(n),t}clone(){return this._cloneInto()}},_f=Uint32Array.from([1779033703,3144134277,1013904242,2773480762,
1359893119,2600822924,528734635,1541459225]);var xf=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var n0=Uint32Array.from([1116352408,1899447441,3049323471,3921009573,961987163,1508970993,2453635748,2870763221,3624381080,310598401,607225278,1426881987,1925078388,2162078206,2614888103,3248222580,3835390401,
4022224774,264347078,604807628,770255983,1249150122,1555081692,1996064986,2554220882,2821834349,2952996808,3210313671,3336571891,3584528711,113926993,338241895,666307205,773529912,1294757372,1396182291,
1695183700,1986661051,2177026350,2456956037,2730485921,2820302411,3259730800,3345764771,3516065817,3600352804,4094571909,275423344,430227734,506948616,659060556,883997877,958139571,1322822218,1537002063,
1747873779,1955562222,2024104815,2227730452,2361852424,2428436474,2756734187,3204031479,3329325298]),Cn=new Uint32Array(64),Tl=class extends Fr{A=0;B=0;C=0;D=0;E=0;F=0;G=0;H=0;constructor(t,n){super(64,
t,8,!1),this.A=n[0]|0,this.B=n[1]|0,this.C=n[2]|0,this.D=n[3]|0,this.E=n[4]|0,this.F=n[5]|0,this.G=n[6]|0,this.H=n[7]|0}get(){let{A:t,B:n,C:o,D:r,E:s,F:i,G:l,H:c}=this;return[t,n,o,r,s,i,l,c]}set(t,n,o,r,s,i,l,c){
this.A=t|0,this.B=n|0,this.C=o|0,this.D=r|0,this.E=s|0,this.F=i|0,this.G=l|0,this.H=c|0}_cloneInto(t){return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let h=0;h<
16;h++,n+=4)Cn[h]=t.getUint32(n,!1);for(let h=16;h<64;h++){let m=Cn[h-15],g=Cn[h-2],w=Jt(m,7)^Jt(m,18)^m>>>3,_=Jt(g,17)^Jt(g,19)^g>>>10;Cn[h]=_+Cn[h-7]+w+Cn[h-16]|0}let{A:o,B:r,C:s,D:i,E:l,F:c,G:f,H:u}=this;
for(let h=0;h<64;h++){let m=Jt(l,6)^Jt(l,11)^Jt(l,25),g=u+m+bf(l,c,f)+n0[h]+Cn[h]|0,_=(Jt(o,2)^Jt(o,13)^Jt(o,22))+wf(o,r,s)|0;u=f,f=c,c=l,l=i+g|0,i=s,s=r,r=o,o=g+_|0}o=o+this.A|0,r=r+this.B|0,s=s+this.
C|0,i=i+this.D|0,l=l+this.E|0,c=c+this.F|0,f=f+this.G|0,u=u+this.H|0,this.set(o,r,s,i,l,c,f,u)}roundClean(){Wo(Cn)}destroy(){this.destroyed=!0,this.set(0,0,0,0,0,0,0,0),Wo(this.buffer)}},Bl=class extends Tl{constructor(){
super(32,_f)}};var vf=of(["0x428a2f98d728ae22","0x7137449123ef65cd","0xb5c0fbcfec4d3b2f","0xe9b5dba58189dbbc","0x3956c25bf348b538","0x59f111f1b605d019","0x923f82a4af194f9b","0xab1c5ed5da6d8118","0xd807aa98a3030242",
"0x12835b0145706fbe","0x243185be4ee4b28c","0x550c7dc3d5ffb4e2","0x72be5d74f27b896f","0x80deb1fe3b1696b1","0x9bdc06a725c71235","0xc19bf174cf692694","0xe49b69c19ef14ad2","0xefbe4786384f25e3","0x0fc19dc6\
8b8cd5b5","0x240ca1cc77ac9c65","0x2de92c6f592b0275","0x4a7484aa6ea6e483","0x5cb0a9dcbd41fbd4","0x76f988da831153b5","0x983e5152ee66dfab","0xa831c66d2db43210","0xb00327c898fb213f","0xbf597fc7beef0ee4","\
0xc6e00bf33da88fc2","0xd5a79147930aa725","0x06ca6351e003826f","0x142929670a0e6e70","0x27b70a8546d22ffc","0x2e1b21385c26c926","0x4d2c6dfc5ac42aed","0x53380d139d95b3df","0x650a73548baf63de","0x766a0abb3\
c77b2a8","0x81c2c92e47edaee6","0x92722c851482353b","0xa2bfe8a14cf10364","0xa81a664bbc423001","0xc24b8b70d0f89791","0xc76c51a30654be30","0xd192e819d6ef5218","0xd69906245565a910","0xf40e35855771202a","0\
x106aa07032bbd1b8","0x19a4c116b8d2d0c8","0x1e376c085141ab53","0x2748774cdf8eeb99","0x34b0bcb5e19b48a8","0x391c0cb3c5c95a63","0x4ed8aa4ae3418acb","0x5b9cca4f7763e373","0x682e6ff3d6b2b8a3","0x748f82ee5d\
efb2fc","0x78a5636f43172f60","0x84c87814a1f0ab72","0x8cc702081a6439ec","0x90befffa23631e28","0xa4506cebde82bde9","0xbef9a3f7b2c67915","0xc67178f2e372532b","0xca273eceea26619c","0xd186b8c721c0c207","0x\
eada7dd6cde0eb1e","0xf57d4f7fee6ed178","0x06f067aa72176fba","0x0a637dc5a2c898a6","0x113f9804bef90dae","0x1b710b35131c471b","0x28db77f523047d84","0x32caab7b40c72493","0x3c9ebe0a15c9bebc","0x431d67c49c1\
00d4c","0x4cc5d4becb3e42b6","0x597f299cfc657e2a","0x5fcb6fab3ad6faec","0x6c44198c4a475817"].map(e=>BigInt(e))),o0=vf[0],r0=vf[1],Pn=new Uint32Array(80),In=new Uint32Array(80),Al=class extends Fr{Ah=0;Al=0;Bh=0;Bl=0;Ch=0;Cl=0;Dh=0;Dl=0;Eh=0;El=0;Fh=0;Fl=0;Gh=0;Gl=0;Hh=0;Hl=0;constructor(t,n){
super(128,t,16,!1),this.Ah=n[0]|0,this.Al=n[1]|0,this.Bh=n[2]|0,this.Bl=n[3]|0,this.Ch=n[4]|0,this.Cl=n[5]|0,this.Dh=n[6]|0,this.Dl=n[7]|0,this.Eh=n[8]|0,this.El=n[9]|0,this.Fh=n[10]|0,this.Fl=n[11]|0,
this.Gh=n[12]|0,this.Gl=n[13]|0,this.Hh=n[14]|0,this.Hl=n[15]|0}get(){let{Ah:t,Al:n,Bh:o,Bl:r,Ch:s,Cl:i,Dh:l,Dl:c,Eh:f,El:u,Fh:h,Fl:m,Gh:g,Gl:w,Hh:_,Hl:v}=this;return[t,n,o,r,s,i,l,c,f,u,h,m,g,w,_,v]}set(t,n,o,r,s,i,l,c,f,u,h,m,g,w,_,v){
this.Ah=t|0,this.Al=n|0,this.Bh=o|0,this.Bl=r|0,this.Ch=s|0,this.Cl=i|0,this.Dh=l|0,this.Dl=c|0,this.Eh=f|0,this.El=u|0,this.Fh=h|0,this.Fl=m|0,this.Gh=g|0,this.Gl=w|0,this.Hh=_|0,this.Hl=v|0}_cloneInto(t){
return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let S=0;S<16;S++,n+=4)Pn[S]=t.getUint32(n),In[S]=t.getUint32(n+=4);for(let S=16;S<80;S++){let T=Pn[S-15]|0,L=In[S-
15]|0,A=io(T,L,1)^io(T,L,8)^wl(T,L,7),H=lo(T,L,1)^lo(T,L,8)^_l(T,L,7),I=Pn[S-2]|0,F=In[S-2]|0,U=io(I,F,19)^Nr(I,F,61)^wl(I,F,6),P=lo(I,F,19)^Dr(I,F,61)^_l(I,F,6),z=cf(H,P,In[S-7],In[S-16]),N=af(z,A,U,
Pn[S-7],Pn[S-16]);Pn[S]=N|0,In[S]=z|0}let{Ah:o,Al:r,Bh:s,Bl:i,Ch:l,Cl:c,Dh:f,Dl:u,Eh:h,El:m,Fh:g,Fl:w,Gh:_,Gl:v,Hh:O,Hl:E}=this;for(let S=0;S<80;S++){let T=io(h,m,14)^io(h,m,18)^Nr(h,m,41),L=lo(h,m,14)^
lo(h,m,18)^Dr(h,m,41),A=h&g^~h&_,H=m&w^~m&v,I=ff(E,L,H,r0[S],In[S]),F=uf(I,O,T,A,o0[S],Pn[S]),U=I|0,P=io(o,r,28)^Nr(o,r,34)^Nr(o,r,39),z=lo(o,r,28)^Dr(o,r,34)^Dr(o,r,39),N=o&s^o&l^s&l,M=r&i^r&c^i&c;O=
_|0,E=v|0,_=g|0,v=w|0,g=h|0,w=m|0,{h,l:m}=pn(f|0,u|0,F|0,U|0),f=l|0,u=c|0,l=s|0,c=i|0,s=o|0,i=r|0;let k=sf(U,z,M);o=lf(k,F,P,N),r=k|0}({h:o,l:r}=pn(this.Ah|0,this.Al|0,o|0,r|0)),{h:s,l:i}=pn(this.Bh|0,
this.Bl|0,s|0,i|0),{h:l,l:c}=pn(this.Ch|0,this.Cl|0,l|0,c|0),{h:f,l:u}=pn(this.Dh|0,this.Dl|0,f|0,u|0),{h,l:m}=pn(this.Eh|0,this.El|0,h|0,m|0),{h:g,l:w}=pn(this.Fh|0,this.Fl|0,g|0,w|0),{h:_,l:v}=pn(this.
Gh|0,this.Gl|0,_|0,v|0),{h:O,l:E}=pn(this.Hh|0,this.Hl|0,O|0,E|0),this.set(o,r,s,i,l,c,f,u,h,m,g,w,_,v,O,E)}roundClean(){Wo(Pn,In)}destroy(){this.destroyed=!0,Wo(this.buffer),this.set(0,0,0,0,0,0,0,0,
0,0,0,0,0,0,0,0)}},Rl=class extends Al{constructor(){super(64,xf)}};var Ds=El(()=>new Bl,Sl(1));var $r=El(()=>new Rl,Sl(3));function Us(e,t,n=()=>{}){if(!Array.isArray(e))throw new TypeError(`"${t}" expected array, got type=${typeof e}`);for(let o=0;o<e.length;o++)n(e[o],`${t}[${o}]`);return e}var At=(e,t,n)=>dn(e,t,n),Ol=Hr;function Nn(e,t="object"){if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(t==="object"?"expected valid options object":`"${t}" expected object, got type=${typeof e}`);return e}function co(e,t){
if(typeof e!="function")throw new TypeError(`"${t}" is invalid: expected function, got ${typeof e}`);return e}var Sf=Go,Ml=(...e)=>Ur(...e),Tf=e=>Yo(e),zr=Is,kl=e=>yf(e),Hs=BigInt(0),Ef=BigInt(1),s0=e=>e?
`"${e}" `:"";function wn(e,t=""){if(typeof e!="boolean")throw new TypeError(s0(t)+"expected boolean, got type="+typeof e);return e}function i0(e){if(typeof e=="bigint"){if(!Dn(e))throw new RangeError(
"positive bigint expected, got "+e)}else Ol(e);return e}function Zo(e,t=""){if(typeof e!="number"){let n=t&&`"${t}" `;throw new TypeError(n+"expected number, got type="+typeof e)}if(!Number.isSafeInteger(
e)){let n=t&&`"${t}" `;throw new RangeError(n+"expected safe integer, got "+e)}}function Bf(e){if(typeof e!="string")throw new TypeError("hex string expected, got "+typeof e);return e===""?Hs:BigInt("0x"+e)}function Fs(e){return Bf(Go(e))}function _n(e){return Bf(Go(qr(dn(e)).reverse()))}
function ao(e,t){if(Hr(t),t===0)throw new Error("zero output length is invalid");e=i0(e);let n=t*2,o=e.toString(16);if(o.length>n)throw new RangeError("number is too large");return Yo(o.padStart(n,"0"))}
function Af(e,t){return ao(e,t).reverse()}function qr(e){return Uint8Array.from(At(e))}function Dn(e){return typeof e=="bigint"&&Hs<=e}function Ll(e,t,n){return Dn(e)&&Dn(t)&&Dn(n)&&t<=e&&e<n}function Cl(e,t,n,o){if(!Ll(t,n,o))throw new RangeError("expected valid "+e+": "+n+" <= n < "+o+
", got "+t)}function Pl(e){if(e<Hs)throw new Error("expected non-negative bigint, got "+e);return e===Hs?0:e.toString(2).length}var Rf=e=>(Zo(e,"n"),(Ef<<BigInt(e))-Ef);function Hn(e,t={},n={},o="object"){Nn(e,o),Nn(t,"fields"),Nn(n,"optFields");function r(i,l,c){let f=o==="object"?`param "${String(i)}"`:`"${o}.${String(i)}"`,u=e[i];if(!Object.hasOwn(e,i)&&(c?u!==void 0:
l!=="function"))throw new TypeError(`${f} is invalid: expected own property`);if(c&&u===void 0)return;let h=typeof u;if(h!==l||u===null)throw new TypeError(`${f} is invalid: expected ${l}, got ${h}`)}
let s=(i,l)=>Object.entries(i).forEach(([c,f])=>r(c,f,l));s(t,!1),s(n,!0)}var nt=BigInt(0),Me=BigInt(1),fo=BigInt(2),kf=BigInt(3),Il=BigInt(4),Lf=BigInt(5),l0=BigInt(7),Cf=BigInt(8),c0=BigInt(9),a0=BigInt(15),Pf=BigInt(16),f0=BigInt("0x10000000000000000");function $e(e,t){if(t<=
nt)throw new Error("mod: expected positive modulus, got "+t);let n=e%t;return n>=nt?n:t+n}function u0(e,t,n){if(n<=Me)throw new Error("pow: expected modulus > 1, got "+n);if(typeof t!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof t);if(t<nt)throw new Error("invalid exponent, negatives unsupported");if(t===nt)return Me;if(t===Me)return e;let o=e%n;if(o<nt&&(o+=n),t<f0){let l=Me;for(;t>
nt;)t&Me&&(l=l*o%n),o=o*o%n,t>>=Me;return l}let r=[];for(;t>nt;)r.push(Number(t&a0)),t>>=Il;let s=new Array(16);s[0]=Me,s[1]=o;for(let l=2;l<16;l++)s[l]=s[l-1]*o%n;let i=s[r[r.length-1]];for(let l=r.length-
2;l>=0;l--){i=i*i%n,i=i*i%n,i=i*i%n,i=i*i%n;let c=r[l];c!==0&&(i=i*s[c]%n)}return i}function en(e,t,n){if(n<=Me)throw new Error("pow2: expected modulus > 1, got "+n);if(t<nt)throw new Error("pow2: exp\
ected non-negative exponent, got "+t);let o=e;for(;t-- >nt;)o*=o,o%=n;return o}function Of(e,t){if(e===nt)throw new Error("invert: expected non-zero number");if(t<=Me)throw new Error("invert: expected\
 modulus > 1, got "+t);let n=$e(e,t),o=t,r=nt,s=Me;for(;n!==nt;){let l=o/n,c=o-n*l,f=r-s*l;o=n,n=c,r=s,s=f}if(o!==Me)throw new Error("invert: does not exist");return $e(r,t)}function Nl(e,t,n){let o=e;if(!o.eql(o.sqr(t),n))throw new Error("Cannot find square root")}function Dl(e,t){if((e&Me)===nt)throw new Error(t+": expected odd modulus, got "+e)}function If(e,t){let n=e,
o=(n.ORDER+Me)/Il,r=n.pow(t,o);return Nl(n,r,t),r}function h0(e,t){let n=e,o=(n.ORDER-Lf)/Cf,r=n.mul(t,fo),s=n.pow(r,o),i=n.mul(t,s),l=n.mul(n.mul(i,fo),s),c=n.mul(i,n.sub(l,n.ONE));return Nl(n,c,t),c}
function p0(e){let t=qs(e),n=Nf(e),o=n(t,t.neg(t.ONE)),r=n(t,o),s=n(t,t.neg(o)),i=(e+l0)/Pf;return((l,c)=>{let f=l,u=f.pow(c,i),h=f.mul(u,o),m=f.mul(u,r),g=f.mul(u,s),w=f.eql(f.sqr(h),c),_=f.eql(f.sqr(
m),c);u=f.cmov(u,h,w),h=f.cmov(g,m,_);let v=f.eql(f.sqr(h),c),O=f.cmov(u,h,v);return Nl(f,O,c),O})}function Nf(e){if(e<kf)throw new Error("sqrt is not defined for small field");Dl(e,"tonelliShanks");let t=e-
Me,n=0;for(;t%fo===nt;)t/=fo,n++;let o=fo,r=qs(e);for(;Vr(r,o)===1;)if(o++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(n===1)return If;let s=r.pow(o,t),i=(t+Me)/fo;return function(c,f){
let u=c;if(u.is0(f))return f;if(Vr(u,f)!==1)throw new Error("Cannot find square root");let h=n,m=u.mul(u.ONE,s),g=u.pow(f,t),w=u.pow(f,i);for(;!u.eql(g,u.ONE);){if(u.is0(g))throw new Error("Cannot fin\
d square root: probably non-prime P");let _=1,v=u.sqr(g);for(;!u.eql(v,u.ONE);)if(_++,v=u.sqr(v),_===h)throw new Error("Cannot find square root");let O=Me<<BigInt(h-_-1),E=u.pow(m,O);h=_,m=u.sqr(E),g=
u.mul(g,m),w=u.mul(w,E)}return w}}function d0(e){return Dl(e,"Fp.sqrt"),e%Il===kf?If:e%Cf===Lf?h0:e%Pf===c0?p0(e):Nf(e)}var Df=(e,t)=>($e(e,t)&Me)===Me,m0=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Qo(e){if(Nn(e,"field"),typeof e.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof e.
ORDER);Zo(e.BYTES,"BYTES"),Zo(e.BITS,"BITS");for(let t of m0)co(e[t],"field."+t);if(e.BYTES<1||e.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(e.ORDER<=Me)throw new Error("invali\
d field: expected ORDER > 1, got "+e.ORDER);return e}function zs(e,t,n=!1){Qo(e),Us(t,"nums"),wn(n,"passZero");let o=e,r=new Array(t.length).fill(n?o.ZERO:void 0),s=t.reduce((l,c,f)=>o.is0(c)?l:(r[f]=l,o.mul(l,c)),o.ONE),i=o.inv(s);return t.reduceRight(
(l,c,f)=>o.is0(c)?l:(r[f]=o.mul(l,r[f]),o.mul(l,c)),i),r}function Vr(e,t){Qo(e);let n=e;Dl(n.ORDER,"FpLegendre");let o=(n.ORDER-Me)/fo,r=n.pow(t,o),s=n.eql(r,n.ONE),i=n.eql(r,n.ZERO),l=n.eql(r,n.neg(n.ONE));if(!s&&!i&&!l)throw new Error("invalid Legendre sy\
mbol result");return s?1:i?0:-1}function g0(e,t){if(t!==void 0&&Ol(t),e<=nt)throw new Error("invalid n length: expected positive n, got "+e);if(t!==void 0&&t<1)throw new Error("invalid n length: expected positive bit length, got "+t);
let n=Pl(e);if(t!==void 0&&t<n)throw new Error(`invalid n length: expected nBitLength (${t}) >= bitLen(n) (${n})`);let o=t!==void 0?t:n,r=Math.ceil(o/8);return{nBitLength:o,nByteLength:r}}var Mf=new WeakMap,
$s=class{ORDER;BITS;BYTES;isLE;ZERO=nt;ONE=Me;_lengths;_mod;constructor(t,n={}){if(t<=Me)throw new Error("invalid field: expected ORDER > 1, got "+t);let o;this.isLE=!1,n!=null&&typeof n=="object"&&(typeof n.
BITS=="number"&&(o=n.BITS),typeof n.sqrt=="function"&&Object.defineProperty(this,"sqrt",{value:n.sqrt,enumerable:!0}),typeof n.isLE=="boolean"&&(this.isLE=n.isLE),n.allowedLengths&&(this._lengths=Object.
freeze(n.allowedLengths.slice())),typeof n.modFromBytes=="boolean"&&(this._mod=n.modFromBytes));let{nBitLength:r,nByteLength:s}=g0(t,o);if(s>2048)throw new Error("invalid field: expected ORDER of <= 2\
048 bytes");this.ORDER=t,this.BITS=r,this.BYTES=s,Object.freeze(this)}create(t){return $e(t,this.ORDER)}isValid(t){if(typeof t!="bigint")throw new TypeError("invalid field element: expected bigint, go\
t "+typeof t);return nt<=t&&t<this.ORDER}is0(t){return t===nt}isValidNot0(t){return!this.is0(t)&&this.isValid(t)}isOdd(t){return(t&Me)===Me}neg(t){return $e(-t,this.ORDER)}eql(t,n){return t===n}sqr(t){
return $e(t*t,this.ORDER)}add(t,n){return $e(t+n,this.ORDER)}sub(t,n){return $e(t-n,this.ORDER)}mul(t,n){return $e(t*n,this.ORDER)}pow(t,n){return u0(t,n,this.ORDER)}div(t,n){return $e(t*Of(n,this.ORDER),
this.ORDER)}sqrN(t){return t*t}addN(t,n){return t+n}subN(t,n){return t-n}mulN(t,n){return t*n}inv(t){return Of(t,this.ORDER)}sqrt(t){let n=Mf.get(this);return n||Mf.set(this,n=d0(this.ORDER)),n(this,t)}toBytes(t){
return this.isLE?Af(t,this.BYTES):ao(t,this.BYTES)}fromBytes(t,n=!1){At(t);let{_lengths:o,BYTES:r,isLE:s,ORDER:i,_mod:l}=this;if(o){if(t.length<1||!o.includes(t.length)||t.length>r)throw new Error("Fi\
eld.fromBytes: expected "+o+" bytes, got "+t.length);let f=new Uint8Array(r);f.set(t,s?0:f.length-t.length),t=f}if(t.length!==r)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+t.length);
let c=s?_n(t):Fs(t);if(l&&(c=$e(c,i)),!n&&!this.isValid(c))throw new Error("invalid field element: outside of range 0..ORDER");return c}invertBatch(t){return zs(this,t,!0)}cmov(t,n,o){return wn(o,"con\
dition"),o?n:t}};function qs(e,t={}){return Object.freeze($s.prototype),new $s(e,t)}var Fl=BigInt(0),jr=BigInt(1),y0=BigInt(4),Hl=16,Hf=128,b0=5,Uf=2**31;function Kr(e){let t=e;if(typeof t!="function")throw new TypeError('"Point" expected constructor, got type='+typeof e);co(t.fromAffine,
"Point.fromAffine"),co(t.fromBytes,"Point.fromBytes"),co(t.fromHex,"Point.fromHex"),Nn(t.BASE,"Point.BASE"),Nn(t.ZERO,"Point.ZERO"),Qo(t.Fp),Qo(t.Fn)}function $f(e,t){Kr(e),zf(t,e);let n=zs(e.Fp,t.map(
o=>o.Z));return t.map((o,r)=>e.fromAffine(o.toAffine(n[r])))}function w0(e,t,n=1){if(!Number.isSafeInteger(e)||e<n||e>t)throw new Error("invalid window size, expected ["+n+".."+t+"], got W="+e)}function _0(e,t){
let n=e*(4*t+128);if(n>Uf)throw new Error("invalid window size: table would need ~"+Math.ceil(n/2**20)+" MiB, max "+Uf/2**20+" MiB")}function x0(e,t){if(e!==void 0){co(e,"randomBytes");try{let n=e(t);
if(!zr(n)||n.length!==t)return}catch{return}return e}}function zf(e,t){Us(e,"points"),e.forEach((n,o)=>{if(!(n instanceof t))throw new Error("invalid point at index "+o)})}function v0(e,t,n){if(!Array.
isArray(e))throw new Error("array of scalars expected");e.forEach((o,r)=>{if(!(n===void 0?t.isValid(o):Dn(o)&&o<n))throw new Error("invalid scalar at index "+r)})}var qf=new WeakMap;function Ul(e){return qf.
get(e)||1}function E0(e,t){let n=e.double(),o=[e];for(let r=1;r<t;r++)o.push(o[r-1].add(n));return o}function S0(e,t){let n=2**t,o=n/2,r=BigInt(n-1),s=[];for(;e>Fl;){let i=0;e&jr&&(i=Number(e&r),i>=o&&
(i-=n),e-=BigInt(i)),s.push(i),e>>=jr}return s}function T0(e,t,n){let o=2**t,r=o/2,s=BigInt(o-1),i=BigInt(t),l=[];for(let c=0;c<n;c++){let f=Number(e&s);e>>=i,f>r&&(f-=o,e+=jr),l.push(f)}if(e!==Fl)throw new Error(
"invalid wnaf");return l}function B0(e,t,n){let o=0;for(let s of n)o=Math.max(o,s.length);let r=e;for(let s=o-1;s>=0;s--){s!==o-1&&(r=r.double());for(let i=0;i<n.length;i++){let l=n[i][s];if(l){let c=t[i][Math.
abs(l)-1>>1];r=r.add(l<0?c.negate():c)}}}return r}var Vs=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(t,n){Kr(t),this.randomBytes=x0(n,Hl),this.Point=
t,this.BASE=t.BASE,this.ZERO=t.ZERO,this.bits=t.Fn.BITS}buildWnafTable(t,n,o){let r=Math.ceil(o/n)+1,s=2**(n-1),i=[],l=t;for(let c=0;c<r;c++){let f=l;for(let u=0;u<s;u++)i.push(f),f=f.add(l);l=i[i.length-
1].double()}return{W:n,bits:o,windows:r,comp:i}}wnafCachedCT(t,n){let{W:o,windows:r,comp:s}=t,i=2**(o-1),l=T0(n,o,r),c=this.ZERO,f=this.BASE;for(let u=0;u<r;u++){let h=l[u],m=u*i,g=Math.abs(h)-1,w=s[m];
for(let v=1;v<i;v++)w=v===g?s[m+v]:w;let _=w.negate();h===0?f=f.add(s[m]):c=c.add(h<0?_:w)}return{p:c,f}}getWnafPrecomputes(t,n,o,r){let s=this.wnafPrecomputes.get(n),i=s?.find(l=>l.W===t&&l.bits===o);
return i||(i=this.buildWnafTable(n,t,o),typeof r=="function"&&(i={...i,comp:r(i.comp)}),s||(s=[],this.wnafPrecomputes.set(n,s)),s.push(i)),i}assertPoint(t){if(!(t instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof t)}validateMulInput(t,n){if(this.assertPoint(t),!Ll(n,jr,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(t,n,o,r){let s=Ul(t);return s===
1?this.fixedWindowCT(t,n,o):this.wnafCachedCT(this.getWnafPrecomputes(s,t,o,r),n)}mulCT(t,n,o){return this.validateMulInput(t,n),this.runCT(t,n,this.bits,o)}mulCTBlinded(t,n,o){if(this.validateMulInput(
t,n),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let r=this.Point.Fn.BITS+Hf,s=this.randomBytes(Hl);if(!zr(s)||s.length!==Hl)throw new Error("randomBytes r\
eturned invalid byte array");s[0]=s[0]&63|128;let i=n+Fs(s)*this.Point.Fn.ORDER;return this.runCT(t,i,r,o)}fixedWindowCT(t,n,o){let r=b0,s=1<<r,i=Rf(r),l=new Array(s);l[0]=this.ZERO;for(let u=1;u<s;u++)
l[u]=l[u-1].add(t);let c=Math.ceil(o/r),f=this.ZERO;for(let u=c-1;u>=0;u--){if(u!==c-1)for(let g=0;g<r;g++)f=f.double();let h=Number(n>>BigInt(u*r)&i),m=l[0];for(let g=1;g<s;g++)m=g===h?l[g]:m;f=f.add(
m)}return{p:f,f}}shouldBlind(t,n){return this.randomBytes===void 0?!1:n===jr?!0:t!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(t,n,o,r){return this.shouldBlind(t,o)?this.mulCTBlinded(t,n,r):this.mulCT(t,n,r)}mulUnsafe(t,n,o){if(this.assertPoint(t),!Dn(n))throw new Error("invalid scalar");let r=Ul(
t);if(r===1||n>=this.Point.Fn.ORDER)return A0(this.Point,[t],[n],!0);let s=this.getWnafPrecomputes(r,t,this.bits,o);return this.wnafCachedCT(s,n).p}setWindowSize(t,n){this.assertPoint(t),w0(n,this.bits);
let o=Math.ceil((this.bits+Hf)/n)+1;_0(o*2**(n-1),this.Point.Fp.BYTES),qf.set(t,n),this.wnafPrecomputes.delete(t)}hasWindowSize(t){return Ul(t)!==1}};function A0(e,t,n,o=!1){if(Kr(e),zf(t,e),wn(o,"all\
owOversized"),v0(n,e.Fn,o?e.Fn.ORDER**y0:void 0),t.length!==n.length)throw new Error("arrays of points and scalars must have equal length");let r=t.map(i=>E0(i,4)),s=n.map(i=>S0(i,4));return B0(e.ZERO,
r,s)}function Ff(e,t,n){if(t){if(t.ORDER!==e)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Qo(t),t}else return qs(e,{isLE:n})}function Vf(e,t,n={},o){if(e!=="weierstrass"&&e!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(o===void 0&&(o=e==="edwards"),!t||typeof t!="object")throw new Error(`expected valid ${e} CURVE object`);Hn(n);for(let c of[
"p","n","h"]){let f=t[c];if(!(Dn(f)&&f!==Fl))throw new Error(`CURVE.${c} must be positive bigint`)}let r=Ff(t.p,n.Fp,o),s=Ff(t.n,n.Fn,o),l=["Gx","Gy","a",e==="weierstrass"?"b":"d"];for(let c of l)if(!r.
isValid(t[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return t=Object.freeze(Object.assign({},t)),{CURVE:t,Fp:r,Fn:s}}function jf(e,t){return function(o){let r=e(o);return{
secretKey:r,publicKey:t(r)}}}var js=BigInt(0),Ks=BigInt(1),Ws=BigInt(2),R0=BigInt(4),Kf=BigInt(8);function O0(e,t,n,o){let r=e.sqr(n),s=e.sqr(o),i=e.add(e.mul(t.a,r),s),l=e.add(e.ONE,e.mul(t.d,e.mul(r,s)));return e.eql(i,l)}function Wf(e,t={}){
Hn(t,{},{},"extraOpts");let n=t,o=Vf("edwards",e,n,n.FpFnLE),{Fp:r,Fn:s}=o,i=o.CURVE,{h:l}=i;if(Vr(r,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
if(Vr(r,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Hn(n,{},{uvRatio:"function",randomBytes:"function"});let c=n.randomBytes===void 0?kl:n.randomBytes,
f=Ws<<BigInt(r.BYTES*8)-Ks;function u(E){if(!r.isOdd)throw new Error("Field does not have .isOdd()");return r.isOdd(E)}let h=n.uvRatio===void 0?(E,S)=>{try{return{isValid:!0,value:r.sqrt(r.div(E,S))}}catch{
return{isValid:!1,value:js}}}:n.uvRatio;if(!O0(r,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let m=r.eql(i.a,r.neg(r.ONE))?E=>r.neg(E):r.eql(i.a,r.ONE)?E=>E:E=>r.mul(i.a,E);function g(E,S,T=!1){
let L=T?Ks:js;return Cl("coordinate "+E,S,L,f),S}function w(E){if(!(E instanceof _))throw new Error("EdwardsPoint expected")}class _{static BASE=new _(i.Gx,i.Gy,r.ONE,r.mul(i.Gx,i.Gy));static ZERO=new _(
r.ZERO,r.ONE,r.ONE,r.ZERO);static Fp=r;static Fn=s;X;Y;Z;T;constructor(S,T,L,A){this.X=g("x",S),this.Y=g("y",T),this.Z=g("z",L,!0),this.T=g("t",A),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof _)throw new Error("extended point not allowed");let{x:T,y:L}=S||{};return g("x",T),g("y",L),new _(T,L,r.ONE,r.mul(T,L))}static fromBytes(S,T=!1){let L=r.BYTES,{a:A,d:H}=i;S=qr(At(S,L,"\
point")),wn(T,"zip215");let I=qr(S),F=S[L-1];I[L-1]=F&-129;let U=_n(I),P=T?f:r.ORDER;Cl("point.y",U,js,P);let z=r.sqr(U),N=r.sub(z,r.ONE),M=r.sub(r.mulN(H,z),A),{isValid:k,value:q}=h(N,M);if(!k)throw new Error(
"bad point: invalid y coordinate");let V=u(q),se=(F&128)!==0;if(!T&&r.is0(q)&&se)throw new Error("bad point: x=0 and x_0=1");return se!==V&&(q=r.neg(q)),_.fromAffine({x:q,y:U})}static fromHex(S,T=!1){
return _.fromBytes(Tf(S),T)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,T=!0){return O.setWindowSize(this,S),T||this.multiply(Ws),this}assertValidity(){let S=this,
{a:T,d:L}=i;if(S.is0())throw new Error("bad point: ZERO");let{X:A,Y:H,Z:I,T:F}=S,U=r.sqr(A),P=r.sqr(H),z=r.sqr(I),N=r.sqr(z),M=r.mul(U,T),k=r.mul(r.add(M,P),z),q=r.add(N,r.mul(L,r.mul(U,P)));if(!r.eql(
k,q))throw new Error("bad point: equation left != right (1)");let V=r.mul(A,H),se=r.mul(I,F);if(!r.eql(V,se))throw new Error("bad point: equation left != right (2)")}equals(S){w(S);let{X:T,Y:L,Z:A}=this,
{X:H,Y:I,Z:F}=S,U=r.mul(T,F),P=r.mul(H,A),z=r.mul(L,F),N=r.mul(I,A);return r.eql(U,P)&&r.eql(z,N)}is0(){return this.equals(_.ZERO)}negate(){return new _(r.neg(this.X),this.Y,this.Z,r.neg(this.T))}double(){
let{X:S,Y:T,Z:L}=this,A=r.sqr(S),H=r.sqr(T),I=r.mul(r.sqr(L),Ws),F=m(A),U=r.addN(S,T),P=r.sub(r.subN(r.sqr(U),A),H),z=r.addN(F,H),N=r.subN(z,I),M=r.subN(F,H),k=r.mul(P,N),q=r.mul(z,M),V=r.mul(P,M),se=r.
mul(N,z);return new _(k,q,se,V)}add(S){w(S);let{d:T}=i,{X:L,Y:A,Z:H,T:I}=this,{X:F,Y:U,Z:P,T:z}=S,N=r.mul(L,F),M=r.mul(A,U),k=r.mul(r.mulN(I,T),z),q=r.mul(H,P),V=r.sub(r.subN(r.mulN(r.addN(L,A),r.addN(
F,U)),N),M),se=r.subN(q,k),te=r.addN(q,k),J=r.sub(M,m(N)),re=r.mul(V,se),Q=r.mul(te,J),G=r.mul(V,J),pe=r.mul(se,te);return new _(re,Q,pe,G)}subtract(S){return w(S),this.add(S.negate())}multiply(S){if(!s.
isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:T,f:L}=O.mulSecret(this,S,l,v);return v([T,L])[0]}multiplyUnsafe(S){if(!s.isValid(S))throw new RangeError("inval\
id scalar: expected 0 <= sc < curve.n");return S===js?_.ZERO:this.is0()||S===Ks?this:O.mulUnsafe(this,S,v)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return O.mulUnsafe(this,i.n).
is0()}toAffine(S){let T=this,L=S;if(L!=null&&typeof L!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof L);let{X:A,Y:H,Z:I}=T,F=T.is0();L==null&&(L=F?r.create(Kf):r.inv(I));
let U=r.mul(A,L),P=r.mul(H,L),z=r.mul(I,L);if(F)return{x:r.ZERO,y:r.ONE};if(!r.eql(z,r.ONE))throw new Error("invZ was invalid");return{x:U,y:P}}clearCofactor(){return l===Ks?this:l===Ws?this.double():
l===R0?this.double().double():l===Kf?this.double().double().double():this.multiplyUnsafe(l)}toBytes(){let{x:S,y:T}=this.toAffine(),L=r.toBytes(T);return L[L.length-1]|=u(S)?128:0,L}toHex(){return Sf(this.
toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let v=E=>$f(_,E),O=new Vs(_,c);return O.bits>=6&&_.BASE.precompute(6),Object.freeze(_.prototype),Object.freeze(_),_}function Gf(e,t,n={}){if(Kr(e),typeof t!="function")throw new Error('"hash" function param is required');let o=t,r=n;Hn(r,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let{prehash:s}=r,{BASE:i,Fp:l,Fn:c}=e,f=o.outputLen,u=2*l.BYTES;if(f!==void 0&&(Zo(f,"hash.outp\
utLen"),f!==u))throw new Error(`hash.outputLen must be ${u}, got ${f}`);let h=r.randomBytes===void 0?kl:r.randomBytes,m=r.toMontgomery,g=r.toMontgomerySecret,w=r.adjustScalarBytes===void 0?M=>M:r.adjustScalarBytes,
_=r.domain===void 0?(M,k,q)=>{if(wn(q,"phflag"),k.length||q)throw new Error("Contexts/pre-hash are not supported");return M}:r.domain;function v(M){return c.create(_n(M))}function O(M){let k=F.secretKey;
At(M,F.secretKey,"secretKey");let q=At(o(M),2*k,"hashedSecretKey"),V=w(q.slice(0,k)),se=q.slice(k,2*k),te=v(V);return{head:V,prefix:se,scalar:te}}function E(M){let{head:k,prefix:q,scalar:V}=O(M),se=i.
multiply(V),te=se.toBytes();return{head:k,prefix:q,scalar:V,point:se,pointBytes:te}}function S(M){return E(M).pointBytes}function T(M=Uint8Array.of(),...k){let q=Ml(...k);return v(o(_(q,At(M,void 0,"c\
ontext"),!!s)))}function L(M,k,q={}){Hn(q,{},{},"options"),M=qr(At(M,void 0,"message")),s&&(M=s(M));let{prefix:V,scalar:se,pointBytes:te}=E(k),J=T(q.context,V,M),re=i.multiply(J).toBytes(),Q=T(q.context,
re,te,M),G=c.create(J+Q*se);if(!c.isValid(G))throw new Error("sign failed: invalid s");let pe=Ml(re,c.toBytes(G));return At(pe,F.signature,"result")}let A={zip215:r.zip215};function H(M,k,q,V=A){Hn(V);
let{context:se}=V,te=V.zip215===void 0?!!A.zip215:V.zip215,J=F.signature;M=At(M,J,"signature"),k=At(k,void 0,"message"),q=At(q,F.publicKey,"publicKey"),te!==void 0&&wn(te,"zip215"),s&&(k=s(k));let re=J/
2,Q=M.subarray(0,re),G=_n(M.subarray(re,J)),pe,De,de;try{pe=e.fromBytes(q,te),De=e.fromBytes(Q,te),de=i.multiplyUnsafe(G)}catch{return!1}if(!te&&pe.isSmallOrder())return!1;let oe=T(se,Q,q,k);return De.
add(pe.multiplyUnsafe(oe)).subtract(de).clearCofactor().is0()}let I=l.BYTES,F={secretKey:I,publicKey:I,signature:2*I,seed:I};function U(M){return M=M===void 0?h(F.seed):M,At(M,F.seed,"seed")}function P(M){
return zr(M)&&M.length===F.secretKey}function z(M,k){try{return!!e.fromBytes(M,k===void 0?A.zip215:k)}catch{return!1}}let N={getExtendedPublicKey:E,randomSecretKey:U,isValidSecretKey:P,isValidPublicKey:z,
toMontgomery(M){if(m===void 0)throw new Error("Montgomery conversion is not supported for this curve");return m(e.fromBytes(M))},toMontgomerySecret(M){if(g===void 0)throw new Error("Montgomery convers\
ion is not supported for this curve");return g(M)}};return Object.freeze(F),Object.freeze(N),Object.freeze({keygen:jf(U,S),getPublicKey:S,sign:L,verify:H,utils:N,Point:e,lengths:F})}var $l=BigInt(1),Yf=BigInt(2);var M0=BigInt(5),k0=BigInt(8),zl=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),L0={p:zl,n:BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:k0,
a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6d\
c5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function C0(e){let t=BigInt(10),n=BigInt(20),o=BigInt(40),r=BigInt(80),s=zl,l=e*e%
s*e%s,c=en(l,Yf,s)*l%s,f=en(c,$l,s)*e%s,u=en(f,M0,s)*f%s,h=en(u,t,s)*u%s,m=en(h,n,s)*h%s,g=en(m,o,s)*m%s,w=en(g,r,s)*g%s,_=en(w,r,s)*g%s,v=en(_,t,s)*u%s;return{pow_p_5_8:en(v,Yf,s)*e%s,b2:l}}function Xf(e){
return e[0]&=248,e[31]&=127,e[31]|=64,e}var Zf=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function P0(e,t){let n=zl,o=$e(t*t*t,n),r=$e(o*o*t,n),s=C0(e*r).pow_p_5_8,
i=$e(e*o*s,n),l=$e(t*i*i,n),c=i,f=$e(i*Zf,n),u=l===e,h=l===$e(-e,n),m=l===$e(-e*Zf,n);return u&&(i=c),(h||m)&&(i=f),Df(i,n)&&(i=$e(-i,n)),{isValid:u||h,value:i}}var ql=Wf(L0,{uvRatio:P0}),Qf=ql.Fp;function I0(e){
let{y:t}=e;return Qf.toBytes(Qf.div($l+t,$l-t))}function N0(e){let t=ql.Fp.BYTES;return dn(e,t),Xf($r(e.subarray(0,t))).subarray(0,t)}function D0(e){return Gf(ql,$r,Object.assign({adjustScalarBytes:Xf,toMontgomery:I0,toMontgomerySecret:N0,zip215:!0},e))}var Jf=D0({});var ot=class extends Error{},Xo=class extends ot{constructor(t){super(`it is of a version that this release cannot read, or is damaged: ${t}`)}},Jo=class extends ot{};function B(e,t){if(!e)throw new ot(
t)}var at=Go,rt=Ur;function ie(e,t){return e.length===t.length&&e.every((n,o)=>n===t[o])}function er(e){return/^[A-Za-z0-9._-]{1,249}$/.test(e)&&e!=="."&&e!==".."}var Lt=e=>Uint8Array.of(e),tn=e=>Uint8Array.
of(e>>>8,e),qt=e=>Uint8Array.of(e>>>24,e>>>16,e>>>8,e);function uo(e){let t=gf(e);return rt(tn(t.length),t)}var H0=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),ve=class e{constructor(t){this.input=
t;this.view=new DataView(t.buffer,t.byteOffset,t.length)}input;position=0;view;static whole(t,n){let o=new e(t);try{let r=n(o);return B(o.isAtEnd(),"there are bytes left over"),r}catch(r){throw r instanceof
ot&&!(r instanceof Xo)?new Xo(r.message):r}}isAtEnd(){return this.position===this.input.length}since(t){return this.input.subarray(t,this.position)}skip(t){return B(t<=this.input.length-this.position,
"it ends too soon"),this.position+=t,this.position-t}take(t){return this.since(this.skip(t))}u8(){return this.view.getUint8(this.skip(1))}u16(){return this.view.getUint16(this.skip(2))}u32(){let t=this.
view.getUint32(this.skip(4));return B(t<2**31,"a u32 is out of range"),t}u64(t=62n){let n=this.view.getBigUint64(this.skip(8));return B(n<1n<<t,"a u64 is out of range"),n}bool(){let t=this.u8();return B(
t<=1,"a bool is neither 0 nor 1"),t===1}hash(){return this.take(32)}key(){return this.take(32)}sig(){return this.take(64)}bytes(){return this.take(this.u32())}text(t=this.u16()){let n=this.take(t);try{
return H0.decode(n)}catch{throw new ot("a text is not UTF-8")}}name(t=this.u16()){let n=this.text(t);return B(er(n),"a name has characters or a length that names may not have"),n}times(t,n){let o=[];for(;o.
length<t;)o.push(n(this));return o}list(t,n,o){let r=this.u32();return B(t<=r&&r<=n,`a list has ${r} items, and may have ${t} to ${n}`),this.times(r,o)}option(t){return this.bool()?t(this):void 0}};var Vl=Jf.Point,eu=Vl.Fn.ORDER,U0=256,F0=16384,$0=16,tr=new Map;function z0(e){try{let t=Vl.fromBytes(e,!1);return!t.is0()&&t.isTorsionFree()?t:void 0}catch{return}}function q0(e){let t=at(e),n=tr.get(
t)??{point:z0(e),uses:0};return tr.delete(t),tr.set(t,n),tr.size>U0&&tr.delete(tr.keys().next().value),++n.uses===$0&&n.point?.precompute(6),n.point}var Gs=new Set,V0;function Ct(e,t,n){if(e.length!==32||n.length!==64)return!1;let o=$r(rt(n.subarray(0,32),e,t)),r=at(rt(o,n.subarray(32)));return Gs.has(r)?!0:V0?.(e,t,n)??j0(e,_n(o)%eu,n)?(Gs.size===F0&&Gs.clear(),Gs.
add(r),!0):!1}function j0(e,t,n){let o=n.subarray(0,32),r=_n(n.subarray(32)),s=q0(e);if(!s||r>=eu)return!1;let i=Vl.BASE.multiplyUnsafe(r).subtract(s.multiplyUnsafe(t));return!i.is0()&&ie(i.toBytes(),
o)}function Vt(e,t,...n){return rt(uo("tallystick/1/ed25519/"+e),t,...n)}var pt={leaf:0,node:1,header:2,slice:3,chainStart:4,roster:5,checkpoint:8,motion:10,messageKey:15};function dt(e,...t){let n=Ds.create().update(Lt(e));for(let o of t)n.update(o);return n.digest()}var xt=(...e)=>dt(
pt.leaf,...e);function jl(e){let t=e;for(;t.length>1;){let n=[];for(let o=0;o<t.length;o+=2){let r=t[o+1];n.push(r?dt(pt.node,t[o],r):t[o])}t=n}return t[0]}function tu(e,t,n){B(t<n,"a path's index is \
outside its tree");let o=[];for(let r=t,s=n-1n;s>0n;r>>=1n,s>>=1n){let i=(r&1n)===1n;(i||r<s)&&o.push({sibling:e.hash(),isOnLeft:i})}return o}function Un(e){let t=e.u16(),n=e.u16();return{index:t,size:n,
steps:tu(e,BigInt(t),BigInt(n))}}function nr(e){let t=e.u64(),n=e.u64();return{index:t,size:n,steps:tu(e,t,n)}}function Pt(e,t){return e.steps.reduce((n,{sibling:o,isOnLeft:r})=>r?dt(pt.node,o,n):dt(pt.
node,n,o),t)}var Wr=1114112,K0=4096,W0=4096,G0=1e3,nu=2**30,ou=1n<<60n,Y0=31,Z0=4,Q0=16,X0=2097152,ru=2**15,su=2**14;function au(e){let t=e.position,n=e.u8(),o=e.u16(),r=o>=ru,s=o>=ru+su,i=e.name(r?o%su:o),l=e.key();
e.key();let c=r?e.u64():0n;if(B(!r||c>0n&&i!=="authority","a guest must expire, and cannot carry votes"),s){let w=e.u64();B(w>0n&&w!==c,"a renewal must have another expiry")}let f=e.since(t),u=e.u64(63n),
h=e.u64();B(u<1n<<62n||h>1n,"a named ID's instance is out of range");let m=e.u32(),g=e.since(t).subarray(0,-4);return e.u64(),e.u64(),{member:n,app:i,guestUntilMillis:c,isRenewal:s,signingKey:l,encodedApp:f,
encodedPublisher:g,instance:u,expiresAtMillis:h,partition:m,firstSequence:e.u64()}}function fu(e){let t=e.position;return{path:Un(e),signature:e.sig(),credential:e.sig(),encoded:e.since(t)}}function uu(e){
let t=e.position;return{...au(e),count:e.u16(),recordsRoot:e.hash(),encodedHeader:e.since(t),authorship:fu(e)}}function J0(e){let t=e.position,n=au(e),o=e.since(t),r=fu(e),s=e.bytes();B(s.length<=Wr+4,
"a slice is too large");let i=[],l=new ve(s);do B(i.length<K0,"a slice has too many records"),i.push(l.bytes());while(!l.isAtEnd());let c=jl(i.map(u=>xt(u))),f=rt(o,tn(i.length),c);return{...n,count:i.
length,recordsRoot:c,encodedHeader:f,authorship:r,records:i}}function Kl(e,t){return xt(qt(t),dt(pt.slice,e.encodedHeader,e.authorship.encoded))}function Ys(e,t){let{path:n,signature:o}=e.authorship,r=Vt(
"request",t,tn(n.size),Pt(n,xt(e.encodedHeader)));return Ct(e.signingKey,r,o)}var iu=5;function em(e){let t=e.u32(),n=t>>>24;return B(n!==1,"level 1 must be written as 0"),B(n<=iu,`a batch is of forma\
t level ${n}, and this release reads levels up to ${iu}`),{level:n||1,epoch:t&16777215}}function Gr(e){let t=e.position;return{group:e.u16(),...em(e),partition:e.u32(),height:e.u64(),firstOffset:e.u64(),
recordCount:e.u32(),sliceCount:e.u16(),timeMillis:e.u64(),governanceHeight:e.u64(),slicesRoot:e.hash(),parent:e.hash(),hash:dt(pt.header,e.since(t))}}var or=e=>e.firstOffset+BigInt(e.recordCount);function Fn(e){
e.slice(1).forEach((t,n)=>{let o=e[n];B(ie(t.parent,o.hash)&&t.partition===o.partition&&t.height===o.height+1n&&t.firstOffset===or(o)&&t.timeMillis>=o.timeMillis&&t.governanceHeight>=o.governanceHeight,
`the batch at height ${t.height} does not follow the one before it`)})}function rr(e){B(e.slice(1).every((t,n)=>t.epoch>=e[n].epoch),"the epoch falls along the chain")}function lu(e){e.u32();let t=e.u64(),
n=e.u64(),o=e.u64();e.u64(),e.hash(),e.u64();let r=e.hash();return e.u32(),e.hash(),{height:t,nextOffset:n,timeMillis:o,historyRoot:r}}function cu(e){let t=(e.u64()+59999n)/60000n,n=Math.min(Number(t),
2**31-1);e.u64();let o=e.u16(),r=e.u16();B(r<=Q0,"a checkpoint lists too many credentials");let i=e.times(r,()=>(e.u32(),o===1?e.u32():n)).every(c=>c===n);B(o===(i?0:1),"a checkpoint's set of credenti\
als has the wrong form");let l=e.bytes();B(l.length<=64&&l.at(-1)!==0,"a checkpoint's filter is too long, or ends in a zero")}function tm(e){e.u8(),e.list(0,Z0,()=>{e.u64(),e.hash(),cu(e)}),cu(e)}function nm(e){
let t=1n<<60n,n=1n<<61n,o=(i,l,c)=>B(i<=l&&l<=c,"a checkpoint's retention is out of range"),r=e.u64(),s=e.u64();o(1000n,r,t),s<n?o(1024n,s,t):(o(1024n,s-n,t-1n),o(1000n,e.u64(),r))}function ho(e){let t=e.
position,n=lu(e),o=lu(e);nm(e);let r=e.u32(),s=e.hash(),i=e.u32();B(i%nu<=G0,"a checkpoint's recovery is out of range"),e.u64(),e.u64();let l=e.bytes();if(B(l.length<=32768&&l.at(-1)!==0,"a checkpoint\
's set of rows is too long, or ends in a zero"),e.list(0,Y0,tm),i>=nu){let c=BigInt.asIntN(64,e.u64(64n));B(-ou<=c&&c<=ou,"a checkpoint's watched time is out of range")}return{...n,start:o,placements:r,
placementsRoot:s,hash:dt(pt.checkpoint,e.since(t))}}function Zs(e){let t=e.position,n=Gr(e);B(n.sliceCount<=W0,"a batch has too many slices");let o=0,r=[],s=e.times(n.sliceCount,()=>{let l=J0(e);return B(
e.position-t<=X0,"a batch is too large"),B(l.partition===n.partition,"a slice is in a batch of another partition"),B(l.guestUntilMillis===0n||n.level>=4,"a batch's level has no guests"),B(!l.isRenewal||
n.level>=5,"a batch's level has no guests of that kind"),r.push(Kl(l,o)),o+=l.count,l}),i=s.length>0?jl(r):ho(e).hash;return B(o===n.recordCount&&ie(i,n.slicesRoot),`the batch at height ${n.height} do\
es not hold what its header says`),{header:n,slices:s,length:e.position-t}}var om=1024,rm=8<<20;function sm(e,t){let n=new Uint8Array(t),o=r=>{for(let s=r===15?255:0;s===255;r+=s)s=e.u8();return r};for(let r=0;;){let s=e.u8(),i=e.take(o(s>>4));if(n.set(i,r),r+=i.length,e.isAtEnd())
return n.subarray(0,r);let l=e.u8()|e.u8()<<8,c=r+4+o(s&15);for(B(0<l&&l<=r&&c<=t,"a match lies outside the body");r<c;r++)n[r]=n[r-l]}}function im(e,t){let[,,,,n=0,o=0]=e,r=(n&32)!==0;B(r||2**(10+(o>>
3))<=rm,"a window is too large");let s=[],i=t;return new tf(l=>{B((i-=l.length)>=0,"a body is longer than it says"),s.push(l)}).push(e,!0),rt(...s)}function hu(e){let t=()=>e.option(()=>e.bytes()),n=e.
option(()=>BigInt.asIntN(64,e.u64(64n))),o=t(),r=e.u16();B(r<=om,"a record has too many headers");let s=e.times(r,()=>({name:e.text(),value:t()}));return{key:o,value:t(),headers:s,timestampMillis:n}}function Qs(e){
try{let t=new ve(e),n=t.u8();if(n===0)return ve.whole(e.subarray(1),hu);let o=t.u32();B(n<=2&&o<Wr,"it is not a record");let r=n===1?sm(t,o):im(e.subarray(t.position),o);return r.length===o?ve.whole(r,
hu):void 0}catch{return}}var Yr=2,pu=3,lm=1024,jt=31,Zr=256;function cm(e){let t=e.position;return{partition:e.u32(),view:e.u64(),height:e.u64(),batchHash:e.hash(),encoded:e.since(t)}}function am(e){let t=e.take(e.u8());return B(
t.at(-1)!==0,"a set of leaves ends in a zero byte"),{leftOut:t,signer:e.u8(),path:Un(e),signature:e.sig()}}function $n(e,t){let n=e.u8();return B(n<=(t?pu:Yr),"a proof is of an unknown phase"),{phase:Math.
min(n,Yr),leaf:cm(e),path:Un(e),entries:e.list(0,jt,am),anchor:n===pu?fm(e):void 0}}function po(e,t){return{headers:e.list(1,Zr,Gr),certificate:$n(e,t)}}function fm(e){return{path:nr(e),checkpoint:ho(
e),...po(e,!1)}}function Qr(e,t,n,o,r){let{index:s,size:i}=n.path;B(i<=lm,"a bundle has too many leaves"),B(((o.leftOut[s>>3]??0)>>(s&7)&1)===0,`member ${o.signer} did not vote for it`);let l=Pt(n.path,
xt(tn(s),n.leaf.encoded)),c=xt(Lt(n.phase),l,tn(i),Lt(o.leftOut.length),o.leftOut),f=[tn(t),Lt(o.signer),tn(o.path.size),Pt(o.path,c)],u=r.find(({key:h,first:m})=>Ct(h,Vt("envelope",e.exchange,qt(m),...f),
o.signature));return B(u!==void 0,`the signature of ${e.lastName(o.signer)} is wrong`),u}function du(e,t,n){return e.tenures(t.group,n).filter(o=>o.last>=t.epoch).reverse()}function mu(e,t,n){return n.
entries.map(o=>Qr(e,t.group,n,o,du(e,t,o.signer)).owner)}function Wl(e,t){return e.partition===t.partition&&e.height===t.height&&ie(e.batchHash,t.hash)}function mo(e,t,n){B(n.phase===Yr,"the votes in \
a certificate are not attestations"),B(Wl(n.leaf,t),`the certificate is not for the batch at height ${t.height}`),B(e.allows(t.epoch,t.governanceHeight),"a batch is of another epoch than the roster sa\
ys"),B(t.partition!==0||t.group===0,"a governance batch is not of group 0");let o=new Set(n.entries.map(h=>h.signer));B(o.size===n.entries.length,"a member signs a certificate twice");let{members:r,quorum:s,
lastEpoch:i}=e.votersIn(t.group,n.leaf.view);B(o.size>=s,`a certificate has ${o.size} signatures, and needs ${s}`),B([...o].every(h=>r.includes(h)),"a signer had no seat in the certificate's view"),B(
t.epoch<=i,"a batch is certified by the members of an earlier epoch");let l=n.entries.filter(h=>{let m=du(e,t,h.signer);return!Qr(e,t.group,n,h,m).isRetired}),{anchor:c,leaf:f}=n,u=c!==void 0&&um(e,t,
f,c);return l.length>e.present.faults||u}function go(e,{headers:t,certificate:n}){return Fn(t),rr(t),B(t.every(o=>o.group===t[0].group),"the headers are not of one group"),mo(e,t.at(-1),n)}function um(e,t,n,o){
let{checkpoint:r,path:s}=o,i=o.headers[0];return B(i.sliceCount===0&&ie(i.slicesRoot,r.hash),"an anchor is not its header's checkpoint"),B(i.partition===t.partition&&i.group===t.group,"an anchor is of\
 another log"),B(o.certificate.leaf.view>=n.view,"an anchor is of an earlier view than what it anchors"),B(s.index===t.height-1n&&s.size===r.height&&ie(Pt(s,t.hash),r.historyRoot),"an anchor's history\
 does not hold the batch"),go(e,o)}var gu=2**24-1,hm=2**30,pm=1e3,yu=4,dm=131072,mm=/^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;function bu(e){let t={signing:e.key(),agreement:e.key()};return e.times(2,()=>{let n=e.
position;e.text();let o=e.position-n-2;B(1<=o&&o<=255&&e.u16()!==0,"an address is malformed")}),t}function Gl(e){let t=e.position,n=e.u16(),[o,r]=n===0?[e.u8(),e.u16()]:[0,n];B(r!==0&&(n!==0||o!==0),"\
a charter is for group 0");let s=e.list(yu,jt,bu),i=e.since(t);return{group:r,generation:o,nodes:s,signed:i,signatures:e.list(0,jt,()=>e.sig())}}function Yl(e){return{epoch:e.u32(),batch:Zs(e),certificate:$n(
e,!0)}}function zn(e){let t=e.u32(),n=Math.max(0,t-hm);return B((n||t)<=gu,"an epoch is out of range"),{neededEpoch:n,changes:e.times(n?0:t,Yl),charter:e.option(Gl)}}function gm(e){let t=e.text();return t===
""?{holder:void 0,keepsCredentials:!1,nodes:[]}:(B(er(t),"a name has characters or a length that names may not have"),{holder:{name:t,authorityKey:e.key()},keepsCredentials:e.bool(),nodes:e.list(0,pm,
()=>({group:e.u16(),keys:bu(e)}))})}function ym(e){let t=e.position;e.take(9);let n=e.u64();return B(mm.test(e.text()),"a motion's reason is too long, or has hidden characters"),B(e.u32()===1&&e.u8()===
32,"a motion is not for one change of a seat"),{expiresAtMillis:n,epoch:e.u32(),member:e.u8(),...gm(e),hash:dt(pt.motion,e.since(t))}}function bm(e){B(e.u8()===4,"an approval is not a vote");let t=e.hash(),
n=e.u8();return B(e.u8()===1,"a vote does not approve"),{motion:t,member:n,signature:e.sig()}}function wm(e){return B(e.u8()===32,"the record is not an enactment"),{motion:ym(e),approvals:e.list(0,jt,
bm)}}function _m(e,t,n){let o=new Set,r=l=>{B(!o.has(at(l))&&!e.hasUsed(at(l)),"a change brings back a key that has been used"),o.add(at(l))},s=t.member===e.seats?void 0:e.holder(t.member),i=n.name!==
s?.name;if(i){let l=e.everyHolder().some(c=>c.name===n.name);B(!l&&!t.keepsCredentials,"a new member takes over a name or credentials")}(i||!ie(n.authorityKey,s.authorityKey))&&r(n.authorityKey),t.nodes.
forEach(({group:l,keys:c},f)=>{B(l>(t.nodes[f-1]?.group??-1),"a change's nodes are out of order");let u=e.keysOf(l,t.member);(!u||!ie(u.signing,c.signing)||!ie(u.agreement,c.agreement))&&r(c.signing)})}
function Zl(e,{epoch:t,batch:n,certificate:o}){if(t<=e.epoch)return e;B(t===e.epoch+1&&t<=gu,`the change to epoch ${e.epoch+1} is missing`);let{header:r,slices:s}=n;B(r.partition===0&&r.epoch===e.epoch,
"a change is not from the present governance log"),B(r.recordCount===1,"a change is not alone in its batch");let i=s[0].records[0];B(i.length<=dm,"an enactment is too large");let{motion:l,approvals:c}=ve.
whole(i,wm);if(B(l.epoch===t,"a change is for another epoch than its proof"),B(r.timeMillis<=l.expiresAtMillis,"a change was enacted after it had expired"),l.holder)_m(e,l,l.holder);else{let{members:O}=e.
present;B(r.level>=4&&O.includes(l.member),"a member leaves before level 4, or has no seat"),B(O.length>yu,"a change leaves fewer than four members")}if(l.member===e.seats){B(r.level>=4&&e.seats<jt,"a\
 seat is added before level 4, or beyond the 31st");let O=T=>l.nodes.some(L=>L.group===T);B([...e.foundingGroups.keys()].every(O),"a new seat lacks a node in a founding group");let E=c.pop(),S=Vt("vot\
e",e.exchange,e.exchange,Lt(jt),Lt(1));B(E?.member===jt&&ie(E.motion,e.exchange)&&Ct(l.holder.authorityKey,S,E.signature),"a new member has not accepted its seat")}let f=new Set(c.map(O=>O.member));B(
f.size===c.length&&f.size>=e.present.quorum,"a change has no quorum of approvals");for(let{motion:O,member:E,signature:S}of c){let T=Vt("vote",e.exchange,O,Lt(E),Lt(1)),{name:L,authorityKey:A}=e.holder(
E);B(ie(O,l.hash)&&Ct(A,T,S),`${L} did not approve`)}B(!o.anchor&&mo(e,r,o),"a change is not conclusively certified");let u=new Map(l.nodes.map(({group:O,keys:E})=>[O,E])),{member:h,holder:m,keepsCredentials:g}=l,
w=o.leaf.view>>40n>0n,{height:_,level:v}=r;return e.withChange({member:h,holder:m,keepsCredentials:g,nodes:u,beganAtHeight:_,level:v,followsARecovery:w})}function xn(e,{neededEpoch:t,changes:n,charter:o},r){
if(t>e.epoch)throw new Jo(`it takes a roster of epoch ${t} or later to check, and this one is of epoch ${e.epoch}. Update the roster`);let s=n.reduce(Zl,e),i=r<s.foundingGroups.length;if(!o)return B(i,
`group ${r} is not in the roster, and has no charter`),s;B(o.group===r&&!i,"the charter is not for the file's group, or that group needs none"),B(o.signatures.length===o.nodes.length,"the charter does\
 not have a signature for each node");let l=Vt("charter",s.exchange,o.signed);for(let c=0;c<=s.epoch;c++){let{number:f,members:u}=s.generationIn(c),h=(g,w)=>Ct(s.holder(u[w],c).authorityKey,l,g);if(o.
generation===f&&o.nodes.length===u.length&&o.signatures.every(h))return s.withCharter(r,o.nodes,c)}B(!1,"the charter is not signed by all the members")}var wu=(e,t)=>t===0?e:wu(t,e%t);function xm(e,t,n){return n[vm(e,t,n.length)]}function vm(e,t,n){let o=e%n,r=Number(t%BigInt(n));if(r===0)return o;let s=n-1,i=Math.floor(e/n),l=Math.floor(i/s)%s+1;for(;wu(
l,s)!==1;)l++;return(o+1+(i%s+(r-1)*l)%s)%n}function Em(e,t,n,o){let[r,s]=[e.leaf,t.leaf],i=[e,t].filter(c=>c.phase===Yr).length;B(r.partition===s.partition,"the votes are about different partitions"),
B(r.view>>40n===s.view>>40n,"a recovery lies between the votes");let l=n[0];return l?(B(i===2,"only attestations can be linked"),Fn(n),B(Wl(s,n.at(-1))&&l.height===r.height+1n,"the link does not join \
the two votes"),B(!ie(l.parent,r.batchHash),"the two batches are on one chain"),"fork"):(B(r.height===s.height&&!ie(r.batchHash,s.batchHash),"the votes do not conflict"),i===2?"fork":(B(r.view===s.view,
"the votes are of different views"),i===0?"double-vote":(B(e.entries.length===1&&e.entries[0].signer===xm(r.partition,r.view,o()),"such votes conflict only for the view's leader"),"two-proposals")))}function _u(e,t){
let{setting:n,group:o,first:r,second:s,link:i}=ve.whole(e,h=>({setting:zn(h),group:h.u16(),first:$n(h,!1),second:$n(h,!1),link:h.list(0,Zr,Gr)})),l=r.entries.map(h=>h.signer);B(l.length>0&&l.length===
s.entries.length&&l.every((h,m)=>h===s.entries[m].signer&&h>(l[m-1]??-1)),"the two proofs do not list the same signers in order");let c=xn(t,n,o),f=Em(r,s,i,()=>c.votersIn(o,r.leaf.view).members),u=l.
map((h,m)=>{let g=Qr(c,o,r,r.entries[m],c.tenures(o,h)),w=Qr(c,o,s,s.entries[m],[g]);return{member:h,name:w.owner,retired:w.isRetired}});return{valid:!0,kind:"evidence",conclusive:u.every(h=>!h.retired),
partitionId:r.leaf.partition,offence:f,group:o,height:String(r.leaf.height),culprits:u}}var Xr=1e4,xu=2**30;function Sm(e){let t=e.position,n=e.name(),o=e.u32(),r=o>=xu,s=r?o-xu:o,i=e.u32(),l=e.u32();B(i!==0&&s+l<=Xr,"a placement is out of range");let c=e.list(1,l,()=>e.u16());return{topic:n,
firstIndex:s,firstPartition:i,partitionCount:l,groups:c,isEncrypted:r,encoded:e.since(t)}}function Ql(e){return{placement:Sm(e),path:nr(e),checkpoint:ho(e),certified:po(e,!0)}}function Xs(e){return{setting:zn(
e),...Ql(e)}}function Xl(e,t){let{placement:n,path:o,checkpoint:r,certified:s}=t;B(o.size===BigInt(r.placements)&&ie(Pt(o,xt(n.encoded)),r.placementsRoot),"the topic is not one that the checkpoint sta\
tes");let i=s.headers[0];return B(i.partition===0&&i.sliceCount===0&&ie(i.slicesRoot,r.hash),"the topic's checkpoint is not one of the governance log"),go(e,s)}function Js(e,t,n){let{setting:o,placement:r}=t,
s=xn(e,o,n.group),i=Xl(s,t),l=n.partition-r.firstPartition;B(0<=l&&l<r.partitionCount,"the partition is not in the topic"),B(r.groups[l%r.groups.length]===n.group,"another group hosts the partition");
let c={topic:r.topic,partition:r.firstIndex+l,group:n.group};return{roster:s,conclusive:i,place:c}}function ei(e,t,n){let{epoch:o}=n,{name:r}=e.holder(t.member,o),s=(i,...l)=>Ct(i,Vt("credential",e.exchange,
t.encodedApp,...l),t.authorship.credential);return B(e.issuers(t.member,o).some(i=>s(i)||e.signsItsName(t.member,i)&&s(i,uo(r))),`the credential of ${t.app} is not from ${r}`),r}function vu(e){let t=0;return n=>e.subarray(t,t+=n)}var Tm=16777216;function Jr(e){let t=new ve(e(4)).u32();return B(t<=33554432,"a part is too large"),new ve(e(t)).take(t)}function ti(e){let t=e.list(1,Zr,Zs);return B(t.reduce((n,o)=>n+o.length,0)<=Tm,
"a range is too large"),{batches:t,certificate:$n(e,!0)}}function Eu(e,t){let n=ve.whole(Jr(e),Xs),o=ve.whole(Jr(e),ti),r=o.batches[0].header,{roster:s,place:i,conclusive:l}=Js(t,n,r);if(r.height===1n){
let m=dt(pt.chainStart,s.exchange,qt(r.partition));B(ie(r.parent,m)&&r.firstOffset===0n,"the first batch does not follow the chain's start")}let c,f,u=0n;for(;;){let m=o.batches.map(w=>w.header);B(m.every(
w=>w.group===r.group),"the batches are not of one group"),Fn(c?[c,...m]:m),rr(m),c=m.at(-1),f=mo(s,c,o.certificate);for(let{header:w,slices:_}of o.batches)for(let v of _)ei(s,v,w),Ys(v,s.exchange)||(u+=
BigInt(v.count));let g=Jr(e);if(g.length===0)break;o=ve.whole(g,ti)}return B(e(1).length===0,"there are bytes left over"),{verdict:{valid:!0,kind:"export",conclusive:f&&l,partitionId:r.partition,...i,
firstOffset:String(r.firstOffset),nextOffset:String(or(c)),firstHeight:String(r.height),lastHeight:String(c.height),chainHash:at(c.hash),unsigned:String(u)},times:{firstMillis:String(r.timeMillis),lastMillis:String(
c.timeMillis)}}}var Bm=64;function Am(e){let t=e.position;return{member:e.u8(),epoch:e.u32(),topic:e.u32(),partitionCount:e.u32(),dateMillis:e.u64(),heights:e.list(0,Xr,()=>e.u64()),signed:e.since(t),signature:e.sig()}}
function Rm(e){let t=()=>po(e,!0),n={before:e.option(t),trim:e.option(ho),after:e.option(t)};return B(!n.trim||!!n.before,"a checkpoint lacks its header"),n}function Om(e){return{since:e.u64(),until:e.
u64(),setting:zn(e),proofs:e.list(1,Bm,Ql),words:e.list(1,Xr+1,()=>({charter:e.option(Gl),ends:e.list(1,jt,Am)})),bounds:e.list(1,Xr,Rm)}}function Mm(e,t,n,o){let{epoch:r}=o[0];B(r<=e.epoch,"a node's \
word is from a later epoch than the roster");let{number:s,members:i,quorum:l}=e.generationIn(r),c=o.filter((u,h)=>{B(u.epoch===r&&u.member>(o[h-1]?.member??-1),"the nodes' words are out of order"),B(i.
includes(u.member),"a node had no seat in the epoch of its word");let m=Vt("ends",e.exchange,n,tn(t),u.signed),g=e.tenures(t,u.member).find(({key:w,last:_})=>_>=r&&Ct(w,m,u.signature));return B(g!==void 0,
`the signature of ${e.lastName(u.member)} is wrong`),!g.isRetired});B(o.length>=l,"too few nodes have given their word");let f=e.generationsFrom(s-1).map(u=>u.members.length-u.quorum);return c.length>
e.present.faults+Math.max(...f)}function km({before:e,trim:t,after:n},o,r){let s=e?.headers[0];B(!t||s.sliceCount===0&&ie(s.slicesRoot,t.hash),"a checkpoint is not its header's");let i=t?.start??(s&&{
nextOffset:or(s),timeMillis:s.timeMillis});B(!i||i.timeMillis<o,"a batch that is left out is not from before the period");let l=n?.headers[0],c=i?.nextOffset??0n,f=l?l.timeMillis>=r?l.firstOffset:or(l):
0n;return B(c<=f,"a partition ends before it begins"),[c,f]}function Lm(e,t,n){let o=e?.headers[0];return o?o.timeMillis>=n||o.height>=t:t===0n}function Su(e,t){let{since:n,until:o,setting:r,proofs:s,
words:i,bounds:l}=ve.whole(e,Om);B(n<o,"the period ends before it begins");let c=xn(t,r,0),{topic:f,firstPartition:u}=s[0].placement,h=s.map(v=>Xl(c,v)),m=[];for(let{placement:v}of s){B(v.topic===f&&v.
firstIndex===m.length,"the placements are out of order");for(let O=0;O<v.partitionCount;O++)m.push({id:v.firstPartition+O,group:v.groups[O%v.groups.length]})}B(l.length===m.length,"the period does not\
 have every partition of the topic");let g=[...new Set([0,...m.map(({group:v})=>v)])].sort((v,O)=>v-O);B(i.length===g.length,"the period does not have the word of every group");let w=l.map(v=>km(v,n,o)),
_=xt(rt(...[n,o,...w.flat()].map(v=>ao(v,8))));return i.forEach(({charter:v,ends:O},E)=>{let S=g[E],T=xn(c,{neededEpoch:0,changes:[],charter:v},S),L=[...m.keys()].filter(A=>m[A].group===S);h.push(Mm(T,
S,_,O));for(let A of O)B(A.topic===u,"a node's word is about another topic"),B(A.partitionCount===m.length&&A.heights.length===L.length,`the topic has ${A.partitionCount} partitions, by a node's word`),
B(A.dateMillis>=o,"a node's word is from before the period's end"),L.forEach((H,I)=>B(Lm(l[H].after,A.heights[I],o),`partition ${H} goes on, by a node's word`));for(let A of L)for(let H of[l[A].before,
l[A].after].filter(I=>I!==void 0)){let I=H.headers[0];B(I.partition===m[A].id&&I.group===S,"an end is of another partition"),h.push(go(T,H))}}),{valid:!0,kind:"period",conclusive:h.every(Boolean),partitionId:u,
topic:f,sinceMillis:String(n),untilMillis:String(o),partitions:w.map(([v,O],E)=>({partitionId:m[E].id,firstOffset:String(v),nextOffset:String(O)}))}}function Jl(e,t){let n=t.filter(o=>o.kind==="export").
sort((o,r)=>Number(BigInt(o.firstOffset)-BigInt(r.firstOffset)));return e.partitions.flatMap((o,r)=>{let s=BigInt(o.nextOffset),i=[],l=BigInt(o.firstOffset),c=n.filter(({partitionId:f})=>f===o.partitionId);
for(let f of[...c,{firstOffset:o.nextOffset,nextOffset:o.nextOffset}]){let u=BigInt(f.firstOffset)<s?BigInt(f.firstOffset):s;l<u&&i.push({partition:r,firstOffset:String(l),nextOffset:String(u)}),BigInt(
f.nextOffset)>l&&(l=BigInt(f.nextOffset))}return i})}function ec(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var oi=e=>e?`"${e}" `:"";function Cm(e,t=""){if(typeof e!=
"boolean")throw new TypeError(oi(t)+"expected boolean, got type="+typeof e);return e}function ri(e,t=""){if(typeof e!="number")throw new TypeError(oi(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(
e)||e<0)throw new RangeError(oi(t)+"expected integer >= 0, got "+e);return e}function st(e,t,n=""){if(ec(e)&&(t===void 0||e.length===t))return e;t!==void 0&&ri(t,"length");let o=ec(e),r=t!==void 0?` o\
f length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=oi(n)+"expected Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}function si(e,t=!0){if(e.destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function Pm(e,t){st(e,void 0,"output");let n=t.outputLen;if(!(e.
length>=n))throw new RangeError('"output" expected length >= '+n)}function tc(e,t){if(Pm(e,t),!lr(e))throw new Error("invalid output, must be aligned")}function Tu(e){return new Uint8Array(e.buffer,e.
byteOffset,e.byteLength)}function vn(e){return new Uint32Array(e.buffer,e.byteOffset,Math.floor(e.byteLength/4))}function mn(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function sr(e){return new DataView(
e.buffer,e.byteOffset,e.byteLength)}var ir=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function nc(e){return e<<24&4278190080|e<<8&16711680|e>>>8&65280|e>>>24&255}var Ne=ir?e=>e:e=>nc(
e)>>>0;function Im(e){for(let t=0;t<e.length;t++)e[t]=nc(e[t]);return e}var es=ir?e=>e:Im;function Bu(e,t){if(e=st(e),t=st(t),e.length!==t.length)return!1;let n=0;for(let o=0;o<e.length;o++)n|=e[o]^t[o];return n===0}function oc(e,t,n){let o=t,r=n||(()=>[]),s=(l,c)=>o(c,...r(l)).update(l).digest(),
i=o(new Uint8Array(e),...r(new Uint8Array(0)));return s.outputLen=i.outputLen,s.blockLen=i.blockLen,s.create=(l,...c)=>o(l,...c),s}var Au=(e,t)=>{function n(o,...r){if(st(o,void 0,"key"),e.nonceLength!==
void 0){let h=r[0];st(h,e.varSizeNonce?void 0:e.nonceLength,"nonce")}let s=e.tagLength,i=e.nonceLength!==void 0?1:0;if(!e.withAAD){for(let h=i;h<r.length;h++)if(ec(r[h]))throw new Error("AAD not suppo\
rted")}e.withAAD&&r[i]!==void 0&&st(r[i],void 0,"AAD");let l=t(o,...r),c=(h,m)=>{if(m!==void 0){if(h!==2)throw new Error("cipher output not supported");st(m,void 0,"output")}},f=!1;return{encrypt(h,m){
if(f)throw new Error("cannot encrypt() twice with same key + nonce");return f=!0,st(h,void 0,"data"),c(l.encrypt.length,m),l.encrypt(h,m)},decrypt(h,m){if(st(h,void 0,"data"),s&&h.length<s)throw new Error(
'"ciphertext" expected length >= tagLength='+s);return c(l.decrypt.length,m),l.decrypt(h,m)}}}return Object.assign(n,e),n};function Ru(e,t,n=!0){if(t===void 0)return new Uint8Array(e);if(st(t,e,"outpu\
t"),n&&!lr(t))throw new Error("invalid output, must be aligned");return t}function Ou(e,t,n){ri(e),ri(t),Cm(n);let o=new Uint8Array(16),r=sr(o);return r.setBigUint64(0,BigInt(t),n),r.setBigUint64(8,BigInt(
e),n),o}function lr(e){return e.byteOffset%4===0}function yo(e){return Uint8Array.from(st(e))}var bo=16,Mu=new Uint8Array(16),ts=vn(Mu),Nm=225,Dm=(e,t,n,o)=>{let r=o&1;return{s3:n<<31|o>>>1,s2:t<<31|n>>>1,s1:e<<31|t>>>1,s0:e>>>1^Nm<<24&-(r&1)}},ii=e=>(e>>>0&255)<<24|(e>>>8&255)<<16|(e>>>16&255)<<
8|e>>>24&255|0;var Hm=e=>e>64*1024?8:e>1024?4:2,rc=class{blockLen=bo;outputLen=bo;s0=0;s1=0;s2=0;s3=0;finished=!1;destroyed=!1;t;W;windowSize;constructor(t,n){st(t,16,"key"),t=yo(t);let o=sr(t),r=o.getUint32(0,!1),s=o.
getUint32(4,!1),i=o.getUint32(8,!1),l=o.getUint32(12,!1),c=[];for(let w=0;w<128;w++)c.push({s0:ii(r),s1:ii(s),s2:ii(i),s3:ii(l)}),{s0:r,s1:s,s2:i,s3:l}=Dm(r,s,i,l);let f=Hm(n||1024);if(![1,2,4,8].includes(
f))throw new Error("ghash: invalid window size, expected 2, 4 or 8");this.W=f;let h=128/f,m=this.windowSize=2**f,g=[];for(let w=0;w<h;w++)for(let _=0;_<m;_++){let v=0,O=0,E=0,S=0;for(let T=0;T<f;T++){
if(!(_>>>f-T-1&1))continue;let{s0:A,s1:H,s2:I,s3:F}=c[f*w+T];v^=A,O^=H,E^=I,S^=F}g.push({s0:v,s1:O,s2:E,s3:S})}this.t=g}_updateBlock(t,n,o,r){t^=this.s0,n^=this.s1,o^=this.s2,r^=this.s3;let{W:s,t:i,windowSize:l}=this,
c=0,f=0,u=0,h=0,m=(1<<s)-1,g=0;for(let w of[t,n,o,r])for(let _=0;_<4;_++){let v=w>>>8*_&255;for(let O=8/s-1;O>=0;O--){let E=v>>>s*O&m,{s0:S,s1:T,s2:L,s3:A}=i[g*l+E];c^=S,f^=T,u^=L,h^=A,g+=1}}this.s0=c,
this.s1=f,this.s2=u,this.s3=h}update(t){si(this),st(t),t=yo(t);let n=vn(t),o=Math.floor(t.length/bo),r=t.length%bo;for(let s=0;s<o;s++)this._updateBlock(Ne(n[s*4+0]),Ne(n[s*4+1]),Ne(n[s*4+2]),Ne(n[s*4+
3]));return r&&(Mu.set(t.subarray(o*bo)),this._updateBlock(Ne(ts[0]),Ne(ts[1]),Ne(ts[2]),Ne(ts[3])),mn(ts)),this}destroy(){this.destroyed=!0;let{t}=this;for(let n of t)n.s0=0,n.s1=0,n.s2=0,n.s3=0}digestInto(t){
si(this),tc(t,this),this.finished=!0;let{s0:n,s1:o,s2:r,s3:s}=this,i=vn(t);i[0]=n,i[1]=o,i[2]=r,i[3]=s,ir||es(i.subarray(0,bo/4))}digest(){let t=new Uint8Array(bo);return this.digestInto(t),this.destroy(),
t}};var sc=oc(16,(e,t)=>new rc(e,t),e=>[e.length]);var lc=16,Um=4,li=new Uint8Array(lc);var Fm=283;function $m(e){if(![16,24,32].includes(e.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+e.length)}function cc(e){return e<<1^Fm&-(e>>7)}function ku(e,t){
let n=0;for(;t>0;t>>=1)n^=e&-(t&1),e=cc(e);return n}var zm=(()=>{let e=new Uint8Array(256);for(let n=0,o=1;n<256;n++,o^=cc(o))e[n]=o;let t=new Uint8Array(256);t[0]=99;for(let n=0;n<255;n++){let o=e[255-n];o|=o<<8,t[e[n]]=(o^o>>4^o>>5^o>>6^o>>7^99)&255}
return mn(e),t})();var qm=e=>e<<24|e>>>8,ic=e=>e<<8|e>>>24;function Vm(e,t){if(e.length!==256)throw new Error("wrong sbox length");let n=new Uint32Array(256).map((f,u)=>t(e[u])),o=n.map(ic),r=o.map(ic),s=r.map(ic),i=new Uint32Array(
256*256),l=new Uint32Array(256*256),c=new Uint16Array(256*256);for(let f=0;f<256;f++)for(let u=0;u<256;u++){let h=f*256+u;i[h]=n[f]^o[u],l[h]=r[f]^s[u],c[h]=e[f]<<8|e[u]}return{sbox:e,sbox2:c,T0:n,T1:o,
T2:r,T3:s,T01:i,T23:l}}var Cu=Vm(zm,e=>ku(e,3)<<24|e<<16|e<<8|ku(e,2));var jm=(()=>{let e=new Uint8Array(16);for(let t=0,n=1;t<16;t++,n=cc(n))e[t]=n;return e})();function Km(e){st(e);let t=e.length;$m(e);let{sbox2:n}=Cu,o=[];(!ir||!lr(e))&&o.push(e=yo(e));let r=es(vn(e)),
s=r.length,i=c=>ns(n,c,c,c,c),l=new Uint32Array(t+28);l.set(r);for(let c=s;c<l.length;c++){let f=l[c-1];c%s===0?f=i(qm(f))^jm[c/s-1]:s>6&&c%s===4&&(f=i(f)),l[c]=l[c-s]^f}return mn(...o),l}function ci(e,t,n,o,r,s){return e[n<<8&65280|o>>>8&255]^t[r>>>8&65280|s>>>24&255]}function ns(e,t,n,o,r){return e[t&255|n&65280]|e[o>>>16&255|r>>>16&65280]<<16}function Lu(e,t,n,o,r){let{sbox2:s,T01:i,
T23:l}=Cu,c=0;t^=e[c++],n^=e[c++],o^=e[c++],r^=e[c++];let f=e.length/4-2;for(let w=0;w<f;w++){let _=e[c++]^ci(i,l,t,n,o,r),v=e[c++]^ci(i,l,n,o,r,t),O=e[c++]^ci(i,l,o,r,t,n),E=e[c++]^ci(i,l,r,t,n,o);t=
_,n=v,o=O,r=E}let u=e[c++]^ns(s,t,n,o,r),h=e[c++]^ns(s,n,o,r,t),m=e[c++]^ns(s,o,r,t,n),g=e[c++]^ns(s,r,t,n,o);return{s0:u,s1:h,s2:m,s3:g}}function ai(e,t,n,o,r){st(n,lc,"nonce"),st(o),r=Ru(o.length,r);let s=n,i=vn(s),l=sr(s),c=vn(o),f=vn(r),u=t?0:12,h=o.length,m=l.getUint32(u,t);for(let w=0;w+4<=c.length;w+=4){let{s0:_,s1:v,s2:O,s3:E}=Lu(
e,Ne(i[0]),Ne(i[1]),Ne(i[2]),Ne(i[3]));f[w+0]=c[w+0]^Ne(_),f[w+1]=c[w+1]^Ne(v),f[w+2]=c[w+2]^Ne(O),f[w+3]=c[w+3]^Ne(E),m=m+1>>>0,l.setUint32(u,m,t)}let g=lc*Math.floor(c.length/Um);if(g<h){let{s0:w,s1:_,
s2:v,s3:O}=Lu(e,Ne(i[0]),Ne(i[1]),Ne(i[2]),Ne(i[3])),E=new Uint32Array([w,_,v,O]);es(E);let S=Tu(E);for(let T=g,L=0;T<h;T++,L++)r[T]=o[T]^S[L];mn(E)}return r}function Wm(e,t,n,o,r){let s=r?r.length:0,i=e.create(n,o.length+s);r&&i.update(r);let l=Ou(8*o.length,8*s,t);i.update(o),i.update(l);let c=i.digest();return mn(l),c}var Pu=Au({blockSize:16,nonceLength:12,
tagLength:16,withAAD:!0,varSizeNonce:!0},function(t,n,o){if(n.length<8)throw new Error("aes/gcm: invalid nonce length");let r=16;function s(l,c,f){let u=Wm(sc,!1,l,f,o);for(let h=0;h<c.length;h++)u[h]^=
c[h];return u}function i(){let l=Km(t),c=li.slice(),f=li.slice();if(ai(l,!1,f,f,c),n.length===12)f.set(n);else{let h=li.slice();sr(h).setBigUint64(8,BigInt(n.length*8),!1);let g=sc.create(c).update(n).
update(h);g.digestInto(f),g.destroy()}let u=ai(l,!1,f,li);return{xk:l,authKey:c,counter:f,tagMask:u}}return{encrypt(l){let{xk:c,authKey:f,counter:u,tagMask:h}=i(),m=new Uint8Array(l.length+r),g=[c,f,u,
h];lr(l)||g.push(l=yo(l)),ai(c,!1,u,l,m.subarray(0,l.length));let w=s(f,h,m.subarray(0,m.length-r));return g.push(w),m.set(w,l.length),mn(...g),m},decrypt(l){let{xk:c,authKey:f,counter:u,tagMask:h}=i(),
m=[c,f,h,u];lr(l)||m.push(l=yo(l));let g=l.subarray(0,-r),w=l.subarray(-r),_=s(f,h,g);if(m.push(_),!Bu(_,w))throw mn(...m),new Error("aes-gcm: invalid tag");let v=ai(c,!1,u,g);return mn(...m),v}}});var Gm=128,Nu=37,ac=Nu+32,Ym=12,Zm=16,Iu="the key in the receipt does not open its message",fc=e=>e.length>=ac+Zm&&e[0]===Gm;function Du(e,t,n,o){B(ie(dt(pt.messageKey,t),e.subarray(Nu,ac)),Iu);let r=ao(
n.firstSequence+BigInt(o),8),s=rt(qt(n.partition),n.encodedPublisher,r);try{return Pu(t,new Uint8Array(Ym),s).decrypt(e.subarray(ac))}catch{throw new ot(Iu)}}function Hu(e,t){let n=ve.whole(e,A=>{let H={provenance:Xs(A),record:A.bytes(),inSlice:Un(A),slice:uu(A),recordsBefore:A.u32(),inBatch:Un(A),certified:po(A,!0)},I=H.provenance.placement.isEncrypted&&fc(
H.record);return{...H,messageKey:I&&!A.isAtEnd()?A.key():void 0}}),{record:o,inSlice:r,slice:s,recordsBefore:i,inBatch:l,certified:c}=n,f=c.headers[0],u=xt(o);B(o.length<=Wr,"the record is too large"),
B(r.size===s.count&&ie(Pt(r,u),s.recordsRoot),"the record is not the one that was published"),B(l.size===f.sliceCount&&ie(Pt(l,Kl(s,i)),f.slicesRoot)&&s.partition===f.partition,"the publisher's slice \
is not in the batch");let{roster:h,place:m,conclusive:g}=Js(t,n.provenance,f),w=go(h,c)&&g,_=ei(h,s,f),v=n.messageKey&&Du(o,n.messageKey,s,r.index),O={valid:!0,kind:"receipt",conclusive:w,partitionId:f.
partition,...m,publisher:{member:_,app:s.app,...s.guestUntilMillis>0n&&{guestUntilMillis:String(s.guestUntilMillis)}},offset:String(f.firstOffset+BigInt(i+r.index)),timeMillis:String(f.timeMillis),chainHash:at(
f.hash),instance:String(s.instance),expiresAtMillis:String(s.expiresAtMillis),sequence:String(s.firstSequence+BigInt(r.index)),recordHash:at(u),...v&&{openedRecord:at(v)}},E=v??o,S=!v&&n.provenance.placement.
isEncrypted&&fc(o),T={record:E,isEncrypted:S,signers:mu(h,f,c.certificate)};return Ys(s,h.exchange)?{verdict:O,contents:T}:{verdict:{...O,valid:!1,kind:"unsigned-receipt",reason:"the message is logged\
, but the publisher's signature is wrong"},contents:T}}var Qm=70,Xm=32;function Uu(e,t,n){let{setting:o,path:r,batches:s,certificate:i}=ve.whole(Jr(e),_=>({setting:zn(_),path:nr(_),...ti(_)})),l=xn(t,o,0),c=s.map(_=>_.header);B(c[0].partition===0,"its ren\
ewal is not from the governance log"),Fn(c),rr(c);let f=mo(l,c.at(-1),i),u=Ds.create(),h=new Uint8Array,g=n(_=>(u.update(h),h=e(_)),f?l.asOf(c[0].epoch):l);u.update("openedRecord"in g.verdict?h.subarray(
0,-Xm):h);let w=rt(Lt(Qm),Pt(r,xt(u.digest())));return B(s[0].slices.some(_=>_.records.some(v=>ie(v,w))),"its renewal is for another file"),g}var Jm=22;function $u(e){let t="";for(let n=0;n<Jm&&!t.endsWith(`
`);n++)t+=String.fromCharCode(...e(1));return t}function eg(e,t){let n=$u(e);return n===`tallystick-renewed-1
`?Uu(e,t,Fu):Fu(e,t,n)}function Fu(e,t,n=$u(e)){let o=()=>{let r=e(33554432);return B(n.length+r.length<=33554432,"it is too large"),r};switch(n){case`tallystick-receipt-1
`:return Hu(o(),t);case`tallystick-export-1
`:return Eu(e,t);case`tallystick-period-1
`:return{verdict:Su(o(),t)};case`tallystick-evidence-1
`:return{verdict:_u(o(),t)};default:throw/^tallystick-(receipt|export|evidence|period|renewed)-[0-9]+\n?$/.test(n)?new Xo(n.trim()):new ot("it is not a Tallystick receipt, export or piece of evidence")}}
function cr(e,t){try{return eg(typeof e=="function"?e:vu(e),t)}catch(n){if(n instanceof ot)return{verdict:{valid:!1,reason:n.message},needsLaterRoster:n instanceof Jo};throw n}}function tg(e,t,n){let o=Math.floor((t.length-1)/3);return{number:e,members:t,faults:o,quorum:Math.floor((t.length+o)/2)+1,lastEpoch:n}}var fi=class e{constructor(t,n,o,r,s=[],i,l=new Map){this.name=t;
this.exchange=n;this.founders=o;this.foundingGroups=r;this.changes=s;this.chartered=i;this.usedSince=l;let c=o.length,f=[...o.keys()],u=m=>this.generations.push(tg(this.generations.length,f,m));s.forEach(
({member:m,holder:g},w)=>{g&&m<c||(u(w),f=g?[...f,c++]:f.filter(_=>_!==m))}),u(this.epoch),this.seats=c;let h=s.at(-1);for(let m of h?zu(h):this.everyKey())l.set(m,Math.min(this.epoch,l.get(m)??1/0))}name;exchange;founders;foundingGroups;changes;chartered;usedSince;knownTenures=new Map;generations=[];seats;get fingerprint(){
return at(this.exchange)}get epoch(){return this.changes.length}get present(){return this.generations.at(-1)}generationIn(t){return this.generations.find(n=>t<=n.lastEpoch)??this.present}generationsFrom(t){
return this.generations.filter(n=>n.number>=t)}votersIn(t,n){let o=this.generations[Number(n>>32n&0xffn)];return B(o!==void 0,"a view is of a later generation than the roster"),B(o.lastEpoch>=this.firstEpochOf(
t),"a view is older than its group's charter"),o}firstEpochOf(t){return t===this.chartered?.group?this.chartered.signedIn:0}firstNodeOf(t,n){return(t===this.chartered?.group?this.chartered.nodes:this.
foundingGroups[t])?.[this.generationIn(this.firstEpochOf(t)).members.indexOf(n)]}withChange(t){let n=[...this.changes,t];return new e(this.name,this.exchange,this.founders,this.foundingGroups,n,void 0,
this.usedSince)}asOf(t){let n=this.changes.slice(0,t);return new e(this.name,this.exchange,this.founders,this.foundingGroups,n,void 0,this.usedSince)}withCharter(t,n,o){let r={group:t,nodes:n,signedIn:o};
return new e(this.name,this.exchange,this.founders,this.foundingGroups,this.changes,r,this.usedSince)}holder(t,n=this.epoch){let o=this.changes.findLast((s,i)=>i<n&&s.member===t),r=o?o.holder:this.founders[t];
return B(r!==void 0,`there is no member ${t}`),r}lastName(t){let n=this.changes.findIndex(o=>o.member===t&&!o.holder);return this.holder(t,n<0?this.epoch:n).name}issuers(t,n){return this.changes.slice(
0,n).filter(o=>o.member===t).reduce((o,{holder:r,keepsCredentials:s})=>r?[r.authorityKey,...s?o:[]]:[],this.foundingKeysOf(t))}foundingKeysOf(t){return this.founders.slice(t,t+1).map(n=>n.authorityKey)}signsItsName(t,n){
let o=this.changes.find(r=>r.member===t&&r.holder&&ie(r.holder.authorityKey,n));return o!==void 0&&o.level>=3&&!this.foundingKeysOf(t).some(r=>ie(r,n))}allows(t,n){let o=this.changes.findLastIndex(r=>r.
beganAtHeight<=n)+1;return t===o||t<o&&this.changes[t].followsARecovery}keysOf(t,n){return this.changes.findLast(r=>r.member===n&&r.nodes.has(t))?.nodes.get(t)??this.foundingGroups[t]?.[n]}tenures(t,n){
let o=`${t}/${n}`,r=this.knownTenures.get(o)??this.findTenures(t,n);return this.knownTenures.set(o,r),r}findTenures(t,n){let o=this.firstNodeOf(t,n),r=this.changes.some((i,l)=>l<this.firstEpochOf(t)&&
i.member===n&&!i.holder);B(!r,`member ${n} had left before group ${t} was added`);let s=[];if(o){let i=this.holder(n,this.firstEpochOf(t)).name;s.push({key:o.signing,owner:i,first:0,last:this.epoch,isRetired:!1})}
return this.changes.forEach((i,l)=>{if(i.member!==n)return;let c=i.nodes.get(t)?.signing,f=s[0],u=c&&!(f&&ie(c,f.key));f&&(u||!i.holder)&&Object.assign(f,{last:l,isRetired:!0}),u&&s.unshift({key:c,owner:i.
holder.name,first:l+1,last:this.epoch,isRetired:!1})}),B(s.length>0,`the roster has no node of member ${n} in group ${t}`),s}everyHolder(){return[...this.founders,...this.changes.flatMap(t=>t.holder??
[])]}everyKey(){return[...[...this.founders.map(n=>n.authorityKey),...this.foundingGroups.flat().map(n=>n.signing)].map(at),...this.changes.flatMap(zu)]}hasUsed(t){return(this.usedSince.get(t)??1/0)<=
this.epoch&&this.everyKey().includes(t)}};function zu({holder:e,nodes:t}){return e?[e.authorityKey,...[...t.values()].map(n=>n.signing)].map(at):[]}function wo(e,t){return B(typeof e=="object"&&e!==null,`there is no "${t}"`),e[t]}function Vu(e,t){let n=wo(e,t);return B(typeof n=="string",`"${t}" is not a text`),n}function ui(e,t){let n=wo(e,t);return B(
Array.isArray(n),`"${t}" is not a list`),n}function os(e,t,n){let o=wo(e,t);return B(typeof o=="string"&&/^[0-9a-f]*$/i.test(o)&&o.length%2===0,`"${t}" is not hex`),B(n===void 0||o.length===2*n,`"${t}\
" does not have ${n} bytes`),Yo(o)}function ng(e){let t=Vu(e,"name");return B(er(t),"a member's name is not a name"),{name:t,authorityKey:os(e,"authorityKey",32)}}function og(e){return ui(e,"nodes").map(
t=>({signing:os(t,"signingKey",32),agreement:os(t,"agreementKey",32)}))}function rg(e,t,n,o){return dt(pt.roster,uo(e),qt(t.length),...t.map(r=>rt(uo(r.name),r.authorityKey)),qt(n.length),...n.map(r=>rt(
...r.flatMap(s=>[s.signing,s.agreement]))),...o===void 0?[]:[qt(o)])}function sg(e){return e.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g,(t,n)=>n??"")}var qu=e=>new Set(e).size===e.length;function rs(e){
let t;try{t=JSON.parse(sg(e))}catch{throw new ot("it is not JSON")}let n=Vu(t,"name");B(er(n),"the exchange's name is not a name"),B([void 0,1].includes(wo(t,"version")),"it is of an unknown version");
let o=ui(t,"members").map(ng),r=ui(t,"groups").map(og);B(4<=o.length&&o.length<=jt,"it does not have 4 to 31 members"),B(qu(o.map(u=>u.name)),"two members have one name"),B(r.length>0&&r.length<=2**16,
"it has no groups, or too many"),B(r.every(u=>u.length===o.length),"a group does not have one node for each member");let s=wo(t,"diskGib");B(s===void 0||Number.isInteger(s)&&8<=s&&s<=2**24,"its disk i\
s not a size");let i=new fi(n,rg(n,o,r,s),o,r);B(qu(i.everyKey()),"a key appears twice"),B(ie(i.exchange,os(t,"exchange",32)),"its fingerprint is not that of its contents");let c=(wo(t,"changes")===void 0?
[]:ui(t,"changes")).map(u=>ve.whole(os(u,"proof"),Yl)),f=c.reduce(Zl,i);return B(wo(t,"epoch")===c.length&&f.epoch===c.length,"its changes do not lead to its epoch"),f}var ig=5e3,hi=class extends Error{};function uc(e){let t=new URLSearchParams(location.search).get("group");return t===null?e:`${e}${e.includes("?")?"&":"?"}group=${encodeURIComponent(t)}`}async function _o(e){
let t=await fetch(uc(e),{signal:AbortSignal.timeout(ig)}).catch(()=>{throw new Error("The node does not answer.")});if(t.status===403||t.status===404)throw new hi(await t.text());if(!t.ok)throw new Error(
await t.text());return t}function hc(e,t){let n=!1,o=async()=>{n||(document.hidden||await t(),setTimeout(o,e))};return o(),()=>n=!0}function Kt(e,t,n){let[o,r]=Pe({});return ct(()=>{let s=!0,i=hc(t,async()=>{
try{let l=await(await _o(e)).json();s&&r({path:e,value:l})}catch(l){let c=f=>f.path!==e||l instanceof hi?void 0:f.value;s&&r(f=>({path:e,value:c(f),error:l.message}))}});return()=>{s=!1,i()}},[e,t,n]),
o.path===e?o:{}}function pc(e,t){return e.find(n=>xo(n,t))}function xo(e,t){for(let{firstIndex:n,firstPartition:o,partitionCount:r,groups:s}of e.placements){let i=t-o;if(0<=i&&i<r)return{index:n+i,group:s[i%
s.length]}}}function dc(e,t){let{firstIndex:n,firstPartition:o}=e.placements.findLast(r=>r.firstIndex<=t);return o+t-n}function ar(e,t){let n=pc(e,t);return n?`${n.name} / ${xo(n,t).index}`:t===0?"The\
 governance log":`Partition ${t}`}var lg=new Intl.NumberFormat("en",{maximumFractionDigits:0}),cg=new Intl.NumberFormat("en",{notation:"compact",maximumSignificantDigits:3}),He=e=>lg.format(e),mc=e=>cg.format(e),ze=(e,t,n=t+"s")=>`${He(
e)} ${e===1?t:n}`;function ju(e,t){let[n,o]=t.findLast(([,r])=>e>=r)??t[0];return`${Number((e/o).toFixed(1)).toLocaleString("en")} ${n}`}function vt(e){return ju(e,["B","KiB","MiB","GiB","TiB"].map((t,n)=>[
t,1024**n]))}function nn(e){return ju(e,Object.entries({ms:1,s:1e3,min:6e4,h:36e5,d:864e5}))}function mt(e){let t=new Date(Number(e));return isNaN(t.getTime())?`${e} ms after 1970`:t.toISOString().replace(
"T"," ").replace("Z"," UTC")}var ag=["#4c9aff","#2fc6a4","#e9b949","#a98bfa","#f083c2","#93cf55","#f4915a"];function qn(e){return ag[e]??`hsl(${30+e*113%290} 55% ${e%2?45:72}%)`}var fg=Symbol.for("pv"),ug=0;function p(e,t,n,o,r,s){t||(t={});var i,l,c=t;if("ref"in c&&typeof e!="function")for(l in c={},t)l=="ref"?i=t[l]:c[l]=t[l];var f={type:e,props:c,key:n,ref:i,__k:null,__:null,__b:0,__e:null,__c:null,constructor:fg,
__v:--ug,__i:-1,__u:0};return(r||s)&&(f.__source=r,f.__self=s),ge.vnode&&ge.vnode(f),f}var di=4096,hg=/[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;function ke(e){return e.replace(hg,t=>t===`
`?"\u27E8LF\u27E9":`\u27E8U+${pg(t)}\u27E9`)}var pg=e=>e.codePointAt(0).toString(16).toUpperCase().padStart(4,"0");function gc(e,t){try{return ke(new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(
e,{stream:t}))}catch{return"hex "+Array.from(e,n=>n.toString(16).padStart(2,"0")).join(" ")}}function dg(e,t){let n=new DataView(e.buffer,e.byteOffset,e.length),o=0,r=c=>({start:e.subarray(o,o+=c),length:c}),
s=()=>n.getUint16((o+=2)-2),i=()=>{let c=n.getUint8(o++);if(c>1)throw new RangeError;return c===1},l=()=>i()?r(n.getUint32((o+=4)-4)):void 0;try{if(i())return;i()&&r(8);let c=l(),f=s();for(let h=0;h<f;h++)
r(s()),l();let u=l();return o===t?{key:c,headers:f,value:u}:void 0}catch{return o>e.length&&o<=t?"unreached":void 0}}var mg=(e,t)=>e===128&&t>=85;function pi({field:e,isKey:t}){let n=e.start.subarray(
0,di),o=n.length<e.length;return p(Be,{children:[p("bdi",{class:t?"payload key":"payload",children:gc(n,o)}),o&&p("span",{class:"faint",children:[" \u2026 ",vt(e.length)," in all"]})]})}function Ku({start:e,
length:t,isCommand:n}){let o=n?void 0:[,"LZ4","zstd"][e[0]??0];if(o)return p("span",{class:"faint",children:`${vt(t)}, compressed with ${o}`});if(!n&&mg(e[0],t))return p("span",{class:"faint",children:`${vt(
t)}, encrypted`});if(n)return p(pi,{field:{start:e,length:t}});let r=dg(e,t);return r==="unreached"?p("span",{class:"faint",children:`${vt(t)}, with too long a key or headers to show the value here`}):
r?p(Be,{children:[r.value?p(pi,{field:r.value}):p("span",{class:"faint",children:"no value"}),r.key&&p(Be,{children:[p("span",{class:"faint",children:" with the key "}),p(pi,{field:r.key,isKey:!0})]}),
!!r.headers&&p("span",{class:"faint",children:[" and ",ze(r.headers,"header")]})]}):p(Be,{children:[p("span",{class:"faint",children:"not a record: "}),p(pi,{field:{start:e,length:t}})]})}var gg=1500,yg=3e4,bg=e=>Uint8Array.from(atob(e),t=>t.charCodeAt(0));function wg({batch:e}){return p("div",{class:"signers",children:e.members.map((t,n)=>t===""?null:e.signers.includes(n)?p("span",{class:"\
signer signed",style:{borderColor:qn(n)},children:t}):p("span",{class:"signer",title:"Not in this node's certificate, which needs only a quorum",children:t}))})}function _g({batch:e,isGovernance:t}){let n=e.
records-e.messages.length;return p("li",{children:[p("div",{class:"with-legend",children:[p("span",{children:[p("b",{children:["Height ",He(e.height)]})," ",p("code",{title:e.hash,children:e.hash.slice(
0,12)})," ",p("span",{class:"faint",children:["after ",p("code",{title:e.parent,children:e.parent.slice(0,12)})," \xB7 ",mt(e.timeMillis)," \xB7"," ",e.records?ze(e.records,"message"):"a checkpoint","\
, ",vt(e.bytes),e.certifiedAtHeight>e.height&&` \xB7 signed at ${He(e.certifiedAtHeight)}`]})]}),p(wg,{batch:e})]}),e.messages.map(({offset:o,publisher:r,length:s,start:i})=>p("div",{class:"message",children:[
p("span",{class:"faint",children:[o," \xB7 ",r]}),p("span",{children:i===null?vt(s):p(Ku,{start:bg(i),length:s,isCommand:t})})]})),n>0&&p("div",{class:"message faint",children:["and ",He(n)," more"]})]})}
function Wu(e){let{live:t,topics:n,partition:o}=e,r=e.upTo&&Number(e.upTo),s=`console/chain?partition=${o}${r?`&upTo=${r}`:""}`,{value:i,error:l}=Kt(s,r?yg:gg),c=t.members[t.leadership.leaders[t.leadership.
partitions.indexOf(o)]??-1],f=pc(n,o),u=f?xo(f,o).group:t.group,h=i?.batches.at(-1)?.height??0,m=`#/partition/${o}`;return u!==t.group?p("p",{class:"notice",children:["Group ",u," holds this partition\
. Use a console of that group."]}):p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[p("span",{children:[ar(n,o)," ",p("span",{class:"faint",children:["ID ",o,c&&`, led by ${c.
name}`]})]}),i&&p("span",{class:"legend",children:[r?p("a",{href:m,children:"Follow the newest"}):i.height>0&&p("a",{href:`${m}/${i.height}`,children:"Pause"}),h>i.trimmedHeight+1&&p("a",{href:`${m}/${h-
1}`,children:"Older"})]})]}),l&&p("p",{class:"notice warn",children:l}),i?.height===0&&p("p",{class:"faint",children:"Nothing has been published here yet."}),p("ol",{class:"chain",children:i?.batches.
map(g=>p(_g,{batch:g,isGovernance:o===0},g.height))}),!!i?.trimmedHeight&&p("p",{class:"faint",children:["Batches up to height ",He(i.trimmedHeight)," have expired."]}),i?.batches.some(g=>g.messages[0]?.
start===null)&&p("p",{class:"faint",children:["To see what messages contain, set ",p("code",{children:'"console": "messages"'})," in this node's configuration."]})]})}function xg(e){let t=document.createElement("a");t.href=URL.createObjectURL(new Blob([e.slice()],{type:"application/octet-stream"})),t.download="message.bin",t.click(),URL.revokeObjectURL(t.href)}function mi({
value:e,isKey:t}){let[n,o]=Pe(!1),r=e.length>di,s=n?e:e.subarray(0,di);return p(Be,{children:[p("bdi",{class:t?"payload whole key":"payload whole",children:gc(s,s.length<e.length).split("\u27E8LF\u27E9").
map((i,l)=>l===0?i:[p("span",{class:"faint",children:"\u27E8LF\u27E9"}),p("br",{}),i])}),r&&p("p",{children:[!n&&p("button",{onClick:()=>o(!0),children:["Show all ",vt(e.length)]})," ",p("button",{onClick:()=>xg(
e),children:"Save"})]})]})}function Gu({record:e,isEncrypted:t}){if(t)return{Message:p("span",{class:"faint",children:[vt(e.length),", encrypted"]})};let n=Qs(e);if(!n)return{"Not a record":p(mi,{value:e})};
let{key:o,value:r,headers:s,timestampMillis:i}=n;return{Message:r?p(mi,{value:r}):p("span",{class:"faint",children:"no value"}),...o&&{Key:p(mi,{value:o,isKey:!0})},...s.length>0&&{Headers:s.map(({name:l,
value:c})=>p("div",{children:[p("bdi",{class:"payload key",children:ke(l)})," ",c&&p(mi,{value:c})]}))},...i!==void 0&&{Timestamp:`${mt(String(i))}, by the publisher's word`}}}var vg={fork:"attested two batches that cannot both be in the log","double-vote":"voted for two different batches in one place","two-proposals":"as leader, backed two different batches in one place"},
Yu="It rests on retired keys, or on no more members than may lie today. Anybody who has obtained those keys could have made it.";function Zu({of:e}){return p("dl",{children:Object.entries(e).map(([t,n])=>p(
Be,{children:[p("dt",{children:t}),p("dd",{children:n})]}))})}function Qu(e,t){return{...Gu(t),...e.openedRecord!==void 0&&{Encrypted:"Its key shows what the publisher sealed. Any reader can check tha\
t it could open it too."},Topic:e.topic,"Published by":`${e.publisher.member}/${e.publisher.app}, as its message ${e.sequence}`,...e.publisher.guestUntilMillis&&{Guest:`until ${mt(e.publisher.guestUntilMillis)}`},
"Logged at":`offset ${e.offset} of partition ${e.partition}, in group ${e.group}`,Time:mt(e.timeMillis),"Signed by":t.signers.join(", "),"Chain hash":p("code",{children:e.chainHash})}}function Eg(e,{times:t}){
return{Topic:e.topic,Messages:`${He(BigInt(e.nextOffset)-BigInt(e.firstOffset))}, from offset ${e.firstOffset}`,Logged:`${mt(t.firstMillis)} to ${mt(t.lastMillis)}`,Batches:`heights ${e.firstHeight} t\
o ${e.lastHeight} of partition ${e.partition}, in group ${e.group}`,"Chain hash":p("code",{children:e.chainHash})}}function Sg({topic:e,partitions:t,sinceMillis:n,untilMillis:o}){return{Topic:`${e}, w\
ith ${ze(t.length,"partition")}`,Period:`from ${n==="0"?"the beginning":mt(n)} until ${mt(o)}`,Messages:He(t.reduce((r,s)=>r+BigInt(s.nextOffset)-BigInt(s.firstOffset),0n))}}function Tg(e){return{Names:e.
culprits.map(({name:t,retired:n})=>t+(n?" (by a retired key)":"")).join(", "),Offence:vg[e.offence],Where:`height ${e.height} of the partition with ID ${e.partitionId}, in group ${e.group}`}}function gi({
file:e,examination:t}){let{verdict:n,contents:o}=t,r=l=>p("h3",{children:[l," ",p("bdi",{class:"faint",children:ke(e)})]});if(n.kind==="unsigned-receipt")return p("article",{class:"verdict warn",children:[
r("Logged, but not signed"),p("p",{children:"Its sender put a wrong signature on it. That this app published it is the quorum's word only."}),!n.conclusive&&p("p",{children:Yu}),p(Zu,{of:Qu(n,o)})]});
if(t.needsLaterRoster)return p("article",{class:"verdict warn",children:[r("Cannot be checked with this roster"),p("p",{children:["It may be true, but ",!n.valid&&n.reason,"."]})]});if(!n.valid)return p(
"article",{class:"verdict bad",children:[r("\u2717 Not valid"),p("p",{children:["It proves nothing under this roster: ",n.reason,"."]})]});let s=n.kind==="receipt"?Qu(n,o):n.kind==="export"?Eg(n,t):n.
kind==="period"?Sg(n):Tg(n),i=n.kind==="export"&&n.unsigned!=="0";return p("article",{class:`verdict ${n.conclusive&&!i?"good":"warn"}`,children:[r(`\u2713 Valid ${n.kind}${n.conclusive?"":", but not \
conclusive"}`),!n.conclusive&&p("p",{children:Yu}),i&&p("p",{children:[n.unsigned," of its messages are in the log without a right signature by their app."]}),p(Zu,{of:s})]})}var Bg=1e4,Xu=Promise.resolve();function Ag({id:e,charge:t,roster:n}){let[o,r]=Pe(),[s,i]=Pe(),l=`console/evidence/${encodeURIComponent(e)}`;return ct(()=>{Xu=Xu.then(()=>_o(l)).then(async c=>r(cr(new Uint8Array(
await c.arrayBuffer()),n))).catch(c=>i(c.message))},[l,n]),p("section",{class:"card",children:[p("h2",{class:"with-legend charge",children:[ke(t),p("a",{href:uc(l),download:e,children:"Save"})]}),o&&p(
gi,{file:"checked in this browser",examination:o}),s&&!o&&p("p",{class:"notice warn",children:["It was not checked. ",s]})]})}function Ju({cases:e,roster:t}){let{value:n,error:o}=Kt("console/evidence",
Bg,e);return p("div",{class:"narrow",children:[o&&p("p",{class:"notice warn",children:o}),!o&&n?.length===0&&p("p",{class:"notice good",children:"This node holds no evidence against any member."}),p("\
p",{class:"faint",children:["A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An honest member never does. To check one offline: ",p("code",
{children:"tally verify FILE --roster roster.json"})]}),t&&n?.map(r=>p(Ag,{...r,roster:t},r.id))]})}var Rg=400,Og=3e5;function eh(e,t){if(!e)return{...t,changedAt:new Map};let{partitions:n,leaders:o}=e.leadership;o.forEach((s,i)=>{t.leadership.partitions[i]===n[i]&&t.leadership.leaders[i]!==s&&e.changedAt.
set(n[i],performance.now())});let r=e.seconds.filter(s=>s.atMillis>t.nowMillis-Og);return{...t,seconds:[...r,...t.seconds],changedAt:e.changedAt}}function th(){let[e,t]=Pe({});return ct(()=>{let n,o=async r=>(await _o(
`console/overview?since=${r}`)).json();return hc(Rg,async()=>{try{let r=await o(n?.seconds.at(-1)?.atMillis??0);n=n&&(n.self!==r.self||n.fingerprint!==r.fingerprint)?eh(void 0,await o(0)):eh(n,r),t({live:n})}catch(r){
t({live:n,error:r.message})}})},[]),e}var fr=e=>e.members.filter(t=>!t.hasLeft);function nh(){return p("svg",{class:"logo",viewBox:"0 0 28 20","aria-hidden":"true",children:[p("path",{d:"M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z",fill:"#e9b949"}),p("path",{d:"M1 18\
h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z",fill:"#b98a22"})]})}function oh({live:e}){let{quorum:t,halt:n,problem:o,noneToSpare:r,nearlyFull:s}=e,i=fr(e),l=i.filter(u=>!u.isVoting).map(u=>u.name),c=i.filter(u=>u.isSlow).map(u=>u.name),f=i.filter(u=>!u.isHeard).map(
u=>u.name);return n?p("p",{class:"notice bad",children:["This group is halted. ",n]}):e.isCutOff?p("p",{class:"notice bad",children:["This group is halted, or this node is cut off from it. Publishing \
needs ",t," of ",i.length," members.",f.length>0&&` It does not hear ${f.join(", ")}.`," ",p("code",{children:"tally status"})," asks every member."]}):o?p("p",{class:"notice warn",children:["This nod\
e is not ready. ",o]}):r?p("p",{class:"notice warn",children:["This node is well. ",r,l.length>0&&` Not voting: ${l.join(", ")}.`,c.length>0&&` Voting late: ${c.join(", ")}.`]}):s?p("p",{class:"notice\
 warn",children:["This group is nearly full. ",s]}):null}var Mg=3e3,kg=80,Lg=49,Cg="#ff4d5e",Pg="#39445a";function yc({leadership:e}){let t=new Set(e.leaderless);return e.partitions.map((n,o)=>({partition:n,leader:e.leaders[o],isLeaderless:t.has(n)}))}function rh(e){
let t=e.members.map(()=>[]),n=t.filter((o,r)=>!e.members[r].hasLeft);for(let o of yc(e))n[o.partition%n.length].push(o);return t}function Ig(e,t,n){let o=24;for(;o>3&&Math.floor(t/o)*Math.floor(n/o)<e;)
o--;let r=Math.max(1,Math.floor(t/o));return{side:o,columns:r,rows:Math.max(1,Math.ceil(e/r))}}function Ng(e,t,n,o,r){let s=performance.now(),i=o-(o>12?2:o>3?1:0),l=!1;return t.forEach(({partition:c,leader:f,
isLeaderless:u},h)=>{let m=w=>{e.fillStyle=w,e.fillRect(h%r*o,Math.floor(h/r)*o,i,i)};m(u?Cg:n.members[f].isHeard?qn(f):Pg);let g=1-(s-(n.changedAt.get(c)??-1/0))/Mg;g>0&&!u&&(m(`rgb(255 255 255 / ${g}\
)`),l=!0)}),l}function yi(e){let{cells:t,live:n}=e,o=ro(null),[r,s]=Pe(0),[i,l]=Pe(),{side:c,columns:f,rows:u}=Ig(e.most,r,e.height??Lg);ct(()=>{let w=new ResizeObserver(([_])=>s(Math.floor(_.contentRect.
width)));return w.observe(o.current.parentElement),()=>w.disconnect()},[]),ct(()=>{if(r===0)return;let w=o.current;Object.assign(w,{width:r*devicePixelRatio,height:u*c*devicePixelRatio}),Object.assign(
w.style,{width:`${r}px`,height:`${u*c}px`});let _=w.getContext("2d");_.scale(devicePixelRatio,devicePixelRatio);let v,O=()=>{Ng(_,t,n,c,f)&&(v=window.setTimeout(O,kg))};return O(),()=>clearTimeout(v)},
[n,t.length,t[0]?.partition,r]);let h=(w,_)=>w<f*c?t[Math.floor(_/c)*f+Math.floor(w/c)]:void 0,m=i&&h(i.x,i.y),g=w=>{let _=h(w.offsetX,w.offsetY);_&&(location.hash=`#/partition/${_.partition}`)};return p(
"div",{class:"band",children:[p("canvas",{ref:o,role:"img","aria-label":`The leaders of ${t.length} partitions`,onMouseMove:w=>l({x:w.offsetX,y:w.offsetY}),onMouseLeave:()=>l(void 0),onClick:g}),m&&p(
"div",{class:"tip",style:{left:`${Math.min(i.x,r-240)}px`,top:`${i.y+18}px`},children:[p("b",{children:ar(e.topics,m.partition)}),p("br",{}),m.isLeaderless?"waits for":"led by"," ",n.members[m.leader].
name]})]})}var Dg="uplot",Hg="u-hz",Ug="u-vt",Fg="u-title",$g="u-wrap",zg="u-under",qg="u-over",Vg="u-axis",So="u-off",jg="u-select",Kg="u-cursor-x",Wg="u-cursor-y",Gg="u-cursor-pt",Yg="u-legend",Zg="u-live",Qg="\
u-inline",Xg="u-series",Jg="u-marker",sh="u-label",ey="u-value",is="width",ls="height";var ih="bottom",ur="left",bc="right",Ic="#000",lh=Ic+"0",wc="mousemove",ch="mousedown",_c="mouseup",ah="mouseenter",fh="mouseleave",uh="dblclick",ty="resize",ny="scroll",hh="change",vi="dppxchange",Nc="\
--",br=typeof window<"u",Tc=br?document:null,pr=br?window:null,oy=br?navigator:null,he,bi;function Bc(){let e=devicePixelRatio;he!=e&&(he=e,bi&&Rc(hh,bi,Bc),bi=matchMedia(`(min-resolution: ${he-.001}d\
ppx) and (max-resolution: ${he+.001}dppx)`),To(hh,bi,Bc),pr.dispatchEvent(new CustomEvent(vi)))}function It(e,t){if(t!=null){let n=e.classList;!n.contains(t)&&n.add(t)}}function Ac(e,t){let n=e.classList;
n.contains(t)&&n.remove(t)}function Ae(e,t,n){e.style[t]=n+"px"}function on(e,t,n,o){let r=Tc.createElement(e);return t!=null&&It(r,t),n?.insertBefore(r,o),r}function Wt(e,t){return on("div",e,t)}var ph=new WeakMap;
function gn(e,t,n,o,r){let s="translate("+t+"px,"+n+"px)",i=ph.get(e);s!=i&&(e.style.transform=s,ph.set(e,s),t<0||n<0||t>o||n>r?It(e,So):Ac(e,So))}var dh=new WeakMap;function mh(e,t,n){let o=t+n,r=dh.
get(e);o!=r&&(dh.set(e,o),e.style.background=t,e.style.borderColor=n)}var gh=new WeakMap;function yh(e,t,n,o){let r=t+""+n,s=gh.get(e);r!=s&&(gh.set(e,r),e.style.height=n+"px",e.style.width=t+"px",e.style.
marginLeft=o?-t/2+"px":0,e.style.marginTop=o?-n/2+"px":0)}var Dc={passive:!0},ry={...Dc,capture:!0};function To(e,t,n,o){t.addEventListener(e,n,o?ry:Dc)}function Rc(e,t,n,o){t.removeEventListener(e,n,
Dc)}br&&Bc();function rn(e,t,n,o){let r;n=n||0,o=o||t.length-1;let s=o<=2147483647;for(;o-n>1;)r=s?n+o>>1:Nt((n+o)/2),t[r]<e?n=r:o=r;return e-t[n]<=t[o]-e?n:o}function jh(e){return(n,o,r)=>{let s=-1,i=-1;
for(let l=o;l<=r;l++)if(e(n[l])){s=l;break}for(let l=r;l>=o;l--)if(e(n[l])){i=l;break}return[s,i]}}var Kh=e=>e!=null,Wh=e=>e!=null&&e>0,Ti=jh(Kh),sy=jh(Wh);function iy(e,t,n,o=0,r=!1){let s=r?sy:Ti,i=r?
Wh:Kh;[t,n]=s(e,t,n);let l=e[t],c=e[t];if(t>-1)if(o==1)l=e[t],c=e[n];else if(o==-1)l=e[n],c=e[t];else for(let f=t;f<=n;f++){let u=e[f];i(u)&&(u<l?l=u:u>c&&(c=u))}return[l??we,c??-we]}function Bi(e,t,n,o){
let r=_h(e),s=_h(t);e==t&&(r==-1?(e*=n,t/=n):(e/=n,t*=n));let i=n==10?En:Gh,l=r==1?Nt:Gt,c=s==1?Gt:Nt,f=l(i(Ge(e))),u=c(i(Ge(t))),h=dr(n,f),m=dr(n,u);return n==10&&(f<0&&(h=_e(h,-f)),u<0&&(m=_e(m,-u))),
o||n==2?(e=h*r,t=m*s):(e=Xh(e,h),t=Ai(t,m)),[e,t]}function Hc(e,t,n,o){let r=Bi(e,t,n,o);return e==0&&(r[0]=0),t==0&&(r[1]=0),r}var Uc=.1,bh={mode:3,pad:Uc},as={pad:0,soft:null,mode:0},ly={min:as,max:as};
function Ei(e,t,n,o){return Ri(n)?wh(e,t,n):(as.pad=n,as.soft=o?0:null,as.mode=o?3:0,wh(e,t,ly))}function fe(e,t){return e??t}function cy(e,t,n){for(t=fe(t,0),n=fe(n,e.length-1);t<=n;){if(e[t]!=null)return!0;
t++}return!1}function wh(e,t,n){let o=n.min,r=n.max,s=fe(o.pad,0),i=fe(r.pad,0),l=fe(o.hard,-we),c=fe(r.hard,we),f=fe(o.soft,we),u=fe(r.soft,-we),h=fe(o.mode,0),m=fe(r.mode,0),g=t-e,w=En(g),_=Et(Ge(e),
Ge(t)),v=En(_),O=Ge(v-w);(g<1e-24||O>10)&&(g=0,(e==0||t==0)&&(g=1e-24,h==2&&f!=we&&(s=0),m==2&&u!=-we&&(i=0)));let E=g||_||1e3,S=En(E),T=dr(10,Nt(S)),L=E*(g==0?e==0?.1:1:s),A=_e(Xh(e-L,T/10),24),H=e>=
f&&(h==1||h==3&&A<=f||h==2&&A>=f)?f:we,I=Et(l,A<H&&e>=H?H:sn(H,A)),F=E*(g==0?t==0?.1:1:i),U=_e(Ai(t+F,T/10),24),P=t<=u&&(m==1||m==3&&U>=u||m==2&&U<=u)?u:-we,z=sn(c,U>P&&t<=P?P:Et(P,U));return I==z&&I==
0&&(z=100),[I,z]}var ay=new Intl.NumberFormat(br?oy.language:"en-US"),Fc=e=>ay.format(e),Dt=Math,xi=Dt.PI,Ge=Dt.abs,Nt=Dt.floor,We=Dt.round,Gt=Dt.ceil,sn=Dt.min,Et=Dt.max,dr=Dt.pow,_h=Dt.sign,En=Dt.log10,
Gh=Dt.log2,fy=(e,t=1)=>Dt.sinh(e)*t,xc=(e,t=1)=>Dt.asinh(e/t),we=1/0;function xh(e){return(En((e^e>>31)-(e>>31))|0)+1}function Oc(e,t,n){return sn(Et(e,t),n)}function Yh(e){return typeof e=="function"}
function ce(e){return Yh(e)?e:()=>e}var uy=()=>{},Zh=e=>e,Qh=(e,t)=>t,hy=e=>null,vh=e=>!0,Eh=(e,t)=>e==t,py=/\.\d*?(?=9{6,}|0{6,})/gm,Bo=e=>{if(ep(e)||jn.has(e))return e;let t=`${e}`,n=t.match(py);if(n==
null)return e;let o=n[0].length-1;if(t.indexOf("e-")!=-1){let[r,s]=t.split("e");return+`${Bo(r)}e${s}`}return _e(e,o)};function vo(e,t){return Bo(_e(Bo(e/t))*t)}function Ai(e,t){return Bo(Gt(Bo(e/t))*
t)}function Xh(e,t){return Bo(Nt(Bo(e/t))*t)}function _e(e,t=0){if(ep(e))return e;let n=10**t,o=e*n*(1+Number.EPSILON);return We(o)/n}var jn=new Map;function Jh(e){return((""+e).split(".")[1]||"").length}
function us(e,t,n,o){let r=[],s=o.map(Jh);for(let i=t;i<n;i++){let l=Ge(i),c=_e(dr(e,i),l);for(let f=0;f<o.length;f++){let u=e==10?+`${o[f]}e${i}`:o[f]*c,h=(i>=0?0:l)+(i>=s[f]?0:s[f]),m=e==10?u:_e(u,h);
r.push(m),jn.set(m,h)}}return r}var fs={},$c=[],mr=[null,null],Vn=Array.isArray,ep=Number.isInteger,dy=e=>e===void 0;function Sh(e){return typeof e=="string"}function Ri(e){let t=!1;if(e!=null){let n=e.
constructor;t=n==null||n==Object}return t}function my(e){return e!=null&&typeof e=="object"}var gy=Object.getPrototypeOf(Uint8Array),tp="__proto__";function gr(e,t=Ri){let n;if(Vn(e)){let o=e.find(r=>r!=
null);if(Vn(o)||t(o)){n=Array(e.length);for(let r=0;r<e.length;r++)n[r]=gr(e[r],t)}else n=e.slice()}else if(e instanceof gy)n=e.slice();else if(t(e)){n={};for(let o in e)o!=tp&&(n[o]=gr(e[o],t))}else n=
e;return n}function qe(e){let t=arguments;for(let n=1;n<t.length;n++){let o=t[n];for(let r in o)r!=tp&&(Ri(e[r])?qe(e[r],gr(o[r])):e[r]=gr(o[r]))}return e}var yy=0,by=1,wy=2;function _y(e,t,n){for(let o=0,
r,s=-1;o<t.length;o++){let i=t[o];if(i>s){for(r=i-1;r>=0&&e[r]==null;)e[r--]=null;for(r=i+1;r<n&&e[r]==null;)e[s=r++]=null}}}function xy(e,t){if(Sy(e)){let i=e[0].slice();for(let l=1;l<e.length;l++)i.
push(...e[l].slice(1));return Ty(i[0])||(i=Ey(i)),i}let n=new Set;for(let i=0;i<e.length;i++){let c=e[i][0],f=c.length;for(let u=0;u<f;u++)n.add(c[u])}let o=[Array.from(n).sort((i,l)=>i-l)],r=o[0].length,
s=new Map;for(let i=0;i<r;i++)s.set(o[0][i],i);for(let i=0;i<e.length;i++){let l=e[i],c=l[0];for(let f=1;f<l.length;f++){let u=l[f],h=Array(r).fill(void 0),m=t?t[i][f]:by,g=[];for(let w=0;w<u.length;w++){
let _=u[w],v=s.get(c[w]);_===null?m!=yy&&(h[v]=_,m==wy&&g.push(v)):h[v]=_}_y(h,g,r),o.push(h)}}return o}var vy=typeof queueMicrotask>"u"?e=>Promise.resolve().then(e):queueMicrotask;function Ey(e){let t=e[0],
n=t.length,o=Array(n);for(let s=0;s<o.length;s++)o[s]=s;o.sort((s,i)=>t[s]-t[i]);let r=[];for(let s=0;s<e.length;s++){let i=e[s],l=Array(n);for(let c=0;c<n;c++)l[c]=i[o[c]];r.push(l)}return r}function Sy(e){
let t=e[0][0],n=t.length;for(let o=1;o<e.length;o++){let r=e[o][0];if(r.length!=n)return!1;if(r!=t){for(let s=0;s<n;s++)if(r[s]!=t[s])return!1}}return!0}function Ty(e,t=100){let n=e.length;if(n<=1)return!0;
let o=0,r=n-1;for(;o<=r&&e[o]==null;)o++;for(;r>=o&&e[r]==null;)r--;if(r<=o)return!0;let s=Et(1,Nt((r-o+1)/t));for(let i=e[o],l=o+s;l<=r;l+=s){let c=e[l];if(c!=null){if(c<=i)return!1;i=c}}return!0}var np=[
"January","February","March","April","May","June","July","August","September","October","November","December"],op=["Sunday","Monday","Tuesday","Wednesday","Thursday","Friday","Saturday"];function rp(e){
return e.slice(0,3)}var By=op.map(rp),Ay=np.map(rp),Ry={MMMM:np,MMM:Ay,WWWW:op,WWW:By};function ss(e){return(e<10?"0":"")+e}function Oy(e){return(e<10?"00":e<100?"0":"")+e}var My={YYYY:e=>e.getFullYear(),
YY:e=>(e.getFullYear()+"").slice(2),MMMM:(e,t)=>t.MMMM[e.getMonth()],MMM:(e,t)=>t.MMM[e.getMonth()],MM:e=>ss(e.getMonth()+1),M:e=>e.getMonth()+1,DD:e=>ss(e.getDate()),D:e=>e.getDate(),WWWW:(e,t)=>t.WWWW[e.
getDay()],WWW:(e,t)=>t.WWW[e.getDay()],HH:e=>ss(e.getHours()),H:e=>e.getHours(),h:e=>{let t=e.getHours();return t==0?12:t>12?t-12:t},AA:e=>e.getHours()>=12?"PM":"AM",aa:e=>e.getHours()>=12?"pm":"am",a:e=>e.
getHours()>=12?"p":"a",mm:e=>ss(e.getMinutes()),m:e=>e.getMinutes(),ss:e=>ss(e.getSeconds()),s:e=>e.getSeconds(),fff:e=>Oy(e.getMilliseconds())};function zc(e,t){t=t||Ry;let n=[],o=/\{([a-z]+)\}|[^{]+/gi,
r;for(;r=o.exec(e);)n.push(r[0][0]=="{"?My[r[1]]:r[0]);return s=>{let i="";for(let l=0;l<n.length;l++)i+=typeof n[l]=="string"?n[l]:n[l](s,t);return i}}var ky=new Intl.DateTimeFormat().resolvedOptions().
timeZone;function Ly(e,t){let n;return t=="UTC"||t=="Etc/UTC"?n=new Date(+e+e.getTimezoneOffset()*6e4):t==ky?n=e:(n=new Date(e.toLocaleString("en-US",{timeZone:t})),n.setMilliseconds(e.getMilliseconds())),
n}var sp=e=>e%1==0,Si=[1,2,2.5,5],Cy=us(10,-32,0,Si),ip=us(10,0,32,Si),Py=ip.filter(sp),Eo=Cy.concat(ip),qc=`
`,lp="{YYYY}",Th=qc+lp,cp="{M}/{D}",cs=qc+cp,wi=cs+"/{YY}",ap="{aa}",Iy="{h}:{mm}",hr=Iy+ap,Bh=qc+hr,Ah=":{ss}",me=null;function fp(e){let t=e*1e3,n=t*60,o=n*60,r=o*24,s=r*30,i=r*365,c=(e==1?us(10,0,3,
Si).filter(sp):us(10,-3,0,Si)).concat([t,t*5,t*10,t*15,t*30,n,n*5,n*10,n*15,n*30,o,o*2,o*3,o*4,o*6,o*8,o*12,r,r*2,r*3,r*4,r*5,r*6,r*7,r*8,r*9,r*10,r*15,s,s*2,s*3,s*4,s*6,i,i*2,i*5,i*10,i*25,i*50,i*100]),
f=[[i,lp,me,me,me,me,me,me,1],[r*28,"{MMM}",Th,me,me,me,me,me,1],[r,cp,Th,me,me,me,me,me,1],[o,"{h}"+ap,wi,me,cs,me,me,me,1],[n,hr,wi,me,cs,me,me,me,1],[t,Ah,wi+" "+hr,me,cs+" "+hr,me,Bh,me,1],[e,Ah+"\
.{fff}",wi+" "+hr,me,cs+" "+hr,me,Bh,me,1]];function u(h){return(m,g,w,_,v,O)=>{let E=[],S=v>=i,T=v>=s&&v<i,L=h(w),A=_e(L*e,3),H=vc(L.getFullYear(),S?0:L.getMonth(),T||S?1:L.getDate()),I=_e(H*e,3);if(T||
S){let F=T?v/s:0,U=S?v/i:0,P=A==I?A:_e(vc(H.getFullYear()+U,H.getMonth()+F,1)*e,3),z=new Date(We(P/e)),N=z.getFullYear(),M=z.getMonth();for(let k=0;P<=_;k++){let q=vc(N+U*k,M+F*k,1),V=q-h(_e(q*e,3));P=
_e((+q+V)*e,3),P<=_&&E.push(P)}}else{let F=v>=r?r:v,U=Nt(w)-Nt(A),P=I+U+Ai(A-I,F);E.push(P);let z=h(P),N=z.getHours()+z.getMinutes()/n+z.getSeconds()/o,M=v/o,k=m.axes[g]._space,q=O/k;for(;P=_e(P+v,e==
1?0:3),!(P>_);)if(M>1){let V=Nt(_e(N+M,6))%24,J=h(P).getHours()-V;J>1&&(J=-1),P-=J*o,N=(N+M)%24;let re=E[E.length-1];_e((P-re)/v,3)*q>=.7&&E.push(P)}else E.push(P)}return E}}return[c,f,u]}var[Ny,Dy,Hy]=fp(
1),[Uy,Fy,$y]=fp(.001);us(2,-53,53,[1]);function Rh(e,t){return e.map(n=>n.map((o,r)=>r==0||r==8||o==null?o:t(r==1||n[8]==0?o:n[1]+o)))}function Oh(e,t){return(n,o,r,s,i)=>{let l=t.find(w=>i>=w[0])||t[t.
length-1],c,f,u,h,m,g;return o.map(w=>{let _=e(w),v=_.getFullYear(),O=_.getMonth(),E=_.getDate(),S=_.getHours(),T=_.getMinutes(),L=_.getSeconds(),A=v!=c&&l[2]||O!=f&&l[3]||E!=u&&l[4]||S!=h&&l[5]||T!=m&&
l[6]||L!=g&&l[7]||l[1];return c=v,f=O,u=E,h=S,m=T,g=L,A(_)})}}function zy(e,t){let n=zc(t);return(o,r,s,i,l)=>r.map(c=>n(e(c)))}function vc(e,t,n){return new Date(e,t,n)}function Mh(e,t){return t(e)}var qy="\
{YYYY}-{MM}-{DD} {h}:{mm}{aa}";function kh(e,t){return(n,o,r,s)=>s==null?Nc:t(e(o))}function Vy(e,t){let n=e.series[t];return n.width?n.stroke(e,t):n.points.width?n.points.stroke(e,t):null}function jy(e,t){
return e.series[t].fill(e,t)}var Ky={show:!0,live:!0,isolate:!1,mount:uy,markers:{show:!0,width:2,stroke:Vy,fill:jy,dash:"solid"},idx:null,idxs:null,values:[]};function Wy(e,t){let n=e.cursor.points,o=Wt(),
r=n.size(e,t);Ae(o,is,r),Ae(o,ls,r);let s=r/-2;Ae(o,"marginLeft",s),Ae(o,"marginTop",s);let i=n.width(e,t,r);return i&&Ae(o,"borderWidth",i),o}function Gy(e,t){let n=e.series[t].points;return n._fill||
n._stroke}function Yy(e,t){let n=e.series[t].points;return n._stroke||n._fill}function Zy(e,t){return e.series[t].points.size}var Ec=[0,0];function Qy(e,t,n){return Ec[0]=t,Ec[1]=n,Ec}function _i(e,t,n,o=!0){
return r=>{r.button==0&&(!o||r.target==t)&&n(r)}}function Sc(e,t,n,o=!0){return r=>{(!o||r.target==t)&&n(r)}}var Xy={show:!0,x:!0,y:!0,lock:!1,move:Qy,points:{one:!1,show:Wy,size:Zy,width:0,stroke:Yy,
fill:Gy},bind:{mousedown:_i,mouseup:_i,click:_i,dblclick:_i,mousemove:Sc,mouseleave:Sc,mouseenter:Sc},drag:{setScale:!0,x:!0,y:!1,dist:0,uni:null,click:(e,t)=>{t.stopPropagation(),t.stopImmediatePropagation()},
_x:!1,_y:!1},focus:{dist:(e,t,n,o,r)=>o-r,prox:-1,bias:0},hover:{skip:[void 0],prox:null,bias:0},left:-10,top:-10,idx:null,dataIdx:null,idxs:null,event:null},up={show:!0,stroke:"rgba(0,0,0,0.07)",width:2},
Vc=qe({},up,{filter:Qh}),hp=qe({},Vc,{size:10}),pp=qe({},up,{show:!1}),jc='12px system-ui, -apple-system, "Segoe UI", Roboto, "Helvetica Neue", Arial, "Noto Sans", sans-serif, "Apple Color Emoji", "Se\
goe UI Emoji", "Segoe UI Symbol", "Noto Color Emoji"',dp="bold "+jc,mp=1.5,Lh={show:!0,scale:"x",stroke:Ic,space:50,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:dp,side:2,grid:Vc,ticks:hp,
border:pp,font:jc,lineGap:mp,rotate:0},Jy="Value",e1="Time",Ch={show:!0,scale:"x",auto:!1,sorted:1,min:we,max:-we,idxs:[]};function t1(e,t,n,o,r){return t.map(s=>s==null?"":Fc(s))}function n1(e,t,n,o,r,s,i){
let l=[],c=jn.get(r)||0;n=i?n:_e(Ai(n,r),c);for(let f=n;f<=o;f=_e(f+r,c))l.push(Object.is(f,-0)?0:f);return l}function Mc(e,t,n,o,r,s,i){let l=[],c=e.scales[e.axes[t].scale].log,f=c==10?En:Gh,u=Nt(f(n));
r=dr(c,u),c==10&&(r=Eo[rn(r,Eo)]);let h=n,m=r*c;c==10&&(m=Eo[rn(m,Eo)]);do l.push(h),h=h+r,c==10&&!jn.has(h)&&(h=_e(h,jn.get(r))),h>=m&&(r=h,m=r*c,c==10&&(m=Eo[rn(m,Eo)]));while(h<=o);return l}function o1(e,t,n,o,r,s,i){
let c=e.scales[e.axes[t].scale].asinh,f=o>c?Mc(e,t,Et(c,n),o,r):[c],u=o>=0&&n<=0?[0]:[];return(n<-c?Mc(e,t,Et(c,-o),-n,r):[c]).reverse().map(m=>-m).concat(u,f)}var gp=/./,r1=/[12357]/,s1=/[125]/,Ph=/1/,
kc=(e,t,n,o)=>e.map((r,s)=>t==4&&r==0||s%o==0&&n.test(r.toExponential()[r<0?1:0])?r:null);function i1(e,t,n,o,r){let s=e.axes[n],i=s.scale,l=e.scales[i],c=e.valToPos,f=s._space,u=c(10,i),h=c(9,i)-u>=f?
gp:c(7,i)-u>=f?r1:c(5,i)-u>=f?s1:Ph;if(h==Ph){let m=Ge(c(1,i)-u);if(m<f)return kc(t.slice().reverse(),l.distr,h,Gt(f/m)).reverse()}return kc(t,l.distr,h,1)}function l1(e,t,n,o,r){let s=e.axes[n],i=s.scale,
l=s._space,c=e.valToPos,f=Ge(c(1,i)-c(2,i));return f<l?kc(t.slice().reverse(),3,gp,Gt(l/f)).reverse():t}function c1(e,t,n,o){return o==null?Nc:t==null?"":Fc(t)}var Ih={show:!0,scale:"y",stroke:Ic,space:30,
gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:dp,side:3,grid:Vc,ticks:hp,border:pp,font:jc,lineGap:mp,rotate:0};function a1(e,t){let n=3+(e||1)*2;return _e(n*t,3)}function f1(e,t){let{scale:n,
idxs:o}=e.series[0],r=e._data[0],s=e.valToPos(r[o[0]],n,!0),i=e.valToPos(r[o[1]],n,!0),l=Ge(i-s),c=e.series[t],f=l/(c.points.space*he);return o[1]-o[0]<=f}var Nh={scale:null,auto:!0,sorted:0,min:we,max:-we},
yp=(e,t,n,o,r)=>r,Dh={show:!0,auto:!0,sorted:0,gaps:yp,alpha:1,facets:[qe({},Nh,{scale:"x"}),qe({},Nh,{scale:"y"})]},Hh={scale:"y",auto:!0,sorted:0,show:!0,spanGaps:!1,gaps:yp,alpha:1,points:{show:f1,
filter:null},values:null,min:we,max:-we,idxs:[],path:null,clip:null};function u1(e,t,n,o,r){return n/10}var bp={time:!0,auto:!0,distr:1,log:10,asinh:1,min:null,max:null,dir:1,ori:0},h1=qe({},bp,{time:!1,
ori:1}),Uh={};function wp(e,t){let n=Uh[e];return n||(n={key:e,plots:[],sub(o){n.plots.push(o)},unsub(o){n.plots=n.plots.filter(r=>r!=o)},pub(o,r,s,i,l,c,f){for(let u=0;u<n.plots.length;u++)n.plots[u]!=
r&&n.plots[u].pub(o,r,s,i,l,c,f)}},e!=null&&(Uh[e]=n)),n}var yr=1,Lc=2;function Ao(e,t,n){let o=e.mode,r=e.series[t],s=o==2?e._data[t]:e._data,i=e.scales,l=e.bbox,c=s[0],f=o==2?s[1]:s[t],u=o==2?i[r.facets[0].
scale]:i[e.series[0].scale],h=o==2?i[r.facets[1].scale]:i[r.scale],m=l.left,g=l.top,w=l.width,_=l.height,v=e.valToPosH,O=e.valToPosV;return u.ori==0?n(r,c,f,u,h,v,O,m,g,w,_,Mi,wr,Li,xp,Ep):n(r,c,f,u,h,
O,v,g,m,_,w,ki,_r,Gc,vp,Sp)}function Kc(e,t){let n=0,o=0,r=fe(e.bands,$c);for(let s=0;s<r.length;s++){let i=r[s];i.series[0]==t?n=i.dir:i.series[1]==t&&(i.dir==1?o|=1:o|=2)}return[n,o==1?-1:o==2?1:o==
3?2:0]}function p1(e,t,n,o,r){let s=e.mode,i=e.series[t],l=s==2?i.facets[1].scale:i.scale,c=e.scales[l];return r==-1?c.min:r==1?c.max:c.distr==3?c.dir==1?c.min:c.max:0}function Sn(e,t,n,o,r,s){return Ao(
e,t,(i,l,c,f,u,h,m,g,w,_,v)=>{let O=i.pxRound,E=f.dir*(f.ori==0?1:-1),S=f.ori==0?wr:_r,T,L;E==1?(T=n,L=o):(T=o,L=n);let A=O(h(l[T],f,_,g)),H=O(m(c[T],u,v,w)),I=O(h(l[L],f,_,g)),F=O(m(s==1?u.max:u.min,
u,v,w)),U=new Path2D(r);return S(U,I,F),S(U,A,F),S(U,A,H),U})}function Oi(e,t,n,o,r,s){let i=null;if(e.length>0){i=new Path2D;let l=t==0?Li:Gc,c=n;for(let h=0;h<e.length;h++){let m=e[h];if(m[1]>m[0]){
let g=m[0]-c;g>0&&l(i,c,o,g,o+s),c=m[1]}}let f=n+r-c,u=10;f>0&&l(i,c,o-u/2,f,o+s+u)}return i}function d1(e,t,n){let o=e[e.length-1];o&&o[0]==t?o[1]=n:e.push([t,n])}function Wc(e,t,n,o,r,s,i){let l=[],
c=e.length;for(let f=r==1?n:o;f>=n&&f<=o;f+=r)if(t[f]===null){let h=f,m=f;if(r==1)for(;++f<=o&&t[f]===null;)m=f;else for(;--f>=n&&t[f]===null;)m=f;let g=s(e[h]),w=m==h?g:s(e[m]),_=h-r;g=i<=0&&_>=0&&_<
c?s(e[_]):g;let O=m+r;w=i>=0&&O>=0&&O<c?s(e[O]):w,w>=g&&l.push([g,w])}return l}function Fh(e){return e==0?Zh:e==1?We:t=>vo(t,e)}function _p(e){let t=e==0?Mi:ki,n=e==0?(r,s,i,l,c,f)=>{r.arcTo(s,i,l,c,f)}:
(r,s,i,l,c,f)=>{r.arcTo(i,s,c,l,f)},o=e==0?(r,s,i,l,c)=>{r.rect(s,i,l,c)}:(r,s,i,l,c)=>{r.rect(i,s,c,l)};return(r,s,i,l,c,f=0,u=0)=>{f==0&&u==0?o(r,s,i,l,c):(f=sn(f,l/2,c/2),u=sn(u,l/2,c/2),t(r,s+f,i),
n(r,s+l,i,s+l,i+c,f),n(r,s+l,i+c,s,i+c,u),n(r,s,i+c,s,i,u),n(r,s,i,s+l,i,f),r.closePath())}}var Mi=(e,t,n)=>{e.moveTo(t,n)},ki=(e,t,n)=>{e.moveTo(n,t)},wr=(e,t,n)=>{e.lineTo(t,n)},_r=(e,t,n)=>{e.lineTo(
n,t)},Li=_p(0),Gc=_p(1),xp=(e,t,n,o,r,s)=>{e.arc(t,n,o,r,s)},vp=(e,t,n,o,r,s)=>{e.arc(n,t,o,r,s)},Ep=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(t,n,o,r,s,i)},Sp=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(n,t,r,o,i,s)};
function Tp(e){return(t,n,o,r,s)=>Ao(t,n,(i,l,c,f,u,h,m,g,w,_,v)=>{let{pxRound:O,points:E}=i,S,T;f.ori==0?(S=Mi,T=xp):(S=ki,T=vp);let L=_e(E.width*he,3),A=(E.size-E.width)/2*he,H=_e(A*2,3),I=new Path2D,
F=new Path2D,{left:U,top:P,width:z,height:N}=t.bbox;Li(F,U-H,P-H,z+H*2,N+H*2);let M=k=>{if(c[k]!=null){let q=O(h(l[k],f,_,g)),V=O(m(c[k],u,v,w));S(I,q+A,V),T(I,q,V,A,0,xi*2)}};if(s)s.forEach(M);else for(let k=o;k<=
r;k++)M(k);return{stroke:L>0?I:null,fill:I,clip:F,flags:yr|Lc}})}function Bp(e){return(t,n,o,r,s,i)=>{o!=r&&(s!=o&&i!=o&&e(t,n,o),s!=r&&i!=r&&e(t,n,r),e(t,n,i))}}var m1=Bp(wr),g1=Bp(_r);function Ap(e){
let t=fe(e?.alignGaps,0);return(n,o,r,s)=>Ao(n,o,(i,l,c,f,u,h,m,g,w,_,v)=>{[r,s]=Ti(c,r,s);let O=i.pxRound,E=N=>O(h(N,f,_,g)),S=N=>O(m(N,u,v,w)),T,L;f.ori==0?(T=wr,L=m1):(T=_r,L=g1);let A=f.dir*(f.ori==
0?1:-1),H={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:yr},I=H.stroke,F=!1;if(s-r>=_*4){let N=G=>n.posToVal(G,f.key,!0),M=null,k=null,q,V,se,te=E(l[A==1?r:s]),J=E(l[r]),re=E(l[s]),
Q=N(A==1?J+1:re-1);for(let G=A==1?r:s;G>=r&&G<=s;G+=A){let pe=l[G],de=(A==1?pe<Q:pe>Q)?te:E(pe),oe=c[G];de==te?oe!=null?(V=oe,M==null?(T(I,de,S(V)),q=M=k=V):V<M?M=V:V>k&&(k=V)):oe===null&&(F=!0):(M!=null&&
L(I,te,S(M),S(k),S(q),S(V)),oe!=null?(V=oe,T(I,de,S(V)),M=k=q=V):(M=k=null,oe===null&&(F=!0)),te=de,Q=N(te+A))}M!=null&&M!=k&&se!=te&&L(I,te,S(M),S(k),S(q),S(V))}else for(let N=A==1?r:s;N>=r&&N<=s;N+=
A){let M=c[N];M===null?F=!0:M!=null&&T(I,E(l[N]),S(M))}let[P,z]=Kc(n,o);if(i.fill!=null||P!=0){let N=H.fill=new Path2D(I),M=i.fillTo(n,o,i.min,i.max,P),k=S(M),q=E(l[r]),V=E(l[s]);A==-1&&([V,q]=[q,V]),
T(N,V,k),T(N,q,k)}if(!i.spanGaps){let N=[];F&&N.push(...Wc(l,c,r,s,A,E,t)),H.gaps=N=i.gaps(n,o,r,s,N),H.clip=Oi(N,f.ori,g,w,_,v)}return z!=0&&(H.band=z==2?[Sn(n,o,r,s,I,-1),Sn(n,o,r,s,I,1)]:Sn(n,o,r,s,
I,z)),H})}function y1(e){let t=fe(e.align,1),n=fe(e.ascDesc,!1),o=fe(e.alignGaps,0),r=fe(e.extend,!1);return(s,i,l,c)=>Ao(s,i,(f,u,h,m,g,w,_,v,O,E,S)=>{[l,c]=Ti(h,l,c);let T=f.pxRound,{left:L,width:A}=s.
bbox,H=J=>T(w(J,m,E,v)),I=J=>T(_(J,g,S,O)),F=m.ori==0?wr:_r,U={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:yr},P=U.stroke,z=m.dir*(m.ori==0?1:-1),N=I(h[z==1?l:c]),M=H(u[z==1?l:c]),
k=M,q=M;r&&t==-1&&(q=L,F(P,q,N)),F(P,M,N);for(let J=z==1?l:c;J>=l&&J<=c;J+=z){let re=h[J];if(re==null)continue;let Q=H(u[J]),G=I(re);t==1?F(P,Q,N):F(P,k,G),F(P,Q,G),N=G,k=Q}let V=k;r&&t==1&&(V=L+A,F(P,
V,N));let[se,te]=Kc(s,i);if(f.fill!=null||se!=0){let J=U.fill=new Path2D(P),re=f.fillTo(s,i,f.min,f.max,se),Q=I(re);F(J,V,Q),F(J,q,Q)}if(!f.spanGaps){let J=[];J.push(...Wc(u,h,l,c,z,H,o));let re=f.width*
he/2,Q=n||t==1?re:-re,G=n||t==-1?-re:re;J.forEach(pe=>{pe[0]+=Q,pe[1]+=G}),U.gaps=J=f.gaps(s,i,l,c,J),U.clip=Oi(J,m.ori,v,O,E,S)}return te!=0&&(U.band=te==2?[Sn(s,i,l,c,P,-1),Sn(s,i,l,c,P,1)]:Sn(s,i,l,
c,P,te)),U})}function $h(e,t,n,o,r,s,i=we){if(e.length>1){let l=null;for(let c=0,f=1/0;c<e.length;c++)if(t[c]!==void 0){if(l!=null){let u=Ge(e[c]-e[l]);u<f&&(f=u,i=Ge(n(e[c],o,r,s)-n(e[l],o,r,s)))}l=c}}
return i}function b1(e){e=e||fs;let t=fe(e.size,[.6,we,1]),n=e.align||0,o=e.gap||0,r=e.radius;r=r==null?[0,0]:typeof r=="number"?[r,0]:r;let s=ce(r),i=1-t[0],l=fe(t[1],we),c=fe(t[2],1),f=fe(e.disp,fs),
u=fe(e.each,g=>{}),{fill:h,stroke:m}=f;return(g,w,_,v)=>Ao(g,w,(O,E,S,T,L,A,H,I,F,U,P)=>{let z=O.pxRound,N=n,M=o*he,k=l*he,q=c*he,V,se;T.ori==0?[V,se]=s(g,w):[se,V]=s(g,w);let te=T.dir*(T.ori==0?1:-1),
J=T.ori==0?Li:Gc,re=T.ori==0?u:(W,xe,je,ko,Gn,ln,Yn)=>{u(W,xe,je,Gn,ko,Yn,ln)},Q=fe(g.bands,$c).find(W=>W.series[0]==w),G=Q!=null?Q.dir:0,pe=O.fillTo(g,w,O.min,O.max,G),De=z(H(pe,L,P,F)),de,oe,Ye,Ve=U,
ye=z(O.width*he),ut=!1,gt=null,St=null,Tn=null,Ro=null;h!=null&&(ye==0||m!=null)&&(ut=!0,gt=h.values(g,w,_,v),St=new Map,new Set(gt).forEach(W=>{W!=null&&St.set(W,new Path2D)}),ye>0&&(Tn=m.values(g,w,
_,v),Ro=new Map,new Set(Tn).forEach(W=>{W!=null&&Ro.set(W,new Path2D)})));let{x0:Oo,size:vr}=f;if(Oo!=null&&vr!=null){N=1,E=Oo.values(g,w,_,v),Oo.unit==2&&(E=E.map(je=>g.posToVal(I+je*U,T.key,!0)));let W=vr.
values(g,w,_,v);vr.unit==2?oe=W[0]*U:oe=A(W[0],T,U,I)-A(0,T,U,I),Ve=$h(E,S,A,T,U,I,Ve),Ye=Ve-oe+M}else Ve=$h(E,S,A,T,U,I,Ve),Ye=Ve*i+M,oe=Ve-Ye;Ye<1&&(Ye=0),ye>=oe/2&&(ye=0),Ye<5&&(z=Zh);let ps=Ye>0,Kn=Ve-
Ye-(ps?ye:0);oe=z(Oc(Kn,q,k)),de=(N==0?oe/2:N==te?0:oe)-N*te*((N==0?M/2:0)+(ps?ye/2:0));let yt={stroke:null,fill:null,clip:null,band:null,gaps:null,flags:0},Mo=ut?null:new Path2D,yn=null;if(Q!=null)yn=
g.data[Q.series[1]];else{let{y0:W,y1:xe}=f;W!=null&&xe!=null&&(S=xe.values(g,w,_,v),yn=W.values(g,w,_,v))}let Wn=V*oe,ne=se*oe;for(let W=te==1?_:v;W>=_&&W<=v;W+=te){let xe=S[W];if(xe==null)continue;if(yn!=
null){let Tt=yn[W]??0;if(xe-Tt==0)continue;De=H(Tt,L,P,F)}let je=T.distr!=2||f!=null?E[W]:W,ko=A(je,T,U,I),Gn=H(fe(xe,pe),L,P,F),ln=z(ko-de),Yn=z(Et(Gn,De)),Rt=z(sn(Gn,De)),Ht=Yn-Rt;if(xe!=null){let Tt=xe<
0?ne:Wn,Yt=xe<0?Wn:ne;ut?(ye>0&&Tn[W]!=null&&J(Ro.get(Tn[W]),ln,Rt+Nt(ye/2),oe,Et(0,Ht-ye),Tt,Yt),gt[W]!=null&&J(St.get(gt[W]),ln,Rt+Nt(ye/2),oe,Et(0,Ht-ye),Tt,Yt)):J(Mo,ln,Rt+Nt(ye/2),oe,Et(0,Ht-ye),
Tt,Yt),re(g,w,W,ln-ye/2,Rt,oe+ye,Ht)}}return ye>0?yt.stroke=ut?Ro:Mo:ut||(yt._fill=O.width==0?O._fill:O._stroke??O._fill,yt.width=0),yt.fill=ut?St:Mo,yt})}function w1(e,t){let n=fe(t?.alignGaps,0);return(o,r,s,i)=>Ao(
o,r,(l,c,f,u,h,m,g,w,_,v,O)=>{[s,i]=Ti(f,s,i);let E=l.pxRound,S=V=>E(m(V,u,v,w)),T=V=>E(g(V,h,O,_)),L,A,H;u.ori==0?(L=Mi,H=wr,A=Ep):(L=ki,H=_r,A=Sp);let I=u.dir*(u.ori==0?1:-1),F=S(c[I==1?s:i]),U=F,P=[],
z=[];for(let V=I==1?s:i;V>=s&&V<=i;V+=I)if(f[V]!=null){let te=c[V],J=S(te);P.push(U=J),z.push(T(f[V]))}let N={stroke:e(P,z,L,H,A,E),fill:null,clip:null,band:null,gaps:null,flags:yr},M=N.stroke,[k,q]=Kc(
o,r);if(l.fill!=null||k!=0){let V=N.fill=new Path2D(M),se=l.fillTo(o,r,l.min,l.max,k),te=T(se);H(V,U,te),H(V,F,te)}if(!l.spanGaps){let V=[];V.push(...Wc(c,f,s,i,I,S,n)),N.gaps=V=l.gaps(o,r,s,i,V),N.clip=
Oi(V,u.ori,w,_,v,O)}return q!=0&&(N.band=q==2?[Sn(o,r,s,i,M,-1),Sn(o,r,s,i,M,1)]:Sn(o,r,s,i,M,q)),N})}function _1(e){return w1(x1,e)}function x1(e,t,n,o,r,s){let i=e.length;if(i<2)return null;let l=new Path2D;
if(n(l,e[0],t[0]),i==2)o(l,e[1],t[1]);else{let c=Array(i),f=Array(i-1),u=Array(i-1),h=Array(i-1);for(let m=0;m<i-1;m++)u[m]=t[m+1]-t[m],h[m]=e[m+1]-e[m],f[m]=u[m]/h[m];c[0]=f[0];for(let m=1;m<i-1;m++)
f[m]===0||f[m-1]===0||f[m-1]>0!=f[m]>0?c[m]=0:(c[m]=3*(h[m-1]+h[m])/((2*h[m]+h[m-1])/f[m-1]+(h[m]+2*h[m-1])/f[m]),isFinite(c[m])||(c[m]=0));c[i-1]=f[i-2];for(let m=0;m<i-1;m++)r(l,e[m]+h[m]/3,t[m]+c[m]*
h[m]/3,e[m+1]-h[m]/3,t[m+1]-c[m+1]*h[m]/3,e[m+1],t[m+1])}return l}var Cc=new Set;function zh(){for(let e of Cc)e.syncRect(!0)}br&&(To(ty,pr,zh),To(ny,pr,zh,!0),To(vi,pr,()=>{ft.pxRatio=he}));var v1=Ap(),
E1=Tp();function qh(e,t,n,o){return(o?[e[0],e[1]].concat(e.slice(2)):[e[0]].concat(e.slice(1))).map((s,i)=>Pc(s,i,t,n))}function S1(e,t){return e.map((n,o)=>o==0?{}:qe({},t,n))}function Pc(e,t,n,o){return qe(
{},t==0?n:o,e)}function Rp(e,t,n){return t==null?mr:[t,n]}var T1=Rp;function B1(e,t,n){return t==null?mr:Ei(t,n,Uc,!0)}function Op(e,t,n,o){return t==null?mr:Bi(t,n,e.scales[o].log,!1)}var A1=Op;function Mp(e,t,n,o){
return t==null?mr:Hc(t,n,e.scales[o].log,!1)}var R1=Mp;function O1(e,t,n,o,r){let s=Et(xh(e),xh(t)),i=t-e,l=rn(r/o*i,n);do{let c=n[l],f=o*c/i;if(f>=r&&s+(c<5?jn.get(c):0)<=17)return[c,f]}while(++l<n.length);
return[0,0]}function Vh(e){let t,n;return e=e.replace(/(\d+)px/,(o,r)=>(t=We((n=+r)*he))+"px"),[e,t,n]}function M1(e){e.show&&[e.font,e.labelFont].forEach(t=>{let n=_e(t[2]*he,1);t[0]=t[0].replace(/[0-9.]+px/,
n+"px"),t[1]=n})}function ft(e,t,n){let o={mode:fe(e.mode,1)},r=o.mode;function s(a,d,y,b){let x=d.valToPct(a);return b+y*(d.dir==-1?1-x:x)}function i(a,d,y,b){let x=d.valToPct(a);return b+y*(d.dir==-1?
x:1-x)}function l(a,d,y,b){return d.ori==0?s(a,d,y,b):i(a,d,y,b)}o.valToPosH=s,o.valToPosV=i;let c=!1;o.status=0;let f=o.root=Wt(Dg);if(e.id!=null&&(f.id=e.id),It(f,e.class),e.title){let a=Wt(Fg,f);a.
textContent=e.title}let u=on("canvas"),h=o.ctx=u.getContext("2d"),m=Wt($g,f);To("click",m,a=>{a.target===w&&(Ee!=zo||Re!=qo)&&lt.click(o,a)},!0);let g=o.under=Wt(zg,m);m.appendChild(u);let w=o.over=Wt(
qg,m);e=gr(e);let _=+fe(e.pxAlign,1),v=Fh(_);(e.plugins||[]).forEach(a=>{a.opts&&(e=a.opts(o,e)||e)});let O=e.ms||.001,E=o.series=r==1?qh(e.series||[],Ch,Hh,!1):S1(e.series||[null],Dh),S=o.axes=qh(e.axes||
[],Lh,Ih,!0),T=o.scales={},L=o.bands=e.bands||[];L.forEach(a=>{a.fill=ce(a.fill||null),a.dir=fe(a.dir,-1)});let A=r==2?E[1].facets[0].scale:E[0].scale,H={axes:cd,series:od},I=(e.drawOrder||["axes","se\
ries"]).map(a=>H[a]);function F(a){let d=a.distr==3?y=>En(y>0?y:a.clamp(o,y,a.min,a.max,a.key)):a.distr==4?y=>xc(y,a.asinh):a.distr==100?y=>a.fwd(y):y=>y;return y=>{let b=d(y),{_min:x,_max:R}=a,C=R-x;
return(b-x)/C}}function U(a){let d=T[a];if(d==null){let y=(e.scales||fs)[a]||fs;if(y.from!=null){U(y.from);let b=qe({},T[y.from],y,{key:a});b.valToPct=F(b),T[a]=b}else{d=T[a]=qe({},a==A?bp:h1,y),d.key=
a;let b=d.time,x=d.range,R=Vn(x);if((a!=A||r==2&&!b)&&(R&&(x[0]==null||x[1]==null)&&(x={min:x[0]==null?bh:{mode:1,hard:x[0],soft:x[0]},max:x[1]==null?bh:{mode:1,hard:x[1],soft:x[1]}},R=!1),!R&&Ri(x))){
let C=x;x=(D,$,j)=>$==null?mr:Ei($,j,C)}d.range=ce(x||(b?T1:a==A?d.distr==3?A1:d.distr==4?R1:Rp:d.distr==3?Op:d.distr==4?Mp:B1)),d.auto=ce(R?!1:d.auto),d.clamp=ce(d.clamp||u1),d._min=d._max=null,d.valToPct=
F(d)}}}U("x"),U("y"),r==1&&E.forEach(a=>{U(a.scale)}),S.forEach(a=>{U(a.scale)});for(let a in e.scales)U(a);let P=T[A],z=P.distr,N,M;P.ori==0?(It(f,Hg),N=s,M=i):(It(f,Ug),N=i,M=s);let k={};for(let a in T){
let d=T[a];(d.min!=null||d.max!=null)&&(k[a]={min:d.min,max:d.max},d.min=d.max=null)}let q=e.tzDate||(a=>new Date(We(a/O))),V=e.fmtDate||zc,se=O==1?Hy(q):$y(q),te=Oh(q,Rh(O==1?Dy:Fy,V)),J=kh(q,Mh(qy,V)),
re=[],Q=o.legend=qe({},Ky,e.legend),G=o.cursor=qe({},Xy,{drag:{y:r==2}},e.cursor),pe=Q.show,De=G.show,de=Q.markers;Q.idxs=re,de.width=ce(de.width),de.dash=ce(de.dash),de.stroke=ce(de.stroke),de.fill=ce(
de.fill);let oe,Ye,Ve,ye=[],ut=[],gt,St=!1,Tn={};if(Q.live){let a=E[1]?E[1].values:null;St=a!=null,gt=St?a(o,1,0):{_:0};for(let d in gt)Tn[d]=Nc}if(pe)if(oe=on("table",Yg,f),Ve=on("tbody",null,oe),Q.mount(
o,oe),St){Ye=on("thead",null,oe,Ve);let a=on("tr",null,Ye);on("th",null,a);for(var Ro in gt)on("th",sh,a).textContent=Ro}else It(oe,Qg),Q.live&&It(oe,Zg);let Oo={show:!0},vr={show:!1};function ps(a,d){
if(d==0&&(St||!Q.live||r==2))return mr;let y=[],b=on("tr",Xg,Ve,Ve.childNodes[d]);It(b,a.class),a.show||It(b,So);let x=on("th",null,b);if(de.show){let D=Wt(Jg,x);if(d>0){let $=de.width(o,d);$&&(D.style.
border=$+"px "+de.dash(o,d)+" "+de.stroke(o,d)),D.style.background=de.fill(o,d)}}let R=Wt(sh,x);a.label instanceof HTMLElement?R.appendChild(a.label):R.textContent=a.label,d>0&&(de.show||(R.style.color=
a.width>0?de.stroke(o,d):de.fill(o,d)),yt("click",x,D=>{if(G._lock)return;Qn(D);let $=E.indexOf(a);if((D.ctrlKey||D.metaKey)!=Q.isolate){let j=E.some((K,Y)=>Y>0&&Y!=$&&K.show);E.forEach((K,Y)=>{Y>0&&an(
Y,j?Y==$?Oo:vr:Oo,!0,Ue.setSeries)})}else an($,{show:!a.show},!0,Ue.setSeries)},!1),Co&&yt(ah,x,D=>{G._lock||(Qn(D),an(E.indexOf(a),jo,!0,Ue.setSeries))},!1));for(var C in gt){let D=on("td",ey,b);D.textContent=
"--",y.push(D)}return[b,y]}let Kn=new Map;function yt(a,d,y,b=!0){let x=Kn.get(d)||{},R=G.bind[a](o,d,y,b);R&&(To(a,d,x[a]=R),Kn.set(d,x))}function Mo(a,d,y){let b=Kn.get(d)||{};for(let x in b)(a==null||
x==a)&&(Rc(x,d,b[x]),delete b[x]);a==null&&Kn.delete(d)}let yn=0,Wn=0,ne=0,W=0,xe=0,je=0,ko=xe,Gn=je,ln=ne,Yn=W,Rt=0,Ht=0,Tt=0,Yt=0;o.bbox={};let Pi=!1,ds=!1,Lo=!1,Zn=!1,ms=!1,Ut=!1;function Ii(a,d,y){
(y||a!=o.width||d!=o.height)&&Qc(a,d),Ho(!1),Lo=!0,ds=!0,Uo()}function Qc(a,d){o.width=yn=ne=a,o.height=Wn=W=d,xe=je=0,Zp(),Qp();let y=o.bbox;Rt=y.left=vo(xe*he,.5),Ht=y.top=vo(je*he,.5),Tt=y.width=vo(
ne*he,.5),Yt=y.height=vo(W*he,.5)}let Wp=3;function Gp(){let a=!1,d=0;for(;!a;){d++;let y=id(d),b=ld(d);a=d==Wp||y&&b,a||(Qc(o.width,o.height),ds=!0)}}function Yp({width:a,height:d}){Ii(a,d)}o.setSize=
Yp;function Zp(){let a=!1,d=!1,y=!1,b=!1;S.forEach((x,R)=>{if(x.show&&x._show){let{side:C,_size:D}=x,$=C%2,j=x.label!=null?x.labelSize:0,K=D+j;K>0&&($?(ne-=K,C==3?(xe+=K,b=!0):y=!0):(W-=K,C==0?(je+=K,
a=!0):d=!0))}}),Xn[0]=a,Xn[1]=y,Xn[2]=d,Xn[3]=b,ne-=Bn[1]+Bn[3],xe+=Bn[3],W-=Bn[2]+Bn[0],je+=Bn[0]}function Qp(){let a=xe+ne,d=je+W,y=xe,b=je;function x(R,C){switch(R){case 1:return a+=C,a-C;case 2:return d+=
C,d-C;case 3:return y-=C,y+C;case 0:return b-=C,b+C}}S.forEach((R,C)=>{if(R.show&&R._show){let D=R.side;R._pos=x(D,R._size),R.label!=null&&(R._lpos=x(D,R.labelSize))}})}if(G.dataIdx==null){let a=G.hover,
d=a.skip=new Set(a.skip??[]);d.add(void 0);let y=a.prox=ce(a.prox),b=a.bias??=0;G.dataIdx=(x,R,C,D)=>{if(R==0)return C;let $=C,j=y(x,R,C,D)??we,K=j>=0&&j<we,Y=P.ori==0?ne:W,ee=G.left,ue=t[0],ae=t[R];if(d.
has(ae[C])){$=null;let le=null,X=null,Z;if(b==0||b==-1)for(Z=C;le==null&&Z-- >0;)d.has(ae[Z])||(le=Z);if(b==0||b==1)for(Z=C;X==null&&Z++<ae.length;)d.has(ae[Z])||(X=Z);if(le!=null||X!=null)if(K){let Te=le==
null?-1/0:N(ue[le],P,Y,0),Le=X==null?1/0:N(ue[X],P,Y,0),tt=ee-Te,be=Le-ee;tt<=be?tt<=j&&($=le):be<=j&&($=X)}else $=X==null?le:le==null?X:C-le<=X-C?le:X}else K&&Ge(ee-N(ue[C],P,Y,0))>j&&($=null);return $}}
let Qn=a=>{G.event=a};G.idxs=re,G._lock=!1;let ht=G.points;ht.show=ce(ht.show),ht.size=ce(ht.size),ht.stroke=ce(ht.stroke),ht.width=ce(ht.width),ht.fill=ce(ht.fill);let cn=o.focus=qe({},e.focus||{alpha:.3},
G.focus),Co=cn.prox>=0,Po=Co&&ht.one,Ft=[],Io=[],No=[];function Xc(a,d){let y=ht.show(o,d);if(y instanceof HTMLElement)return It(y,Gg),It(y,a.class),gn(y,-10,-10,ne,W),w.insertBefore(y,Ft[d]),y}function Jc(a,d){
if(r==1||d>0){let y=r==1&&T[a.scale].time,b=a.value;a.value=y?Sh(b)?kh(q,Mh(b,V)):b||J:b||c1,a.label=a.label||(y?e1:Jy)}if(Po||d>0){a.width=a.width==null?1:a.width,a.paths=a.paths||v1||hy,a.fillTo=ce(
a.fillTo||p1),a.pxAlign=+fe(a.pxAlign,_),a.pxRound=Fh(a.pxAlign),a.stroke=ce(a.stroke||null),a.fill=ce(a.fill||null),a._stroke=a._fill=a._paths=a._focus=null;let y=a1(Et(1,a.width),1),b=a.points=qe({},
{size:y,width:Et(1,y*.2),stroke:a.stroke,space:y*2,paths:E1,_stroke:null,_fill:null},a.points);b.show=ce(b.show),b.filter=ce(b.filter),b.fill=ce(b.fill),b.stroke=ce(b.stroke),b.paths=ce(b.paths),b.pxAlign=
a.pxAlign}if(pe){let y=ps(a,d);ye.splice(d,0,y[0]),ut.splice(d,0,y[1]),Q.values.push(null)}if(De){re.splice(d,0,null);let y=null;Po?d==0&&(y=Xc(a,d)):d>0&&(y=Xc(a,d)),Ft.splice(d,0,y),Io.splice(d,0,0),
No.splice(d,0,0)}et("addSeries",d)}function Xp(a,d){d=d??E.length,a=r==1?Pc(a,d,Ch,Hh):Pc(a,d,{},Dh),E.splice(d,0,a),Jc(E[d],d)}o.addSeries=Xp;function Jp(a){if(E.splice(a,1),pe){Q.values.splice(a,1),
ut.splice(a,1);let d=ye.splice(a,1)[0];Mo(null,d.firstChild),d.remove()}De&&(re.splice(a,1),Ft.splice(a,1)[0].remove(),Io.splice(a,1),No.splice(a,1)),et("delSeries",a)}o.delSeries=Jp;let Xn=[!1,!1,!1,
!1];function ed(a,d){if(a._show=a.show,a.show){let y=a.side%2,b=T[a.scale];b==null&&(a.scale=y?E[1].scale:A,b=T[a.scale]);let x=b.time;a.size=ce(a.size),a.space=ce(a.space),a.rotate=ce(a.rotate),Vn(a.
incrs)&&a.incrs.forEach(C=>{!jn.has(C)&&jn.set(C,Jh(C))}),a.incrs=ce(a.incrs||(b.distr==2?Py:x?O==1?Ny:Uy:Eo)),a.splits=ce(a.splits||(x&&b.distr==1?se:b.distr==3?Mc:b.distr==4?o1:n1)),a.stroke=ce(a.stroke),
a.grid.stroke=ce(a.grid.stroke),a.ticks.stroke=ce(a.ticks.stroke),a.border.stroke=ce(a.border.stroke);let R=a.values;a.values=Vn(R)&&!Vn(R[0])?ce(R):x?Vn(R)?Oh(q,Rh(R,V)):Sh(R)?zy(q,R):R||te:R||t1,a.filter=
ce(a.filter||(b.distr>=3&&b.log==10?i1:b.distr==3&&b.log==2?l1:Qh)),a.font=Vh(a.font),a.labelFont=Vh(a.labelFont),a._size=a.size(o,null,d,0),a._space=a._rotate=a._incrs=a._found=a._splits=a._values=null,
a._size>0&&(Xn[d]=!0,a._el=Wt(Vg,m))}}function Er(a,d,y,b){let[x,R,C,D]=y,$=d%2,j=0;return $==0&&(D||R)&&(j=d==0&&!x||d==2&&!C?We(Lh.size/3):0),$==1&&(x||C)&&(j=d==1&&!R||d==3&&!D?We(Ih.size/2):0),j}let ea=o.
padding=(e.padding||[Er,Er,Er,Er]).map(a=>ce(fe(a,Er))),Bn=o._padding=ea.map((a,d)=>a(o,d,Xn,0)),it,Ze=null,Qe=null,gs=r==1?E[0].idxs:null,Zt=null,Sr=!1;function ta(a,d){if(t=a??[],o.data=o._data=t,r==
2){it=0;for(let y=1;y<E.length;y++)it+=t[y][0].length}else{t.length==0&&(o.data=o._data=t=[[]]),Zt=t[0],it=Zt.length;let y=t;if(z==2){y=t.slice();let b=y[0]=Array(it);for(let x=0;x<it;x++)b[x]=x}o._data=
t=y}if(Ho(!0),et("setData"),z==2&&(Lo=!0),d!==!1){let y=P;y.auto(o,Sr)?Ni():Rn(A,y.min,y.max),Zn=Zn||G.left>=0,Ut=!0,Uo()}}o.setData=ta;function Ni(){Sr=!0;let a,d;r==1&&(it>0?(Ze=gs[0]=0,Qe=gs[1]=it-
1,a=t[0][Ze],d=t[0][Qe],z==2?(a=Ze,d=Qe):a==d&&(z==3?[a,d]=Bi(a,a,P.log,!1):z==4?[a,d]=Hc(a,a,P.log,!1):P.time?d=a+We(86400/O):[a,d]=Ei(a,d,Uc,!0))):(Ze=gs[0]=a=null,Qe=gs[1]=d=null)),Rn(A,a,d)}let ys,
Do,Di,Hi,Ui,Fi,$i,zi,qi,Bt;function na(a,d,y,b,x,R){a??=lh,y??=$c,b??="butt",x??=lh,R??="round",a!=ys&&(h.strokeStyle=ys=a),x!=Do&&(h.fillStyle=Do=x),d!=Di&&(h.lineWidth=Di=d),R!=Ui&&(h.lineJoin=Ui=R),
b!=Fi&&(h.lineCap=Fi=b),y!=Hi&&h.setLineDash(Hi=y)}function oa(a,d,y,b){d!=Do&&(h.fillStyle=Do=d),a!=$i&&(h.font=$i=a),y!=zi&&(h.textAlign=zi=y),b!=qi&&(h.textBaseline=qi=b)}function Vi(a,d,y,b,x=0){if(b.
length>0&&a.auto(o,Sr)&&(d==null||d.min==null)){let R=fe(Ze,0),C=fe(Qe,b.length-1),D=y.min==null?iy(b,R,C,x,a.distr==3):[y.min,y.max];a.min=sn(a.min,y.min=D[0]),a.max=Et(a.max,y.max=D[1])}}let ra={min:null,
max:null};function td(){for(let b in T){let x=T[b];k[b]==null&&(x.min==null||k[A]!=null&&x.auto(o,Sr))&&(k[b]=ra)}for(let b in T){let x=T[b];k[b]==null&&x.from!=null&&k[x.from]!=null&&(k[b]=ra)}k[A]!=
null&&Ho(!0);let a={};for(let b in k){let x=k[b];if(x!=null){let R=a[b]=gr(T[b],my);if(x.min!=null)qe(R,x);else if(b!=A||r==2)if(it==0&&R.from==null){let C=R.range(o,null,null,b);R.min=C[0],R.max=C[1]}else
R.min=we,R.max=-we}}if(it>0){E.forEach((b,x)=>{if(r==1){let R=b.scale,C=k[R];if(C==null)return;let D=a[R];if(x==0){let $=D.range(o,D.min,D.max,R);D.min=$[0],D.max=$[1],Ze=rn(D.min,t[0]),Qe=rn(D.max,t[0]),
Qe-Ze>1&&(t[0][Ze]<D.min&&Ze++,t[0][Qe]>D.max&&Qe--),b.min=Zt[Ze],b.max=Zt[Qe]}else b.show&&b.auto&&Vi(D,C,b,t[x],b.sorted);b.idxs[0]=Ze,b.idxs[1]=Qe}else if(x>0&&b.show&&b.auto){let[R,C]=b.facets,D=R.
scale,$=C.scale,[j,K]=t[x],Y=a[D],ee=a[$];Y!=null&&Vi(Y,k[D],R,j,R.sorted),ee!=null&&Vi(ee,k[$],C,K,C.sorted),b.min=C.min,b.max=C.max}});for(let b in a){let x=a[b],R=k[b];if(x.from==null&&(R==null||R.
min==null)){let C=x.range(o,x.min==we?null:x.min,x.max==-we?null:x.max,b);x.min=C[0],x.max=C[1]}}}for(let b in a){let x=a[b];if(x.from!=null){let R=a[x.from];if(R.min==null)x.min=x.max=null;else{let C=x.
range(o,R.min,R.max,b);x.min=C[0],x.max=C[1]}}}let d={},y=!1;for(let b in a){let x=a[b],R=T[b];if(R.min!=x.min||R.max!=x.max){R.min=x.min,R.max=x.max;let C=R.distr;R._min=C==3?En(R.min):C==4?xc(R.min,
R.asinh):C==100?R.fwd(R.min):R.min,R._max=C==3?En(R.max):C==4?xc(R.max,R.asinh):C==100?R.fwd(R.max):R.max,d[b]=y=!0}}if(y){E.forEach((b,x)=>{r==2?x>0&&d.y&&(b._paths=null):d[b.scale]&&(b._paths=null)});
for(let b in d)Lo=!0,et("setScale",b);De&&G.left>=0&&(Zn=Ut=!0)}for(let b in k)k[b]=null}function nd(a){let d=Oc(Ze-1,0,it-1),y=Oc(Qe+1,0,it-1);for(;a[d]==null&&d>0;)d--;for(;a[y]==null&&y<it-1;)y++;return[
d,y]}function od(){if(it>0){let a=E.some(d=>d._focus)&&Bt!=cn.alpha;a&&(h.globalAlpha=Bt=cn.alpha),E.forEach((d,y)=>{if(y>0&&d.show&&(sa(y,!1),sa(y,!0),d._paths==null)){let b=Bt;Bt!=d.alpha&&(h.globalAlpha=
Bt=d.alpha);let x=r==2?[0,t[y][0].length-1]:nd(t[y]);d._paths=d.paths(o,y,x[0],x[1]),Bt!=b&&(h.globalAlpha=Bt=b)}}),E.forEach((d,y)=>{if(y>0&&d.show){let b=Bt;Bt!=d.alpha&&(h.globalAlpha=Bt=d.alpha),d.
_paths!=null&&ia(y,!1);{let x=d._paths!=null?d._paths.gaps:null,R=d.points.show(o,y,Ze,Qe,x),C=d.points.filter(o,y,R,x);(R||C)&&(d.points._paths=d.points.paths(o,y,Ze,Qe,C),ia(y,!0))}Bt!=b&&(h.globalAlpha=
Bt=b),et("drawSeries",y)}}),a&&(h.globalAlpha=Bt=1)}}function sa(a,d){let y=d?E[a].points:E[a];y._stroke=y.stroke(o,a),y._fill=y.fill(o,a)}function ia(a,d){let y=d?E[a].points:E[a],{stroke:b,fill:x,clip:R,
flags:C,_stroke:D=y._stroke,_fill:$=y._fill,_width:j=y.width}=y._paths;j=_e(j*he,3);let K=null,Y=j%2/2;d&&$==null&&($=j>0?"#fff":D);let ee=y.pxAlign==1&&Y>0;if(ee&&h.translate(Y,Y),!d){let ue=Rt-j/2,ae=Ht-
j/2,le=Tt+j,X=Yt+j;K=new Path2D,K.rect(ue,ae,le,X)}d?ji(D,j,y.dash,y.cap,$,b,x,C,R):rd(a,D,j,y.dash,y.cap,$,b,x,C,K,R),ee&&h.translate(-Y,-Y)}function rd(a,d,y,b,x,R,C,D,$,j,K){let Y=!1;$!=0&&L.forEach(
(ee,ue)=>{if(ee.series[0]==a){let ae=E[ee.series[1]],le=t[ee.series[1]],X=(ae._paths||fs).band;Vn(X)&&(X=ee.dir==1?X[0]:X[1]);let Z,Te=null;ae.show&&X&&cy(le,Ze,Qe)?(Te=ee.fill(o,ue)||R,Z=ae._paths.clip):
X=null,ji(d,y,b,x,Te,C,D,$,j,K,Z,X),Y=!0}}),Y||ji(d,y,b,x,R,C,D,$,j,K)}let la=yr|Lc;function ji(a,d,y,b,x,R,C,D,$,j,K,Y){na(a,d,y,b,x),($||j||Y)&&(h.save(),$&&h.clip($),j&&h.clip(j)),Y?(D&la)==la?(h.clip(
Y),K&&h.clip(K),ws(x,C),bs(a,R,d)):D&Lc?(ws(x,C),h.clip(Y),bs(a,R,d)):D&yr&&(h.save(),h.clip(Y),K&&h.clip(K),ws(x,C),h.restore(),bs(a,R,d)):(ws(x,C),bs(a,R,d)),($||j||Y)&&h.restore()}function bs(a,d,y){
y>0&&(d instanceof Map?d.forEach((b,x)=>{h.strokeStyle=ys=x,h.stroke(b)}):d!=null&&a&&h.stroke(d))}function ws(a,d){d instanceof Map?d.forEach((y,b)=>{h.fillStyle=Do=b,h.fill(y)}):d!=null&&a&&h.fill(d)}
function sd(a,d,y,b){let x=S[a],R;if(b<=0)R=[0,0];else{let C=x._space=x.space(o,a,d,y,b),D=x._incrs=x.incrs(o,a,d,y,b,C);R=O1(d,y,D,b,C)}return x._found=R}function Ki(a,d,y,b,x,R,C,D,$,j){let K=C%2/2;
_==1&&h.translate(K,K),na(D,C,$,j,D),h.beginPath();let Y,ee,ue,ae,le=x+(b==0||b==3?-R:R);y==0?(ee=x,ae=le):(Y=x,ue=le);for(let X=0;X<a.length;X++)d[X]!=null&&(y==0?Y=ue=a[X]:ee=ae=a[X],h.moveTo(Y,ee),
h.lineTo(ue,ae));h.stroke(),_==1&&h.translate(-K,-K)}function id(a){let d=!0;return S.forEach((y,b)=>{if(!y.show)return;let x=T[y.scale];if(x.min==null){y._show&&(d=!1,y._show=!1,Ho(!1));return}else y.
_show||(d=!1,y._show=!0,Ho(!1));let R=y.side,C=R%2,{min:D,max:$}=x,[j,K]=sd(b,D,$,C==0?ne:W);if(K==0)return;let Y=x.distr==2,ee=y._splits=y.splits(o,b,D,$,j,K,Y),ue=x.distr==2?ee.map(Z=>Zt[Z]):ee,ae=x.
distr==2?Zt[ee[1]]-Zt[ee[0]]:j,le=y._values=y.values(o,y.filter(o,ue,b,K,ae),b,K,ae);y._rotate=R==2?y.rotate(o,le,b,K):0;let X=y._size;y._size=Gt(y.size(o,le,b,a)),X!=null&&y._size!=X&&(d=!1)}),d}function ld(a){
let d=!0;return ea.forEach((y,b)=>{let x=y(o,b,Xn,a);x!=Bn[b]&&(d=!1),Bn[b]=x}),d}function cd(){for(let a=0;a<S.length;a++){let d=S[a];if(!d.show||!d._show)continue;let y=d.side,b=y%2,x,R,C=d.stroke(o,
a),D=y==0||y==3?-1:1,[$,j]=d._found;if(d.label!=null){let wt=d.labelGap*D,kt=We((d._lpos+wt)*he);oa(d.labelFont[0],C,"center",y==2?"top":ih),h.save(),b==1?(x=R=0,h.translate(kt,We(Ht+Yt/2)),h.rotate((y==
3?-xi:xi)/2)):(x=We(Rt+Tt/2),R=kt);let to=Yh(d.label)?d.label(o,a,$,j):d.label;h.fillText(to,x,R),h.restore()}if(j==0)continue;let K=T[d.scale],Y=b==0?Tt:Yt,ee=b==0?Rt:Ht,ue=d._splits,ae=K.distr==2?ue.
map(wt=>Zt[wt]):ue,le=K.distr==2?Zt[ue[1]]-Zt[ue[0]]:$,X=d.ticks,Z=d.border,Te=X.show?X.size:0,Le=We(Te*he),tt=We((d.alignTo==2?d._size-Te-d.gap:d.gap)*he),be=d._rotate*-xi/180,Ce=v(d._pos*he),Ot=(Le+
tt)*D,bt=Ce+Ot;R=b==0?bt:0,x=b==1?bt:0;let $t=d.font[0],Qt=d.align==1?ur:d.align==2?bc:be>0?ur:be<0?bc:b==0?"center":y==3?bc:ur,un=be||b==1?"middle":y==2?"top":ih;oa($t,C,Qt,un);let Mt=d.font[1]*d.lineGap,
zt=ue.map(wt=>v(l(wt,K,Y,ee))),Xt=d._values;for(let wt=0;wt<Xt.length;wt++){let kt=Xt[wt];if(kt!=null){b==0?x=zt[wt]:R=zt[wt],kt=""+kt;let to=kt.indexOf(`
`)==-1?[kt]:kt.split(/\n/gm);for(let _t=0;_t<to.length;_t++){let Ba=to[_t];be?(h.save(),h.translate(x,R+_t*Mt),h.rotate(be),h.fillText(Ba,0,0),h.restore()):h.fillText(Ba,x,R+_t*Mt)}}}X.show&&Ki(zt,X.filter(
o,ae,a,j,le),b,y,Ce,Le,_e(X.width*he,3),X.stroke(o,a),X.dash,X.cap);let hn=d.grid;hn.show&&Ki(zt,hn.filter(o,ae,a,j,le),b,b==0?2:1,b==0?Ht:Rt,b==0?Yt:Tt,_e(hn.width*he,3),hn.stroke(o,a),hn.dash,hn.cap),
Z.show&&Ki([Ce],[1],b==0?1:0,b==0?1:2,b==1?Ht:Rt,b==1?Yt:Tt,_e(Z.width*he,3),Z.stroke(o,a),Z.dash,Z.cap)}et("drawAxes")}function Ho(a){E.forEach((d,y)=>{y>0&&(d._paths=null,a&&(r==1?(d.min=null,d.max=
null):d.facets.forEach(b=>{b.min=null,b.max=null})))})}let _s=!1,Wi=!1,Tr=[];function ad(){Wi=!1;for(let a=0;a<Tr.length;a++)et(...Tr[a]);Tr.length=0}function Uo(){_s||(vy(ca),_s=!0)}function fd(a,d=!1){
_s=!0,Wi=d,a(o),ca(),d&&Tr.length>0&&queueMicrotask(ad)}o.batch=fd;function ca(){if(Pi&&(td(),Pi=!1),Lo&&(Gp(),Lo=!1),ds){if(Ae(g,ur,xe),Ae(g,"top",je),Ae(g,is,ne),Ae(g,ls,W),Ae(w,ur,xe),Ae(w,"top",je),
Ae(w,is,ne),Ae(w,ls,W),Ae(m,is,yn),Ae(m,ls,Wn),u.width=We(yn*he),u.height=We(Wn*he),S.forEach(({_el:a,_show:d,_size:y,_pos:b,side:x})=>{if(a!=null)if(d){let R=x===3||x===0?y:0,C=x%2==1;Ae(a,C?"left":"\
top",b-R),Ae(a,C?"width":"height",y),Ae(a,C?"top":"left",C?je:xe),Ae(a,C?"height":"width",C?W:ne),Ac(a,So)}else It(a,So)}),ys=Do=Di=Ui=Fi=$i=zi=qi=Hi=null,Bt=1,Rr(!0),xe!=ko||je!=Gn||ne!=ln||W!=Yn){Ho(
!1);let a=ne/ln,d=W/Yn;if(De&&!Zn&&G.left>=0){G.left*=a,G.top*=d,Fo&&gn(Fo,We(G.left),0,ne,W),$o&&gn($o,0,We(G.top),ne,W);for(let y=0;y<Ft.length;y++){let b=Ft[y];b!=null&&(Io[y]*=a,No[y]*=d,gn(b,Gt(Io[y]),
Gt(No[y]),ne,W))}}if(Se.show&&!ms&&Se.left>=0&&Se.width>0){Se.left*=a,Se.width*=a,Se.top*=d,Se.height*=d;for(let y in Ji)Ae(Vo,y,Se[y])}ko=xe,Gn=je,ln=ne,Yn=W}et("setSize"),ds=!1}yn>0&&Wn>0&&(h.clearRect(
0,0,u.width,u.height),et("drawClear"),I.forEach(a=>a()),et("draw")),Se.show&&ms&&(xs(Se),ms=!1),De&&Zn&&(eo(null,!0,!1),Zn=!1),Q.show&&Q.live&&Ut&&(Qi(),Ut=!1),c||(c=!0,o.status=1,et("ready")),Sr=!1,_s=
!1}o.redraw=(a,d)=>{Lo=d||!1,a!==!1?Rn(A,P.min,P.max):Uo()};function Gi(a,d){let y=T[a];if(y.from==null){if(it==0){let b=y.range(o,d.min,d.max,a);d.min=b[0],d.max=b[1]}if(d.min>d.max){let b=d.min;d.min=
d.max,d.max=b}if(it>1&&d.min!=null&&d.max!=null&&d.max-d.min<1e-16)return;a==A&&y.distr==2&&it>0&&(d.min=rn(d.min,t[0]),d.max=rn(d.max,t[0]),d.min==d.max&&d.max++),k[a]=d,Pi=!0,Uo()}}o.setScale=Gi;let Yi,
Zi,Fo,$o,aa,fa,zo,qo,ua,ha,Ee,Re,An=!1,lt=G.drag,Xe=lt.x,Je=lt.y;De&&(G.x&&(Yi=Wt(Kg,w)),G.y&&(Zi=Wt(Wg,w)),P.ori==0?(Fo=Yi,$o=Zi):(Fo=Zi,$o=Yi),Ee=G.left,Re=G.top);let Se=o.select=qe({show:!0,over:!0,
left:0,width:0,top:0,height:0},e.select),Vo=Se.show?Wt(jg,Se.over?w:g):null;function xs(a,d){if(Se.show){for(let y in a)Se[y]=a[y],y in Ji&&Ae(Vo,y,a[y]);d!==!1&&et("setSelect")}}o.setSelect=xs;function ud(a){
if(E[a].show)pe&&Ac(ye[a],So);else if(pe&&It(ye[a],So),De){let y=Po?Ft[0]:Ft[a];y!=null&&gn(y,-10,-10,ne,W)}}function Rn(a,d,y){Gi(a,{min:d,max:y})}function an(a,d,y,b){d.focus!=null&&gd(a),d.show!=null&&
E.forEach((x,R)=>{R>0&&(a==R||a==null)&&(x.show=d.show,ud(R),r==2?(Rn(x.facets[0].scale,null,null),Rn(x.facets[1].scale,null,null)):Rn(x.scale,null,null),Uo())}),y!==!1&&et("setSeries",a,d),b&&Or("set\
Series",o,a,d)}o.setSeries=an;function hd(a,d){qe(L[a],d)}function pd(a,d){a.fill=ce(a.fill||null),a.dir=fe(a.dir,-1),d=d??L.length,L.splice(d,0,a)}function dd(a){a==null?L.length=0:L.splice(a,1)}o.addBand=
pd,o.setBand=hd,o.delBand=dd;function md(a,d){E[a].alpha=d,De&&Ft[a]!=null&&(Ft[a].style.opacity=d),pe&&ye[a]&&(ye[a].style.opacity=d)}let bn,On,Jn,jo={focus:!0};function gd(a){if(a!=Jn){let d=a==null,
y=cn.alpha!=1;E.forEach((b,x)=>{if(r==1||x>0){let R=d||x==0||x==a;b._focus=d?null:R,y&&md(x,R?1:cn.alpha)}}),Jn=a,y&&Uo()}}pe&&Co&&yt(fh,oe,a=>{G._lock||(Qn(a),Jn!=null&&an(null,jo,!0,Ue.setSeries))});
function fn(a,d,y){let b=T[d];y&&(a=a/he-(b.ori==1?je:xe));let x=ne;b.ori==1&&(x=W,a=x-a),b.dir==-1&&(a=x-a);let R=b._min,C=b._max,D=a/x,$=R+(C-R)*D,j=b.distr;return j==3?dr(10,$):j==4?fy($,b.asinh):j==
100?b.bwd($):$}function yd(a,d){let y=fn(a,A,d);return rn(y,t[0],Ze,Qe)}o.valToIdx=a=>rn(a,t[0]),o.posToIdx=yd,o.posToVal=fn,o.valToPos=(a,d,y)=>T[d].ori==0?s(a,T[d],y?Tt:ne,y?Rt:0):i(a,T[d],y?Yt:W,y?
Ht:0),o.setCursor=(a,d,y)=>{Ee=a.left,Re=a.top,eo(null,d,y)};function pa(a,d){Ae(Vo,ur,Se.left=a),Ae(Vo,is,Se.width=d)}function da(a,d){Ae(Vo,"top",Se.top=a),Ae(Vo,ls,Se.height=d)}let Br=P.ori==0?pa:da,
Ar=P.ori==1?pa:da;function bd(){if(pe&&Q.live)for(let a=r==2?1:0;a<E.length;a++){if(a==0&&St)continue;let d=Q.values[a],y=0;for(let b in d)ut[a][y++].firstChild.nodeValue=d[b]}}function Qi(a,d){if(a!=
null&&(a.idxs?a.idxs.forEach((y,b)=>{re[b]=y}):dy(a.idx)||re.fill(a.idx),Q.idx=re[0]),pe&&Q.live){for(let y=0;y<E.length;y++)(y>0||r==1&&!St)&&wd(y,re[y]);bd()}Ut=!1,d!==!1&&et("setLegend")}o.setLegend=
Qi;function wd(a,d){let y=E[a],b=a==0&&z==2?Zt:t[a],x;St?x=y.values(o,a,d)??Tn:(x=y.value(o,d==null?null:b[d],a,d),x=x==null?Tn:{_:x}),Q.values[a]=x}function eo(a,d,y){ua=Ee,ha=Re,[Ee,Re]=G.move(o,Ee,
Re),G.left=Ee,G.top=Re,De&&(Fo&&gn(Fo,We(Ee),0,ne,W),$o&&gn($o,0,We(Re),ne,W));let b,x=Ze>Qe;bn=we,On=null;let R=P.ori==0?ne:W,C=P.ori==1?ne:W;if(Ee<0||it==0||x){b=G.idx=null;for(let D=0;D<E.length;D++){
let $=Ft[D];$!=null&&gn($,-10,-10,ne,W)}Co&&an(null,jo,!0,a==null&&Ue.setSeries),Q.live&&(re.fill(b),Ut=!0)}else{let D,$,j;r==1&&(D=P.ori==0?Ee:Re,$=fn(D,A),b=G.idx=rn($,t[0],Ze,Qe),j=N(t[0][b],P,R,0));
let K=-10,Y=-10,ee=0,ue=0,ae=!0,le="",X="";for(let Z=r==2?1:0;Z<E.length;Z++){let Te=E[Z],Le=re[Z],tt=Le==null?null:r==1?t[Z][Le]:t[Z][1][Le],be=G.dataIdx(o,Z,b,$),Ce=be==null?null:r==1?t[Z][be]:t[Z][1][be];
if(Ut=Ut||Ce!=tt||be!=Le,re[Z]=be,Z>0&&Te.show){let Ot=be==null?-10:be==b?j:N(r==1?t[0][be]:t[Z][0][be],P,R,0),bt=Ce==null?-10:M(Ce,r==1?T[Te.scale]:T[Te.facets[1].scale],C,0);if(Co&&Ce!=null){let $t=P.
ori==1?Ee:Re,Qt=Ge(cn.dist(o,Z,be,bt,$t));if(Qt<bn){let un=cn.bias;if(un!=0){let Mt=fn($t,Te.scale),zt=Ce>=0?1:-1,Xt=Mt>=0?1:-1;Xt==zt&&(Xt==1?un==1?Ce>=Mt:Ce<=Mt:un==1?Ce<=Mt:Ce>=Mt)&&(bn=Qt,On=Z)}else
bn=Qt,On=Z}}if(Ut||Po){let $t,Qt;P.ori==0?($t=Ot,Qt=bt):($t=bt,Qt=Ot);let un,Mt,zt,Xt,hn,wt,kt=!0,to=ht.bbox;if(to!=null){kt=!1;let _t=to(o,Z);zt=_t.left,Xt=_t.top,un=_t.width,Mt=_t.height}else zt=$t,
Xt=Qt,un=Mt=ht.size(o,Z);if(wt=ht.fill(o,Z),hn=ht.stroke(o,Z),Po)Z==On&&bn<=cn.prox&&(K=zt,Y=Xt,ee=un,ue=Mt,ae=kt,le=wt,X=hn);else{let _t=Ft[Z];_t!=null&&(Io[Z]=zt,No[Z]=Xt,yh(_t,un,Mt,kt),mh(_t,wt,hn),
gn(_t,Gt(zt),Gt(Xt),ne,W))}}}}if(Po){let Z=cn.prox,Te=Jn==null?bn<=Z:bn>Z||On!=Jn;if(Ut||Te){let Le=Ft[0];Le!=null&&(Io[0]=K,No[0]=Y,yh(Le,ee,ue,ae),mh(Le,le,X),gn(Le,Gt(K),Gt(Y),ne,W))}}}if(Se.show&&
An)if(a!=null){let[D,$]=Ue.scales,[j,K]=Ue.match,[Y,ee]=a.cursor.sync.scales,ue=a.cursor.drag;if(Xe=ue._x,Je=ue._y,Xe||Je){let{left:ae,top:le,width:X,height:Z}=a.select,Te=a.scales[Y].ori,Le=a.posToVal,
tt,be,Ce,Ot,bt,$t=D!=null&&j(D,Y),Qt=$!=null&&K($,ee);$t&&Xe?(Te==0?(tt=ae,be=X):(tt=le,be=Z),Ce=T[D],Ot=N(Le(tt,Y),Ce,R,0),bt=N(Le(tt+be,Y),Ce,R,0),Br(sn(Ot,bt),Ge(bt-Ot))):Br(0,R),Qt&&Je?(Te==1?(tt=
ae,be=X):(tt=le,be=Z),Ce=T[$],Ot=M(Le(tt,ee),Ce,C,0),bt=M(Le(tt+be,ee),Ce,C,0),Ar(sn(Ot,bt),Ge(bt-Ot))):Ar(0,C)}else el()}else{let D=Ge(ua-aa),$=Ge(ha-fa);if(P.ori==1){let ee=D;D=$,$=ee}Xe=lt.x&&D>=lt.
dist,Je=lt.y&&$>=lt.dist;let j=lt.uni;j!=null?Xe&&Je&&(Xe=D>=j,Je=$>=j,!Xe&&!Je&&($>D?Je=!0:Xe=!0)):lt.x&&lt.y&&(Xe||Je)&&(Xe=Je=!0);let K,Y;Xe&&(P.ori==0?(K=zo,Y=Ee):(K=qo,Y=Re),Br(sn(K,Y),Ge(Y-K)),Je||
Ar(0,C)),Je&&(P.ori==1?(K=zo,Y=Ee):(K=qo,Y=Re),Ar(sn(K,Y),Ge(Y-K)),Xe||Br(0,R)),!Xe&&!Je&&(Br(0,0),Ar(0,0))}if(lt._x=Xe,lt._y=Je,a==null){if(y){if(Ta!=null){let[D,$]=Ue.scales;Ue.values[0]=D!=null?fn(
P.ori==0?Ee:Re,D):null,Ue.values[1]=$!=null?fn(P.ori==1?Ee:Re,$):null}Or(wc,o,Ee,Re,ne,W,b)}if(Co){let D=y&&Ue.setSeries,$=cn.prox;Jn==null?bn<=$&&an(On,jo,!0,D):bn>$?an(null,jo,!0,D):On!=Jn&&an(On,jo,
!0,D)}}Ut&&(Q.idx=b,Qi()),d!==!1&&et("setCursor")}let Mn=null;Object.defineProperty(o,"rect",{get(){return Mn==null&&Rr(!1),Mn}});function Rr(a=!1){a?Mn=null:(Mn=w.getBoundingClientRect(),et("syncRect",
Mn))}function ma(a,d,y,b,x,R,C){G._lock||An&&a!=null&&a.movementX==0&&a.movementY==0||(Xi(a,d,y,b,x,R,C,!1,a!=null),a!=null?eo(null,!0,!0):eo(d,!0,!1))}function Xi(a,d,y,b,x,R,C,D,$){if(Mn==null&&Rr(!1),
Qn(a),a!=null)y=a.clientX-Mn.left,b=a.clientY-Mn.top;else{if(y<0||b<0){Ee=-10,Re=-10;return}let[j,K]=Ue.scales,Y=d.cursor.sync,[ee,ue]=Y.values,[ae,le]=Y.scales,[X,Z]=Ue.match,Te=d.axes[0].side%2==1,Le=P.
ori==0?ne:W,tt=P.ori==1?ne:W,be=Te?R:x,Ce=Te?x:R,Ot=Te?b:y,bt=Te?y:b;if(ae!=null?y=X(j,ae)?l(ee,T[j],Le,0):-10:y=Le*(Ot/be),le!=null?b=Z(K,le)?l(ue,T[K],tt,0):-10:b=tt*(bt/Ce),P.ori==1){let $t=y;y=b,b=
$t}}$&&(d==null||d.cursor.event.type==wc)&&((y<=1||y>=ne-1)&&(y=vo(y,ne)),(b<=1||b>=W-1)&&(b=vo(b,W))),D?(aa=y,fa=b,[zo,qo]=G.move(o,y,b)):(Ee=y,Re=b)}let Ji={width:0,height:0,left:0,top:0};function el(){
xs(Ji,!1)}let ga,ya,ba,wa;function _a(a,d,y,b,x,R,C){An=!0,Xe=Je=lt._x=lt._y=!1,Xi(a,d,y,b,x,R,C,!0,!1),a!=null&&(yt(_c,Tc,xa,!1),Or(ch,o,zo,qo,ne,W,null));let{left:D,top:$,width:j,height:K}=Se;ga=D,ya=
$,ba=j,wa=K}function xa(a,d,y,b,x,R,C){An=lt._x=lt._y=!1,Xi(a,d,y,b,x,R,C,!1,!0);let{left:D,top:$,width:j,height:K}=Se,Y=j>0||K>0,ee=ga!=D||ya!=$||ba!=j||wa!=K;if(Y&&ee&&xs(Se),lt.setScale&&Y&&ee){let ue=D,
ae=j,le=$,X=K;if(P.ori==1&&(ue=$,ae=K,le=D,X=j),Xe&&Rn(A,fn(ue,A),fn(ue+ae,A)),Je)for(let Z in T){let Te=T[Z];Z!=A&&Te.from==null&&Te.min!=we&&Rn(Z,fn(le+X,Z),fn(le,Z))}el()}else G.lock&&(G._lock=!G._lock,
eo(d,!0,a!=null));a!=null&&(Mo(_c,Tc),Or(_c,o,Ee,Re,ne,W,null))}function _d(a,d,y,b,x,R,C){if(G._lock)return;Qn(a);let D=An;if(An){let $=!0,j=!0,K=10,Y,ee;P.ori==0?(Y=Xe,ee=Je):(Y=Je,ee=Xe),Y&&ee&&($=
Ee<=K||Ee>=ne-K,j=Re<=K||Re>=W-K),Y&&$&&(Ee=Ee<zo?0:ne),ee&&j&&(Re=Re<qo?0:W),eo(null,!0,!0),An=!1}Ee=-10,Re=-10,re.fill(null),eo(null,!0,!0),D&&(An=D)}function va(a,d,y,b,x,R,C){G._lock||(Qn(a),Ni(),
el(),a!=null&&Or(uh,o,Ee,Re,ne,W,null))}function Ea(){S.forEach(M1),Ii(o.width,o.height,!0)}To(vi,pr,Ea);let Ko={};Ko.mousedown=_a,Ko.mousemove=ma,Ko.mouseup=xa,Ko.dblclick=va,Ko.setSeries=(a,d,y,b)=>{
let x=Ue.match[2];y=x(o,d,y),y!=-1&&an(y,b,!0,!1)},De&&(yt(ch,w,_a),yt(wc,w,ma),yt(ah,w,a=>{Qn(a),Rr(!1)}),yt(fh,w,_d),yt(uh,w,va),Cc.add(o),o.syncRect=Rr);let vs=o.hooks=e.hooks||{};function et(a,d,y){
Wi?Tr.push([a,d,y]):a in vs&&vs[a].forEach(b=>{b.call(null,o,d,y)})}(e.plugins||[]).forEach(a=>{for(let d in a.hooks)vs[d]=(vs[d]||[]).concat(a.hooks[d])});let Sa=(a,d,y)=>y,Ue=qe({key:null,setSeries:!1,
filters:{pub:vh,sub:vh},scales:[A,E[1]?E[1].scale:null],match:[Eh,Eh,Sa],values:[null,null]},G.sync);Ue.match.length==2&&Ue.match.push(Sa),G.sync=Ue;let Ta=Ue.key,tl=wp(Ta);function Or(a,d,y,b,x,R,C){
Ue.filters.pub(a,d,y,b,x,R,C)&&tl.pub(a,d,y,b,x,R,C)}tl.sub(o);function xd(a,d,y,b,x,R,C){Ue.filters.sub(a,d,y,b,x,R,C)&&Ko[a](null,d,y,b,x,R,C)}o.pub=xd;function vd(){tl.unsub(o),Cc.delete(o),Kn.clear(),
Rc(vi,pr,Ea),f.remove(),oe?.remove(),et("destroy")}o.destroy=vd;function nl(){et("init",e,t),ta(t||e.data,!1),k[A]?Gi(A,k[A]):Ni(),ms=Se.show&&(Se.width>0||Se.height>0),Zn=Ut=!0,Ii(e.width,e.height)}return E.
forEach(Jc),S.forEach(ed),n?n instanceof HTMLElement?(n.appendChild(f),nl()):n(o,nl):nl(),o}ft.assign=qe;ft.fmtNum=Fc;ft.rangeNum=Ei;ft.rangeLog=Bi;ft.rangeAsinh=Hc;ft.orient=Ao;ft.pxRatio=he;ft.join=
xy;ft.fmtDate=zc,ft.tzDate=Ly;ft.sync=wp;{ft.addGap=d1,ft.clipGaps=Oi;let e=ft.paths={points:Tp};e.linear=Ap,e.stepped=y1,e.bars=b1,e.spline=_1}var kp=132,k1=60;function L1({lines:e,format:t},n){let o={stroke:"#8b98ab",font:"11px system-ui",grid:{stroke:"#212a38",width:1},ticks:{show:!1}},r=s=>new Date(s*1e3).toISOString().slice(11,19);return{
width:0,height:kp,padding:[8,24,0,0],legend:{show:!1},cursor:{y:!1,drag:{x:!1},sync:{key:"overview"}},scales:{x:{range:(s,i,l)=>[Math.min(i,l-k1),l]},y:{range:(s,i,l)=>[0,Math.max(4,(l??0)*1.1)]}},axes:[
{...o,size:22,space:90,values:(s,i)=>i.map(r)},{...o,size:52,space:26,values:(s,i)=>i.map(t)}],series:[{},...e.map(({colour:s},i)=>({stroke:s,width:1.5,fill:i===0?s+"24":void 0,points:{show:!1,size:3,
fill:s,filter:C1}}))],hooks:{setCursor:[s=>n(s.cursor.idx??null)]}}}function C1(e,t){let n=e.data[t];return Array.from(n.keys()).filter(o=>n[o]!=null&&n[o-1]==null&&n[o+1]==null)}function Ci(e){let{title:t,
seconds:n,lines:o,format:r}=e,s=ro(null),i=ro(null),[l,c]=Pe(null);ct(()=>{let u=i.current=new ft(L1(e,c),[[]],s.current),h=new ResizeObserver(([m])=>u.setSize({width:m.contentRect.width,height:kp}));
return h.observe(s.current),()=>{h.disconnect(),u.destroy()}},[]),ct(()=>{let u=n.map(h=>h.atMillis/1e3);i.current.setData([u,...o.map(({field:h})=>n.map(m=>m[h]))])},[n.at(-1)?.atMillis]);let f=n.at(
l??-1);return p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[t,p("span",{class:"legend",children:o.map(({name:u,colour:h,field:m})=>p("span",{children:[p("i",{class:"swatch",
style:{background:h}})," ",o.length>1&&u," ",(o.length===1||l!==null)&&p("b",{children:f?.[m]==null?"\u2013":r(f[m])})]}))})]}),p("div",{class:"plot",ref:s})]})}function P1(e,t,n){return e.isProvenLiar?[e.isHeard?"proven to have lied":"has lied, and is silent","bad"]:e.isHeard?e.offences>0?[ze(e.offences,"bad message"),"warn"]:e.isVoting?n.halt?["heard, but h\
alted","warn"]:n.isCutOff?["heard, without a quorum","warn"]:t&&n.problem?["not ready","warn"]:e.isSlow?["votes late","warn"]:e.isShunned?["may not lead","warn"]:["healthy","good"]:["does not vote","w\
arn"]:["silent","bad"]}function hs(e){return p("div",{class:"card figure",children:[p("h2",{children:e.name}),p("strong",{class:e.tone,children:e.value}),p("span",{class:"faint",children:e.note})]})}function I1({
live:e}){let{quorum:t,counters:n,leadership:o}=e,r=fr(e),s=r.filter(v=>v.isVoting).length,i=r.filter(v=>v.isVoting&&!v.isSlow).length,l=s<t,c=e.noneToSpare?0:i-t,f=(v,O)=>v.reduce((E,S)=>E+O(S),0),u=e.
seconds.slice(-3),h=u.findLast(v=>v.batchP99Millis!==null),m=Math.round(f(e.seconds.slice(-10),v=>v.leaderChanges)),g=o.leaderless.length,w=e.halt||e.isCutOff,_=e.isCutOff?"no leader can act without a\
 quorum":"none waiting for a leader";return p("div",{class:"figures",children:[p(hs,{name:"Members voting",value:`${s} of ${r.length}`,note:l?`publishing needs ${t}`:`a quorum is ${t}, so ${c||"none"}\
 to spare`,tone:l||w?"bad":i<r.length?"warn":"good"}),p(hs,{name:"Messages a second",value:He(f(u,v=>v.messages)/(u.length||1)),note:`certified in ${ze(o.partitions.length,"partition")}`}),p(hs,{name:"\
Time to certify, p99",value:h?nn(h.batchP99Millis):"\u2013",note:h?`median ${nn(h.batchMedianMillis)}`:w?"nothing is certified":"no traffic"}),p(hs,{name:"Leader changes in 10 s",value:He(m),note:g?`${He(
g)} waiting for a leader`:_,tone:g||e.isCutOff?"bad":m?"warn":""}),p(hs,{name:"Clients of this node",value:He(n["clients.connections"]??0),note:`${vt(n["disk.free-bytes"]??0)} of disk free`,tone:n["di\
sk.refusing"]?"bad":""})]})}function N1({counters:e}){let t=Object.keys(e).find(s=>s.startsWith("release.")),n=e["format.level"]??0,o=e["format.highest-level"]??0,r=n>0&&o>n?`, ready for ${o}`:"";return`${t?.
slice(8)??"?"}, level ${n||"?"}${r}`}function D1({live:e,topics:t}){let n=rh(e),o=e.members.map(()=>0);for(let r of e.leadership.leaders)o[r]++;return p("section",{class:"card",children:[p("h2",{class:"\
with-legend",children:["Members, and who leads each partition",p("span",{class:"legend",children:[p("span",{children:"One square a partition, beside its usual leader, in the colour of its present one"}),
p("span",{children:[p("i",{class:"swatch changed"})," just changed"]}),p("span",{children:[p("i",{class:"swatch leaderless"})," waits for a leader"]}),p("span",{children:[p("i",{class:"swatch asleep"}),
" idle, leader silent"]})]})]}),e.members.map((r,s)=>{if(r.hasLeft)return null;let[i,l]=P1(r,s===e.self,e);return p("div",{class:"member","data-member":r.name,children:[p("div",{title:r.address,children:[
p("i",{class:"swatch",style:{background:qn(s)}})," ",p("b",{children:r.name}),s===e.self&&p("span",{class:"faint",children:" this node"}),p("div",{children:[p("span",{class:`pill ${l}`,children:i})," ",
p("span",{class:"faint",children:["leads ",He(o[s])]})]}),s===e.self&&p("div",{class:"faint",children:N1(e)})]}),p(yi,{cells:n[s],most:Math.max(...n.map(c=>c.length)),live:e,topics:t})]})})]})}function Lp({
live:e,topics:t}){let{seconds:n}=e;return p(Be,{children:[p(I1,{live:e}),p("div",{class:"plots",children:[p(Ci,{title:"Messages certified a second",seconds:n,format:mc,lines:[{name:"messages",colour:"\
#2fc6a4",field:"messages"}]}),p(Ci,{title:"Time to certify",seconds:n,format:nn,lines:[{name:"p99",colour:"#a98bfa",field:"batchP99Millis"},{name:"median",colour:"#4c9aff",field:"batchMedianMillis"},{
name:"own clients' mean",colour:"#f083c2",field:"clientMeanMillis"}]}),p(Ci,{title:"Leader changes a second",seconds:n,format:mc,lines:[{name:"changes",colour:"#e9b949",field:"leaderChanges"}]})]}),p(
D1,{live:e,topics:t})]})}var H1=3e3,U1=["NO_ANSWER","STUCK","GROUP_HALTED","NOT_READY","NEARLY_FULL","NOT_LISTED","READY"],Cp=e=>e.toLowerCase().replace("_"," ");function Pp({live:e}){let{value:t,error:n}=Kt("console/nodes",H1);
if(!t)return n?p("p",{class:"notice warn",children:n}):null;let o=U1.map(i=>t.filter(l=>l.state===i)).filter(i=>i.length>0),r=o.flat().filter(i=>i.state!=="READY"&&i.state!=="NOT_LISTED"),s=t.filter(i=>i.
isHere);return p("section",{class:"card own-nodes",children:[n&&p("p",{class:"notice warn",children:[n," What you see is the last that it said."]}),p("h2",{children:[e.members[e.self].name," has ",ze(
t.length,"node"),":"," ",o.map(i=>`${i.length} ${Cp(i[0].state)}`).join(", ")]}),s.length>1&&p("p",{children:["This node hosts several groups. Open the console of group"," ",s.map(i=>p(Be,{children:[p(
"a",{href:`?group=${i.group}`,children:i.group})," "]}))]}),t.some(i=>i.state==="NOT_LISTED")&&p("p",{class:"faint",children:["To see them all, list their HTTP addresses as ",p("code",{children:"ownNo\
des"})," in this node's ",p("code",{children:"node.json"}),"."]}),r.length>0&&p("table",{children:[p("tr",{children:[p("th",{class:"number",children:"Group"}),p("th",{children:"Address"}),p("th",{children:"\
State"}),p("th",{children:"Problem"})]}),r.map(i=>p("tr",{children:[p("td",{class:"number",children:i.group}),p("td",{children:i.address??"this node"}),p("td",{children:Cp(i.state)}),p("td",{children:ke(
i.problem??"")})]}))]})]})}var F1={OPEN:"warn",APPROVED:"warn",ENACTED:"good",REJECTED:"bad",FAILED:"bad",EXPIRED:""};function $1({proposal:e,live:t}){let{state:n,approvals:o,rejections:r}=e,s=fr(t).map(i=>i.name).filter(i=>![...o,
...r].includes(i));return p("article",{class:"card proposal",children:[p("h2",{class:"with-legend",children:[p("span",{children:["Proposal ",e.number," ",p("span",{class:`pill ${F1[n]}`,children:n.toLowerCase()})]}),
p("span",{class:"faint",children:["by ",e.proposer,", ",mt(e.proposedAtMillis)]})]}),e.reason&&p("blockquote",{children:p("bdi",{children:ke(e.reason)})}),p("table",{children:p("tbody",{children:e.differences.
map(({what:i,before:l,after:c})=>p("tr",{children:[p("td",{children:ke(i)}),p("td",{children:[p("span",{class:"faint",children:[ke(l??"(none)")," \u2192"]})," ",ke(c??"(none)")]})]}))})}),e.objection&&
p("p",{class:"bad",children:["It was not carried out: ",ke(e.objection)]}),p("p",{class:"signers",children:[o.map(i=>p("span",{class:"pill good",children:["\u2713 ",i]})),r.map(i=>p("span",{class:"pil\
l bad",children:["\u2717 ",i]})),n==="OPEN"&&s.map(i=>p("span",{class:"pill",children:i}))]}),n==="OPEN"&&p("p",{class:"faint",children:["It has ",o.length," of the ",t.quorum," approvals that it need\
s, and expires in"," ",nn(Math.max(0,e.expiresAtMillis-t.nowMillis)),". Members vote with"," ",p("code",{children:"tally proposal"}),"."]}),n==="APPROVED"&&p("p",{class:"warn",children:["The roster ha\
s not changed yet, and the old keys still count. It changes with"," ",p("code",{children:["tally roster enact ",e.number]}),", which must come before ",mt(e.expiresAtMillis),"."]})]})}function Ip({live:e,
proposals:t,total:n}){return p("div",{class:"narrow",children:[p("p",{class:"faint",children:["The ",p("a",{href:"#/partition/0",children:"governance log"})," holds ",ze(n,"proposal"),".",n>t.length&&
" These are the open and the newest ones."]}),t.map(o=>p($1,{proposal:o,live:e},o.number))]})}var z1=2e3,q1=20,Zc=["admission","intake","propose","prepare","commit","certify","acknowledge"],Np=[...Zc,"total","deliver","peer-inbox","peer-send","sync"],Yc=e=>e===void 0?"":nn(e/1e3),Dp=e=>e.sort(
(t,n)=>t-n)[e.length>>1],V1={"Usual median":e=>Dp(e.map(t=>t.p50Micros)),"Usual p99":e=>Dp(e.map(t=>t.p99Micros)),Longest:e=>e.length>0?Math.max(...e.map(t=>t.maxMicros)):void 0};function j1({slice:e,
live:t,topics:n}){let o=Math.max(...Object.values(e.stageMicros)),r=(s,i)=>`${t.members[s].name} (${i})`;return p("tr",{children:[p("td",{children:mt(e.atMillis).slice(11,19)}),p("td",{children:p("a",
{href:`#/partition/${e.partition}`,children:ar(n,e.partition)})}),p("td",{children:[r(e.firstLeader,e.firstView),e.view!==e.firstView&&`, then ${r(e.leader,e.view)}`]}),p("td",{class:"number",children:[
Yc(e.totalMicros),!e.isAcknowledged&&" so far"]}),Zc.map(s=>p("td",{class:e.stageMicros[s]===o?"number longest":"number faint","data-stage":s,children:Yc(e.stageMicros[s])}))]})}function Hp({live:e,topics:t}){
let{value:n=[],error:o}=Kt("stages",z1),r=n.flatMap(i=>i.slowest).sort((i,l)=>l.totalMicros-i.totalMicros),s=i=>i.map(l=>p("th",{class:"number",children:l}));return p(Be,{children:[o&&p("p",{class:"no\
tice warn",children:o}),p("section",{class:"card stages",children:[p("h2",{children:"Each stage in the last five minutes"}),p("table",{children:[p("tr",{children:[p("th",{}),s(Np)]}),Object.entries(V1).
map(([i,l])=>p("tr",{children:[p("td",{children:i}),Np.map(c=>p("td",{class:"number",children:Yc(l(n.flatMap(f=>f.stages[c]??[])))}))]}))]})]}),p("section",{class:"card stages slowest",children:[p("h2",
{children:"The slowest slices in the sample"}),r.length===0&&p("p",{class:"faint",children:"No app has published through this node in the last five minutes."}),p("table",{children:[p("tr",{children:[p(
"th",{children:"Ended (UTC)"}),p("th",{children:"Partition"}),p("th",{children:"Leader (view)"}),s(["total",...Zc])]}),r.slice(0,q1).map(i=>p(j1,{slice:i,live:e,topics:t}))]})]})]})}var xr=200,K1=3e3,Up=2**60;function W1({retentionMillis:e,retentionBytes:t,leastMillis:n}){let o=e<Up?[nn(e)]:[],r=t<Up?[vt(t)]:[],s=n>0?`, but at least ${nn(n)}`:"";return[...o,...r].join(" or ")+s||
"for ever"}function Fp({topics:e}){return p("table",{class:"topics",children:[p("thead",{children:p("tr",{children:[p("th",{children:"Topic"}),p("th",{class:"number",children:"Partitions"}),p("th",{children:"\
Groups"}),p("th",{children:"Kept"}),p("th",{children:"Owner"}),p("th",{children:"Publishers"}),p("th",{children:"Readers"})]})}),p("tbody",{children:e.map(t=>p("tr",{children:[p("td",{children:[p("a",
{href:`#/topics/${t.name}`,children:t.name})," ",!t.mayRead&&p("span",{class:"pill",children:"closed to this console"})]}),p("td",{class:"number",children:He(t.partitions)}),p("td",{children:t.groups.
join(", ")}),p("td",{children:W1(t)}),p("td",{children:t.owner}),p("td",{children:t.publishers}),p("td",{children:t.readers})]},t.name))})]})}function $p({topics:e}){let[t,n]=Pe(""),o=e.filter(r=>r.name.
toLowerCase().includes(t.trim().toLowerCase()));return p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[ze(e.length,"topic"),p("input",{type:"search",placeholder:"Find a topic",
onInput:r=>n(r.currentTarget.value)})]}),p(Fp,{topics:o.slice(0,xr)}),o.length===0&&e.length>0&&p("p",{class:"faint",children:"No topic has that in its name."}),o.length>xr&&p("p",{class:"faint",children:[
"And ",He(o.length-xr)," more. Search to find them."]}),e.length===0&&p("p",{class:"faint",children:["To make one: ",p("code",{children:"./tally topic create NAME --partitions 12"})]})]})}function G1({
topic:e,hosted:t}){let n=`console/counts?partition=${dc(e,0)}`,{value:o,error:r}=Kt(n,K1);if(!o)return r?p("p",{class:"notice warn",children:r}):null;let s=t.filter(l=>o[l]),i=t.every(l=>l in o);return p(
"section",{class:"card counts",children:[p("h2",{children:[!i&&"At least ",ze(s.reduce((l,c)=>l+o[c],0),"message")," ","kept, in ",He(s.length)," of ",ze(t.length,"partition")]}),p("div",{class:"legen\
d",children:[s.slice(0,xr).map(l=>p("span",{children:[p("a",{href:`#/partition/${l}`,children:["Partition ",xo(e,l).index]}),":"," ",p("b",{children:He(o[l])})]})),s.length>xr&&p("span",{children:["an\
d ",He(s.length-xr)," more"]})]})]})}function zp({live:e,topics:t,name:n}){let o=t.find(i=>i.name===n);if(!o)return p("p",{class:"notice",children:"This node knows no such topic."});let r=yc(e).filter(
({partition:i})=>xo(o,i)),s=i=>{i.preventDefault();let l=new FormData(i.currentTarget).get("index");location.hash=`#/partition/${dc(o,Number(l))}`};return p(Be,{children:[p("section",{class:"card",children:p(
Fp,{topics:[o]})}),o.mayRead&&p(G1,{topic:o,hosted:r.map(({partition:i})=>i).sort((i,l)=>i-l)}),p("section",{class:"card",children:[p("h2",{class:"with-legend",children:[ze(r.length,"partition")," in \
this group, by leader",p("span",{class:"legend",children:e.members.map((i,l)=>!i.hasLeft&&p("span",{children:[p("i",{class:"swatch",style:{background:qn(l)}})," ",i.name]}))})]}),p(yi,{cells:r,most:r.
length,height:400,live:e,topics:t}),p("form",{onSubmit:s,children:[p("label",{children:["Click one to see its chain, or give its number:"," ",p("input",{name:"index",type:"number",min:0,max:o.partitions-
1,required:!0})]})," ",p("button",{children:"Show"})]})]})]})}var Y1=50,Z1=64<<20;async function Q1(e,t){let n={proofs:[],problems:[]};if(e.length>Y1||e.reduce((o,r)=>o+r.size,0)>Z1)return n.problems.push("Nothing was checked. This page takes 50 files and 64 MiB\
 at once. For more, use tally verify."),n;for(let o of e)try{let r=new Uint8Array(await o.arrayBuffer());if(t)n.roster={roster:rs(new TextDecoder().decode(r)),origin:ke(o.name)};else{if(o.name.endsWith(
".export.keys"))continue;qp(o)?n.problems.push(`${ke(o.name)} was ignored. To use it as the roster, choose it below.`):n.proofs.push({name:o.name,bytes:r})}}catch(r){let s=r instanceof ot?`is not a ro\
ster: ${r.message}`:"cannot be read";n.problems.push(`${ke(o.name)} ${s}.`)}return n}var qp=e=>/\.json$/i.test(e.name);function Vp(e,t){let[n,o]=Pe({proofs:[],problems:[]}),r=ro(e),s=async(i,l=!r.current&&
i.length===1&&qp(i[0]))=>{let c=await Q1(i,l);r.current||=c.roster!==void 0,o(f=>({...c,roster:c.roster??f.roster,proofs:l?f.proofs:c.proofs}))};return ct(()=>{window.ondragover=i=>i.preventDefault(),
window.ondrop=i=>{i.preventDefault(),t?.(),s([...i.dataTransfer?.files??[]])}},[]),[n,s]}function X1({roster:e,origin:t}){let[n,o]=Pe(""),r=n.replace(/[\s…]/g,"").toLowerCase(),s=e.fingerprint.startsWith(
r),i=e.present.members.map(l=>e.holder(l).name);return p("section",{class:"card",children:[p("h2",{children:["The roster of ",p("bdi",{children:ke(e.name)})," ",p("span",{class:"faint",children:["epoc\
h ",e.epoch,", from ",p("bdi",{children:t})]})]}),p("p",{class:"fingerprint",children:e.fingerprint.match(/.{8}/g).map(l=>p("span",{children:l}))}),p("p",{class:"faint",children:i.join(" \xB7 ")}),p("\
label",{children:["Anybody can make up a roster, so compare this fingerprint with one that you trust.",p("input",{type:"text",spellcheck:!1,onInput:l=>o(l.currentTarget.value)})]}),r===e.fingerprint&&
p("p",{class:"good",children:"\u2713 That is this roster's fingerprint."}),r&&r!==e.fingerprint&&s&&p("p",{class:"warn",children:"That is how it begins. Only all 64 digits show that it is the same."}),
r&&!s&&p("p",{class:"bad",children:"\u2717 That is not this roster's fingerprint."})]})}function J1({proofs:e,examinations:t}){let n=t.map(({verdict:c})=>c),o=c=>e.filter((f,u)=>c(n[u])).map(({name:f})=>ke(
f)),r=o(c=>!c.valid),s=o(c=>c.valid&&!c.conclusive),i=n.filter(c=>c.kind==="period"),l=i.flatMap(c=>Jl(c,n));return n.length<2&&i.length===0?null:p("div",{class:`summary notice ${r.length+l.length>0?"\
bad":s.length>0?"warn":"good"}`,children:[p("strong",{children:[n.length-r.length-s.length," of ",ze(n.length,"file")," valid and conclusive."]}),r.length>0&&p("p",{children:["Did not pass: ",p("bdi",
{children:r.join(", ")})]}),s.length>0&&p("p",{children:["Not conclusive: ",p("bdi",{children:s.join(", ")})]}),i.length>0&&l.length+s.length===0&&p("p",{children:"The exports have every message of th\
e period."}),l.map(({partition:c,firstOffset:f,nextOffset:u})=>p("p",{children:["The period lacks offsets ",f," to ",String(BigInt(u)-1n)," of partition ",c,"."]}))]})}function jp(e){let{proofs:t,problems:n}=e.
drops,o=e.drops.roster??e.usual,r=o?.roster,s=ml(()=>r?t.map(l=>cr(l.bytes,r)):[],[t,r]),i=(l,c)=>{e.add([...l.files],c),l.value=""};return p("div",{class:"narrow",children:[p("label",{class:"dropzone",
children:[p("strong",{children:["Drop a receipt, an export or evidence here",o?"":", and the exchange's roster.json by itself"]}),p("span",{class:"faint",children:"or click to choose. It is checked in\
 this browser, and sent nowhere."}),p("input",{type:"file",multiple:!0,onChange:l=>i(l.currentTarget)})]}),n.map(l=>p("p",{class:"notice bad",children:l})),!o&&t.length>0&&p("p",{class:"notice warn",children:"\
Now drop the roster, by itself. Nothing is checked without it."}),r&&p(J1,{proofs:t,examinations:s}),s.map((l,c)=>p(gi,{file:t[c].name,examination:l},t[c])),o&&p(X1,{...o}),p("label",{class:"faint",children:[
"Choose a roster that you trust: ",p("input",{type:"file",onChange:l=>i(l.currentTarget,!0)})]}),e.children]})}var Kp=["overview","nodes","stages","topics","governance","evidence","verify"],eb=5e3;function tb(){let[e,t]=Pe(location.hash);return ct(()=>{window.onhashchange=()=>t(location.hash),t(location.hash)},
[]),e.slice(2).split("/")}function nb(e){let[t,n]=Pe();return ct(()=>{let o,r=()=>_o("roster.json").then(async s=>n({roster:rs(await s.text()),origin:"this node"})).catch(()=>o=window.setTimeout(r,2e3));
return r(),()=>clearTimeout(o)},[e.fingerprint,e.epoch]),t}function ob({live:e,error:t}){let[n,o="",r]=tb(),s=n||"overview",i=Kt("console/governance",eb,e.governanceHeight),{topics:l=[],proposals:c=[],
proposalCount:f=0}=i.value??{},u=nb(e),[h,m]=Vp(!0,()=>location.hash="#/verify"),g={governance:c.filter(_=>_.state==="OPEN"||_.state==="APPROVED").length,evidence:e.cases},w=s==="partition"?"topics":s;
return p(Be,{children:[p("header",{children:[p(nh,{}),p("h1",{children:p("bdi",{children:ke(e.exchange)})}),p("nav",{children:Kp.filter(_=>_!=="nodes"||e.groups>1).map(_=>p("a",{href:`#/${_}`,"aria-cu\
rrent":_===w?"page":void 0,children:[_,!!g[_]&&p("span",{class:`badge ${_}`,children:g[_]})]}))}),p("span",{class:"whose faint",children:["as seen by ",p("b",{children:e.members[e.self].name}),e.groups>
1&&` in group ${e.group}`," \xB7 roster"," ",p("a",{href:"#/verify",title:e.fingerprint,children:p("code",{children:[e.fingerprint.slice(0,16),"\u2026"]})})]})]}),p("main",{class:t&&s!=="verify"?"stal\
e":"",children:[t&&p("p",{class:"notice bad",children:[t," What you see is the last that it said."]}),!t&&p(oh,{live:e}),!t&&i.error&&p("p",{class:"notice warn",children:["Cannot read the governance l\
og. ",i.error]}),!Kp.includes(w)&&p("p",{class:"notice",children:["There is no such page. Go to the ",p("a",{href:"#/overview",children:"overview"}),"."]}),s==="overview"&&p(Lp,{live:e,topics:l}),s===
"nodes"&&p(Pp,{live:e}),s==="stages"&&p(Hp,{live:e,topics:l}),s==="topics"&&i.value&&!o&&p($p,{topics:l}),s==="topics"&&i.value&&o&&p(zp,{live:e,topics:l,name:o}),s==="partition"&&p(Wu,{live:e,topics:l,
partition:Number(o),upTo:r}),s==="governance"&&i.value&&p(Ip,{live:e,proposals:c,total:f}),s==="evidence"&&p(Ju,{cases:e.cases,roster:u?.roster}),s==="verify"&&p(jp,{drops:h,add:m,usual:u,children:p("\
p",{class:"faint",children:["This node served the code that does the checking. To rely on no node, keep the"," ",p("a",{href:"verifier.html",download:!0,children:"verifier as one file"})," ","and the",
" ",p("a",{href:"roster.json",download:!0,children:"roster"}),", and compare both with another member's."]})})]})]})}function rb(){let{live:e,error:t}=th();return e?p(ob,{live:e,error:t}):p("main",{children:t&&
p("p",{class:"notice bad",children:t})})}Ua(p(rb,{}),document.body.appendChild(document.createElement("div")));})();
