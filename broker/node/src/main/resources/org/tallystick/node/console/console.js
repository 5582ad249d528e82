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
"use strict";(()=>{var pe,wc,kh,xn,pi,Gr,vc,Ur,Ec,mi,di,Rh,Xo=Symbol.for("pv"),Kr={},Yr=[],Ah=/^m(i|n|o|s|text|space)$/,gi=Array.isArray,Sc=Yr.slice,jn=Object.assign;function Vn(e){e&&e.parentNode&&e.remove()}function Vr(e,t,n,o,r){var s={type:e,props:t,key:n,ref:o,__k:null,__:null,__b:0,__e:null,__c:null,constructor:Xo,__v:r||++wc,__i:-1,__u:0};return!r&&pe.vnode&&pe.vnode(s),s}function tt(e){return e.children}function jr(e,t){this.props=e,this.context=t,this.__g=0}function wn(e,t){if(t==null)return e.__&&wn(e.__,e.__i+1);for(var n;t<e.__k.length;t++)if((n=e.__k[t])&&n.__e)return n.
__e;return typeof e.type!="function"||e.props.__P?null:wn(e)}function Oh(e){var t,n=e.__v,o=n.__e,r=[],s=[],i=e.__P;i&&((t=jn({constructor:Xo},n)).__v=n.__v+1,pe.vnode&&pe.vnode(t),_i(i,t,n,e.__n,i.namespaceURI,
32&n.__u?[o]:null,r,o||wn(n),32&n.__u,s),t.__v=n.__v,t.__.__k[t.__i]=t,Oc(r,t,s),n.__=n.__e=null,t.__e!=o&&Tc(t))}function Tc(e){if((e=e.__)&&e.__c&&!e.props.__P)return e.__e=null,e.__k.some(function(t){
return t&&(e.__e=t.__e)}),Tc(e)}function yc(e){(8&e.__g||(e.__g|=8,xn.push(e),Gr++))&&pi==pe.debounceRendering||((pi=pe.debounceRendering)||queueMicrotask)(Bc)}function Bc(){try{for(var e,t=1;xn.length;)
xn.length>t&&xn.sort(vc),e=xn.shift(),t=xn.length,8&e.__g&&Oh(e)}finally{(Gr=xn.length)&&(pi||queueMicrotask)(Bc)}}function kc(e,t,n,o,r,s,i,l,a,u,h){var p,_,b,x,v,B,C=o.__k||Yr,E=t.length;for(a=Mh(n,
t,C,a,E),p=0;p<E;p++)(b=n.__k[p])!=null&&(_=~b.__i&&C[b.__i]||Kr,b.__i=p,B=_i(e,b,_,r,s,i,l,a,u,h),x=b.__e,(_.ref!=b.ref||8&_.__u)&&(_.ref&&bi(_.ref,null,b,_),b.ref&&h.push(b.ref,b.__c||x,b)),v=v||x,4&
b.__u?(a=Rc(b,a,e,!_.__v),_.__e&&(_.__e=null)):typeof b.type=="function"&&B!==void 0?a=B:x&&(a=x.nextSibling),b.__u&=-21);return n.__e=v,a}function Mh(e,t,n,o,r){var s,i,l,a,u,h,p,_,b,x=n.length,v=x,B=0,
C=0,E=e.__k=Array(r);for(s=0;s<r;s++)(i=t[s])!=null&&typeof i!="boolean"&&typeof i!="function"?(typeof i!="object"||i.constructor===String?i=E[s]=Vr(null,i):gi(i)?i=E[s]=Vr(tt,{children:i}):i.constructor===
Xo&&i.__b?i=E[s]=Vr(i.type,i.props,i.key,i.ref,i.__v):E[s]=i,a=s+B,i.__=e,i.__b=e.__b+1,l=null,~(u=i.__i=Ch(i,n,a,v))&&(v--,(l=n[u])&&(l.__u|=2)),l&&l.__v?(i.__u|=16,u==a-1?B--:u==a+1?B++:u!=a&&(u>a?B--:
B++,C=1)):(~u||(r>x?B--:r<x&&B++),typeof i.type!="function"&&(i.__u|=4))):E[s]=null;if(C){for(h=[],p=[],s=0;s<r;s++)if((i=E[s])&&16&i.__u){for(B=0,_=h.length;B<_;)h[b=B+_>>1]<i.__i?B=b+1:_=b;h[B]=i.__i,
p[s]=B+1}for(B=h.length;s--;)p[s]&&(p[s]==B?B--:E[s].__u|=4)}if(v)for(s=0;s<x;s++)!(l=n[s])||2&l.__u||(l.__e==o&&(o=wn(l)),yi(l,l));return o}function Rc(e,t,n,o){var r,s,i,l;if(typeof e.type=="functio\
n"){if(e.props.__P)return t;if(r=e.__k)for(s=0;s<r.length;s++)r[s]&&(r[s].__=e,t=Rc(r[s],t,n,!1));return t}for(t&&!t.parentNode&&(t=wn(e))&&!t.parentNode&&(t=null),i=e.__e,l=t;l&&l.nodeType==8;)l=l.nextSibling;
for(i!=l&&(!o&&n.moveBefore&&i.parentNode?n.moveBefore(i,t):n.insertBefore(i,t||null)),t=i;(t=t&&t.nextSibling)&&t.nodeType==8&&!t.data.startsWith("$s"););return t}function Ch(e,t,n,o){var r,s=e.key,i=e.type,l=t[n],a=l&&!(2&l.__u);if(l===null&&s==null||a&&s==l.key&&i==l.type)return n;if(o>(a?1:0)){for(r=n-1;r>=0;r--)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r;
for(r=n+1;r<t.length;r++)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r}return-1}function xc(e,t,n){n==null&&(n=""),t[0]=="-"?e.setProperty(t,n):e[t]=n}function zr(e,t,n,o,r){var s,i;if(t=="sty\
le")if(typeof n=="string")e.style.cssText=n;else{if(typeof o=="string"&&(e.style.cssText=o=""),o)for(t in o)n&&t in n||xc(e.style,t);if(n)for(t in n)o&&n[t]==o[t]||xc(e.style,t,n[t])}else if(t[0]=="o"&&
t[1]=="n")typeof n!="function"&&(n=null),typeof o!="function"&&(o=null),(e.__e||(e.__e={}))[t]=n,n&&o||(i=di[t]||(di[t]=Lh(t)),(e.__a||(e.__a={}))[t]=mi,s=t!=(t=t.replace(Ec,"$1")),(t=t.slice(2))[0]<"\
a"&&(t=t.toLowerCase()),n?e.addEventListener(t,i,s):e.removeEventListener(t,i,s));else{if(r=="http://www.w3.org/2000/svg")t=t.replace(/xlink(H|:h)/,"h").replace(/sName$/,"s");else if(t!="width"&&t!="h\
eight"&&t!="href"&&t!="list"&&t!="form"&&t!="tabIndex"&&t!="download"&&t!="rowSpan"&&t!="colSpan"&&t!="role"&&t!="popover"&&t in e)try{return void(e[t]=n??"")}catch{}if(typeof n=="function")return;n==
null||n===!1&&t[4]!="-"?e.removeAttribute(t):e.setAttribute(t,t=="popover"&&n==1?"":n)}}function Lh(e){return function(t){var n=this.__e;if(n){if(n=n[e],t[Ur]==null)t[Ur]=mi++;else if(t[Ur]<this.__a[e])
return;return n(pe.event?pe.event(t):t)}}}function _i(e,t,n,o,r,s,i,l,a,u){var h,p,_,b,x,v,B,C,E,S,T,P,L,K,I,F,q,A,z=t.type;if(t.constructor!==Xo)return null;128&n.__u&&(a=32&n.__u,h=n.__c.__z)&&(t.__u|=
a,p=s=[],h.nodeType==8?l=Wr(h,s):s.push(h),l=s[0]||l),(h=pe.__b)&&h(t);e:if(typeof z=="function"){_=i.length;try{if(C=t.props,E=(h=z.prototype)&&h.render,S=(h=z.contextType)&&o[h.__c],T=h?S?S.props.value:
h.__:o,(b=n.__c)?(t.__c=b,2&b.__g&&(b.__g|=1)):(E?t.__c=b=new z(C,T):(t.__c=b=new jr(C,T),b.constructor=z,b.render=Dh),S&&S.sub(b),b.state||(b.state={}),b.__n=o,b.__g|=8,b.__h=[],b.__k=[]),E&&(b.__s||
(b.__s=b.state),z.getDerivedStateFromProps&&(b.__s==b.state&&(b.__s=jn({},b.__s)),jn(b.__s,z.getDerivedStateFromProps(C,b.__s)))),x=b.props,v=b.state,b.__v=t,n.__c){if(C!==x&&E&&!z.getDerivedStateFromProps&&
b.componentWillReceiveProps&&b.componentWillReceiveProps(C,T),t.__v==n.__v&&!(8&b.__g)||!(4&b.__g)&&b.shouldComponentUpdate&&b.shouldComponentUpdate(C,b.__s,T)===!1){t.__v!=n.__v&&(b.props=C,b.state=b.
__s,b.__g&=-9),t.__e=n.__e,t.__k=n.__k,t.__k.some(function(D){D&&(D.__=t)}),Yr.push.apply(b.__h,b.__k),b.__k=[],b.__h.length&&i.push(b),l=wn(n);break e}b.componentWillUpdate&&b.componentWillUpdate(C,b.
__s,T),E&&b.componentDidUpdate&&b.__h.push(function(){b.componentDidUpdate(x,v,B)})}else E&&!z.getDerivedStateFromProps&&b.componentWillMount&&b.componentWillMount(),E&&b.componentDidMount&&b.__h.push(
b.componentDidMount);b.context=T,b.props=C,b.__P=e,b.__g&=-5,P=pe.__r,L=E?25:0;do b.__g&=-9,P&&P(t),h=b.render(b.props,b.state=b.__s,b.context);while(8&b.__g&&++L<25);E&&(Yr.push.apply(b.__h,b.__k),b.
__k=[]),b.state=b.__s,b.getChildContext&&(o=jn({},o,b.getChildContext())),E&&n.__c&&b.getSnapshotBeforeUpdate&&(B=b.getSnapshotBeforeUpdate(x,v)),K=h&&h.type===tt&&h.key==null?h.props.children:h,C.__P&&
(h=l,r=(e=C.__P).namespaceURI,a=s=null,n.props&&n.props.__P!=e&&(n.__k.some(function(D){D&&yi(D,D)}),n.__k=null),l=n.__k?wn(n,0):null),l=kc(e,gi(K)?K:[K],t,n,o,r,s,i,l,a,u),C.__P&&(t.__e=null,l=h),t.__u&=
-161,p&&p.some(Vn),b.__h.length&&i.push(b),1&b.__g&&(b.__g&=-4)}catch(D){if(i.length=_,t.__v=null,a||s)if(D&&D.then){if(t.__u|=128|a,s){for(~(q=s.indexOf(l||void 0))||(q=s.length);(A=s[q-1])&&A.nodeType==
8;)q--;for(;q<s.length;q++)if(A=s[q])if(s[q]=null,I){if(A==F)break}else{if(A.nodeType!=8)break;A.data.startsWith("$s")&&(F=Wr(I=A))}}if(!I){for(;l&&l.nodeType==8&&l.nextSibling;)l=l.nextSibling;I=l}(h=
Wr(I=t.__c.__z||(t.__c.__z=I)))?(t.__e=I,l=h):t.__e=l,l=l&&l.nextSibling}else s&&s.some(Vn);else t.__e=n.__e;t.__k||(t.__k=n.__k||[]),D&&D.then||Ac(t),pe.__e(D,t,n)}}else l=t.__e=Ph(n.__e,t,n,o,r,s,i,
a,u,e);return(h=pe.diffed)&&h(t),l}function Wr(e,t){if(e&&e.nodeType==8&&e.data.startsWith("$s"))for(var n=1;e=e.nextSibling;){if(e.nodeType==8){if(e.data.startsWith("$s"))n++;else if(e.data.startsWith(
"/$s")&&!--n)return e}t&&t.push(e)}}function Ac(e){e&&(e.__c&&(e.__c.__g|=4),e.__k&&e.__k.some(Ac))}function Oc(e,t,n){for(var o=0;o<n.length;)bi(n[o++],n[o++],n[o++]);pe.__c&&pe.__c(t,e),e.some(function(r){
try{e=r.__h,r.__h=[],e.some(function(s){s.call(r)})}catch(s){pe.__e(s,r.__v)}})}function Ph(e,t,n,o,r,s,i,l,a,u){var h,p,_,b,x,v,B,C,E=n.props||Kr,S=t.props,T=t.type;if(T=="svg"?r="http://www.w3.org/2\
000/svg":T=="math"?r="http://www.w3.org/1998/Math/MathML":r||(r="http://www.w3.org/1999/xhtml"),s){for(h=0;h<s.length;h++)if((x=s[h])&&(T?x.localName==T:x.nodeType==3)){e=x,s[h]=null;break}}if(!e){if(C=
u.ownerDocument||document,!T)return C.createTextNode(S);e=C.createElementNS(r,T,S.is?S:u),l&&(pe.__m&&pe.__m(t,s),l=!1),s=null}if(T){if(u=T=="template"&&e.content||e,s=T=="textarea"&&S.defaultValue!=null?
null:s&&Sc.call(u.childNodes),!l&&s)for(E={},h=0;h<e.attributes.length;h++)E[(x=e.attributes[h]).name]=x.value;for(h in E)x=E[h],h=="dangerouslySetInnerHTML"?_=x:h=="children"||h in S||h=="value"&&"de\
faultValue"in S||h=="checked"&&"defaultChecked"in S||zr(e,h,null,x,r);for(h in S)x=S[h],h=="children"?b=x:h=="dangerouslySetInnerHTML"?p=x:h=="value"?v=x:h=="checked"?B=x:l&&typeof x!="function"||E[h]===
x||zr(e,h,x,E[h],r);p?(l||_&&(p.__html==_.__html||p.__html==e.innerHTML)||(e.innerHTML=p.__html),t.__k=[]):(_&&(e.textContent=""),(T=="foreignObject"||r=="http://www.w3.org/1998/Math/MathML"&&Ah.test(
T))&&(r="http://www.w3.org/1999/xhtml"),kc(u,gi(b)?b:[b],t,n,o,r,s,i,s?s[0]:n.__k&&wn(n,0),l,a),s&&s.some(Vn)),l&&T!="textarea"||(h="value",T=="progress"&&v==null?e.removeAttribute(h):v==null||v===e[h]&&
(T!="progress"||v)||zr(e,h,v,E[h],r),h="checked",B!=null&&B!=e[h]&&zr(e,h,B,E[h],r))}else E===S||l&&e.data==S||(e.data=S);return e}function bi(e,t,n,o){try{typeof e=="function"?t?t.__x=e(t)||1:o&&(o=o.
__c||o.__e)&&(t=o.__x)&&(o.__x=null,typeof t=="function"?t():e(null)):e.current=t}catch(r){pe.__e(r,n)}}function yi(e,t,n){var o,r,s,i;if(pe.unmount&&pe.unmount(e),!(o=e.ref)||o.current&&o.current!=e.
__e||bi(o,null,t,e),o=e.__c){if(o.componentWillUnmount)try{o.componentWillUnmount()}catch(l){pe.__e(l,t)}o.__P=o.__n=null}if(o=e.__k)for(i=0;i<o.length;i++)o[i]&&yi(o[i],t,typeof e.type!="function"||n&&
!e.props.__P);!n&&(o=e.__c)&&(o=o.__z)&&(r=Wr(o,s=[]))&&(o==e.__e&&s.some(Vn),Vn(r),Vn(o)),n||Vn(e.__e),e.__e=e.__c=e.__=null}function Dh(e,t,n){return this.constructor(e,n)}function Mc(e,t){var n,o,r,
s;pe.__&&pe.__(e,t),t.nodeType==9&&(t=t.documentElement),o=(n=e&&32&e.__u)?null:t.__k,t.__k=Vr(tt,{children:[e]}),r=[],s=[],_i(t,t.__k,o||Kr,Kr,t.namespaceURI,o?null:t.firstChild?Sc.call(t.childNodes):
null,r,o?o.__e:t.firstChild,n,s),Oc(r,t.__k,s),t.__k.props.children=null}pe={__e:function(e,t,n,o){for(var r,s,i;t=t.__;)if((r=t.__c)&&!(1&r.__g)){r.__g|=4;try{if((i=(s=r.constructor)&&s.getDerivedStateFromError)&&r.setState(s.getDerivedStateFromError(e)),r.componentDidCatch&&
(r.componentDidCatch(e,o||{}),i=1),i&&8&r.__g)return void(r.__g|=2)}catch(l){e=l}}throw Gr=0,e}},wc=0,kh=function(e){return e!=null&&e.constructor===Xo},jr.prototype.setState=function(e,t){var n=this.
__s;n&&n!=this.state||(n=this.__s=jn({},this.state)),typeof e=="function"&&(e=e(jn({},n),this.props)),e&&(jn(n,e),this.__v&&(t&&this.__k.push(t),yc(this)))},jr.prototype.forceUpdate=function(e){this.__v&&
(this.__g|=4,e&&this.__h.push(e),yc(this))},jr.prototype.render=tt,xn=[],Gr=0,vc=function(e,t){return e.__v.__b-t.__v.__b},Ur=Symbol(),Ec=/(PointerCapture)$|Capture$/i,mi=0,di={},Rh=0;var er,He,xi,Cc,wi=Object.is,Zr=0,qc=[],vi=[],Me=pe,Lc=Me.__b,Pc=Me.__r,Dc=Me.diffed,Hc=Me.__c,Nc=Me.unmount,Ic=Me.__;function Si(e,t){Me.__h&&Me.__h(He,e,Zr||t),Zr=0;var n=He.__H||(He.__H={__:[],__h:[]});
return e>=n.__.length&&n.__.push({}),n.__[e]}function Ce(e){return Zr=1,Hh(Uc,e)}function Hh(e,t,n){var o=Si(er++,2);if(o.t=e,!o.__c&&(o.__=[n?n(t):Uc(void 0,t),function(s){var i=(o.__N||o.__)[0],l=o.
t(i,s);wi(i,l)||(o.__N=[l,o.__[1]],o.__c.setState({}))}],o.__c=He,!He.__f)){He.__f=!0;var r=He.shouldComponentUpdate;He.shouldComponentUpdate=function(s,i,l){var a=this.__H;if(!a)return!0;var u=!1,h=this.
props!=s;if(a.__.some(function(_){_.__N&&(u=!0,wi(_.__[0],_.__N[0])||(h=!0))}),r){var p=r.call(this,s,i,l);return u?p||h:p}return!u||h}}return o.__}function Ze(e,t){var n=Si(er++,3);!Me.__s&&zc(n.__H,
t)&&(n.__P=!0,n.__=e,n.u=t,He.__H.__h.push(n))}function tr(e){return Zr=5,Ti(function(){return{current:e}},[])}function Ti(e,t){var n=Si(er++,7);return zc(n.__H,t)&&(n.__=e(),n.__H=t),n.__}function Nh(){var e;do{for(;e=vi.shift();)try{Jo(e)}catch(n){Me.__e(n,{__:(e=e.__P)&&e.__v})}for(;e=qc.shift();){var t=e.__H;if(e.__P&&t)try{t.__h.some(Jo),t.__h.some(Ei),t.__h=[]}catch(n){t.__h=[],Me.
__e(n,e.__v)}}}while(vi.length)}Me.__b=function(e){He=null,Lc&&Lc(e)},Me.__=function(e,t){e&&t.__k&&t.__k.__m&&(e.__m=t.__k.__m),Ic&&Ic(e,t)},Me.__r=function(e){Pc&&Pc(e),er=0;var t=(He=e.__c).__H;t&&
(xi==He?He.__h=[]:(t.__h.some(Jo),t.__h.some(Ei),er=0),t.__h=[],t.__.some(function(n){n.__N&&(n.__=n.__N),n.u=n.__N=void 0})),xi=He},Me.diffed=function(e){Dc&&Dc(e);var t=e.__c;t&&t.__H&&(t.__H.__h.length&&
$c(qc.push(t)),t.__H.__.some(function(n){n.u&&(n.__H=n.u)})),xi=He=null},Me.__c=function(e,t){t.some(function(n){try{n.__h.some(Jo),n.__h=n.__h.filter(function(o){return!o.__||Ei(o)})}catch(o){n.__h=[
function(){throw o}]}}),Hc&&Hc(e,t)},Me.unmount=function(e){Nc&&Nc(e);var t,n,o=e.__c;o&&o.__H&&(o.__H.__.some(function(r){try{if(r.__P&&r.__c){if(n===void 0){for(n=e.__;n&&(!n.__c||!n.__c.__P);)n=n.__;
n=n&&n.__c}r.__P=n,$c(vi.push(r))}else Jo(r)}catch(s){t=s}}),o.__H=void 0,t&&Me.__e(t,o.__v))};var Fc=typeof requestAnimationFrame=="function";function Ih(e){var t,n=function(){clearTimeout(o),Fc&&cancelAnimationFrame(
t),setTimeout(e)},o=setTimeout(n,35);Fc&&(t=requestAnimationFrame(n))}function $c(e){e!=1&&Cc==Me.requestAnimationFrame||((Cc=Me.requestAnimationFrame)||Ih)(Nh)}function Jo(e){var t=He,n=e.__c;typeof n==
"function"&&(e.__c=void 0,n()),He=t}function Ei(e){var t=He;e.__c=e.__(),He=t}function zc(e,t){return!e||e.length!=t.length||t.some(function(n,o){return!wi(n,e[o])})}function Uc(e,t){return typeof t==
"function"?t(e):t}var Qr=BigInt(4294967295),Vc=BigInt(32);function Fh(e,t=!1){return t?{h:Number(e&Qr),l:Number(e>>Vc&Qr)}:{h:Number(e>>Vc&Qr)|0,l:Number(e&Qr)|0}}function jc(e,t=!1){let n=e.length,o=new Uint32Array(n),
r=new Uint32Array(n);for(let s=0;s<n;s++){let{h:i,l}=Fh(e[s],t);[o[s],r[s]]=[i,l]}return[o,r]}var $h=e=>e/2**32|0,qh=e=>e>>>0;function Wc(e,t,n,o){let r=$h(n),s=qh(n);e.setUint32(t,o?s:r,o),e.setUint32(t+4,o?r:s,o)}var Bi=(e,t,n)=>e>>>n,ki=(e,t,n)=>e<<32-n|t>>>n,Wn=(e,t,n)=>e>>>n|t<<32-n,Gn=(e,t,n)=>e<<
32-n|t>>>n,nr=(e,t,n)=>e<<64-n|t>>>n-32,or=(e,t,n)=>e>>>n-32|t<<64-n;function Zt(e,t,n,o){let r=(t>>>0)+(o>>>0);return{h:e+n+(r/2**32|0)|0,l:r|0}}var Gc=(e,t,n)=>(e>>>0)+(t>>>0)+(n>>>0),Kc=(e,t,n,o)=>t+n+o+(e/2**32|0)|0,Yc=(e,t,n,o)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0),Zc=(e,t,n,o,r)=>t+
n+o+r+(e/2**32|0)|0,Qc=(e,t,n,o,r)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0)+(r>>>0),Xc=(e,t,n,o,r,s)=>t+n+o+r+s+(e/2**32|0)|0;function Xr(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var Ri=e=>e?`"${e}" `:"";function rr(e,t=""){if(typeof e!=
"number")throw new TypeError(Ri(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(e)||e<0)throw new RangeError(Ri(t)+"expected integer >= 0, got "+e);return e}function Qt(e,t,n=""){if(Xr(e)&&(t===void 0||e.length===t))return e;t!==void 0&&rr(t,"length");let o=Xr(e),r=t!==void 0?` of length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=Ri(n)+"expect\
ed Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}var Uh=(e,t)=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError((t==="object"?"":`"${t}" `)+"expected object, got type="+typeof e)},Jc=(e,t)=>{Uh(e,t);let n=Object.getPrototypeOf(
e);if(n!==Object.prototype&&n!==null)throw new TypeError(`"${t}" expected plain object`);if(Object.hasOwn(e,"__proto__"))throw new TypeError(`"${t}.__proto__" is not allowed`)};function Ai(e,t=!0){if(e.
destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function ta(e,t){Qt(e,void 0,"output");let n=t.outputLen;if(!(e.length>=n))throw new RangeError(
'"output" expected length >= '+n)}function Bo(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function Jr(e){return new DataView(e.buffer,e.byteOffset,e.byteLength)}function Dt(e,t){return e<<32-t|e>>>t}var na=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Vh=Array.from({length:256},(e,t)=>t.toString(16).padStart(2,"0"));function ko(e){if(Qt(e),na)return e.toHex();
let t="";for(let n=0;n<e.length;n++)t+=Vh[e[n]];return t}function ea(e){return e>=48&&e<=57?e-48:e>=65&&e<=70?e-55:e>=97&&e<=102?e-87:void 0}function Ro(e){if(typeof e!="string")throw new TypeError("h\
ex string expected, got "+typeof e);if(na)try{return Uint8Array.fromHex(e)}catch(r){throw r instanceof SyntaxError?new RangeError(r.message):r}let t=e.length,n=t/2;if(t%2)throw new RangeError("hex str\
ing expected, got unpadded hex of length "+t);let o=new Uint8Array(n);for(let r=0,s=0;r<n;r++,s+=2){let i=ea(e.charCodeAt(s)),l=ea(e.charCodeAt(s+1));if(i===void 0||l===void 0){let a=e[s]+e[s+1];throw new RangeError(
'hex string expected, got non-hex character "'+a+'" at index '+s)}o[r]=i*16+l}return o}function oa(e){if(typeof e!="string")throw new TypeError("string expected");let t=new TextEncoder().encode(e);try{return new Uint8Array(t)}finally{Bo(t)}}function sr(...e){let t=0;for(let o=0;o<e.length;o++){let r=e[o];Qt(r),t+=r.length}let n=new Uint8Array(t);for(let o=0,r=0;o<e.length;o++){let s=e[o];n.set(s,r),r+=s.length}return n}function jh(e,t,n="opts"){return Jc(e,"defaults"),t!==void 0&&Jc(t,n),Object.assign(Object.create(null),e,t)}function Oi(e,t={}){if(typeof e!="function")throw new TypeError('"hashCons" expected functi\
on, got type='+typeof e);t=jh({},t,"info");let n=(r,s)=>e(s).update(r).digest(),o=e(void 0);return n.outputLen=o.outputLen,n.blockLen=o.blockLen,n.canXOF=o.canXOF,n.create=r=>e(r),Object.assign(n,t),Object.
freeze(n)}function ra(e=32){rr(e,"bytesLength");let t=typeof globalThis=="object"?globalThis.crypto:null;if(typeof t?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be define\
d");if(e>65536)throw new RangeError(`"bytesLength" expected <= 65536, got ${e}`);return t.getRandomValues(new Uint8Array(e))}var Mi=e=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,e])});function sa(e,t,n){return e&t^~e&n}function ia(e,t,n){return e&t^e&n^t&n}var ir=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(t,n,o,r){
this.blockLen=t,this.outputLen=n,this.padOffset=o,this.isLE=r,this.buffer=new Uint8Array(t),this.view=Jr(this.buffer)}update(t){Ai(this),Qt(t);let{view:n,buffer:o,blockLen:r}=this,s=t.length,i=!1;for(let l=0;l<
s;){let a=Math.min(r-this.pos,s-l);if(a===r){let u=Jr(t);for(;r<=s-l;l+=r)this.process(u,l);i=!0;continue}o.set(l===0&&a===s?t:t.subarray(l,l+a),this.pos),this.pos+=a,l+=a,this.pos===r&&(this.process(
n,0),this.pos=0,i=!0)}return this.length+=t.length,i&&this.roundClean(),this}digestInto(t){Ai(this),ta(t,this),this.finished=!0;let{buffer:n,view:o,blockLen:r,isLE:s}=this,{pos:i}=this;n[i++]=128,n.fill(
0,i),this.padOffset>r-i&&(this.process(o,0),n.fill(0)),Wc(o,r-8,this.length*8,s),this.process(o,0),this.roundClean();let l=t===n?o:Jr(t),a=this.outputLen,u=a/4,h=this.get();if(a%4||u>h.length)throw new Error(
"invalid outputLen");for(let p=0;p<u;p++)l.setUint32(4*p,h[p],s)}digest(){let{buffer:t,outputLen:n}=this;this.digestInto(t);let o=t.slice(0,n);return this.destroy(),o}_cloneIntoMeta(t){let{buffer:n,length:o,
finished:r,destroyed:s,pos:i}=this;return t.destroyed=s,t.finished=r,t.length=o,t.pos=i,i&&t.buffer.set(n),t}clone(){return this._cloneInto()}},la=Uint32Array.from([1779033703,3144134277,1013904242,2773480762,
1359893119,2600822924,528734635,1541459225]);var ca=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Wh=Uint32Array.from([1116352408,1899447441,3049323471,3921009573,961987163,1508970993,2453635748,2870763221,3624381080,310598401,607225278,1426881987,1925078388,2162078206,2614888103,3248222580,3835390401,
4022224774,264347078,604807628,770255983,1249150122,1555081692,1996064986,2554220882,2821834349,2952996808,3210313671,3336571891,3584528711,113926993,338241895,666307205,773529912,1294757372,1396182291,
1695183700,1986661051,2177026350,2456956037,2730485921,2820302411,3259730800,3345764771,3516065817,3600352804,4094571909,275423344,430227734,506948616,659060556,883997877,958139571,1322822218,1537002063,
1747873779,1955562222,2024104815,2227730452,2361852424,2428436474,2756734187,3204031479,3329325298]),vn=new Uint32Array(64),Ci=class extends ir{A=0;B=0;C=0;D=0;E=0;F=0;G=0;H=0;constructor(t,n){super(64,
t,8,!1),this.A=n[0]|0,this.B=n[1]|0,this.C=n[2]|0,this.D=n[3]|0,this.E=n[4]|0,this.F=n[5]|0,this.G=n[6]|0,this.H=n[7]|0}get(){let{A:t,B:n,C:o,D:r,E:s,F:i,G:l,H:a}=this;return[t,n,o,r,s,i,l,a]}set(t,n,o,r,s,i,l,a){
this.A=t|0,this.B=n|0,this.C=o|0,this.D=r|0,this.E=s|0,this.F=i|0,this.G=l|0,this.H=a|0}_cloneInto(t){return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let p=0;p<
16;p++,n+=4)vn[p]=t.getUint32(n,!1);for(let p=16;p<64;p++){let _=vn[p-15],b=vn[p-2],x=Dt(_,7)^Dt(_,18)^_>>>3,v=Dt(b,17)^Dt(b,19)^b>>>10;vn[p]=v+vn[p-7]+x+vn[p-16]|0}let{A:o,B:r,C:s,D:i,E:l,F:a,G:u,H:h}=this;
for(let p=0;p<64;p++){let _=Dt(l,6)^Dt(l,11)^Dt(l,25),b=h+_+sa(l,a,u)+Wh[p]+vn[p]|0,v=(Dt(o,2)^Dt(o,13)^Dt(o,22))+ia(o,r,s)|0;h=u,u=a,a=l,l=i+b|0,i=s,s=r,r=o,o=b+v|0}o=o+this.A|0,r=r+this.B|0,s=s+this.
C|0,i=i+this.D|0,l=l+this.E|0,a=a+this.F|0,u=u+this.G|0,h=h+this.H|0,this.set(o,r,s,i,l,a,u,h)}roundClean(){Bo(vn)}destroy(){this.destroyed=!0,this.set(0,0,0,0,0,0,0,0),Bo(this.buffer)}},Li=class extends Ci{constructor(){
super(32,la)}};var aa=jc(["0x428a2f98d728ae22","0x7137449123ef65cd","0xb5c0fbcfec4d3b2f","0xe9b5dba58189dbbc","0x3956c25bf348b538","0x59f111f1b605d019","0x923f82a4af194f9b","0xab1c5ed5da6d8118","0xd807aa98a3030242",
"0x12835b0145706fbe","0x243185be4ee4b28c","0x550c7dc3d5ffb4e2","0x72be5d74f27b896f","0x80deb1fe3b1696b1","0x9bdc06a725c71235","0xc19bf174cf692694","0xe49b69c19ef14ad2","0xefbe4786384f25e3","0x0fc19dc6\
8b8cd5b5","0x240ca1cc77ac9c65","0x2de92c6f592b0275","0x4a7484aa6ea6e483","0x5cb0a9dcbd41fbd4","0x76f988da831153b5","0x983e5152ee66dfab","0xa831c66d2db43210","0xb00327c898fb213f","0xbf597fc7beef0ee4","\
0xc6e00bf33da88fc2","0xd5a79147930aa725","0x06ca6351e003826f","0x142929670a0e6e70","0x27b70a8546d22ffc","0x2e1b21385c26c926","0x4d2c6dfc5ac42aed","0x53380d139d95b3df","0x650a73548baf63de","0x766a0abb3\
c77b2a8","0x81c2c92e47edaee6","0x92722c851482353b","0xa2bfe8a14cf10364","0xa81a664bbc423001","0xc24b8b70d0f89791","0xc76c51a30654be30","0xd192e819d6ef5218","0xd69906245565a910","0xf40e35855771202a","0\
x106aa07032bbd1b8","0x19a4c116b8d2d0c8","0x1e376c085141ab53","0x2748774cdf8eeb99","0x34b0bcb5e19b48a8","0x391c0cb3c5c95a63","0x4ed8aa4ae3418acb","0x5b9cca4f7763e373","0x682e6ff3d6b2b8a3","0x748f82ee5d\
efb2fc","0x78a5636f43172f60","0x84c87814a1f0ab72","0x8cc702081a6439ec","0x90befffa23631e28","0xa4506cebde82bde9","0xbef9a3f7b2c67915","0xc67178f2e372532b","0xca273eceea26619c","0xd186b8c721c0c207","0x\
eada7dd6cde0eb1e","0xf57d4f7fee6ed178","0x06f067aa72176fba","0x0a637dc5a2c898a6","0x113f9804bef90dae","0x1b710b35131c471b","0x28db77f523047d84","0x32caab7b40c72493","0x3c9ebe0a15c9bebc","0x431d67c49c1\
00d4c","0x4cc5d4becb3e42b6","0x597f299cfc657e2a","0x5fcb6fab3ad6faec","0x6c44198c4a475817"].map(e=>BigInt(e))),Gh=aa[0],Kh=aa[1],En=new Uint32Array(80),Sn=new Uint32Array(80),Pi=class extends ir{Ah=0;Al=0;Bh=0;Bl=0;Ch=0;Cl=0;Dh=0;Dl=0;Eh=0;El=0;Fh=0;Fl=0;Gh=0;Gl=0;Hh=0;Hl=0;constructor(t,n){
super(128,t,16,!1),this.Ah=n[0]|0,this.Al=n[1]|0,this.Bh=n[2]|0,this.Bl=n[3]|0,this.Ch=n[4]|0,this.Cl=n[5]|0,this.Dh=n[6]|0,this.Dl=n[7]|0,this.Eh=n[8]|0,this.El=n[9]|0,this.Fh=n[10]|0,this.Fl=n[11]|0,
this.Gh=n[12]|0,this.Gl=n[13]|0,this.Hh=n[14]|0,this.Hl=n[15]|0}get(){let{Ah:t,Al:n,Bh:o,Bl:r,Ch:s,Cl:i,Dh:l,Dl:a,Eh:u,El:h,Fh:p,Fl:_,Gh:b,Gl:x,Hh:v,Hl:B}=this;return[t,n,o,r,s,i,l,a,u,h,p,_,b,x,v,B]}set(t,n,o,r,s,i,l,a,u,h,p,_,b,x,v,B){
this.Ah=t|0,this.Al=n|0,this.Bh=o|0,this.Bl=r|0,this.Ch=s|0,this.Cl=i|0,this.Dh=l|0,this.Dl=a|0,this.Eh=u|0,this.El=h|0,this.Fh=p|0,this.Fl=_|0,this.Gh=b|0,this.Gl=x|0,this.Hh=v|0,this.Hl=B|0}_cloneInto(t){
return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let S=0;S<16;S++,n+=4)En[S]=t.getUint32(n),Sn[S]=t.getUint32(n+=4);for(let S=16;S<80;S++){let T=En[S-15]|0,P=Sn[S-
15]|0,L=Wn(T,P,1)^Wn(T,P,8)^Bi(T,P,7),K=Gn(T,P,1)^Gn(T,P,8)^ki(T,P,7),I=En[S-2]|0,F=Sn[S-2]|0,q=Wn(I,F,19)^nr(I,F,61)^Bi(I,F,6),A=Gn(I,F,19)^or(I,F,61)^ki(I,F,6),z=Yc(K,A,Sn[S-7],Sn[S-16]),D=Zc(z,L,q,
En[S-7],En[S-16]);En[S]=D|0,Sn[S]=z|0}let{Ah:o,Al:r,Bh:s,Bl:i,Ch:l,Cl:a,Dh:u,Dl:h,Eh:p,El:_,Fh:b,Fl:x,Gh:v,Gl:B,Hh:C,Hl:E}=this;for(let S=0;S<80;S++){let T=Wn(p,_,14)^Wn(p,_,18)^nr(p,_,41),P=Gn(p,_,14)^
Gn(p,_,18)^or(p,_,41),L=p&b^~p&v,K=_&x^~_&B,I=Qc(E,P,K,Kh[S],Sn[S]),F=Xc(I,C,T,L,Gh[S],En[S]),q=I|0,A=Wn(o,r,28)^nr(o,r,34)^nr(o,r,39),z=Gn(o,r,28)^or(o,r,34)^or(o,r,39),D=o&s^o&l^s&l,O=r&i^r&a^i&a;C=
v|0,E=B|0,v=b|0,B=x|0,b=p|0,x=_|0,{h:p,l:_}=Zt(u|0,h|0,F|0,q|0),u=l|0,h=a|0,l=s|0,a=i|0,s=o|0,i=r|0;let H=Gc(q,z,O);o=Kc(H,F,A,D),r=H|0}({h:o,l:r}=Zt(this.Ah|0,this.Al|0,o|0,r|0)),{h:s,l:i}=Zt(this.Bh|
0,this.Bl|0,s|0,i|0),{h:l,l:a}=Zt(this.Ch|0,this.Cl|0,l|0,a|0),{h:u,l:h}=Zt(this.Dh|0,this.Dl|0,u|0,h|0),{h:p,l:_}=Zt(this.Eh|0,this.El|0,p|0,_|0),{h:b,l:x}=Zt(this.Fh|0,this.Fl|0,b|0,x|0),{h:v,l:B}=Zt(
this.Gh|0,this.Gl|0,v|0,B|0),{h:C,l:E}=Zt(this.Hh|0,this.Hl|0,C|0,E|0),this.set(o,r,s,i,l,a,u,h,p,_,b,x,v,B,C,E)}roundClean(){Bo(En,Sn)}destroy(){this.destroyed=!0,Bo(this.buffer),this.set(0,0,0,0,0,0,
0,0,0,0,0,0,0,0,0,0)}},Di=class extends Pi{constructor(){super(64,ca)}};var fa=Oi(()=>new Li,Mi(1));var lr=Oi(()=>new Di,Mi(3));function ts(e,t,n=()=>{}){if(!Array.isArray(e))throw new TypeError(`"${t}" expected array, got type=${typeof e}`);for(let o=0;o<e.length;o++)n(e[o],`${t}[${o}]`);return e}var ft=(e,t,n)=>Qt(e,t,n),Hi=rr;function Tn(e,t="object"){if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(t==="object"?"expected valid options object":`"${t}" expected object, got type=${typeof e}`);return e}function Kn(e,t){
if(typeof e!="function")throw new TypeError(`"${t}" is invalid: expected function, got ${typeof e}`);return e}var ha=ko,Ni=(...e)=>sr(...e),pa=e=>Ro(e),cr=Xr,Ii=e=>ra(e),es=BigInt(0),ua=BigInt(1),Yh=e=>e?
`"${e}" `:"";function ln(e,t=""){if(typeof e!="boolean")throw new TypeError(Yh(t)+"expected boolean, got type="+typeof e);return e}function Zh(e){if(typeof e=="bigint"){if(!Bn(e))throw new RangeError(
"positive bigint expected, got "+e)}else Hi(e);return e}function Ao(e,t=""){if(typeof e!="number"){let n=t&&`"${t}" `;throw new TypeError(n+"expected number, got type="+typeof e)}if(!Number.isSafeInteger(
e)){let n=t&&`"${t}" `;throw new RangeError(n+"expected safe integer, got "+e)}}function da(e){if(typeof e!="string")throw new TypeError("hex string expected, got "+typeof e);return e===""?es:BigInt("0x"+e)}function ns(e){return da(ko(e))}function cn(e){return da(ko(ar(Qt(e)).reverse()))}
function Fi(e,t){if(rr(t),t===0)throw new Error("zero output length is invalid");e=Zh(e);let n=t*2,o=e.toString(16);if(o.length>n)throw new RangeError("number is too large");return Ro(o.padStart(n,"0"))}
function ma(e,t){return Fi(e,t).reverse()}function ar(e){return Uint8Array.from(ft(e))}function Bn(e){return typeof e=="bigint"&&es<=e}function $i(e,t,n){return Bn(e)&&Bn(t)&&Bn(n)&&t<=e&&e<n}function qi(e,t,n,o){if(!$i(t,n,o))throw new RangeError("expected valid "+e+": "+n+" <= n < "+o+
", got "+t)}function zi(e){if(e<es)throw new Error("expected non-negative bigint, got "+e);return e===es?0:e.toString(2).length}var ga=e=>(Ao(e,"n"),(ua<<BigInt(e))-ua);function kn(e,t={},n={},o="object"){Tn(e,o),Tn(t,"fields"),Tn(n,"optFields");function r(i,l,a){let u=o==="object"?`param "${String(i)}"`:`"${o}.${String(i)}"`,h=e[i];if(!Object.hasOwn(e,i)&&(a?h!==void 0:
l!=="function"))throw new TypeError(`${u} is invalid: expected own property`);if(a&&h===void 0)return;let p=typeof h;if(p!==l||h===null)throw new TypeError(`${u} is invalid: expected ${l}, got ${p}`)}
let s=(i,l)=>Object.entries(i).forEach(([a,u])=>r(a,u,l));s(t,!1),s(n,!0)}var We=BigInt(0),Be=BigInt(1),Yn=BigInt(2),ya=BigInt(3),Ui=BigInt(4),xa=BigInt(5),Qh=BigInt(7),wa=BigInt(8),Xh=BigInt(9),Jh=BigInt(15),va=BigInt(16),ep=BigInt("0x10000000000000000");function Le(e,t){if(t<=
We)throw new Error("mod: expected positive modulus, got "+t);let n=e%t;return n>=We?n:t+n}function tp(e,t,n){if(n<=Be)throw new Error("pow: expected modulus > 1, got "+n);if(typeof t!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof t);if(t<We)throw new Error("invalid exponent, negatives unsupported");if(t===We)return Be;if(t===Be)return e;let o=e%n;if(o<We&&(o+=n),t<ep){let l=Be;for(;t>
We;)t&Be&&(l=l*o%n),o=o*o%n,t>>=Be;return l}let r=[];for(;t>We;)r.push(Number(t&Jh)),t>>=Ui;let s=new Array(16);s[0]=Be,s[1]=o;for(let l=2;l<16;l++)s[l]=s[l-1]*o%n;let i=s[r[r.length-1]];for(let l=r.length-
2;l>=0;l--){i=i*i%n,i=i*i%n,i=i*i%n,i=i*i%n;let a=r[l];a!==0&&(i=i*s[a]%n)}return i}function Ht(e,t,n){if(n<=Be)throw new Error("pow2: expected modulus > 1, got "+n);if(t<We)throw new Error("pow2: exp\
ected non-negative exponent, got "+t);let o=e;for(;t-- >We;)o*=o,o%=n;return o}function _a(e,t){if(e===We)throw new Error("invert: expected non-zero number");if(t<=Be)throw new Error("invert: expected\
 modulus > 1, got "+t);let n=Le(e,t),o=t,r=We,s=Be;for(;n!==We;){let l=o/n,a=o-n*l,u=r-s*l;o=n,n=a,r=s,s=u}if(o!==Be)throw new Error("invert: does not exist");return Le(r,t)}function Vi(e,t,n){let o=e;if(!o.eql(o.sqr(t),n))throw new Error("Cannot find square root")}function ji(e,t){if((e&Be)===We)throw new Error(t+": expected odd modulus, got "+e)}function Ea(e,t){let n=e,
o=(n.ORDER+Be)/Ui,r=n.pow(t,o);return Vi(n,r,t),r}function np(e,t){let n=e,o=(n.ORDER-xa)/wa,r=n.mul(t,Yn),s=n.pow(r,o),i=n.mul(t,s),l=n.mul(n.mul(i,Yn),s),a=n.mul(i,n.sub(l,n.ONE));return Vi(n,a,t),a}
function op(e){let t=ss(e),n=Sa(e),o=n(t,t.neg(t.ONE)),r=n(t,o),s=n(t,t.neg(o)),i=(e+Qh)/va;return((l,a)=>{let u=l,h=u.pow(a,i),p=u.mul(h,o),_=u.mul(h,r),b=u.mul(h,s),x=u.eql(u.sqr(p),a),v=u.eql(u.sqr(
_),a);h=u.cmov(h,p,x),p=u.cmov(b,_,v);let B=u.eql(u.sqr(p),a),C=u.cmov(h,p,B);return Vi(u,C,a),C})}function Sa(e){if(e<ya)throw new Error("sqrt is not defined for small field");ji(e,"tonelliShanks");let t=e-
Be,n=0;for(;t%Yn===We;)t/=Yn,n++;let o=Yn,r=ss(e);for(;fr(r,o)===1;)if(o++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(n===1)return Ea;let s=r.pow(o,t),i=(t+Be)/Yn;return function(a,u){
let h=a;if(h.is0(u))return u;if(fr(h,u)!==1)throw new Error("Cannot find square root");let p=n,_=h.mul(h.ONE,s),b=h.pow(u,t),x=h.pow(u,i);for(;!h.eql(b,h.ONE);){if(h.is0(b))throw new Error("Cannot fin\
d square root: probably non-prime P");let v=1,B=h.sqr(b);for(;!h.eql(B,h.ONE);)if(v++,B=h.sqr(B),v===p)throw new Error("Cannot find square root");let C=Be<<BigInt(p-v-1),E=h.pow(_,C);p=v,_=h.sqr(E),b=
h.mul(b,_),x=h.mul(x,E)}return x}}function rp(e){return ji(e,"Fp.sqrt"),e%Ui===ya?Ea:e%wa===xa?np:e%va===Xh?op(e):Sa(e)}var Ta=(e,t)=>(Le(e,t)&Be)===Be,sp=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Oo(e){if(Tn(e,"field"),typeof e.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof e.
ORDER);Ao(e.BYTES,"BYTES"),Ao(e.BITS,"BITS");for(let t of sp)Kn(e[t],"field."+t);if(e.BYTES<1||e.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(e.ORDER<=Be)throw new Error("invali\
d field: expected ORDER > 1, got "+e.ORDER);return e}function rs(e,t,n=!1){Oo(e),ts(t,"nums"),ln(n,"passZero");let o=e,r=new Array(t.length).fill(n?o.ZERO:void 0),s=t.reduce((l,a,u)=>o.is0(a)?l:(r[u]=l,o.mul(l,a)),o.ONE),i=o.inv(s);return t.reduceRight(
(l,a,u)=>o.is0(a)?l:(r[u]=o.mul(l,r[u]),o.mul(l,a)),i),r}function fr(e,t){Oo(e);let n=e;ji(n.ORDER,"FpLegendre");let o=(n.ORDER-Be)/Yn,r=n.pow(t,o),s=n.eql(r,n.ONE),i=n.eql(r,n.ZERO),l=n.eql(r,n.neg(n.ONE));if(!s&&!i&&!l)throw new Error("invalid Legendre sy\
mbol result");return s?1:i?0:-1}function ip(e,t){if(t!==void 0&&Hi(t),e<=We)throw new Error("invalid n length: expected positive n, got "+e);if(t!==void 0&&t<1)throw new Error("invalid n length: expected positive bit length, got "+t);
let n=zi(e);if(t!==void 0&&t<n)throw new Error(`invalid n length: expected nBitLength (${t}) >= bitLen(n) (${n})`);let o=t!==void 0?t:n,r=Math.ceil(o/8);return{nBitLength:o,nByteLength:r}}var ba=new WeakMap,
os=class{ORDER;BITS;BYTES;isLE;ZERO=We;ONE=Be;_lengths;_mod;constructor(t,n={}){if(t<=Be)throw new Error("invalid field: expected ORDER > 1, got "+t);let o;this.isLE=!1,n!=null&&typeof n=="object"&&(typeof n.
BITS=="number"&&(o=n.BITS),typeof n.sqrt=="function"&&Object.defineProperty(this,"sqrt",{value:n.sqrt,enumerable:!0}),typeof n.isLE=="boolean"&&(this.isLE=n.isLE),n.allowedLengths&&(this._lengths=Object.
freeze(n.allowedLengths.slice())),typeof n.modFromBytes=="boolean"&&(this._mod=n.modFromBytes));let{nBitLength:r,nByteLength:s}=ip(t,o);if(s>2048)throw new Error("invalid field: expected ORDER of <= 2\
048 bytes");this.ORDER=t,this.BITS=r,this.BYTES=s,Object.freeze(this)}create(t){return Le(t,this.ORDER)}isValid(t){if(typeof t!="bigint")throw new TypeError("invalid field element: expected bigint, go\
t "+typeof t);return We<=t&&t<this.ORDER}is0(t){return t===We}isValidNot0(t){return!this.is0(t)&&this.isValid(t)}isOdd(t){return(t&Be)===Be}neg(t){return Le(-t,this.ORDER)}eql(t,n){return t===n}sqr(t){
return Le(t*t,this.ORDER)}add(t,n){return Le(t+n,this.ORDER)}sub(t,n){return Le(t-n,this.ORDER)}mul(t,n){return Le(t*n,this.ORDER)}pow(t,n){return tp(t,n,this.ORDER)}div(t,n){return Le(t*_a(n,this.ORDER),
this.ORDER)}sqrN(t){return t*t}addN(t,n){return t+n}subN(t,n){return t-n}mulN(t,n){return t*n}inv(t){return _a(t,this.ORDER)}sqrt(t){let n=ba.get(this);return n||ba.set(this,n=rp(this.ORDER)),n(this,t)}toBytes(t){
return this.isLE?ma(t,this.BYTES):Fi(t,this.BYTES)}fromBytes(t,n=!1){ft(t);let{_lengths:o,BYTES:r,isLE:s,ORDER:i,_mod:l}=this;if(o){if(t.length<1||!o.includes(t.length)||t.length>r)throw new Error("Fi\
eld.fromBytes: expected "+o+" bytes, got "+t.length);let u=new Uint8Array(r);u.set(t,s?0:u.length-t.length),t=u}if(t.length!==r)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+t.length);
let a=s?cn(t):ns(t);if(l&&(a=Le(a,i)),!n&&!this.isValid(a))throw new Error("invalid field element: outside of range 0..ORDER");return a}invertBatch(t){return rs(this,t,!0)}cmov(t,n,o){return ln(o,"con\
dition"),o?n:t}};function ss(e,t={}){return Object.freeze(os.prototype),new os(e,t)}var Ki=BigInt(0),ur=BigInt(1),lp=BigInt(4),Wi=16,Ba=128,cp=5,ka=2**31;function hr(e){let t=e;if(typeof t!="function")throw new TypeError('"Point" expected constructor, got type='+typeof e);Kn(t.fromAffine,
"Point.fromAffine"),Kn(t.fromBytes,"Point.fromBytes"),Kn(t.fromHex,"Point.fromHex"),Tn(t.BASE,"Point.BASE"),Tn(t.ZERO,"Point.ZERO"),Oo(t.Fp),Oo(t.Fn)}function Aa(e,t){hr(e),Oa(t,e);let n=rs(e.Fp,t.map(
o=>o.Z));return t.map((o,r)=>e.fromAffine(o.toAffine(n[r])))}function ap(e,t,n=1){if(!Number.isSafeInteger(e)||e<n||e>t)throw new Error("invalid window size, expected ["+n+".."+t+"], got W="+e)}function fp(e,t){
let n=e*(4*t+128);if(n>ka)throw new Error("invalid window size: table would need ~"+Math.ceil(n/2**20)+" MiB, max "+ka/2**20+" MiB")}function up(e,t){if(e!==void 0){Kn(e,"randomBytes");try{let n=e(t);
if(!cr(n)||n.length!==t)return}catch{return}return e}}function Oa(e,t){ts(e,"points"),e.forEach((n,o)=>{if(!(n instanceof t))throw new Error("invalid point at index "+o)})}function hp(e,t,n){if(!Array.
isArray(e))throw new Error("array of scalars expected");e.forEach((o,r)=>{if(!(n===void 0?t.isValid(o):Bn(o)&&o<n))throw new Error("invalid scalar at index "+r)})}var Ma=new WeakMap;function Gi(e){return Ma.
get(e)||1}function pp(e,t){let n=e.double(),o=[e];for(let r=1;r<t;r++)o.push(o[r-1].add(n));return o}function dp(e,t){let n=2**t,o=n/2,r=BigInt(n-1),s=[];for(;e>Ki;){let i=0;e&ur&&(i=Number(e&r),i>=o&&
(i-=n),e-=BigInt(i)),s.push(i),e>>=ur}return s}function mp(e,t,n){let o=2**t,r=o/2,s=BigInt(o-1),i=BigInt(t),l=[];for(let a=0;a<n;a++){let u=Number(e&s);e>>=i,u>r&&(u-=o,e+=ur),l.push(u)}if(e!==Ki)throw new Error(
"invalid wnaf");return l}function gp(e,t,n){let o=0;for(let s of n)o=Math.max(o,s.length);let r=e;for(let s=o-1;s>=0;s--){s!==o-1&&(r=r.double());for(let i=0;i<n.length;i++){let l=n[i][s];if(l){let a=t[i][Math.
abs(l)-1>>1];r=r.add(l<0?a.negate():a)}}}return r}var is=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(t,n){hr(t),this.randomBytes=up(n,Wi),this.Point=
t,this.BASE=t.BASE,this.ZERO=t.ZERO,this.bits=t.Fn.BITS}buildWnafTable(t,n,o){let r=Math.ceil(o/n)+1,s=2**(n-1),i=[],l=t;for(let a=0;a<r;a++){let u=l;for(let h=0;h<s;h++)i.push(u),u=u.add(l);l=i[i.length-
1].double()}return{W:n,bits:o,windows:r,comp:i}}wnafCachedCT(t,n){let{W:o,windows:r,comp:s}=t,i=2**(o-1),l=mp(n,o,r),a=this.ZERO,u=this.BASE;for(let h=0;h<r;h++){let p=l[h],_=h*i,b=Math.abs(p)-1,x=s[_];
for(let B=1;B<i;B++)x=B===b?s[_+B]:x;let v=x.negate();p===0?u=u.add(s[_]):a=a.add(p<0?v:x)}return{p:a,f:u}}getWnafPrecomputes(t,n,o,r){let s=this.wnafPrecomputes.get(n),i=s?.find(l=>l.W===t&&l.bits===
o);return i||(i=this.buildWnafTable(n,t,o),typeof r=="function"&&(i={...i,comp:r(i.comp)}),s||(s=[],this.wnafPrecomputes.set(n,s)),s.push(i)),i}assertPoint(t){if(!(t instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof t)}validateMulInput(t,n){if(this.assertPoint(t),!$i(n,ur,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(t,n,o,r){let s=Gi(t);return s===
1?this.fixedWindowCT(t,n,o):this.wnafCachedCT(this.getWnafPrecomputes(s,t,o,r),n)}mulCT(t,n,o){return this.validateMulInput(t,n),this.runCT(t,n,this.bits,o)}mulCTBlinded(t,n,o){if(this.validateMulInput(
t,n),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let r=this.Point.Fn.BITS+Ba,s=this.randomBytes(Wi);if(!cr(s)||s.length!==Wi)throw new Error("randomBytes r\
eturned invalid byte array");s[0]=s[0]&63|128;let i=n+ns(s)*this.Point.Fn.ORDER;return this.runCT(t,i,r,o)}fixedWindowCT(t,n,o){let r=cp,s=1<<r,i=ga(r),l=new Array(s);l[0]=this.ZERO;for(let h=1;h<s;h++)
l[h]=l[h-1].add(t);let a=Math.ceil(o/r),u=this.ZERO;for(let h=a-1;h>=0;h--){if(h!==a-1)for(let b=0;b<r;b++)u=u.double();let p=Number(n>>BigInt(h*r)&i),_=l[0];for(let b=1;b<s;b++)_=b===p?l[b]:_;u=u.add(
_)}return{p:u,f:u}}shouldBlind(t,n){return this.randomBytes===void 0?!1:n===ur?!0:t!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(t,n,o,r){return this.shouldBlind(t,o)?this.mulCTBlinded(t,n,r):this.mulCT(t,n,r)}mulUnsafe(t,n,o){if(this.assertPoint(t),!Bn(n))throw new Error("invalid scalar");
let r=Gi(t);if(r===1||n>=this.Point.Fn.ORDER)return _p(this.Point,[t],[n],!0);let s=this.getWnafPrecomputes(r,t,this.bits,o);return this.wnafCachedCT(s,n).p}setWindowSize(t,n){this.assertPoint(t),ap(n,
this.bits);let o=Math.ceil((this.bits+Ba)/n)+1;fp(o*2**(n-1),this.Point.Fp.BYTES),Ma.set(t,n),this.wnafPrecomputes.delete(t)}hasWindowSize(t){return Gi(t)!==1}};function _p(e,t,n,o=!1){if(hr(e),Oa(t,e),
ln(o,"allowOversized"),hp(n,e.Fn,o?e.Fn.ORDER**lp:void 0),t.length!==n.length)throw new Error("arrays of points and scalars must have equal length");let r=t.map(i=>pp(i,4)),s=n.map(i=>dp(i,4));return gp(
e.ZERO,r,s)}function Ra(e,t,n){if(t){if(t.ORDER!==e)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Oo(t),t}else return ss(e,{isLE:n})}function Ca(e,t,n={},o){if(e!=="weierstrass"&&e!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(o===void 0&&(o=e==="edwards"),!t||typeof t!="object")throw new Error(`expected valid ${e} CURVE object`);kn(n);for(let a of[
"p","n","h"]){let u=t[a];if(!(Bn(u)&&u!==Ki))throw new Error(`CURVE.${a} must be positive bigint`)}let r=Ra(t.p,n.Fp,o),s=Ra(t.n,n.Fn,o),l=["Gx","Gy","a",e==="weierstrass"?"b":"d"];for(let a of l)if(!r.
isValid(t[a]))throw new Error(`CURVE.${a} must be valid field element of CURVE.Fp`);return t=Object.freeze(Object.assign({},t)),{CURVE:t,Fp:r,Fn:s}}function La(e,t){return function(o){let r=e(o);return{
secretKey:r,publicKey:t(r)}}}var ls=BigInt(0),cs=BigInt(1),as=BigInt(2),bp=BigInt(4),Pa=BigInt(8);function yp(e,t,n,o){let r=e.sqr(n),s=e.sqr(o),i=e.add(e.mul(t.a,r),s),l=e.add(e.ONE,e.mul(t.d,e.mul(r,s)));return e.eql(i,l)}function Da(e,t={}){
kn(t,{},{},"extraOpts");let n=t,o=Ca("edwards",e,n,n.FpFnLE),{Fp:r,Fn:s}=o,i=o.CURVE,{h:l}=i;if(fr(r,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
if(fr(r,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");kn(n,{},{uvRatio:"function",randomBytes:"function"});let a=n.randomBytes===void 0?Ii:n.randomBytes,
u=as<<BigInt(r.BYTES*8)-cs;function h(E){if(!r.isOdd)throw new Error("Field does not have .isOdd()");return r.isOdd(E)}let p=n.uvRatio===void 0?(E,S)=>{try{return{isValid:!0,value:r.sqrt(r.div(E,S))}}catch{
return{isValid:!1,value:ls}}}:n.uvRatio;if(!yp(r,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let _=r.eql(i.a,r.neg(r.ONE))?E=>r.neg(E):r.eql(i.a,r.ONE)?E=>E:E=>r.mul(i.a,E);function b(E,S,T=!1){
let P=T?cs:ls;return qi("coordinate "+E,S,P,u),S}function x(E){if(!(E instanceof v))throw new Error("EdwardsPoint expected")}class v{static BASE=new v(i.Gx,i.Gy,r.ONE,r.mul(i.Gx,i.Gy));static ZERO=new v(
r.ZERO,r.ONE,r.ONE,r.ZERO);static Fp=r;static Fn=s;X;Y;Z;T;constructor(S,T,P,L){this.X=b("x",S),this.Y=b("y",T),this.Z=b("z",P,!0),this.T=b("t",L),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof v)throw new Error("extended point not allowed");let{x:T,y:P}=S||{};return b("x",T),b("y",P),new v(T,P,r.ONE,r.mul(T,P))}static fromBytes(S,T=!1){let P=r.BYTES,{a:L,d:K}=i;S=ar(ft(S,P,"\
point")),ln(T,"zip215");let I=ar(S),F=S[P-1];I[P-1]=F&-129;let q=cn(I),A=T?u:r.ORDER;qi("point.y",q,ls,A);let z=r.sqr(q),D=r.sub(z,r.ONE),O=r.sub(r.mulN(K,z),L),{isValid:H,value:j}=p(D,O);if(!H)throw new Error(
"bad point: invalid y coordinate");let $=h(j),ie=(F&128)!==0;if(!T&&r.is0(j)&&ie)throw new Error("bad point: x=0 and x_0=1");return ie!==$&&(j=r.neg(j)),v.fromAffine({x:j,y:q})}static fromHex(S,T=!1){
return v.fromBytes(pa(S),T)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,T=!0){return C.setWindowSize(this,S),T||this.multiply(as),this}assertValidity(){let S=this,
{a:T,d:P}=i;if(S.is0())throw new Error("bad point: ZERO");let{X:L,Y:K,Z:I,T:F}=S,q=r.sqr(L),A=r.sqr(K),z=r.sqr(I),D=r.sqr(z),O=r.mul(q,T),H=r.mul(r.add(O,A),z),j=r.add(D,r.mul(P,r.mul(q,A)));if(!r.eql(
H,j))throw new Error("bad point: equation left != right (1)");let $=r.mul(L,K),ie=r.mul(I,F);if(!r.eql($,ie))throw new Error("bad point: equation left != right (2)")}equals(S){x(S);let{X:T,Y:P,Z:L}=this,
{X:K,Y:I,Z:F}=S,q=r.mul(T,F),A=r.mul(K,L),z=r.mul(P,F),D=r.mul(I,L);return r.eql(q,A)&&r.eql(z,D)}is0(){return this.equals(v.ZERO)}negate(){return new v(r.neg(this.X),this.Y,this.Z,r.neg(this.T))}double(){
let{X:S,Y:T,Z:P}=this,L=r.sqr(S),K=r.sqr(T),I=r.mul(r.sqr(P),as),F=_(L),q=r.addN(S,T),A=r.sub(r.subN(r.sqr(q),L),K),z=r.addN(F,K),D=r.subN(z,I),O=r.subN(F,K),H=r.mul(A,D),j=r.mul(z,O),$=r.mul(A,O),ie=r.
mul(D,z);return new v(H,j,ie,$)}add(S){x(S);let{d:T}=i,{X:P,Y:L,Z:K,T:I}=this,{X:F,Y:q,Z:A,T:z}=S,D=r.mul(P,F),O=r.mul(L,q),H=r.mul(r.mulN(I,T),z),j=r.mul(K,A),$=r.sub(r.subN(r.mulN(r.addN(P,L),r.addN(
F,q)),D),O),ie=r.subN(j,H),ne=r.addN(j,H),ee=r.sub(O,_(D)),re=r.mul($,ie),X=r.mul(ne,ee),Y=r.mul($,ee),ge=r.mul(ie,ne);return new v(re,X,ge,Y)}subtract(S){return x(S),this.add(S.negate())}multiply(S){
if(!s.isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:T,f:P}=C.mulSecret(this,S,l,B);return B([T,P])[0]}multiplyUnsafe(S){if(!s.isValid(S))throw new RangeError(
"invalid scalar: expected 0 <= sc < curve.n");return S===ls?v.ZERO:this.is0()||S===cs?this:C.mulUnsafe(this,S,B)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return C.mulUnsafe(this,
i.n).is0()}toAffine(S){let T=this,P=S;if(P!=null&&typeof P!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof P);let{X:L,Y:K,Z:I}=T,F=T.is0();P==null&&(P=F?r.create(Pa):r.inv(
I));let q=r.mul(L,P),A=r.mul(K,P),z=r.mul(I,P);if(F)return{x:r.ZERO,y:r.ONE};if(!r.eql(z,r.ONE))throw new Error("invZ was invalid");return{x:q,y:A}}clearCofactor(){return l===cs?this:l===as?this.double():
l===bp?this.double().double():l===Pa?this.double().double().double():this.multiplyUnsafe(l)}toBytes(){let{x:S,y:T}=this.toAffine(),P=r.toBytes(T);return P[P.length-1]|=h(S)?128:0,P}toHex(){return ha(this.
toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let B=E=>Aa(v,E),C=new is(v,a);return C.bits>=6&&v.BASE.precompute(6),Object.freeze(v.prototype),Object.freeze(v),v}function Ha(e,t,n={}){if(hr(e),typeof t!="function")throw new Error('"hash" function param is required');let o=t,r=n;kn(r,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let{prehash:s}=r,{BASE:i,Fp:l,Fn:a}=e,u=o.outputLen,h=2*l.BYTES;if(u!==void 0&&(Ao(u,"hash.outp\
utLen"),u!==h))throw new Error(`hash.outputLen must be ${h}, got ${u}`);let p=r.randomBytes===void 0?Ii:r.randomBytes,_=r.toMontgomery,b=r.toMontgomerySecret,x=r.adjustScalarBytes===void 0?O=>O:r.adjustScalarBytes,
v=r.domain===void 0?(O,H,j)=>{if(ln(j,"phflag"),H.length||j)throw new Error("Contexts/pre-hash are not supported");return O}:r.domain;function B(O){return a.create(cn(O))}function C(O){let H=F.secretKey;
ft(O,F.secretKey,"secretKey");let j=ft(o(O),2*H,"hashedSecretKey"),$=x(j.slice(0,H)),ie=j.slice(H,2*H),ne=B($);return{head:$,prefix:ie,scalar:ne}}function E(O){let{head:H,prefix:j,scalar:$}=C(O),ie=i.
multiply($),ne=ie.toBytes();return{head:H,prefix:j,scalar:$,point:ie,pointBytes:ne}}function S(O){return E(O).pointBytes}function T(O=Uint8Array.of(),...H){let j=Ni(...H);return B(o(v(j,ft(O,void 0,"c\
ontext"),!!s)))}function P(O,H,j={}){kn(j,{},{},"options"),O=ar(ft(O,void 0,"message")),s&&(O=s(O));let{prefix:$,scalar:ie,pointBytes:ne}=E(H),ee=T(j.context,$,O),re=i.multiply(ee).toBytes(),X=T(j.context,
re,ne,O),Y=a.create(ee+X*ie);if(!a.isValid(Y))throw new Error("sign failed: invalid s");let ge=Ni(re,a.toBytes(Y));return ft(ge,F.signature,"result")}let L={zip215:r.zip215};function K(O,H,j,$=L){kn($);
let{context:ie}=$,ne=$.zip215===void 0?!!L.zip215:$.zip215,ee=F.signature;O=ft(O,ee,"signature"),H=ft(H,void 0,"message"),j=ft(j,F.publicKey,"publicKey"),ne!==void 0&&ln(ne,"zip215"),s&&(H=s(H));let re=ee/
2,X=O.subarray(0,re),Y=cn(O.subarray(re,ee)),ge,Fe,_e;try{ge=e.fromBytes(j,ne),Fe=e.fromBytes(X,ne),_e=i.multiplyUnsafe(Y)}catch{return!1}if(!ne&&ge.isSmallOrder())return!1;let le=T(ie,X,j,H);return Fe.
add(ge.multiplyUnsafe(le)).subtract(_e).clearCofactor().is0()}let I=l.BYTES,F={secretKey:I,publicKey:I,signature:2*I,seed:I};function q(O){return O=O===void 0?p(F.seed):O,ft(O,F.seed,"seed")}function A(O){
return cr(O)&&O.length===F.secretKey}function z(O,H){try{return!!e.fromBytes(O,H===void 0?L.zip215:H)}catch{return!1}}let D={getExtendedPublicKey:E,randomSecretKey:q,isValidSecretKey:A,isValidPublicKey:z,
toMontgomery(O){if(_===void 0)throw new Error("Montgomery conversion is not supported for this curve");return _(e.fromBytes(O))},toMontgomerySecret(O){if(b===void 0)throw new Error("Montgomery convers\
ion is not supported for this curve");return b(O)}};return Object.freeze(F),Object.freeze(D),Object.freeze({keygen:La(q,S),getPublicKey:S,sign:P,verify:K,utils:D,Point:e,lengths:F})}var Yi=BigInt(1),Na=BigInt(2);var xp=BigInt(5),wp=BigInt(8),Zi=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),vp={p:Zi,n:BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:wp,
a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6d\
c5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Ep(e){let t=BigInt(10),n=BigInt(20),o=BigInt(40),r=BigInt(80),s=Zi,l=e*e%
s*e%s,a=Ht(l,Na,s)*l%s,u=Ht(a,Yi,s)*e%s,h=Ht(u,xp,s)*u%s,p=Ht(h,t,s)*h%s,_=Ht(p,n,s)*p%s,b=Ht(_,o,s)*_%s,x=Ht(b,r,s)*b%s,v=Ht(x,r,s)*b%s,B=Ht(v,t,s)*h%s;return{pow_p_5_8:Ht(B,Na,s)*e%s,b2:l}}function $a(e){
return e[0]&=248,e[31]&=127,e[31]|=64,e}var Ia=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Sp(e,t){let n=Zi,o=Le(t*t*t,n),r=Le(o*o*t,n),s=Ep(e*r).pow_p_5_8,
i=Le(e*o*s,n),l=Le(t*i*i,n),a=i,u=Le(i*Ia,n),h=l===e,p=l===Le(-e,n),_=l===Le(-e*Ia,n);return h&&(i=a),(p||_)&&(i=u),Ta(i,n)&&(i=Le(-i,n)),{isValid:h||p,value:i}}var Qi=Da(vp,{uvRatio:Sp}),Fa=Qi.Fp;function Tp(e){
let{y:t}=e;return Fa.toBytes(Fa.div(Yi+t,Yi-t))}function Bp(e){let t=Qi.Fp.BYTES;return Qt(e,t),$a(lr(e.subarray(0,t))).subarray(0,t)}function kp(e){return Ha(Qi,lr,Object.assign({adjustScalarBytes:$a,toMontgomery:Tp,toMontgomerySecret:Bp,zip215:!0},e))}var qa=kp({});var Nt=class extends Error{};function R(e,t){if(!e)throw new Nt(t)}var ut=ko,Xt=sr;function de(e,t){return e.length===t.length&&e.every((n,o)=>n===t[o])}function fs(e){return/^[A-Za-z0-9._-]{1,249}$/.
test(e)&&e!=="."&&e!==".."}var an=e=>Uint8Array.of(e),fn=e=>Uint8Array.of(e>>>8,e),Jt=e=>Uint8Array.of(e>>>24,e>>>16,e>>>8,e);function pr(e){let t=oa(e);return Xt(fn(t.length),t)}var Rp=new TextDecoder(
"utf-8",{fatal:!0,ignoreBOM:!0}),Ge=class e{constructor(t){this.input=t;this.view=new DataView(t.buffer,t.byteOffset,t.length)}input;position=0;view;static whole(t,n){let o=new e(t),r=n(o);return R(o.
isAtEnd(),"there are bytes left over"),r}isAtEnd(){return this.position===this.input.length}since(t){return this.input.subarray(t,this.position)}skip(t){return R(t<=this.input.length-this.position,"it\
 ends too soon"),this.position+=t,this.position-t}take(t){return this.since(this.skip(t))}u8(){return this.view.getUint8(this.skip(1))}u16(){return this.view.getUint16(this.skip(2))}u32(){let t=this.view.
getUint32(this.skip(4));return R(t<2**31,"a u32 is out of range"),t}u64(){let t=this.view.getBigUint64(this.skip(8));return R(t<1n<<62n,"a u64 is out of range"),t}bool(){let t=this.u8();return R(t<=1,
"a bool is neither 0 nor 1"),t===1}hash(){return this.take(32)}key(){return this.take(32)}sig(){return this.take(64)}bytes(){return this.take(this.u32())}text(){let t=this.take(this.u16());try{return Rp.
decode(t)}catch{throw new Nt("a text is not UTF-8")}}name(){let t=this.text();return R(fs(t),"a name has characters or a length that names may not have"),t}times(t,n){let o=[];for(;o.length<t;)o.push(
n(this));return o}list(t,n,o){let r=this.u32();return R(t<=r&&r<=n,`a list has ${r} items, and may have ${t} to ${n}`),this.times(r,o)}option(t){return this.bool()?t(this):void 0}};var Xi=qa.Point,za=Xi.Fn.ORDER,Ap=256,Op=16384,Mp=16,Mo=new Map;function Cp(e){try{let t=Xi.fromBytes(e,!1);return!t.is0()&&t.isTorsionFree()?t:void 0}catch{return}}function Lp(e){let t=ut(e),n=Mo.get(
t)??{point:Cp(e),uses:0};return Mo.delete(t),Mo.set(t,n),Mo.size>Ap&&Mo.delete(Mo.keys().next().value),++n.uses===Mp&&n.point?.precompute(6),n.point}var us=new Set;function en(e,t,n){if(e.length!==32||
n.length!==64)return!1;let o=lr(Xt(n.subarray(0,32),e,t)),r=ut(Xt(o,n.subarray(32)));return us.has(r)?!0:Pp(e,cn(o)%za,n)?(us.size===Op&&us.clear(),us.add(r),!0):!1}function Pp(e,t,n){let o=n.subarray(
0,32),r=cn(n.subarray(32)),s=Lp(e);if(!s||r>=za)return!1;let i=Xi.BASE.multiplyUnsafe(r).subtract(s.multiplyUnsafe(t));return!i.is0()&&de(i.toBytes(),o)}function un(e,t,...n){return Xt(pr("tallystick/\
1/ed25519/"+e),t,...n)}var ht={leaf:0,node:1,header:2,slice:3,chainStart:4,roster:5,checkpoint:8,motion:10};function pt(e,...t){let n=fa.create().update(an(e));for(let o of t)n.update(o);return n.digest()}var It=(...e)=>pt(
ht.leaf,...e);function Ji(e){let t=e;for(;t.length>1;){let n=[];for(let o=0;o<t.length;o+=2){let r=t[o+1];n.push(r?pt(ht.node,t[o],r):t[o])}t=n}return t[0]}function Ua(e,t,n){R(t<n,"a path's index is \
outside its tree");let o=[];for(let r=t,s=n-1n;s>0n;r>>=1n,s>>=1n){let i=(r&1n)===1n;(i||r<s)&&o.push({sibling:e.hash(),isOnLeft:i})}return o}function Rn(e){let t=e.u16(),n=e.u16();return{index:t,size:n,
steps:Ua(e,BigInt(t),BigInt(n))}}function hs(e){let t=e.u64(),n=e.u64();return{index:t,size:n,steps:Ua(e,t,n)}}function Ft(e,t){return e.steps.reduce((n,{sibling:o,isOnLeft:r})=>r?pt(ht.node,o,n):pt(ht.
node,n,o),t)}var el=1114112,Dp=4096,Hp=4096,Np=1e3,Ip=2097152;function ja(e){let t=e.position,n=e.u8(),o=e.name(),r=e.key();e.key();let s=e.since(t),i=e.u64(),l=e.u64(),a=e.u32();return e.u64(),{member:n,app:o,signingKey:r,
encodedApp:s,instance:i,expiresAtMillis:l,partition:a,firstSequence:e.u64()}}function Wa(e){let t=e.position;return{path:Rn(e),signature:e.sig(),credential:e.sig(),encoded:e.since(t)}}function Ga(e){let t=e.
position;return{...ja(e),count:e.u16(),recordsRoot:e.hash(),encodedHeader:e.since(t),authorship:Wa(e)}}function Fp(e){let t=e.position,n=ja(e),o=e.since(t),r=Wa(e),s=e.bytes();R(s.length<=el+4,"a slic\
e is too large");let i=[],l=new Ge(s);do R(i.length<Dp,"a slice has too many records"),i.push(l.bytes());while(!l.isAtEnd());let a=Ji(i.map(h=>It(h))),u=Xt(o,fn(i.length),a);return{...n,count:i.length,
recordsRoot:a,encodedHeader:u,authorship:r,records:i}}function tl(e,t){return It(Jt(t),pt(ht.slice,e.encodedHeader,e.authorship.encoded))}function ps(e,t){let{path:n,signature:o}=e.authorship,r=un("re\
quest",t,fn(n.size),Ft(n,It(e.encodedHeader)));return en(e.signingKey,r,o)}function dr(e){let t=e.position;return{group:e.u16(),epoch:e.u32(),partition:e.u32(),height:e.u64(),firstOffset:e.u64(),recordCount:e.
u32(),sliceCount:e.u16(),timeMillis:e.u64(),governanceHeight:e.u64(),slicesRoot:e.hash(),parent:e.hash(),hash:pt(ht.header,e.since(t))}}var nl=e=>e.firstOffset+BigInt(e.recordCount);function Co(e){e.slice(
1).forEach((t,n)=>{let o=e[n];R(de(t.parent,o.hash)&&t.partition===o.partition&&t.height===o.height+1n&&t.firstOffset===nl(o)&&t.timeMillis>=o.timeMillis&&t.governanceHeight>=o.governanceHeight,`the b\
atch at height ${t.height} does not follow the one before it`)})}function Va(e){e.u32();let t=e.u64();e.times(3,()=>e.u64()),e.hash(),e.u64();let n=e.hash();return e.u32(),e.hash(),{height:t,historyRoot:n}}
function mr(e){let t=e.position,n=Va(e);Va(e);for(let i of[1000n,1024n]){let l=e.u64();R(i<=l&&l<=1n<<60n,"a checkpoint's retention is out of range")}let o=e.u32(),r=e.hash();R(e.u32()<=Np,"a checkpoi\
nt's recovery is out of range"),e.u64(),e.u64();let s=e.bytes();return R(s.length<=32768&&s.at(-1)!==0,"a checkpoint's set of rows is too long, or ends in a zero"),{...n,placements:o,placementsRoot:r,
hash:pt(ht.checkpoint,e.since(t))}}function ds(e){let t=e.position,n=dr(e);R(n.sliceCount<=Hp,"a batch has too many slices");let o=0,r=[],s=e.times(n.sliceCount,()=>{let l=Fp(e);return R(e.position-t<=
Ip,"a batch is too large"),R(l.partition===n.partition,"a slice is in a batch of another partition"),r.push(tl(l,o)),o+=l.count,l}),i=s.length>0?Ji(r):mr(e).hash;return R(o===n.recordCount&&de(i,n.slicesRoot),
`the batch at height ${n.height} does not hold what its header says`),{header:n,slices:s,length:e.position-t}}var gr=2,Ka=3,$p=1024,Zn=31,_r=256;function qp(e){let t=e.position;return{partition:e.u32(),view:e.u64(),height:e.u64(),batchHash:e.hash(),encoded:e.since(t)}}function zp(e){let t=e.take(e.u8());return R(
t.at(-1)!==0,"a set of leaves ends in a zero byte"),{leftOut:t,signer:e.u8(),path:Rn(e),signature:e.sig()}}function An(e,t){let n=e.u8();return R(n<=(t?Ka:gr),"a proof is of an unknown phase"),{phase:Math.
min(n,gr),leaf:qp(e),path:Rn(e),entries:e.list(0,Zn,zp),anchor:n===Ka?Up(e):void 0}}function br(e,t){return{headers:e.list(1,_r,dr),certificate:An(e,t)}}function Up(e){return{path:hs(e),checkpoint:mr(
e),...br(e,!1)}}function yr(e,t,n,o,r){let{index:s,size:i}=n.path;R(i<=$p,"a bundle has too many leaves"),R(((o.leftOut[s>>3]??0)>>(s&7)&1)===0,`member ${o.signer} did not vote for it`);let l=Ft(n.path,
It(fn(s),n.leaf.encoded)),a=It(an(n.phase),l,fn(i),an(o.leftOut.length),o.leftOut),u=[fn(t),an(o.signer),fn(o.path.size),Ft(o.path,a)],h=r.filter(({key:p,first:_})=>en(p,un("envelope",e.exchange,Jt(_),
...u),o.signature));return R(h.length>0,`the signature of ${e.holder(o.signer).name} is wrong`),h}function Ya(e,t,n){return n.entries.map(o=>{let[r]=yr(e,t,n,o,e.tenures(t,o.signer));return r.owner})}
function ol(e,t){return e.partition===t.partition&&e.height===t.height&&de(e.batchHash,t.hash)}function xr(e,t,n){R(n.phase===gr,"the votes in a certificate are not attestations"),R(ol(n.leaf,t),`the \
certificate is not for the batch at height ${t.height}`),R(t.epoch===e.epochAt(t.governanceHeight),"a batch is of another epoch than the roster says"),R(t.partition!==0||t.group===0,"a governance batc\
h is not of group 0");let o=new Set(n.entries.map(a=>a.signer));R(o.size===n.entries.length,"a member signs a certificate twice"),R(o.size>=e.quorum,`a certificate has ${o.size} signatures, and needs ${e.
quorum}`);let r=n.entries.filter(a=>{let u=e.tenures(t.group,a.signer).filter(h=>h.last>=t.epoch);return yr(e,t.group,n,a,u).some(h=>!h.isRetired)}),{anchor:s,leaf:i}=n,l=s!==void 0&&Vp(e,t,i,s);return r.
length>e.faults||l}function wr(e,{headers:t,certificate:n}){return Co(t),R(t.every(o=>o.group===t[0].group),"the headers are not of one group"),xr(e,t.at(-1),n)}function Vp(e,t,n,o){let{checkpoint:r,path:s}=o,
i=o.headers[0];return R(i.sliceCount===0&&de(i.slicesRoot,r.hash),"an anchor is not its header's checkpoint"),R(i.partition===t.partition&&i.group===t.group,"an anchor is of another log"),R(o.certificate.
leaf.view>=n.view,"an anchor is of an earlier view than what it anchors"),R(s.index===t.height-1n&&s.size===r.height&&de(Ft(s,t.hash),r.historyRoot),"an anchor's history does not hold the batch"),wr(e,
o)}var Za=1e3,jp=1e3,Wp=131072,Gp=/^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;function Qa(e){let t={signing:e.key(),agreement:e.key()};return e.times(2,()=>{let n=e.position;e.text();
let o=e.position-n-2;R(1<=o&&o<=255&&e.u16()!==0,"an address is malformed")}),t}function Kp(e){let t=e.position,n=e.u16();R(n!==0,"a charter is for group 0");let o=e.list(4,Zn,Qa);return{group:n,nodes:o,
signed:e.since(t),signatures:e.list(0,Zn,()=>e.sig())}}function rl(e){return{epoch:e.u32(),batch:ds(e),certificate:An(e,!0)}}function ms(e){return{changes:e.list(0,Za,rl),charter:e.option(Kp)}}function Yp(e){
let t=e.position;e.take(9);let n=e.u64();return R(Gp.test(e.text()),"a motion's reason is too long, or has hidden characters"),R(e.u32()===1&&e.u8()===32,"a motion is not for one change of a seat"),{expiresAtMillis:n,
epoch:e.u32(),member:e.u8(),holder:{name:e.name(),authorityKey:e.key()},keepsCredentials:e.bool(),nodes:e.list(0,jp,()=>({group:e.u16(),keys:Qa(e)})),hash:pt(ht.motion,e.since(t))}}function Zp(e){R(e.
u8()===4,"an approval is not a vote");let t=e.hash(),n=e.u8();return R(e.u8()===1,"a vote does not approve"),{motion:t,member:n,signature:e.sig()}}function Qp(e){return R(e.u8()===32,"the record is no\
t an enactment"),{motion:Yp(e),approvals:e.list(0,Zn,Zp)}}function Xp(e,t){let n=new Set(e.everyKey()),o=i=>{R(!n.has(ut(i)),"a change brings back a key that has been used"),n.add(ut(i))},r=e.holder(t.
member),s=t.holder.name!==r.name;if(s){let i=e.everyHolder().some(l=>l.name===t.holder.name);R(!i&&!t.keepsCredentials,"a new member takes over a name or credentials")}(s||!de(t.holder.authorityKey,r.
authorityKey))&&o(t.holder.authorityKey),t.nodes.forEach(({group:i,keys:l},a)=>{R(i>(t.nodes[a-1]?.group??-1),"a change's nodes are out of order");let u=e.keysOf(i,t.member);(!u||!de(u.signing,l.signing)||
!de(u.agreement,l.agreement))&&o(l.signing)})}function sl(e,{epoch:t,batch:n,certificate:o}){if(t<=e.epoch)return e;R(t===e.epoch+1&&t<=Za,`the change to epoch ${e.epoch+1} is missing`);let{header:r,slices:s}=n;
R(r.partition===0&&r.epoch===e.epoch,"a change is not from the present governance log"),R(r.recordCount===1,"a change is not alone in its batch");let i=s[0].records[0];R(i.length<=Wp,"an enactment is \
too large");let{motion:l,approvals:a}=Ge.whole(i,Qp);R(l.epoch===t,"a change is for another epoch than its proof"),R(r.timeMillis<=l.expiresAtMillis,"a change was enacted after it had expired"),Xp(e,l);
let u=new Set(a.map(x=>x.member));R(u.size===a.length&&u.size>=e.quorum,"a change has no quorum of approvals");for(let{motion:x,member:v,signature:B}of a){let C=un("vote",e.exchange,x,an(v),an(1)),{name:E,
authorityKey:S}=e.holder(v);R(de(x,l.hash)&&en(S,C,B),`${E} did not approve`)}R(!o.anchor&&xr(e,r,o),"a change is not conclusively certified");let h=new Map(l.nodes.map(({group:x,keys:v})=>[x,v])),{member:p,
holder:_,keepsCredentials:b}=l;return e.withChange({member:p,holder:_,keepsCredentials:b,nodes:h,beganAtHeight:r.height})}function gs(e,{changes:t,charter:n},o){let r=t.reduce(sl,e),s=o<r.foundingGroups.
length;if(!n)return R(s,`group ${o} is not in the roster, and has no charter`),r;R(n.group===o&&!s,"the charter is not for the file's group, or that group needs none"),R(n.nodes.length===r.seats&&n.signatures.
length===r.seats,"the charter does not have a node and a signature for each member");let i=un("charter",r.exchange,n.signed);for(let l=0;l<=r.epoch;l++){let a=(u,h)=>en(r.holder(h,l).authorityKey,i,u);
if(n.signatures.every(a))return r.withCharter(o,n.nodes,l)}R(!1,"the charter is not signed by all the members")}var Xa=(e,t)=>t===0?e:Xa(t,e%t);function Jp(e,t,n){let o=e%n,r=Number(t%BigInt(n));if(r===0)return o;let s=n-1,i=Math.floor(e/n),l=Math.floor(i/s)%s+1;for(;Xa(l,s)!==1;)l++;return(o+1+(i%s+(r-1)*l)%s)%
n}function ed(e,t,n,o){let[r,s]=[e.leaf,t.leaf],i=[e,t].filter(a=>a.phase===gr).length;R(r.partition===s.partition,"the votes are about different partitions"),R(r.view>>40n===s.view>>40n,"a recovery l\
ies between the votes");let l=n[0];return l?(R(i===2,"only attestations can be linked"),Co(n),R(ol(s,n.at(-1))&&l.height===r.height+1n,"the link does not join the two votes"),R(!de(l.parent,r.batchHash),
"the two batches are on one chain"),"fork"):(R(r.height===s.height&&!de(r.batchHash,s.batchHash),"the votes do not conflict"),i===2?"fork":(R(r.view===s.view,"the votes are of different views"),i===0?
"double-vote":(R(e.entries.length===1&&e.entries[0].signer===Jp(r.partition,r.view,o),"such votes conflict only for the view's leader"),"two-proposals")))}function Ja(e,t){let{setting:n,group:o,first:r,
second:s,link:i}=Ge.whole(e,p=>({setting:ms(p),group:p.u16(),first:An(p,!1),second:An(p,!1),link:p.list(0,_r,dr)})),l=r.entries.map(p=>p.signer);R(l.length>0&&l.length===s.entries.length&&l.every((p,_)=>p===
s.entries[_].signer&&p>(l[_-1]??-1)),"the two proofs do not list the same signers in order");let a=ed(r,s,i,t.seats),u=gs(t,n,o),h=l.map((p,_)=>{let b=yr(u,o,r,r.entries[_],u.tenures(o,p)),x=yr(u,o,s,
s.entries[_],b)[0];return{member:p,name:x.owner,retired:x.isRetired}});return{valid:!0,kind:"evidence",conclusive:h.every(p=>!p.retired),partitionId:r.leaf.partition,offence:a,group:o,height:String(r.
leaf.height),culprits:h}}var td=1e4;function nd(e){let t=e.position,n=e.name(),o=e.u32(),r=e.u32(),s=e.u32();R(r!==0&&o+s<=td,"a placement is out of range");let i=e.list(1,s,()=>e.u16());return{topic:n,firstIndex:o,firstPartition:r,
partitionCount:s,groups:i,encoded:e.since(t)}}function _s(e){return{setting:ms(e),placement:nd(e),path:hs(e),checkpoint:mr(e),certified:br(e,!0)}}function bs(e,t,n){let{setting:o,placement:r,path:s,checkpoint:i,
certified:l}=t,a=gs(e,o,n.group);R(s.size===BigInt(i.placements)&&de(Ft(s,It(r.encoded)),i.placementsRoot),"the topic is not one that the checkpoint states");let u=l.headers[0];R(u.partition===0&&u.sliceCount===
0&&de(u.slicesRoot,i.hash),"the topic's checkpoint is not one of the governance log");let h=wr(a,l),p=n.partition-r.firstPartition;R(0<=p&&p<r.partitionCount,"the partition is not in the topic"),R(r.groups[p%
r.groups.length]===n.group,"another group hosts the partition");let _={topic:r.topic,partition:r.firstIndex+p,group:n.group};return{roster:a,conclusive:h,place:_}}function ys(e,t,n){let o=e.epochAt(n.
governanceHeight),{name:r}=e.holder(t.member,o),s=un("credential",e.exchange,t.encodedApp);return R(e.issuers(t.member,o).some(i=>en(i,s,t.authorship.credential)),`the credential of ${t.app} is not fr\
om ${r}`),r}function ef(e){let t=0;return n=>e.subarray(t,t+=n)}var od=16777216;function il(e){let t=new Ge(e(4)).u32();return R(t<=33554432,"a part is too large"),new Ge(e(t)).take(t)}function tf(e){let t=e.list(1,_r,ds);return R(t.reduce((n,o)=>n+o.length,0)<=od,
"a range is too large"),{batches:t,certificate:An(e,!0)}}function nf(e,t){let n=Ge.whole(il(e),_s),o=Ge.whole(il(e),tf),r=o.batches[0].header,{roster:s,place:i,conclusive:l}=bs(t,n,r);if(r.height===1n){
let p=pt(ht.chainStart,s.exchange,Jt(r.partition));R(de(r.parent,p)&&r.firstOffset===0n,"the first batch does not follow the chain's start")}let a,u,h=0n;for(;;){let p=o.batches.map(b=>b.header);R(p.every(
b=>b.group===r.group),"the batches are not of one group"),Co(a?[a,...p]:p),a=p.at(-1),u=xr(s,a,o.certificate);for(let{header:b,slices:x}of o.batches)for(let v of x)ys(s,v,b),ps(v,s.exchange)||(h+=BigInt(
v.count));let _=il(e);if(_.length===0)break;o=Ge.whole(_,tf)}return R(e(1).length===0,"there are bytes left over"),{valid:!0,kind:"export",conclusive:u&&l,partitionId:r.partition,...i,firstOffset:String(
r.firstOffset),nextOffset:String(nl(a)),firstHeight:String(r.height),lastHeight:String(a.height),chainHash:ut(a.hash),unsigned:String(h)}}function of(e,t){let n=Ge.whole(e,B=>({provenance:_s(B),record:B.bytes(),inSlice:Rn(B),slice:Ga(B),recordsBefore:B.u32(),inBatch:Rn(B),certified:br(B,!0)})),{record:o,inSlice:r,slice:s,recordsBefore:i,
inBatch:l,certified:a}=n,u=a.headers[0],h=It(o);R(o.length<=el,"the record is too large"),R(r.size===s.count&&de(Ft(r,h),s.recordsRoot),"the record is not the one that was published"),R(l.size===u.sliceCount&&
de(Ft(l,tl(s,i)),u.slicesRoot)&&s.partition===u.partition,"the publisher's slice is not in the batch");let{roster:p,place:_,conclusive:b}=bs(t,n.provenance,u),x=wr(p,a)&&b,v=ys(p,s,u);return R(ps(s,p.
exchange),"the publisher's signature is wrong"),{verdict:{valid:!0,kind:"receipt",conclusive:x,partitionId:u.partition,..._,publisher:{member:v,app:s.app},offset:String(u.firstOffset+BigInt(i+r.index)),
timeMillis:String(u.timeMillis),chainHash:ut(u.hash),instance:String(s.instance),expiresAtMillis:String(s.expiresAtMillis),sequence:String(s.firstSequence+BigInt(r.index)),recordHash:ut(h)},contents:{
record:o,signers:Ya(p,u.group,a.certificate)}}}var ws=class e{constructor(t,n,o,r,s=[],i){this.name=t;this.exchange=n;this.founders=o;this.foundingGroups=r;this.changes=s;this.chartered=i}name;exchange;founders;foundingGroups;changes;chartered;get fingerprint(){
return ut(this.exchange)}get epoch(){return this.changes.length}get seats(){return this.founders.length}get faults(){return Math.floor((this.seats-1)/3)}get quorum(){return Math.floor((this.seats+this.
faults)/2)+1}withChange(t){return new e(this.name,this.exchange,this.founders,this.foundingGroups,[...this.changes,t])}withCharter(t,n,o){let r={group:t,nodes:n,signedIn:o};return new e(this.name,this.
exchange,this.founders,this.foundingGroups,this.changes,r)}holder(t,n=this.epoch){let r=this.changes.findLast((s,i)=>i<n&&s.member===t)?.holder??this.founders[t];return R(r!==void 0,`there is no membe\
r ${t}`),r}issuers(t,n){return this.changes.slice(0,n).filter(o=>o.member===t).reduce((o,r)=>[r.holder.authorityKey,...r.keepsCredentials?o:[]],[this.holder(t,0).authorityKey])}epochAt(t){return this.
changes.findLastIndex(n=>n.beganAtHeight<=t)+1}keysOf(t,n){return this.changes.findLast(r=>r.member===n&&r.nodes.has(t))?.nodes.get(t)??this.foundingGroups[t]?.[n]}tenures(t,n){let r=(t===this.chartered?.
group?this.chartered.nodes:this.foundingGroups[t])?.[n];R(r!==void 0,`the roster has no node of member ${n} in group ${t}`);let s=this.holder(n,t===this.chartered?.group?this.chartered.signedIn:0).name,
i=[{key:r.signing,owner:s,first:0,last:this.epoch,isRetired:!1}];return this.changes.forEach((l,a)=>{let u=l.member===n?l.nodes.get(t)?.signing:void 0;u&&!de(u,i[0].key)&&(Object.assign(i[0],{last:a,isRetired:!0}),
i.unshift({key:u,owner:l.holder.name,first:a+1,last:this.epoch,isRetired:!1}))}),i}everyHolder(){return[...this.founders,...this.changes.map(t=>t.holder)]}everyKey(){let t=[...this.foundingGroups.flat(),
...this.changes.flatMap(n=>[...n.nodes.values()])];return[...this.everyHolder().map(n=>n.authorityKey),...t.map(n=>n.signing)].map(ut)}};function Qn(e,t){return R(typeof e=="object"&&e!==null,`there is no "${t}"`),e[t]}function sf(e,t){let n=Qn(e,t);return R(typeof n=="string",`"${t}" is not a text`),n}function vs(e,t){let n=Qn(e,t);return R(
Array.isArray(n),`"${t}" is not a list`),n}function vr(e,t,n){let o=Qn(e,t);return R(typeof o=="string"&&/^[0-9a-f]*$/i.test(o)&&o.length%2===0,`"${t}" is not hex`),R(n===void 0||o.length===2*n,`"${t}\
" does not have ${n} bytes`),Ro(o)}function rd(e){let t=sf(e,"name");return R(fs(t),"a member's name is not a name"),{name:t,authorityKey:vr(e,"authorityKey",32)}}function sd(e){return vs(e,"nodes").map(
t=>({signing:vr(t,"signingKey",32),agreement:vr(t,"agreementKey",32)}))}function id(e,t,n,o){return pt(ht.roster,pr(e),Jt(t.length),...t.map(r=>Xt(pr(r.name),r.authorityKey)),Jt(n.length),...n.map(r=>Xt(
...r.flatMap(s=>[s.signing,s.agreement]))),...o===void 0?[]:[Jt(o)])}function ld(e){return e.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g,(t,n)=>n??"")}var rf=e=>new Set(e).size===e.length;function Er(e){
let t;try{t=JSON.parse(ld(e))}catch{throw new Nt("it is not JSON")}let n=sf(t,"name");R(fs(n),"the exchange's name is not a name"),R([void 0,1].includes(Qn(t,"version")),"it is of an unknown version");
let o=vs(t,"members").map(rd),r=vs(t,"groups").map(sd);R(4<=o.length&&o.length<=Zn,"it does not have 4 to 31 members"),R(rf(o.map(h=>h.name)),"two members have one name"),R(r.length>0&&r.length<=2**16,
"it has no groups, or too many"),R(r.every(h=>h.length===o.length),"a group does not have one node for each member");let s=Qn(t,"diskGib");R(s===void 0||Number.isInteger(s)&&8<=s&&s<=2**24,"its disk i\
s not a size");let i=new ws(n,id(n,o,r,s),o,r);R(rf(i.everyKey()),"a key appears twice"),R(de(i.exchange,vr(t,"exchange",32)),"its fingerprint is not that of its contents");let a=(Qn(t,"changes")===void 0?
[]:vs(t,"changes")).map(h=>Ge.whole(vr(h,"proof"),rl)),u=a.reduce(sl,i);return R(Qn(t,"epoch")===a.length&&u.epoch===a.length,"its changes do not lead to its epoch"),u}var cd=22;function ad(e){let t="";for(let n=0;n<cd&&!t.endsWith(`
`);n++)t+=String.fromCharCode(...e(1));return t}function fd(e,t){let n=ad(e),o=()=>{let r=e(33554432);return R(n.length+r.length<=33554432,"it is too large"),r};switch(n){case`tallystick-receipt-1
`:return of(o(),t);case`tallystick-export-1
`:return{verdict:nf(e,t)};case`tallystick-evidence-1
`:return{verdict:Ja(o(),t)};default:throw new Nt("it is not a Tallystick receipt, export or piece of evidence")}}function Es(e,t){try{return fd(typeof e=="function"?e:ef(e),t)}catch(n){if(n instanceof
Nt)return{verdict:{valid:!1,reason:n.message}};throw n}}var ud=5e3;async function Xn(e){let t=await fetch(e,{signal:AbortSignal.timeout(ud)}).catch(()=>{throw new Error("The node does not answer.")});if(!t.ok)throw new Error(await t.text());return t}function ll(e,t){
let n=!1,o=async()=>{n||(document.hidden||await t(),setTimeout(o,e))};return o(),()=>n=!0}function Lo(e,t,n){let[o,r]=Ce({});return Ze(()=>{let s=!0,i=ll(t,async()=>{let l=await Xn(e).then(async a=>({
value:await a.json()})).catch(a=>({error:a.message}));s&&r({path:e,...l})});return()=>{s=!1,i()}},[e,t,n]),o.path===e?o:{}}function cl(e,t){return e.find(n=>n.firstPartition<=t&&t<n.firstPartition+n.partitions)}
function Ss(e,t){let n=cl(e,t);return n?`${n.name} / ${t-n.firstPartition}`:t===0?"The governance log":`Partition ${t}`}var hd=new Intl.NumberFormat("en",{maximumFractionDigits:0}),pd=new Intl.NumberFormat("en",{notation:"compact",maximumSignificantDigits:3}),Qe=e=>hd.format(e),al=e=>pd.format(e),Rt=(e,t,n=t+"s")=>`${Qe(
e)} ${e===1?t:n}`;function lf(e,t){let[n,o]=t.findLast(([,r])=>e>=r)??t[0];return`${Number((e/o).toFixed(1)).toLocaleString("en")} ${n}`}function tn(e){return lf(e,["B","KiB","MiB","GiB","TiB"].map((t,n)=>[
t,1024**n]))}function On(e){return lf(e,Object.entries({ms:1,s:1e3,min:6e4,h:36e5,d:864e5}))}function Jn(e){let t=new Date(Number(e));return isNaN(t.getTime())?`${e} ms after 1970`:t.toISOString().replace(
"T"," ").replace("Z"," UTC")}var dd=["#4c9aff","#2fc6a4","#e9b949","#a98bfa","#f083c2","#93cf55","#f4915a"];function Mn(e){return dd[e]??`hsl(${30+e*113%290} 55% ${e%2?45:72}%)`}var md=Symbol.for("pv"),gd=0;function g(e,t,n,o,r,s){t||(t={});var i,l,a=t;if("ref"in a&&typeof e!="function")for(l in a={},t)l=="ref"?i=t[l]:a[l]=t[l];var u={type:e,props:a,key:n,ref:i,__k:null,__:null,__b:0,__e:null,__c:null,constructor:md,
__v:--gd,__i:-1,__u:0};return(r||s)&&(u.__source=r,u.__self=s),pe.vnode&&pe.vnode(u),u}var _d=4096,bd=/[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;function Xe(e){return e.replace(bd,t=>t===`
`?"\u27E8LF\u27E9":`\u27E8U+${yd(t)}\u27E9`)}var yd=e=>e.codePointAt(0).toString(16).toUpperCase().padStart(4,"0");function cf(e,t){try{return Xe(new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(
e,{stream:t}))}catch{return"hex "+Array.from(e,n=>n.toString(16).padStart(2,"0")).join(" ")}}function xd(e,t){let n=new DataView(e.buffer,e.byteOffset,e.length),o=0,r=a=>e.subarray(o,o+=a),s=()=>n.getUint16(
(o+=2)-2),i=()=>{let a=n.getUint8(o++);if(a>1)throw new RangeError;return a===1},l=()=>i()?r(n.getUint32((o+=4)-4)):void 0;try{if(i())return;i()&&r(8);let a=l(),u=s();for(let p=0;p<u;p++)r(s()),l();let h=l();
return o===t?{key:a,headers:u,value:h}:void 0}catch{return}}function Ts(e){let t=e.start.subarray(0,_d),{length:n,isCommand:o}=e,r=o?void 0:[,"LZ4","zstd"][t[0]??0];if(r)return g("span",{class:"faint",
children:`${tn(n)}, compressed with ${r}`});let s=t.length<n,i=o?void 0:xd(t,n),l=i?i.value:t;return g(tt,{children:[i?.key&&g("bdi",{class:"payload key",children:cf(i.key,!1)}),l?g("bdi",{class:"payl\
oad",children:cf(l,s)}):g("span",{class:"faint",children:"no value"}),s&&g("span",{class:"faint",children:[" \u2026 ",tn(n)," in all"]}),!!i?.headers&&g("span",{class:"faint",children:[" and ",Rt(i.headers,
"header")]})]})}var wd=1500,vd=3e4,Ed=e=>Uint8Array.from(atob(e),t=>t.charCodeAt(0));function Sd({batch:e}){return g("div",{class:"signers",children:e.members.map((t,n)=>e.signers.includes(n)?g("span",{class:"signer \
signed",style:{borderColor:Mn(n)},children:t}):g("span",{class:"signer",title:"Not in this node's certificate, which needs only a quorum",children:t}))})}function Td({batch:e,isGovernance:t}){let n=e.
records-e.messages.length;return g("li",{children:[g("div",{class:"with-legend",children:[g("span",{children:[g("b",{children:["Height ",Qe(e.height)]})," ",g("code",{title:e.hash,children:e.hash.slice(
0,12)})," ",g("span",{class:"faint",children:["after ",g("code",{title:e.parent,children:e.parent.slice(0,12)})," \xB7 ",Jn(e.timeMillis)," \xB7"," ",e.records?Rt(e.records,"message"):"a checkpoint","\
, ",tn(e.bytes),e.certifiedAtHeight>e.height&&` \xB7 signed at ${Qe(e.certifiedAtHeight)}`]})]}),g(Sd,{batch:e})]}),e.messages.map(({offset:o,publisher:r,length:s,start:i})=>g("div",{class:"message",children:[
g("span",{class:"faint",children:[o," \xB7 ",r]}),g("span",{children:i===null?tn(s):g(Ts,{start:Ed(i),length:s,isCommand:t})})]})),n>0&&g("div",{class:"message faint",children:["and ",Qe(n)," more"]})]})}
function af(e){let{live:t,topics:n,partition:o}=e,r=e.upTo&&Number(e.upTo),s=`console/chain?partition=${o}${r?`&upTo=${r}`:""}`,{value:i,error:l}=Lo(s,r?vd:wd),a=t.members[t.leadership.leaders[t.leadership.
partitions.indexOf(o)]??-1],u=cl(n,o),h=u?.groups[(o-u.firstPartition)%u.groups.length]??t.group,p=i?.batches.at(-1)?.height??0,_=`#/partition/${o}`;return h!==t.group?g("p",{class:"notice",children:[
"Group ",h," holds this partition. Use a console of that group."]}):g("section",{class:"card",children:[g("h2",{class:"with-legend",children:[g("span",{children:[Ss(n,o)," ",g("span",{class:"faint",children:[
"ID ",o,a&&`, led by ${a.name}`]})]}),i&&g("span",{class:"legend",children:[r?g("a",{href:_,children:"Follow the newest"}):i.height>0&&g("a",{href:`${_}/${i.height}`,children:"Pause"}),p>i.trimmedHeight+
1&&g("a",{href:`${_}/${p-1}`,children:"Older"})]})]}),l&&g("p",{class:"notice warn",children:l}),i?.height===0&&g("p",{class:"faint",children:"Nothing has been published here yet."}),g("ol",{class:"ch\
ain",children:i?.batches.map(b=>g(Td,{batch:b,isGovernance:o===0},b.height))}),!!i?.trimmedHeight&&g("p",{class:"faint",children:["Batches up to height ",Qe(i.trimmedHeight)," have expired."]}),i?.batches.
some(b=>b.messages[0]?.start===null)&&g("p",{class:"faint",children:["To see what messages contain, set ",g("code",{children:'"console": "messages"'})," in this node's configuration."]})]})}var Bd={fork:"attested two batches that cannot both be in the log","double-vote":"voted for two different batches in one place","two-proposals":"as leader, backed two different batches in one place"};
function kd({of:e}){return g("dl",{children:Object.entries(e).map(([t,n])=>g(tt,{children:[g("dt",{children:t}),g("dd",{children:n})]}))})}function Rd(e,{record:t,signers:n}){return{Message:g(Ts,{start:t,
length:t.length,isCommand:!1}),Topic:e.topic,"Published by":`${e.publisher.member}/${e.publisher.app}, as its message ${e.sequence}`,"Logged at":`offset ${e.offset} of partition ${e.partition}, in gro\
up ${e.group}`,Time:Jn(e.timeMillis),"Signed by":n.join(", "),"Chain hash":g("code",{children:e.chainHash})}}function Ad(e){return{Topic:e.topic,Messages:`${Qe(BigInt(e.nextOffset)-BigInt(e.firstOffset))}\
, from offset ${e.firstOffset}`,Batches:`heights ${e.firstHeight} to ${e.lastHeight} of partition ${e.partition}, in group ${e.group}`,"Chain hash":g("code",{children:e.chainHash})}}function Od(e){return{
Names:e.culprits.map(({name:t,retired:n})=>t+(n?" (by a retired key)":"")).join(", "),Offence:Bd[e.offence],Where:`height ${e.height} of the partition with ID ${e.partitionId}, in group ${e.group}`}}function Bs({
file:e,examination:t}){let{verdict:n,contents:o}=t,r=l=>g("h3",{children:[l," ",g("bdi",{class:"faint",children:Xe(e)})]});if(!n.valid)return g("article",{class:"verdict bad",children:[r("\u2717 Not valid"),
g("p",{children:["It is damaged, forged or of another exchange, and proves nothing: ",n.reason,"."]})]});let s=n.kind==="receipt"?Rd(n,o):n.kind==="export"?Ad(n):Od(n),i=n.kind==="export"&&n.unsigned!==
"0";return g("article",{class:`verdict ${n.conclusive&&!i?"good":"warn"}`,children:[r(`\u2713 Valid ${n.kind}${n.conclusive?"":", but not conclusive"}`),!n.conclusive&&g("p",{children:"It rests on ret\
ired keys. Anybody who has obtained them since could have made it."}),i&&g("p",{children:[n.unsigned," of its messages are in the log without a right signature by their app."]}),g(kd,{of:s})]})}var Md=1e4,ff=Promise.resolve();function Cd({id:e,charge:t,roster:n}){let[o,r]=Ce(),[s,i]=Ce(),l=`console/evidence/${encodeURIComponent(e)}`;return Ze(()=>{ff=ff.then(()=>Xn(l)).then(async a=>r(Es(new Uint8Array(
await a.arrayBuffer()),n))).catch(a=>i(a.message))},[l,n]),g("section",{class:"card",children:[g("h2",{class:"with-legend charge",children:[Xe(t),g("a",{href:l,download:e,children:"Save"})]}),o&&g(Bs,
{file:"checked in this browser",examination:o}),s&&!o&&g("p",{class:"notice warn",children:["It was not checked. ",s]})]})}function uf({cases:e,roster:t}){let{value:n,error:o}=Lo("console/evidence",Md,
e);return g("div",{class:"narrow",children:[o&&g("p",{class:"notice warn",children:o}),n?.length===0&&g("p",{class:"notice good",children:"This node holds no evidence against any member."}),g("p",{class:"\
faint",children:["A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An honest member never does. To check one offline: ",g("code",{children:"\
tally verify FILE --roster roster.json"})]}),t&&n?.map(r=>g(Cd,{...r,roster:t},r.id))]})}var Ld=400,Pd=3e5;function hf(e,t){if(!e)return{...t,changedAt:new Map};let{partitions:n,leaders:o}=e.leadership;o.forEach((s,i)=>{t.leadership.partitions[i]===n[i]&&t.leadership.leaders[i]!==s&&e.changedAt.
set(n[i],performance.now())});let r=e.seconds.filter(s=>s.atMillis>t.nowMillis-Pd);return{...t,seconds:[...r,...t.seconds],changedAt:e.changedAt}}function pf(){let[e,t]=Ce({});return Ze(()=>{let n,o=async r=>(await Xn(
`console/overview?since=${r}`)).json();return ll(Ld,async()=>{try{let r=await o(n?.seconds.at(-1)?.atMillis??0);n=n&&(n.self!==r.self||n.fingerprint!==r.fingerprint)?hf(void 0,await o(0)):hf(n,r),t({live:n})}catch(r){
t({live:n,error:r.message})}})},[]),e}function df(){return g("svg",{class:"logo",viewBox:"0 0 28 20","aria-hidden":"true",children:[g("path",{d:"M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z",fill:"#e9b949"}),g("path",{d:"M1 18\
h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z",fill:"#b98a22"})]})}var Dd=3e3,Hd=80,Nd=49,Id="#ff4d5e",Fd="#39445a";function fl({leadership:e}){let t=new Set(e.leaderless);return e.partitions.map((n,o)=>({partition:n,leader:e.leaders[o],isLeaderless:t.has(n)}))}function mf(e){
let t=e.members.map(()=>[]);for(let n of fl(e))t[n.partition%t.length].push(n);return t}function $d(e,t,n){let o=24;for(;o>3&&Math.floor(t/o)*Math.floor(n/o)<e;)o--;let r=Math.max(1,Math.floor(t/o));return{
side:o,columns:r,rows:Math.max(1,Math.ceil(e/r))}}function qd(e,t,n,o,r){let s=performance.now(),i=o-(o>12?2:o>3?1:0),l=!1;return t.forEach(({partition:a,leader:u,isLeaderless:h},p)=>{let _=x=>{e.fillStyle=
x,e.fillRect(p%r*o,Math.floor(p/r)*o,i,i)};_(h?Id:n.members[u].isHeard?Mn(u):Fd);let b=1-(s-(n.changedAt.get(a)??-1/0))/Dd;b>0&&!h&&(_(`rgb(255 255 255 / ${b})`),l=!0)}),l}function ks(e){let{cells:t,live:n}=e,
o=tr(null),[r,s]=Ce(0),[i,l]=Ce(),{side:a,columns:u,rows:h}=$d(e.most,r,e.height??Nd);Ze(()=>{let x=new ResizeObserver(([v])=>s(Math.floor(v.contentRect.width)));return x.observe(o.current.parentElement),
()=>x.disconnect()},[]),Ze(()=>{if(r===0)return;let x=o.current;Object.assign(x,{width:r*devicePixelRatio,height:h*a*devicePixelRatio}),Object.assign(x.style,{width:`${r}px`,height:`${h*a}px`});let v=x.
getContext("2d");v.scale(devicePixelRatio,devicePixelRatio);let B,C=()=>{qd(v,t,n,a,u)&&(B=window.setTimeout(C,Hd))};return C(),()=>clearTimeout(B)},[n,t.length,t[0]?.partition,r]);let p=(x,v)=>x<u*a?
t[Math.floor(v/a)*u+Math.floor(x/a)]:void 0,_=i&&p(i.x,i.y),b=x=>{let v=p(x.offsetX,x.offsetY);v&&(location.hash=`#/partition/${v.partition}`)};return g("div",{class:"band",children:[g("canvas",{ref:o,
role:"img","aria-label":`The leaders of ${t.length} partitions`,onMouseMove:x=>l({x:x.offsetX,y:x.offsetY}),onMouseLeave:()=>l(void 0),onClick:b}),_&&g("div",{class:"tip",style:{left:`${Math.min(i.x,r-
240)}px`,top:`${i.y+18}px`},children:[g("b",{children:Ss(e.topics,_.partition)}),g("br",{}),_.isLeaderless?"waits for":"led by"," ",n.members[_.leader].name]})]})}var zd="uplot",Ud="u-hz",Vd="u-vt",jd="u-title",Wd="u-wrap",Gd="u-under",Kd="u-over",Yd="u-axis",no="u-off",Zd="u-select",Qd="u-cursor-x",Xd="u-cursor-y",Jd="u-cursor-pt",e0="u-legend",t0="u-live",n0="\
u-inline",o0="u-series",r0="u-marker",gf="u-label",s0="u-value",Tr="width",Br="height";var _f="bottom",Po="left",ul="right",Rl="#000",bf=Rl+"0",hl="mousemove",yf="mousedown",pl="mouseup",xf="mouseenter",wf="mouseleave",vf="dblclick",i0="resize",l0="scroll",Ef="change",Cs="dppxchange",Al="\
--",qo=typeof window<"u",bl=qo?document:null,Ho=qo?window:null,c0=qo?navigator:null,ue,Rs;function yl(){let e=devicePixelRatio;ue!=e&&(ue=e,Rs&&wl(Ef,Rs,yl),Rs=matchMedia(`(min-resolution: ${ue-.001}d\
ppx) and (max-resolution: ${ue+.001}dppx)`),oo(Ef,Rs,yl),Ho.dispatchEvent(new CustomEvent(Cs)))}function bt(e,t){if(t!=null){let n=e.classList;!n.contains(t)&&n.add(t)}}function xl(e,t){let n=e.classList;
n.contains(t)&&n.remove(t)}function Se(e,t,n){e.style[t]=n+"px"}function $t(e,t,n,o){let r=bl.createElement(e);return t!=null&&bt(r,t),n?.insertBefore(r,o),r}function At(e,t){return $t("div",e,t)}var Sf=new WeakMap;
function nn(e,t,n,o,r){let s="translate("+t+"px,"+n+"px)",i=Sf.get(e);s!=i&&(e.style.transform=s,Sf.set(e,s),t<0||n<0||t>o||n>r?bt(e,no):xl(e,no))}var Tf=new WeakMap;function Bf(e,t,n){let o=t+n,r=Tf.
get(e);o!=r&&(Tf.set(e,o),e.style.background=t,e.style.borderColor=n)}var kf=new WeakMap;function Rf(e,t,n,o){let r=t+""+n,s=kf.get(e);r!=s&&(kf.set(e,r),e.style.height=n+"px",e.style.width=t+"px",e.style.
marginLeft=o?-t/2+"px":0,e.style.marginTop=o?-n/2+"px":0)}var Ol={passive:!0},a0={...Ol,capture:!0};function oo(e,t,n,o){t.addEventListener(e,n,o?a0:Ol)}function wl(e,t,n,o){t.removeEventListener(e,n,
Ol)}qo&&yl();function qt(e,t,n,o){let r;n=n||0,o=o||t.length-1;let s=o<=2147483647;for(;o-n>1;)r=s?n+o>>1:yt((n+o)/2),t[r]<e?n=r:o=r;return e-t[n]<=t[o]-e?n:o}function nu(e){return(n,o,r)=>{let s=-1,i=-1;
for(let l=o;l<=r;l++)if(e(n[l])){s=l;break}for(let l=r;l>=o;l--)if(e(n[l])){i=l;break}return[s,i]}}var ou=e=>e!=null,ru=e=>e!=null&&e>0,Ds=nu(ou),f0=nu(ru);function u0(e,t,n,o=0,r=!1){let s=r?f0:Ds,i=r?
ru:ou;[t,n]=s(e,t,n);let l=e[t],a=e[t];if(t>-1)if(o==1)l=e[t],a=e[n];else if(o==-1)l=e[n],a=e[t];else for(let u=t;u<=n;u++){let h=e[u];i(h)&&(h<l?l=h:h>a&&(a=h))}return[l??be,a??-be]}function Hs(e,t,n,o){
let r=Mf(e),s=Mf(t);e==t&&(r==-1?(e*=n,t/=n):(e/=n,t*=n));let i=n==10?hn:su,l=r==1?yt:Ot,a=s==1?Ot:yt,u=l(i(Ie(e))),h=a(i(Ie(t))),p=No(n,u),_=No(n,h);return n==10&&(u<0&&(p=ye(p,-u)),h<0&&(_=ye(_,-h))),
o||n==2?(e=p*r,t=_*s):(e=au(e,p),t=Ns(t,_)),[e,t]}function Ml(e,t,n,o){let r=Hs(e,t,n,o);return e==0&&(r[0]=0),t==0&&(r[1]=0),r}var Cl=.1,Af={mode:3,pad:Cl},Rr={pad:0,soft:null,mode:0},h0={min:Rr,max:Rr};
function Ls(e,t,n,o){return Is(n)?Of(e,t,n):(Rr.pad=n,Rr.soft=o?0:null,Rr.mode=o?3:0,Of(e,t,h0))}function ae(e,t){return e??t}function p0(e,t,n){for(t=ae(t,0),n=ae(n,e.length-1);t<=n;){if(e[t]!=null)return!0;
t++}return!1}function Of(e,t,n){let o=n.min,r=n.max,s=ae(o.pad,0),i=ae(r.pad,0),l=ae(o.hard,-be),a=ae(r.hard,be),u=ae(o.soft,be),h=ae(r.soft,-be),p=ae(o.mode,0),_=ae(r.mode,0),b=t-e,x=hn(b),v=it(Ie(e),
Ie(t)),B=hn(v),C=Ie(B-x);(b<1e-24||C>10)&&(b=0,(e==0||t==0)&&(b=1e-24,p==2&&u!=be&&(s=0),_==2&&h!=-be&&(i=0)));let E=b||v||1e3,S=hn(E),T=No(10,yt(S)),P=E*(b==0?e==0?.1:1:s),L=ye(au(e-P,T/10),24),K=e>=
u&&(p==1||p==3&&L<=u||p==2&&L>=u)?u:be,I=it(l,L<K&&e>=K?K:zt(K,L)),F=E*(b==0?t==0?.1:1:i),q=ye(Ns(t+F,T/10),24),A=t<=h&&(_==1||_==3&&q>=h||_==2&&q<=h)?h:-be,z=zt(a,q>A&&t<=A?A:it(A,q));return I==z&&I==
0&&(z=100),[I,z]}var d0=new Intl.NumberFormat(qo?c0.language:"en-US"),Ll=e=>d0.format(e),xt=Math,Ms=xt.PI,Ie=xt.abs,yt=xt.floor,Ne=xt.round,Ot=xt.ceil,zt=xt.min,it=xt.max,No=xt.pow,Mf=xt.sign,hn=xt.log10,
su=xt.log2,m0=(e,t=1)=>xt.sinh(e)*t,dl=(e,t=1)=>xt.asinh(e/t),be=1/0;function Cf(e){return(hn((e^e>>31)-(e>>31))|0)+1}function vl(e,t,n){return zt(it(e,t),n)}function iu(e){return typeof e=="function"}
function se(e){return iu(e)?e:()=>e}var g0=()=>{},lu=e=>e,cu=(e,t)=>t,_0=e=>null,Lf=e=>!0,Pf=(e,t)=>e==t,b0=/\.\d*?(?=9{6,}|0{6,})/gm,ro=e=>{if(uu(e)||Ln.has(e))return e;let t=`${e}`,n=t.match(b0);if(n==
null)return e;let o=n[0].length-1;if(t.indexOf("e-")!=-1){let[r,s]=t.split("e");return+`${ro(r)}e${s}`}return ye(e,o)};function eo(e,t){return ro(ye(ro(e/t))*t)}function Ns(e,t){return ro(Ot(ro(e/t))*
t)}function au(e,t){return ro(yt(ro(e/t))*t)}function ye(e,t=0){if(uu(e))return e;let n=10**t,o=e*n*(1+Number.EPSILON);return Ne(o)/n}var Ln=new Map;function fu(e){return((""+e).split(".")[1]||"").length}
function Or(e,t,n,o){let r=[],s=o.map(fu);for(let i=t;i<n;i++){let l=Ie(i),a=ye(No(e,i),l);for(let u=0;u<o.length;u++){let h=e==10?+`${o[u]}e${i}`:o[u]*a,p=(i>=0?0:l)+(i>=s[u]?0:s[u]),_=e==10?h:ye(h,p);
r.push(_),Ln.set(_,p)}}return r}var Ar={},Pl=[],Io=[null,null],Cn=Array.isArray,uu=Number.isInteger,y0=e=>e===void 0;function Df(e){return typeof e=="string"}function Is(e){let t=!1;if(e!=null){let n=e.
constructor;t=n==null||n==Object}return t}function x0(e){return e!=null&&typeof e=="object"}var w0=Object.getPrototypeOf(Uint8Array),hu="__proto__";function Fo(e,t=Is){let n;if(Cn(e)){let o=e.find(r=>r!=
null);if(Cn(o)||t(o)){n=Array(e.length);for(let r=0;r<e.length;r++)n[r]=Fo(e[r],t)}else n=e.slice()}else if(e instanceof w0)n=e.slice();else if(t(e)){n={};for(let o in e)o!=hu&&(n[o]=Fo(e[o],t))}else n=
e;return n}function Pe(e){let t=arguments;for(let n=1;n<t.length;n++){let o=t[n];for(let r in o)r!=hu&&(Is(e[r])?Pe(e[r],Fo(o[r])):e[r]=Fo(o[r]))}return e}var v0=0,E0=1,S0=2;function T0(e,t,n){for(let o=0,
r,s=-1;o<t.length;o++){let i=t[o];if(i>s){for(r=i-1;r>=0&&e[r]==null;)e[r--]=null;for(r=i+1;r<n&&e[r]==null;)e[s=r++]=null}}}function B0(e,t){if(A0(e)){let i=e[0].slice();for(let l=1;l<e.length;l++)i.
push(...e[l].slice(1));return O0(i[0])||(i=R0(i)),i}let n=new Set;for(let i=0;i<e.length;i++){let a=e[i][0],u=a.length;for(let h=0;h<u;h++)n.add(a[h])}let o=[Array.from(n).sort((i,l)=>i-l)],r=o[0].length,
s=new Map;for(let i=0;i<r;i++)s.set(o[0][i],i);for(let i=0;i<e.length;i++){let l=e[i],a=l[0];for(let u=1;u<l.length;u++){let h=l[u],p=Array(r).fill(void 0),_=t?t[i][u]:E0,b=[];for(let x=0;x<h.length;x++){
let v=h[x],B=s.get(a[x]);v===null?_!=v0&&(p[B]=v,_==S0&&b.push(B)):p[B]=v}T0(p,b,r),o.push(p)}}return o}var k0=typeof queueMicrotask>"u"?e=>Promise.resolve().then(e):queueMicrotask;function R0(e){let t=e[0],
n=t.length,o=Array(n);for(let s=0;s<o.length;s++)o[s]=s;o.sort((s,i)=>t[s]-t[i]);let r=[];for(let s=0;s<e.length;s++){let i=e[s],l=Array(n);for(let a=0;a<n;a++)l[a]=i[o[a]];r.push(l)}return r}function A0(e){
let t=e[0][0],n=t.length;for(let o=1;o<e.length;o++){let r=e[o][0];if(r.length!=n)return!1;if(r!=t){for(let s=0;s<n;s++)if(r[s]!=t[s])return!1}}return!0}function O0(e,t=100){let n=e.length;if(n<=1)return!0;
let o=0,r=n-1;for(;o<=r&&e[o]==null;)o++;for(;r>=o&&e[r]==null;)r--;if(r<=o)return!0;let s=it(1,yt((r-o+1)/t));for(let i=e[o],l=o+s;l<=r;l+=s){let a=e[l];if(a!=null){if(a<=i)return!1;i=a}}return!0}var pu=[
"January","February","March","April","May","June","July","August","September","October","November","December"],du=["Sunday","Monday","Tuesday","Wednesday","Thursday","Friday","Saturday"];function mu(e){
return e.slice(0,3)}var M0=du.map(mu),C0=pu.map(mu),L0={MMMM:pu,MMM:C0,WWWW:du,WWW:M0};function Sr(e){return(e<10?"0":"")+e}function P0(e){return(e<10?"00":e<100?"0":"")+e}var D0={YYYY:e=>e.getFullYear(),
YY:e=>(e.getFullYear()+"").slice(2),MMMM:(e,t)=>t.MMMM[e.getMonth()],MMM:(e,t)=>t.MMM[e.getMonth()],MM:e=>Sr(e.getMonth()+1),M:e=>e.getMonth()+1,DD:e=>Sr(e.getDate()),D:e=>e.getDate(),WWWW:(e,t)=>t.WWWW[e.
getDay()],WWW:(e,t)=>t.WWW[e.getDay()],HH:e=>Sr(e.getHours()),H:e=>e.getHours(),h:e=>{let t=e.getHours();return t==0?12:t>12?t-12:t},AA:e=>e.getHours()>=12?"PM":"AM",aa:e=>e.getHours()>=12?"pm":"am",a:e=>e.
getHours()>=12?"p":"a",mm:e=>Sr(e.getMinutes()),m:e=>e.getMinutes(),ss:e=>Sr(e.getSeconds()),s:e=>e.getSeconds(),fff:e=>P0(e.getMilliseconds())};function Dl(e,t){t=t||L0;let n=[],o=/\{([a-z]+)\}|[^{]+/gi,
r;for(;r=o.exec(e);)n.push(r[0][0]=="{"?D0[r[1]]:r[0]);return s=>{let i="";for(let l=0;l<n.length;l++)i+=typeof n[l]=="string"?n[l]:n[l](s,t);return i}}var H0=new Intl.DateTimeFormat().resolvedOptions().
timeZone;function N0(e,t){let n;return t=="UTC"||t=="Etc/UTC"?n=new Date(+e+e.getTimezoneOffset()*6e4):t==H0?n=e:(n=new Date(e.toLocaleString("en-US",{timeZone:t})),n.setMilliseconds(e.getMilliseconds())),
n}var gu=e=>e%1==0,Ps=[1,2,2.5,5],I0=Or(10,-32,0,Ps),_u=Or(10,0,32,Ps),F0=_u.filter(gu),to=I0.concat(_u),Hl=`
`,bu="{YYYY}",Hf=Hl+bu,yu="{M}/{D}",kr=Hl+yu,As=kr+"/{YY}",xu="{aa}",$0="{h}:{mm}",Do=$0+xu,Nf=Hl+Do,If=":{ss}",he=null;function wu(e){let t=e*1e3,n=t*60,o=n*60,r=o*24,s=r*30,i=r*365,a=(e==1?Or(10,0,3,
Ps).filter(gu):Or(10,-3,0,Ps)).concat([t,t*5,t*10,t*15,t*30,n,n*5,n*10,n*15,n*30,o,o*2,o*3,o*4,o*6,o*8,o*12,r,r*2,r*3,r*4,r*5,r*6,r*7,r*8,r*9,r*10,r*15,s,s*2,s*3,s*4,s*6,i,i*2,i*5,i*10,i*25,i*50,i*100]),
u=[[i,bu,he,he,he,he,he,he,1],[r*28,"{MMM}",Hf,he,he,he,he,he,1],[r,yu,Hf,he,he,he,he,he,1],[o,"{h}"+xu,As,he,kr,he,he,he,1],[n,Do,As,he,kr,he,he,he,1],[t,If,As+" "+Do,he,kr+" "+Do,he,Nf,he,1],[e,If+"\
.{fff}",As+" "+Do,he,kr+" "+Do,he,Nf,he,1]];function h(p){return(_,b,x,v,B,C)=>{let E=[],S=B>=i,T=B>=s&&B<i,P=p(x),L=ye(P*e,3),K=ml(P.getFullYear(),S?0:P.getMonth(),T||S?1:P.getDate()),I=ye(K*e,3);if(T||
S){let F=T?B/s:0,q=S?B/i:0,A=L==I?L:ye(ml(K.getFullYear()+q,K.getMonth()+F,1)*e,3),z=new Date(Ne(A/e)),D=z.getFullYear(),O=z.getMonth();for(let H=0;A<=v;H++){let j=ml(D+q*H,O+F*H,1),$=j-p(ye(j*e,3));A=
ye((+j+$)*e,3),A<=v&&E.push(A)}}else{let F=B>=r?r:B,q=yt(x)-yt(L),A=I+q+Ns(L-I,F);E.push(A);let z=p(A),D=z.getHours()+z.getMinutes()/n+z.getSeconds()/o,O=B/o,H=_.axes[b]._space,j=C/H;for(;A=ye(A+B,e==
1?0:3),!(A>v);)if(O>1){let $=yt(ye(D+O,6))%24,ee=p(A).getHours()-$;ee>1&&(ee=-1),A-=ee*o,D=(D+O)%24;let re=E[E.length-1];ye((A-re)/B,3)*j>=.7&&E.push(A)}else E.push(A)}return E}}return[a,u,h]}var[q0,z0,
U0]=wu(1),[V0,j0,W0]=wu(.001);Or(2,-53,53,[1]);function Ff(e,t){return e.map(n=>n.map((o,r)=>r==0||r==8||o==null?o:t(r==1||n[8]==0?o:n[1]+o)))}function $f(e,t){return(n,o,r,s,i)=>{let l=t.find(x=>i>=x[0])||
t[t.length-1],a,u,h,p,_,b;return o.map(x=>{let v=e(x),B=v.getFullYear(),C=v.getMonth(),E=v.getDate(),S=v.getHours(),T=v.getMinutes(),P=v.getSeconds(),L=B!=a&&l[2]||C!=u&&l[3]||E!=h&&l[4]||S!=p&&l[5]||
T!=_&&l[6]||P!=b&&l[7]||l[1];return a=B,u=C,h=E,p=S,_=T,b=P,L(v)})}}function G0(e,t){let n=Dl(t);return(o,r,s,i,l)=>r.map(a=>n(e(a)))}function ml(e,t,n){return new Date(e,t,n)}function qf(e,t){return t(
e)}var K0="{YYYY}-{MM}-{DD} {h}:{mm}{aa}";function zf(e,t){return(n,o,r,s)=>s==null?Al:t(e(o))}function Y0(e,t){let n=e.series[t];return n.width?n.stroke(e,t):n.points.width?n.points.stroke(e,t):null}
function Z0(e,t){return e.series[t].fill(e,t)}var Q0={show:!0,live:!0,isolate:!1,mount:g0,markers:{show:!0,width:2,stroke:Y0,fill:Z0,dash:"solid"},idx:null,idxs:null,values:[]};function X0(e,t){let n=e.
cursor.points,o=At(),r=n.size(e,t);Se(o,Tr,r),Se(o,Br,r);let s=r/-2;Se(o,"marginLeft",s),Se(o,"marginTop",s);let i=n.width(e,t,r);return i&&Se(o,"borderWidth",i),o}function J0(e,t){let n=e.series[t].points;
return n._fill||n._stroke}function em(e,t){let n=e.series[t].points;return n._stroke||n._fill}function tm(e,t){return e.series[t].points.size}var gl=[0,0];function nm(e,t,n){return gl[0]=t,gl[1]=n,gl}
function Os(e,t,n,o=!0){return r=>{r.button==0&&(!o||r.target==t)&&n(r)}}function _l(e,t,n,o=!0){return r=>{(!o||r.target==t)&&n(r)}}var om={show:!0,x:!0,y:!0,lock:!1,move:nm,points:{one:!1,show:X0,size:tm,
width:0,stroke:em,fill:J0},bind:{mousedown:Os,mouseup:Os,click:Os,dblclick:Os,mousemove:_l,mouseleave:_l,mouseenter:_l},drag:{setScale:!0,x:!0,y:!1,dist:0,uni:null,click:(e,t)=>{t.stopPropagation(),t.
stopImmediatePropagation()},_x:!1,_y:!1},focus:{dist:(e,t,n,o,r)=>o-r,prox:-1,bias:0},hover:{skip:[void 0],prox:null,bias:0},left:-10,top:-10,idx:null,dataIdx:null,idxs:null,event:null},vu={show:!0,stroke:"\
rgba(0,0,0,0.07)",width:2},Nl=Pe({},vu,{filter:cu}),Eu=Pe({},Nl,{size:10}),Su=Pe({},vu,{show:!1}),Il='12px system-ui, -apple-system, "Segoe UI", Roboto, "Helvetica Neue", Arial, "Noto Sans", sans-seri\
f, "Apple Color Emoji", "Segoe UI Emoji", "Segoe UI Symbol", "Noto Color Emoji"',Tu="bold "+Il,Bu=1.5,Uf={show:!0,scale:"x",stroke:Rl,space:50,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Tu,
side:2,grid:Nl,ticks:Eu,border:Su,font:Il,lineGap:Bu,rotate:0},rm="Value",sm="Time",Vf={show:!0,scale:"x",auto:!1,sorted:1,min:be,max:-be,idxs:[]};function im(e,t,n,o,r){return t.map(s=>s==null?"":Ll(
s))}function lm(e,t,n,o,r,s,i){let l=[],a=Ln.get(r)||0;n=i?n:ye(Ns(n,r),a);for(let u=n;u<=o;u=ye(u+r,a))l.push(Object.is(u,-0)?0:u);return l}function El(e,t,n,o,r,s,i){let l=[],a=e.scales[e.axes[t].scale].
log,u=a==10?hn:su,h=yt(u(n));r=No(a,h),a==10&&(r=to[qt(r,to)]);let p=n,_=r*a;a==10&&(_=to[qt(_,to)]);do l.push(p),p=p+r,a==10&&!Ln.has(p)&&(p=ye(p,Ln.get(r))),p>=_&&(r=p,_=r*a,a==10&&(_=to[qt(_,to)]));while(p<=
o);return l}function cm(e,t,n,o,r,s,i){let a=e.scales[e.axes[t].scale].asinh,u=o>a?El(e,t,it(a,n),o,r):[a],h=o>=0&&n<=0?[0]:[];return(n<-a?El(e,t,it(a,-o),-n,r):[a]).reverse().map(_=>-_).concat(h,u)}var ku=/./,
am=/[12357]/,fm=/[125]/,jf=/1/,Sl=(e,t,n,o)=>e.map((r,s)=>t==4&&r==0||s%o==0&&n.test(r.toExponential()[r<0?1:0])?r:null);function um(e,t,n,o,r){let s=e.axes[n],i=s.scale,l=e.scales[i],a=e.valToPos,u=s.
_space,h=a(10,i),p=a(9,i)-h>=u?ku:a(7,i)-h>=u?am:a(5,i)-h>=u?fm:jf;if(p==jf){let _=Ie(a(1,i)-h);if(_<u)return Sl(t.slice().reverse(),l.distr,p,Ot(u/_)).reverse()}return Sl(t,l.distr,p,1)}function hm(e,t,n,o,r){
let s=e.axes[n],i=s.scale,l=s._space,a=e.valToPos,u=Ie(a(1,i)-a(2,i));return u<l?Sl(t.slice().reverse(),3,ku,Ot(l/u)).reverse():t}function pm(e,t,n,o){return o==null?Al:t==null?"":Ll(t)}var Wf={show:!0,
scale:"y",stroke:Rl,space:30,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Tu,side:3,grid:Nl,ticks:Eu,border:Su,font:Il,lineGap:Bu,rotate:0};function dm(e,t){let n=3+(e||1)*2;return ye(n*t,
3)}function mm(e,t){let{scale:n,idxs:o}=e.series[0],r=e._data[0],s=e.valToPos(r[o[0]],n,!0),i=e.valToPos(r[o[1]],n,!0),l=Ie(i-s),a=e.series[t],u=l/(a.points.space*ue);return o[1]-o[0]<=u}var Gf={scale:null,
auto:!0,sorted:0,min:be,max:-be},Ru=(e,t,n,o,r)=>r,Kf={show:!0,auto:!0,sorted:0,gaps:Ru,alpha:1,facets:[Pe({},Gf,{scale:"x"}),Pe({},Gf,{scale:"y"})]},Yf={scale:"y",auto:!0,sorted:0,show:!0,spanGaps:!1,
gaps:Ru,alpha:1,points:{show:mm,filter:null},values:null,min:be,max:-be,idxs:[],path:null,clip:null};function gm(e,t,n,o,r){return n/10}var Au={time:!0,auto:!0,distr:1,log:10,asinh:1,min:null,max:null,
dir:1,ori:0},_m=Pe({},Au,{time:!1,ori:1}),Zf={};function Ou(e,t){let n=Zf[e];return n||(n={key:e,plots:[],sub(o){n.plots.push(o)},unsub(o){n.plots=n.plots.filter(r=>r!=o)},pub(o,r,s,i,l,a,u){for(let h=0;h<
n.plots.length;h++)n.plots[h]!=r&&n.plots[h].pub(o,r,s,i,l,a,u)}},e!=null&&(Zf[e]=n)),n}var $o=1,Tl=2;function so(e,t,n){let o=e.mode,r=e.series[t],s=o==2?e._data[t]:e._data,i=e.scales,l=e.bbox,a=s[0],
u=o==2?s[1]:s[t],h=o==2?i[r.facets[0].scale]:i[e.series[0].scale],p=o==2?i[r.facets[1].scale]:i[r.scale],_=l.left,b=l.top,x=l.width,v=l.height,B=e.valToPosH,C=e.valToPosV;return h.ori==0?n(r,a,u,h,p,B,
C,_,b,x,v,$s,zo,zs,Cu,Pu):n(r,a,u,h,p,C,B,b,_,v,x,qs,Uo,ql,Lu,Du)}function Fl(e,t){let n=0,o=0,r=ae(e.bands,Pl);for(let s=0;s<r.length;s++){let i=r[s];i.series[0]==t?n=i.dir:i.series[1]==t&&(i.dir==1?
o|=1:o|=2)}return[n,o==1?-1:o==2?1:o==3?2:0]}function bm(e,t,n,o,r){let s=e.mode,i=e.series[t],l=s==2?i.facets[1].scale:i.scale,a=e.scales[l];return r==-1?a.min:r==1?a.max:a.distr==3?a.dir==1?a.min:a.
max:0}function pn(e,t,n,o,r,s){return so(e,t,(i,l,a,u,h,p,_,b,x,v,B)=>{let C=i.pxRound,E=u.dir*(u.ori==0?1:-1),S=u.ori==0?zo:Uo,T,P;E==1?(T=n,P=o):(T=o,P=n);let L=C(p(l[T],u,v,b)),K=C(_(a[T],h,B,x)),I=C(
p(l[P],u,v,b)),F=C(_(s==1?h.max:h.min,h,B,x)),q=new Path2D(r);return S(q,I,F),S(q,L,F),S(q,L,K),q})}function Fs(e,t,n,o,r,s){let i=null;if(e.length>0){i=new Path2D;let l=t==0?zs:ql,a=n;for(let p=0;p<e.
length;p++){let _=e[p];if(_[1]>_[0]){let b=_[0]-a;b>0&&l(i,a,o,b,o+s),a=_[1]}}let u=n+r-a,h=10;u>0&&l(i,a,o-h/2,u,o+s+h)}return i}function ym(e,t,n){let o=e[e.length-1];o&&o[0]==t?o[1]=n:e.push([t,n])}
function $l(e,t,n,o,r,s,i){let l=[],a=e.length;for(let u=r==1?n:o;u>=n&&u<=o;u+=r)if(t[u]===null){let p=u,_=u;if(r==1)for(;++u<=o&&t[u]===null;)_=u;else for(;--u>=n&&t[u]===null;)_=u;let b=s(e[p]),x=_==
p?b:s(e[_]),v=p-r;b=i<=0&&v>=0&&v<a?s(e[v]):b;let C=_+r;x=i>=0&&C>=0&&C<a?s(e[C]):x,x>=b&&l.push([b,x])}return l}function Qf(e){return e==0?lu:e==1?Ne:t=>eo(t,e)}function Mu(e){let t=e==0?$s:qs,n=e==0?
(r,s,i,l,a,u)=>{r.arcTo(s,i,l,a,u)}:(r,s,i,l,a,u)=>{r.arcTo(i,s,a,l,u)},o=e==0?(r,s,i,l,a)=>{r.rect(s,i,l,a)}:(r,s,i,l,a)=>{r.rect(i,s,a,l)};return(r,s,i,l,a,u=0,h=0)=>{u==0&&h==0?o(r,s,i,l,a):(u=zt(u,
l/2,a/2),h=zt(h,l/2,a/2),t(r,s+u,i),n(r,s+l,i,s+l,i+a,u),n(r,s+l,i+a,s,i+a,h),n(r,s,i+a,s,i,h),n(r,s,i,s+l,i,u),r.closePath())}}var $s=(e,t,n)=>{e.moveTo(t,n)},qs=(e,t,n)=>{e.moveTo(n,t)},zo=(e,t,n)=>{
e.lineTo(t,n)},Uo=(e,t,n)=>{e.lineTo(n,t)},zs=Mu(0),ql=Mu(1),Cu=(e,t,n,o,r,s)=>{e.arc(t,n,o,r,s)},Lu=(e,t,n,o,r,s)=>{e.arc(n,t,o,r,s)},Pu=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(t,n,o,r,s,i)},Du=(e,t,n,o,r,s,i)=>{
e.bezierCurveTo(n,t,r,o,i,s)};function Hu(e){return(t,n,o,r,s)=>so(t,n,(i,l,a,u,h,p,_,b,x,v,B)=>{let{pxRound:C,points:E}=i,S,T;u.ori==0?(S=$s,T=Cu):(S=qs,T=Lu);let P=ye(E.width*ue,3),L=(E.size-E.width)/
2*ue,K=ye(L*2,3),I=new Path2D,F=new Path2D,{left:q,top:A,width:z,height:D}=t.bbox;zs(F,q-K,A-K,z+K*2,D+K*2);let O=H=>{if(a[H]!=null){let j=C(p(l[H],u,v,b)),$=C(_(a[H],h,B,x));S(I,j+L,$),T(I,j,$,L,0,Ms*
2)}};if(s)s.forEach(O);else for(let H=o;H<=r;H++)O(H);return{stroke:P>0?I:null,fill:I,clip:F,flags:$o|Tl}})}function Nu(e){return(t,n,o,r,s,i)=>{o!=r&&(s!=o&&i!=o&&e(t,n,o),s!=r&&i!=r&&e(t,n,r),e(t,n,
i))}}var xm=Nu(zo),wm=Nu(Uo);function Iu(e){let t=ae(e?.alignGaps,0);return(n,o,r,s)=>so(n,o,(i,l,a,u,h,p,_,b,x,v,B)=>{[r,s]=Ds(a,r,s);let C=i.pxRound,E=D=>C(p(D,u,v,b)),S=D=>C(_(D,h,B,x)),T,P;u.ori==
0?(T=zo,P=xm):(T=Uo,P=wm);let L=u.dir*(u.ori==0?1:-1),K={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:$o},I=K.stroke,F=!1;if(s-r>=v*4){let D=Y=>n.posToVal(Y,u.key,!0),O=null,H=null,
j,$,ie,ne=E(l[L==1?r:s]),ee=E(l[r]),re=E(l[s]),X=D(L==1?ee+1:re-1);for(let Y=L==1?r:s;Y>=r&&Y<=s;Y+=L){let ge=l[Y],_e=(L==1?ge<X:ge>X)?ne:E(ge),le=a[Y];_e==ne?le!=null?($=le,O==null?(T(I,_e,S($)),j=O=
H=$):$<O?O=$:$>H&&(H=$)):le===null&&(F=!0):(O!=null&&P(I,ne,S(O),S(H),S(j),S($)),le!=null?($=le,T(I,_e,S($)),O=H=j=$):(O=H=null,le===null&&(F=!0)),ne=_e,X=D(ne+L))}O!=null&&O!=H&&ie!=ne&&P(I,ne,S(O),S(
H),S(j),S($))}else for(let D=L==1?r:s;D>=r&&D<=s;D+=L){let O=a[D];O===null?F=!0:O!=null&&T(I,E(l[D]),S(O))}let[A,z]=Fl(n,o);if(i.fill!=null||A!=0){let D=K.fill=new Path2D(I),O=i.fillTo(n,o,i.min,i.max,
A),H=S(O),j=E(l[r]),$=E(l[s]);L==-1&&([$,j]=[j,$]),T(D,$,H),T(D,j,H)}if(!i.spanGaps){let D=[];F&&D.push(...$l(l,a,r,s,L,E,t)),K.gaps=D=i.gaps(n,o,r,s,D),K.clip=Fs(D,u.ori,b,x,v,B)}return z!=0&&(K.band=
z==2?[pn(n,o,r,s,I,-1),pn(n,o,r,s,I,1)]:pn(n,o,r,s,I,z)),K})}function vm(e){let t=ae(e.align,1),n=ae(e.ascDesc,!1),o=ae(e.alignGaps,0),r=ae(e.extend,!1);return(s,i,l,a)=>so(s,i,(u,h,p,_,b,x,v,B,C,E,S)=>{
[l,a]=Ds(p,l,a);let T=u.pxRound,{left:P,width:L}=s.bbox,K=ee=>T(x(ee,_,E,B)),I=ee=>T(v(ee,b,S,C)),F=_.ori==0?zo:Uo,q={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:$o},A=q.stroke,z=_.
dir*(_.ori==0?1:-1),D=I(p[z==1?l:a]),O=K(h[z==1?l:a]),H=O,j=O;r&&t==-1&&(j=P,F(A,j,D)),F(A,O,D);for(let ee=z==1?l:a;ee>=l&&ee<=a;ee+=z){let re=p[ee];if(re==null)continue;let X=K(h[ee]),Y=I(re);t==1?F(
A,X,D):F(A,H,Y),F(A,X,Y),D=Y,H=X}let $=H;r&&t==1&&($=P+L,F(A,$,D));let[ie,ne]=Fl(s,i);if(u.fill!=null||ie!=0){let ee=q.fill=new Path2D(A),re=u.fillTo(s,i,u.min,u.max,ie),X=I(re);F(ee,$,X),F(ee,j,X)}if(!u.
spanGaps){let ee=[];ee.push(...$l(h,p,l,a,z,K,o));let re=u.width*ue/2,X=n||t==1?re:-re,Y=n||t==-1?-re:re;ee.forEach(ge=>{ge[0]+=X,ge[1]+=Y}),q.gaps=ee=u.gaps(s,i,l,a,ee),q.clip=Fs(ee,_.ori,B,C,E,S)}return ne!=
0&&(q.band=ne==2?[pn(s,i,l,a,A,-1),pn(s,i,l,a,A,1)]:pn(s,i,l,a,A,ne)),q})}function Xf(e,t,n,o,r,s,i=be){if(e.length>1){let l=null;for(let a=0,u=1/0;a<e.length;a++)if(t[a]!==void 0){if(l!=null){let h=Ie(
e[a]-e[l]);h<u&&(u=h,i=Ie(n(e[a],o,r,s)-n(e[l],o,r,s)))}l=a}}return i}function Em(e){e=e||Ar;let t=ae(e.size,[.6,be,1]),n=e.align||0,o=e.gap||0,r=e.radius;r=r==null?[0,0]:typeof r=="number"?[r,0]:r;let s=se(
r),i=1-t[0],l=ae(t[1],be),a=ae(t[2],1),u=ae(e.disp,Ar),h=ae(e.each,b=>{}),{fill:p,stroke:_}=u;return(b,x,v,B)=>so(b,x,(C,E,S,T,P,L,K,I,F,q,A)=>{let z=C.pxRound,D=n,O=o*ue,H=l*ue,j=a*ue,$,ie;T.ori==0?[
$,ie]=s(b,x):[ie,$]=s(b,x);let ne=T.dir*(T.ori==0?1:-1),ee=T.ori==0?zs:ql,re=T.ori==0?h:(W,xe,De,ao,Hn,Vt,Nn)=>{h(W,xe,De,Hn,ao,Nn,Vt)},X=ae(b.bands,Pl).find(W=>W.series[0]==x),Y=X!=null?X.dir:0,ge=C.
fillTo(b,x,C.min,C.max,Y),Fe=z(K(ge,P,A,F)),_e,le,wt,lt=q,ke=z(C.width*ue),Ut=!1,on=null,vt=null,dn=null,io=null;p!=null&&(ke==0||_!=null)&&(Ut=!0,on=p.values(b,x,v,B),vt=new Map,new Set(on).forEach(W=>{
W!=null&&vt.set(W,new Path2D)}),ke>0&&(dn=_.values(b,x,v,B),io=new Map,new Set(dn).forEach(W=>{W!=null&&io.set(W,new Path2D)})));let{x0:lo,size:Vo}=u;if(lo!=null&&Vo!=null){D=1,E=lo.values(b,x,v,B),lo.
unit==2&&(E=E.map(De=>b.posToVal(I+De*q,T.key,!0)));let W=Vo.values(b,x,v,B);Vo.unit==2?le=W[0]*q:le=L(W[0],T,q,I)-L(0,T,q,I),lt=Xf(E,S,L,T,q,I,lt),wt=lt-le+O}else lt=Xf(E,S,L,T,q,I,lt),wt=lt*i+O,le=lt-
wt;wt<1&&(wt=0),ke>=le/2&&(ke=0),wt<5&&(z=lu);let Cr=wt>0,Pn=lt-wt-(Cr?ke:0);le=z(vl(Pn,j,H)),_e=(D==0?le/2:D==ne?0:le)-D*ne*((D==0?O/2:0)+(Cr?ke/2:0));let nt={stroke:null,fill:null,clip:null,band:null,
gaps:null,flags:0},co=Ut?null:new Path2D,rn=null;if(X!=null)rn=b.data[X.series[1]];else{let{y0:W,y1:xe}=u;W!=null&&xe!=null&&(S=xe.values(b,x,v,B),rn=W.values(b,x,v,B))}let Dn=$*le,te=ie*le;for(let W=ne==
1?v:B;W>=v&&W<=B;W+=ne){let xe=S[W];if(xe==null)continue;if(rn!=null){let ct=rn[W]??0;if(xe-ct==0)continue;Fe=K(ct,P,A,F)}let De=T.distr!=2||u!=null?E[W]:W,ao=L(De,T,q,I),Hn=K(ae(xe,ge),P,A,F),Vt=z(ao-
_e),Nn=z(it(Hn,Fe)),dt=z(zt(Hn,Fe)),Et=Nn-dt;if(xe!=null){let ct=xe<0?te:Dn,Mt=xe<0?Dn:te;Ut?(ke>0&&dn[W]!=null&&ee(io.get(dn[W]),Vt,dt+yt(ke/2),le,it(0,Et-ke),ct,Mt),on[W]!=null&&ee(vt.get(on[W]),Vt,
dt+yt(ke/2),le,it(0,Et-ke),ct,Mt)):ee(co,Vt,dt+yt(ke/2),le,it(0,Et-ke),ct,Mt),re(b,x,W,Vt-ke/2,dt,le+ke,Et)}}return ke>0?nt.stroke=Ut?io:co:Ut||(nt._fill=C.width==0?C._fill:C._stroke??C._fill,nt.width=
0),nt.fill=Ut?vt:co,nt})}function Sm(e,t){let n=ae(t?.alignGaps,0);return(o,r,s,i)=>so(o,r,(l,a,u,h,p,_,b,x,v,B,C)=>{[s,i]=Ds(u,s,i);let E=l.pxRound,S=$=>E(_($,h,B,x)),T=$=>E(b($,p,C,v)),P,L,K;h.ori==
0?(P=$s,K=zo,L=Pu):(P=qs,K=Uo,L=Du);let I=h.dir*(h.ori==0?1:-1),F=S(a[I==1?s:i]),q=F,A=[],z=[];for(let $=I==1?s:i;$>=s&&$<=i;$+=I)if(u[$]!=null){let ne=a[$],ee=S(ne);A.push(q=ee),z.push(T(u[$]))}let D={
stroke:e(A,z,P,K,L,E),fill:null,clip:null,band:null,gaps:null,flags:$o},O=D.stroke,[H,j]=Fl(o,r);if(l.fill!=null||H!=0){let $=D.fill=new Path2D(O),ie=l.fillTo(o,r,l.min,l.max,H),ne=T(ie);K($,q,ne),K($,
F,ne)}if(!l.spanGaps){let $=[];$.push(...$l(a,u,s,i,I,S,n)),D.gaps=$=l.gaps(o,r,s,i,$),D.clip=Fs($,h.ori,x,v,B,C)}return j!=0&&(D.band=j==2?[pn(o,r,s,i,O,-1),pn(o,r,s,i,O,1)]:pn(o,r,s,i,O,j)),D})}function Tm(e){
return Sm(Bm,e)}function Bm(e,t,n,o,r,s){let i=e.length;if(i<2)return null;let l=new Path2D;if(n(l,e[0],t[0]),i==2)o(l,e[1],t[1]);else{let a=Array(i),u=Array(i-1),h=Array(i-1),p=Array(i-1);for(let _=0;_<
i-1;_++)h[_]=t[_+1]-t[_],p[_]=e[_+1]-e[_],u[_]=h[_]/p[_];a[0]=u[0];for(let _=1;_<i-1;_++)u[_]===0||u[_-1]===0||u[_-1]>0!=u[_]>0?a[_]=0:(a[_]=3*(p[_-1]+p[_])/((2*p[_]+p[_-1])/u[_-1]+(p[_]+2*p[_-1])/u[_]),
isFinite(a[_])||(a[_]=0));a[i-1]=u[i-2];for(let _=0;_<i-1;_++)r(l,e[_]+p[_]/3,t[_]+a[_]*p[_]/3,e[_+1]-p[_]/3,t[_+1]-a[_+1]*p[_]/3,e[_+1],t[_+1])}return l}var Bl=new Set;function Jf(){for(let e of Bl)e.
syncRect(!0)}qo&&(oo(i0,Ho,Jf),oo(l0,Ho,Jf,!0),oo(Cs,Ho,()=>{Je.pxRatio=ue}));var km=Iu(),Rm=Hu();function eu(e,t,n,o){return(o?[e[0],e[1]].concat(e.slice(2)):[e[0]].concat(e.slice(1))).map((s,i)=>kl(
s,i,t,n))}function Am(e,t){return e.map((n,o)=>o==0?{}:Pe({},t,n))}function kl(e,t,n,o){return Pe({},t==0?n:o,e)}function Fu(e,t,n){return t==null?Io:[t,n]}var Om=Fu;function Mm(e,t,n){return t==null?
Io:Ls(t,n,Cl,!0)}function $u(e,t,n,o){return t==null?Io:Hs(t,n,e.scales[o].log,!1)}var Cm=$u;function qu(e,t,n,o){return t==null?Io:Ml(t,n,e.scales[o].log,!1)}var Lm=qu;function Pm(e,t,n,o,r){let s=it(
Cf(e),Cf(t)),i=t-e,l=qt(r/o*i,n);do{let a=n[l],u=o*a/i;if(u>=r&&s+(a<5?Ln.get(a):0)<=17)return[a,u]}while(++l<n.length);return[0,0]}function tu(e){let t,n;return e=e.replace(/(\d+)px/,(o,r)=>(t=Ne((n=
+r)*ue))+"px"),[e,t,n]}function Dm(e){e.show&&[e.font,e.labelFont].forEach(t=>{let n=ye(t[2]*ue,1);t[0]=t[0].replace(/[0-9.]+px/,n+"px"),t[1]=n})}function Je(e,t,n){let o={mode:ae(e.mode,1)},r=o.mode;
function s(c,f,d,m){let y=f.valToPct(c);return m+d*(f.dir==-1?1-y:y)}function i(c,f,d,m){let y=f.valToPct(c);return m+d*(f.dir==-1?y:1-y)}function l(c,f,d,m){return f.ori==0?s(c,f,d,m):i(c,f,d,m)}o.valToPosH=
s,o.valToPosV=i;let a=!1;o.status=0;let u=o.root=At(zd);if(e.id!=null&&(u.id=e.id),bt(u,e.class),e.title){let c=At(jd,u);c.textContent=e.title}let h=$t("canvas"),p=o.ctx=h.getContext("2d"),_=At(Wd,u);
oo("click",_,c=>{c.target===x&&(we!=wo||Te!=vo)&&Ye.click(o,c)},!0);let b=o.under=At(Gd,_);_.appendChild(h);let x=o.over=At(Kd,_);e=Fo(e);let v=+ae(e.pxAlign,1),B=Qf(v);(e.plugins||[]).forEach(c=>{c.opts&&
(e=c.opts(o,e)||e)});let C=e.ms||.001,E=o.series=r==1?eu(e.series||[],Vf,Yf,!1):Am(e.series||[null],Kf),S=o.axes=eu(e.axes||[],Uf,Wf,!0),T=o.scales={},P=o.bands=e.bands||[];P.forEach(c=>{c.fill=se(c.fill||
null),c.dir=ae(c.dir,-1)});let L=r==2?E[1].facets[0].scale:E[0].scale,K={axes:hh,series:lh},I=(e.drawOrder||["axes","series"]).map(c=>K[c]);function F(c){let f=c.distr==3?d=>hn(d>0?d:c.clamp(o,d,c.min,
c.max,c.key)):c.distr==4?d=>dl(d,c.asinh):c.distr==100?d=>c.fwd(d):d=>d;return d=>{let m=f(d),{_min:y,_max:w}=c,k=w-y;return(m-y)/k}}function q(c){let f=T[c];if(f==null){let d=(e.scales||Ar)[c]||Ar;if(d.
from!=null){q(d.from);let m=Pe({},T[d.from],d,{key:c});m.valToPct=F(m),T[c]=m}else{f=T[c]=Pe({},c==L?Au:_m,d),f.key=c;let m=f.time,y=f.range,w=Cn(y);if((c!=L||r==2&&!m)&&(w&&(y[0]==null||y[1]==null)&&
(y={min:y[0]==null?Af:{mode:1,hard:y[0],soft:y[0]},max:y[1]==null?Af:{mode:1,hard:y[1],soft:y[1]}},w=!1),!w&&Is(y))){let k=y;y=(M,N,U)=>N==null?Io:Ls(N,U,k)}f.range=se(y||(m?Om:c==L?f.distr==3?Cm:f.distr==
4?Lm:Fu:f.distr==3?$u:f.distr==4?qu:Mm)),f.auto=se(w?!1:f.auto),f.clamp=se(f.clamp||gm),f._min=f._max=null,f.valToPct=F(f)}}}q("x"),q("y"),r==1&&E.forEach(c=>{q(c.scale)}),S.forEach(c=>{q(c.scale)});for(let c in e.
scales)q(c);let A=T[L],z=A.distr,D,O;A.ori==0?(bt(u,Ud),D=s,O=i):(bt(u,Vd),D=i,O=s);let H={};for(let c in T){let f=T[c];(f.min!=null||f.max!=null)&&(H[c]={min:f.min,max:f.max},f.min=f.max=null)}let j=e.
tzDate||(c=>new Date(Ne(c/C))),$=e.fmtDate||Dl,ie=C==1?U0(j):W0(j),ne=$f(j,Ff(C==1?z0:j0,$)),ee=zf(j,qf(K0,$)),re=[],X=o.legend=Pe({},Q0,e.legend),Y=o.cursor=Pe({},om,{drag:{y:r==2}},e.cursor),ge=X.show,
Fe=Y.show,_e=X.markers;X.idxs=re,_e.width=se(_e.width),_e.dash=se(_e.dash),_e.stroke=se(_e.stroke),_e.fill=se(_e.fill);let le,wt,lt,ke=[],Ut=[],on,vt=!1,dn={};if(X.live){let c=E[1]?E[1].values:null;vt=
c!=null,on=vt?c(o,1,0):{_:0};for(let f in on)dn[f]=Al}if(ge)if(le=$t("table",e0,u),lt=$t("tbody",null,le),X.mount(o,le),vt){wt=$t("thead",null,le,lt);let c=$t("tr",null,wt);$t("th",null,c);for(var io in on)
$t("th",gf,c).textContent=io}else bt(le,n0),X.live&&bt(le,t0);let lo={show:!0},Vo={show:!1};function Cr(c,f){if(f==0&&(vt||!X.live||r==2))return Io;let d=[],m=$t("tr",o0,lt,lt.childNodes[f]);bt(m,c.class),
c.show||bt(m,no);let y=$t("th",null,m);if(_e.show){let M=At(r0,y);if(f>0){let N=_e.width(o,f);N&&(M.style.border=N+"px "+_e.dash(o,f)+" "+_e.stroke(o,f)),M.style.background=_e.fill(o,f)}}let w=At(gf,y);
c.label instanceof HTMLElement?w.appendChild(c.label):w.textContent=c.label,f>0&&(_e.show||(w.style.color=c.width>0?_e.stroke(o,f):_e.fill(o,f)),nt("click",y,M=>{if(Y._lock)return;Fn(M);let N=E.indexOf(
c);if((M.ctrlKey||M.metaKey)!=X.isolate){let U=E.some((V,G)=>G>0&&G!=N&&V.show);E.forEach((V,G)=>{G>0&&Wt(G,U?G==N?lo:Vo:lo,!0,Oe.setSeries)})}else Wt(N,{show:!c.show},!0,Oe.setSeries)},!1),uo&&nt(xf,
y,M=>{Y._lock||(Fn(M),Wt(E.indexOf(c),So,!0,Oe.setSeries))},!1));for(var k in on){let M=$t("td",s0,m);M.textContent="--",d.push(M)}return[m,d]}let Pn=new Map;function nt(c,f,d,m=!0){let y=Pn.get(f)||{},
w=Y.bind[c](o,f,d,m);w&&(oo(c,f,y[c]=w),Pn.set(f,y))}function co(c,f,d){let m=Pn.get(f)||{};for(let y in m)(c==null||y==c)&&(wl(y,f,m[y]),delete m[y]);c==null&&Pn.delete(f)}let rn=0,Dn=0,te=0,W=0,xe=0,
De=0,ao=xe,Hn=De,Vt=te,Nn=W,dt=0,Et=0,ct=0,Mt=0;o.bbox={};let Vs=!1,Lr=!1,fo=!1,In=!1,Pr=!1,St=!1;function js(c,f,d){(d||c!=o.width||f!=o.height)&&Ul(c,f),_o(!1),fo=!0,Lr=!0,bo()}function Ul(c,f){o.width=
rn=te=c,o.height=Dn=W=f,xe=De=0,eh(),th();let d=o.bbox;dt=d.left=eo(xe*ue,.5),Et=d.top=eo(De*ue,.5),ct=d.width=eo(te*ue,.5),Mt=d.height=eo(W*ue,.5)}let Qu=3;function Xu(){let c=!1,f=0;for(;!c;){f++;let d=fh(
f),m=uh(f);c=f==Qu||d&&m,c||(Ul(o.width,o.height),Lr=!0)}}function Ju({width:c,height:f}){js(c,f)}o.setSize=Ju;function eh(){let c=!1,f=!1,d=!1,m=!1;S.forEach((y,w)=>{if(y.show&&y._show){let{side:k,_size:M}=y,
N=k%2,U=y.label!=null?y.labelSize:0,V=M+U;V>0&&(N?(te-=V,k==3?(xe+=V,m=!0):d=!0):(W-=V,k==0?(De+=V,c=!0):f=!0))}}),$n[0]=c,$n[1]=d,$n[2]=f,$n[3]=m,te-=mn[1]+mn[3],xe+=mn[3],W-=mn[2]+mn[0],De+=mn[0]}function th(){
let c=xe+te,f=De+W,d=xe,m=De;function y(w,k){switch(w){case 1:return c+=k,c-k;case 2:return f+=k,f-k;case 3:return d-=k,d+k;case 0:return m-=k,m+k}}S.forEach((w,k)=>{if(w.show&&w._show){let M=w.side;w.
_pos=y(M,w._size),w.label!=null&&(w._lpos=y(M,w.labelSize))}})}if(Y.dataIdx==null){let c=Y.hover,f=c.skip=new Set(c.skip??[]);f.add(void 0);let d=c.prox=se(c.prox),m=c.bias??=0;Y.dataIdx=(y,w,k,M)=>{if(w==
0)return k;let N=k,U=d(y,w,k,M)??be,V=U>=0&&U<be,G=A.ori==0?te:W,J=Y.left,fe=t[0],ce=t[w];if(f.has(ce[k])){N=null;let oe=null,Q=null,Z;if(m==0||m==-1)for(Z=k;oe==null&&Z-- >0;)f.has(ce[Z])||(oe=Z);if(m==
0||m==1)for(Z=k;Q==null&&Z++<ce.length;)f.has(ce[Z])||(Q=Z);if(oe!=null||Q!=null)if(V){let Ee=oe==null?-1/0:D(fe[oe],A,G,0),Re=Q==null?1/0:D(fe[Q],A,G,0),je=J-Ee,me=Re-J;je<=me?je<=U&&(N=oe):me<=U&&(N=
Q)}else N=Q==null?oe:oe==null?Q:k-oe<=Q-k?oe:Q}else V&&Ie(J-D(fe[k],A,G,0))>U&&(N=null);return N}}let Fn=c=>{Y.event=c};Y.idxs=re,Y._lock=!1;let et=Y.points;et.show=se(et.show),et.size=se(et.size),et.
stroke=se(et.stroke),et.width=se(et.width),et.fill=se(et.fill);let jt=o.focus=Pe({},e.focus||{alpha:.3},Y.focus),uo=jt.prox>=0,ho=uo&&et.one,Tt=[],po=[],mo=[];function Vl(c,f){let d=et.show(o,f);if(d instanceof
HTMLElement)return bt(d,Jd),bt(d,c.class),nn(d,-10,-10,te,W),x.insertBefore(d,Tt[f]),d}function jl(c,f){if(r==1||f>0){let d=r==1&&T[c.scale].time,m=c.value;c.value=d?Df(m)?zf(j,qf(m,$)):m||ee:m||pm,c.
label=c.label||(d?sm:rm)}if(ho||f>0){c.width=c.width==null?1:c.width,c.paths=c.paths||km||_0,c.fillTo=se(c.fillTo||bm),c.pxAlign=+ae(c.pxAlign,v),c.pxRound=Qf(c.pxAlign),c.stroke=se(c.stroke||null),c.
fill=se(c.fill||null),c._stroke=c._fill=c._paths=c._focus=null;let d=dm(it(1,c.width),1),m=c.points=Pe({},{size:d,width:it(1,d*.2),stroke:c.stroke,space:d*2,paths:Rm,_stroke:null,_fill:null},c.points);
m.show=se(m.show),m.filter=se(m.filter),m.fill=se(m.fill),m.stroke=se(m.stroke),m.paths=se(m.paths),m.pxAlign=c.pxAlign}if(ge){let d=Cr(c,f);ke.splice(f,0,d[0]),Ut.splice(f,0,d[1]),X.values.push(null)}
if(Fe){re.splice(f,0,null);let d=null;ho?f==0&&(d=Vl(c,f)):f>0&&(d=Vl(c,f)),Tt.splice(f,0,d),po.splice(f,0,0),mo.splice(f,0,0)}Ve("addSeries",f)}function nh(c,f){f=f??E.length,c=r==1?kl(c,f,Vf,Yf):kl(
c,f,{},Kf),E.splice(f,0,c),jl(E[f],f)}o.addSeries=nh;function oh(c){if(E.splice(c,1),ge){X.values.splice(c,1),Ut.splice(c,1);let f=ke.splice(c,1)[0];co(null,f.firstChild),f.remove()}Fe&&(re.splice(c,1),
Tt.splice(c,1)[0].remove(),po.splice(c,1),mo.splice(c,1)),Ve("delSeries",c)}o.delSeries=oh;let $n=[!1,!1,!1,!1];function rh(c,f){if(c._show=c.show,c.show){let d=c.side%2,m=T[c.scale];m==null&&(c.scale=
d?E[1].scale:L,m=T[c.scale]);let y=m.time;c.size=se(c.size),c.space=se(c.space),c.rotate=se(c.rotate),Cn(c.incrs)&&c.incrs.forEach(k=>{!Ln.has(k)&&Ln.set(k,fu(k))}),c.incrs=se(c.incrs||(m.distr==2?F0:
y?C==1?q0:V0:to)),c.splits=se(c.splits||(y&&m.distr==1?ie:m.distr==3?El:m.distr==4?cm:lm)),c.stroke=se(c.stroke),c.grid.stroke=se(c.grid.stroke),c.ticks.stroke=se(c.ticks.stroke),c.border.stroke=se(c.
border.stroke);let w=c.values;c.values=Cn(w)&&!Cn(w[0])?se(w):y?Cn(w)?$f(j,Ff(w,$)):Df(w)?G0(j,w):w||ne:w||im,c.filter=se(c.filter||(m.distr>=3&&m.log==10?um:m.distr==3&&m.log==2?hm:cu)),c.font=tu(c.font),
c.labelFont=tu(c.labelFont),c._size=c.size(o,null,f,0),c._space=c._rotate=c._incrs=c._found=c._splits=c._values=null,c._size>0&&($n[f]=!0,c._el=At(Yd,_))}}function jo(c,f,d,m){let[y,w,k,M]=d,N=f%2,U=0;
return N==0&&(M||w)&&(U=f==0&&!y||f==2&&!k?Ne(Uf.size/3):0),N==1&&(y||k)&&(U=f==1&&!w||f==3&&!M?Ne(Wf.size/2):0),U}let Wl=o.padding=(e.padding||[jo,jo,jo,jo]).map(c=>se(ae(c,jo))),mn=o._padding=Wl.map(
(c,f)=>c(o,f,$n,0)),Ke,$e=null,qe=null,Dr=r==1?E[0].idxs:null,Ct=null,Wo=!1;function Gl(c,f){if(t=c??[],o.data=o._data=t,r==2){Ke=0;for(let d=1;d<E.length;d++)Ke+=t[d][0].length}else{t.length==0&&(o.data=
o._data=t=[[]]),Ct=t[0],Ke=Ct.length;let d=t;if(z==2){d=t.slice();let m=d[0]=Array(Ke);for(let y=0;y<Ke;y++)m[y]=y}o._data=t=d}if(_o(!0),Ve("setData"),z==2&&(fo=!0),f!==!1){let d=A;d.auto(o,Wo)?Ws():_n(
L,d.min,d.max),In=In||Y.left>=0,St=!0,bo()}}o.setData=Gl;function Ws(){Wo=!0;let c,f;r==1&&(Ke>0?($e=Dr[0]=0,qe=Dr[1]=Ke-1,c=t[0][$e],f=t[0][qe],z==2?(c=$e,f=qe):c==f&&(z==3?[c,f]=Hs(c,c,A.log,!1):z==
4?[c,f]=Ml(c,c,A.log,!1):A.time?f=c+Ne(86400/C):[c,f]=Ls(c,f,Cl,!0))):($e=Dr[0]=c=null,qe=Dr[1]=f=null)),_n(L,c,f)}let Hr,go,Gs,Ks,Ys,Zs,Qs,Xs,Js,at;function Kl(c,f,d,m,y,w){c??=bf,d??=Pl,m??="butt",y??=
bf,w??="round",c!=Hr&&(p.strokeStyle=Hr=c),y!=go&&(p.fillStyle=go=y),f!=Gs&&(p.lineWidth=Gs=f),w!=Ys&&(p.lineJoin=Ys=w),m!=Zs&&(p.lineCap=Zs=m),d!=Ks&&p.setLineDash(Ks=d)}function Yl(c,f,d,m){f!=go&&(p.
fillStyle=go=f),c!=Qs&&(p.font=Qs=c),d!=Xs&&(p.textAlign=Xs=d),m!=Js&&(p.textBaseline=Js=m)}function ei(c,f,d,m,y=0){if(m.length>0&&c.auto(o,Wo)&&(f==null||f.min==null)){let w=ae($e,0),k=ae(qe,m.length-
1),M=d.min==null?u0(m,w,k,y,c.distr==3):[d.min,d.max];c.min=zt(c.min,d.min=M[0]),c.max=it(c.max,d.max=M[1])}}let Zl={min:null,max:null};function sh(){for(let m in T){let y=T[m];H[m]==null&&(y.min==null||
H[L]!=null&&y.auto(o,Wo))&&(H[m]=Zl)}for(let m in T){let y=T[m];H[m]==null&&y.from!=null&&H[y.from]!=null&&(H[m]=Zl)}H[L]!=null&&_o(!0);let c={};for(let m in H){let y=H[m];if(y!=null){let w=c[m]=Fo(T[m],
x0);if(y.min!=null)Pe(w,y);else if(m!=L||r==2)if(Ke==0&&w.from==null){let k=w.range(o,null,null,m);w.min=k[0],w.max=k[1]}else w.min=be,w.max=-be}}if(Ke>0){E.forEach((m,y)=>{if(r==1){let w=m.scale,k=H[w];
if(k==null)return;let M=c[w];if(y==0){let N=M.range(o,M.min,M.max,w);M.min=N[0],M.max=N[1],$e=qt(M.min,t[0]),qe=qt(M.max,t[0]),qe-$e>1&&(t[0][$e]<M.min&&$e++,t[0][qe]>M.max&&qe--),m.min=Ct[$e],m.max=Ct[qe]}else
m.show&&m.auto&&ei(M,k,m,t[y],m.sorted);m.idxs[0]=$e,m.idxs[1]=qe}else if(y>0&&m.show&&m.auto){let[w,k]=m.facets,M=w.scale,N=k.scale,[U,V]=t[y],G=c[M],J=c[N];G!=null&&ei(G,H[M],w,U,w.sorted),J!=null&&
ei(J,H[N],k,V,k.sorted),m.min=k.min,m.max=k.max}});for(let m in c){let y=c[m],w=H[m];if(y.from==null&&(w==null||w.min==null)){let k=y.range(o,y.min==be?null:y.min,y.max==-be?null:y.max,m);y.min=k[0],y.
max=k[1]}}}for(let m in c){let y=c[m];if(y.from!=null){let w=c[y.from];if(w.min==null)y.min=y.max=null;else{let k=y.range(o,w.min,w.max,m);y.min=k[0],y.max=k[1]}}}let f={},d=!1;for(let m in c){let y=c[m],
w=T[m];if(w.min!=y.min||w.max!=y.max){w.min=y.min,w.max=y.max;let k=w.distr;w._min=k==3?hn(w.min):k==4?dl(w.min,w.asinh):k==100?w.fwd(w.min):w.min,w._max=k==3?hn(w.max):k==4?dl(w.max,w.asinh):k==100?w.
fwd(w.max):w.max,f[m]=d=!0}}if(d){E.forEach((m,y)=>{r==2?y>0&&f.y&&(m._paths=null):f[m.scale]&&(m._paths=null)});for(let m in f)fo=!0,Ve("setScale",m);Fe&&Y.left>=0&&(In=St=!0)}for(let m in H)H[m]=null}
function ih(c){let f=vl($e-1,0,Ke-1),d=vl(qe+1,0,Ke-1);for(;c[f]==null&&f>0;)f--;for(;c[d]==null&&d<Ke-1;)d++;return[f,d]}function lh(){if(Ke>0){let c=E.some(f=>f._focus)&&at!=jt.alpha;c&&(p.globalAlpha=
at=jt.alpha),E.forEach((f,d)=>{if(d>0&&f.show&&(Ql(d,!1),Ql(d,!0),f._paths==null)){let m=at;at!=f.alpha&&(p.globalAlpha=at=f.alpha);let y=r==2?[0,t[d][0].length-1]:ih(t[d]);f._paths=f.paths(o,d,y[0],y[1]),
at!=m&&(p.globalAlpha=at=m)}}),E.forEach((f,d)=>{if(d>0&&f.show){let m=at;at!=f.alpha&&(p.globalAlpha=at=f.alpha),f._paths!=null&&Xl(d,!1);{let y=f._paths!=null?f._paths.gaps:null,w=f.points.show(o,d,
$e,qe,y),k=f.points.filter(o,d,w,y);(w||k)&&(f.points._paths=f.points.paths(o,d,$e,qe,k),Xl(d,!0))}at!=m&&(p.globalAlpha=at=m),Ve("drawSeries",d)}}),c&&(p.globalAlpha=at=1)}}function Ql(c,f){let d=f?E[c].
points:E[c];d._stroke=d.stroke(o,c),d._fill=d.fill(o,c)}function Xl(c,f){let d=f?E[c].points:E[c],{stroke:m,fill:y,clip:w,flags:k,_stroke:M=d._stroke,_fill:N=d._fill,_width:U=d.width}=d._paths;U=ye(U*
ue,3);let V=null,G=U%2/2;f&&N==null&&(N=U>0?"#fff":M);let J=d.pxAlign==1&&G>0;if(J&&p.translate(G,G),!f){let fe=dt-U/2,ce=Et-U/2,oe=ct+U,Q=Mt+U;V=new Path2D,V.rect(fe,ce,oe,Q)}f?ti(M,U,d.dash,d.cap,N,
m,y,k,w):ch(c,M,U,d.dash,d.cap,N,m,y,k,V,w),J&&p.translate(-G,-G)}function ch(c,f,d,m,y,w,k,M,N,U,V){let G=!1;N!=0&&P.forEach((J,fe)=>{if(J.series[0]==c){let ce=E[J.series[1]],oe=t[J.series[1]],Q=(ce.
_paths||Ar).band;Cn(Q)&&(Q=J.dir==1?Q[0]:Q[1]);let Z,Ee=null;ce.show&&Q&&p0(oe,$e,qe)?(Ee=J.fill(o,fe)||w,Z=ce._paths.clip):Q=null,ti(f,d,m,y,Ee,k,M,N,U,V,Z,Q),G=!0}}),G||ti(f,d,m,y,w,k,M,N,U,V)}let Jl=$o|
Tl;function ti(c,f,d,m,y,w,k,M,N,U,V,G){Kl(c,f,d,m,y),(N||U||G)&&(p.save(),N&&p.clip(N),U&&p.clip(U)),G?(M&Jl)==Jl?(p.clip(G),V&&p.clip(V),Ir(y,k),Nr(c,w,f)):M&Tl?(Ir(y,k),p.clip(G),Nr(c,w,f)):M&$o&&(p.
save(),p.clip(G),V&&p.clip(V),Ir(y,k),p.restore(),Nr(c,w,f)):(Ir(y,k),Nr(c,w,f)),(N||U||G)&&p.restore()}function Nr(c,f,d){d>0&&(f instanceof Map?f.forEach((m,y)=>{p.strokeStyle=Hr=y,p.stroke(m)}):f!=
null&&c&&p.stroke(f))}function Ir(c,f){f instanceof Map?f.forEach((d,m)=>{p.fillStyle=go=m,p.fill(d)}):f!=null&&c&&p.fill(f)}function ah(c,f,d,m){let y=S[c],w;if(m<=0)w=[0,0];else{let k=y._space=y.space(
o,c,f,d,m),M=y._incrs=y.incrs(o,c,f,d,m,k);w=Pm(f,d,M,m,k)}return y._found=w}function ni(c,f,d,m,y,w,k,M,N,U){let V=k%2/2;v==1&&p.translate(V,V),Kl(M,k,N,U,M),p.beginPath();let G,J,fe,ce,oe=y+(m==0||m==
3?-w:w);d==0?(J=y,ce=oe):(G=y,fe=oe);for(let Q=0;Q<c.length;Q++)f[Q]!=null&&(d==0?G=fe=c[Q]:J=ce=c[Q],p.moveTo(G,J),p.lineTo(fe,ce));p.stroke(),v==1&&p.translate(-V,-V)}function fh(c){let f=!0;return S.
forEach((d,m)=>{if(!d.show)return;let y=T[d.scale];if(y.min==null){d._show&&(f=!1,d._show=!1,_o(!1));return}else d._show||(f=!1,d._show=!0,_o(!1));let w=d.side,k=w%2,{min:M,max:N}=y,[U,V]=ah(m,M,N,k==
0?te:W);if(V==0)return;let G=y.distr==2,J=d._splits=d.splits(o,m,M,N,U,V,G),fe=y.distr==2?J.map(Z=>Ct[Z]):J,ce=y.distr==2?Ct[J[1]]-Ct[J[0]]:U,oe=d._values=d.values(o,d.filter(o,fe,m,V,ce),m,V,ce);d._rotate=
w==2?d.rotate(o,oe,m,V):0;let Q=d._size;d._size=Ot(d.size(o,oe,m,c)),Q!=null&&d._size!=Q&&(f=!1)}),f}function uh(c){let f=!0;return Wl.forEach((d,m)=>{let y=d(o,m,$n,c);y!=mn[m]&&(f=!1),mn[m]=y}),f}function hh(){
for(let c=0;c<S.length;c++){let f=S[c];if(!f.show||!f._show)continue;let d=f.side,m=d%2,y,w,k=f.stroke(o,c),M=d==0||d==3?-1:1,[N,U]=f._found;if(f.label!=null){let rt=f.labelGap*M,_t=Ne((f._lpos+rt)*ue);
Yl(f.labelFont[0],k,"center",d==2?"top":_f),p.save(),m==1?(y=w=0,p.translate(_t,Ne(Et+Mt/2)),p.rotate((d==3?-Ms:Ms)/2)):(y=Ne(dt+ct/2),w=_t);let Un=iu(f.label)?f.label(o,c,N,U):f.label;p.fillText(Un,y,
w),p.restore()}if(U==0)continue;let V=T[f.scale],G=m==0?ct:Mt,J=m==0?dt:Et,fe=f._splits,ce=V.distr==2?fe.map(rt=>Ct[rt]):fe,oe=V.distr==2?Ct[fe[1]]-Ct[fe[0]]:N,Q=f.ticks,Z=f.border,Ee=Q.show?Q.size:0,
Re=Ne(Ee*ue),je=Ne((f.alignTo==2?f._size-Ee-f.gap:f.gap)*ue),me=f._rotate*-Ms/180,Ae=B(f._pos*ue),mt=(Re+je)*M,ot=Ae+mt;w=m==0?ot:0,y=m==1?ot:0;let Bt=f.font[0],Lt=f.align==1?Po:f.align==2?ul:me>0?Po:
me<0?ul:m==0?"center":d==3?ul:Po,Kt=me||m==1?"middle":d==2?"top":_f;Yl(Bt,k,Lt,Kt);let gt=f.font[1]*f.lineGap,kt=fe.map(rt=>B(l(rt,V,G,J))),Pt=f._values;for(let rt=0;rt<Pt.length;rt++){let _t=Pt[rt];if(_t!=
null){m==0?y=kt[rt]:w=kt[rt],_t=""+_t;let Un=_t.indexOf(`
`)==-1?[_t]:_t.split(/\n/gm);for(let st=0;st<Un.length;st++){let bc=Un[st];me?(p.save(),p.translate(y,w+st*gt),p.rotate(me),p.fillText(bc,0,0),p.restore()):p.fillText(bc,y,w+st*gt)}}}Q.show&&ni(kt,Q.filter(
o,ce,c,U,oe),m,d,Ae,Re,ye(Q.width*ue,3),Q.stroke(o,c),Q.dash,Q.cap);let Yt=f.grid;Yt.show&&ni(kt,Yt.filter(o,ce,c,U,oe),m,m==0?2:1,m==0?Et:dt,m==0?Mt:ct,ye(Yt.width*ue,3),Yt.stroke(o,c),Yt.dash,Yt.cap),
Z.show&&ni([Ae],[1],m==0?1:0,m==0?1:2,m==1?Et:dt,m==1?Mt:ct,ye(Z.width*ue,3),Z.stroke(o,c),Z.dash,Z.cap)}Ve("drawAxes")}function _o(c){E.forEach((f,d)=>{d>0&&(f._paths=null,c&&(r==1?(f.min=null,f.max=
null):f.facets.forEach(m=>{m.min=null,m.max=null})))})}let Fr=!1,oi=!1,Go=[];function ph(){oi=!1;for(let c=0;c<Go.length;c++)Ve(...Go[c]);Go.length=0}function bo(){Fr||(k0(ec),Fr=!0)}function dh(c,f=!1){
Fr=!0,oi=f,c(o),ec(),f&&Go.length>0&&queueMicrotask(ph)}o.batch=dh;function ec(){if(Vs&&(sh(),Vs=!1),fo&&(Xu(),fo=!1),Lr){if(Se(b,Po,xe),Se(b,"top",De),Se(b,Tr,te),Se(b,Br,W),Se(x,Po,xe),Se(x,"top",De),
Se(x,Tr,te),Se(x,Br,W),Se(_,Tr,rn),Se(_,Br,Dn),h.width=Ne(rn*ue),h.height=Ne(Dn*ue),S.forEach(({_el:c,_show:f,_size:d,_pos:m,side:y})=>{if(c!=null)if(f){let w=y===3||y===0?d:0,k=y%2==1;Se(c,k?"left":"\
top",m-w),Se(c,k?"width":"height",d),Se(c,k?"top":"left",k?De:xe),Se(c,k?"height":"width",k?W:te),xl(c,no)}else bt(c,no)}),Hr=go=Gs=Ys=Zs=Qs=Xs=Js=Ks=null,at=1,Zo(!0),xe!=ao||De!=Hn||te!=Vt||W!=Nn){_o(
!1);let c=te/Vt,f=W/Nn;if(Fe&&!In&&Y.left>=0){Y.left*=c,Y.top*=f,yo&&nn(yo,Ne(Y.left),0,te,W),xo&&nn(xo,0,Ne(Y.top),te,W);for(let d=0;d<Tt.length;d++){let m=Tt[d];m!=null&&(po[d]*=c,mo[d]*=f,nn(m,Ot(po[d]),
Ot(mo[d]),te,W))}}if(ve.show&&!Pr&&ve.left>=0&&ve.width>0){ve.left*=c,ve.width*=c,ve.top*=f,ve.height*=f;for(let d in ai)Se(Eo,d,ve[d])}ao=xe,Hn=De,Vt=te,Nn=W}Ve("setSize"),Lr=!1}rn>0&&Dn>0&&(p.clearRect(
0,0,h.width,h.height),Ve("drawClear"),I.forEach(c=>c()),Ve("draw")),ve.show&&Pr&&($r(ve),Pr=!1),Fe&&In&&(zn(null,!0,!1),In=!1),X.show&&X.live&&St&&(li(),St=!1),a||(a=!0,o.status=1,Ve("ready")),Wo=!1,Fr=
!1}o.redraw=(c,f)=>{fo=f||!1,c!==!1?_n(L,A.min,A.max):bo()};function ri(c,f){let d=T[c];if(d.from==null){if(Ke==0){let m=d.range(o,f.min,f.max,c);f.min=m[0],f.max=m[1]}if(f.min>f.max){let m=f.min;f.min=
f.max,f.max=m}if(Ke>1&&f.min!=null&&f.max!=null&&f.max-f.min<1e-16)return;c==L&&d.distr==2&&Ke>0&&(f.min=qt(f.min,t[0]),f.max=qt(f.max,t[0]),f.min==f.max&&f.max++),H[c]=f,Vs=!0,bo()}}o.setScale=ri;let si,
ii,yo,xo,tc,nc,wo,vo,oc,rc,we,Te,gn=!1,Ye=Y.drag,ze=Ye.x,Ue=Ye.y;Fe&&(Y.x&&(si=At(Qd,x)),Y.y&&(ii=At(Xd,x)),A.ori==0?(yo=si,xo=ii):(yo=ii,xo=si),we=Y.left,Te=Y.top);let ve=o.select=Pe({show:!0,over:!0,
left:0,width:0,top:0,height:0},e.select),Eo=ve.show?At(Zd,ve.over?x:b):null;function $r(c,f){if(ve.show){for(let d in c)ve[d]=c[d],d in ai&&Se(Eo,d,c[d]);f!==!1&&Ve("setSelect")}}o.setSelect=$r;function mh(c){
if(E[c].show)ge&&xl(ke[c],no);else if(ge&&bt(ke[c],no),Fe){let d=ho?Tt[0]:Tt[c];d!=null&&nn(d,-10,-10,te,W)}}function _n(c,f,d){ri(c,{min:f,max:d})}function Wt(c,f,d,m){f.focus!=null&&xh(c),f.show!=null&&
E.forEach((y,w)=>{w>0&&(c==w||c==null)&&(y.show=f.show,mh(w),r==2?(_n(y.facets[0].scale,null,null),_n(y.facets[1].scale,null,null)):_n(y.scale,null,null),bo())}),d!==!1&&Ve("setSeries",c,f),m&&Qo("set\
Series",o,c,f)}o.setSeries=Wt;function gh(c,f){Pe(P[c],f)}function _h(c,f){c.fill=se(c.fill||null),c.dir=ae(c.dir,-1),f=f??P.length,P.splice(f,0,c)}function bh(c){c==null?P.length=0:P.splice(c,1)}o.addBand=
_h,o.setBand=gh,o.delBand=bh;function yh(c,f){E[c].alpha=f,Fe&&Tt[c]!=null&&(Tt[c].style.opacity=f),ge&&ke[c]&&(ke[c].style.opacity=f)}let sn,bn,qn,So={focus:!0};function xh(c){if(c!=qn){let f=c==null,
d=jt.alpha!=1;E.forEach((m,y)=>{if(r==1||y>0){let w=f||y==0||y==c;m._focus=f?null:w,d&&yh(y,w?1:jt.alpha)}}),qn=c,d&&bo()}}ge&&uo&&nt(wf,le,c=>{Y._lock||(Fn(c),qn!=null&&Wt(null,So,!0,Oe.setSeries))});
function Gt(c,f,d){let m=T[f];d&&(c=c/ue-(m.ori==1?De:xe));let y=te;m.ori==1&&(y=W,c=y-c),m.dir==-1&&(c=y-c);let w=m._min,k=m._max,M=c/y,N=w+(k-w)*M,U=m.distr;return U==3?No(10,N):U==4?m0(N,m.asinh):U==
100?m.bwd(N):N}function wh(c,f){let d=Gt(c,L,f);return qt(d,t[0],$e,qe)}o.valToIdx=c=>qt(c,t[0]),o.posToIdx=wh,o.posToVal=Gt,o.valToPos=(c,f,d)=>T[f].ori==0?s(c,T[f],d?ct:te,d?dt:0):i(c,T[f],d?Mt:W,d?
Et:0),o.setCursor=(c,f,d)=>{we=c.left,Te=c.top,zn(null,f,d)};function sc(c,f){Se(Eo,Po,ve.left=c),Se(Eo,Tr,ve.width=f)}function ic(c,f){Se(Eo,"top",ve.top=c),Se(Eo,Br,ve.height=f)}let Ko=A.ori==0?sc:ic,
Yo=A.ori==1?sc:ic;function vh(){if(ge&&X.live)for(let c=r==2?1:0;c<E.length;c++){if(c==0&&vt)continue;let f=X.values[c],d=0;for(let m in f)Ut[c][d++].firstChild.nodeValue=f[m]}}function li(c,f){if(c!=
null&&(c.idxs?c.idxs.forEach((d,m)=>{re[m]=d}):y0(c.idx)||re.fill(c.idx),X.idx=re[0]),ge&&X.live){for(let d=0;d<E.length;d++)(d>0||r==1&&!vt)&&Eh(d,re[d]);vh()}St=!1,f!==!1&&Ve("setLegend")}o.setLegend=
li;function Eh(c,f){let d=E[c],m=c==0&&z==2?Ct:t[c],y;vt?y=d.values(o,c,f)??dn:(y=d.value(o,f==null?null:m[f],c,f),y=y==null?dn:{_:y}),X.values[c]=y}function zn(c,f,d){oc=we,rc=Te,[we,Te]=Y.move(o,we,
Te),Y.left=we,Y.top=Te,Fe&&(yo&&nn(yo,Ne(we),0,te,W),xo&&nn(xo,0,Ne(Te),te,W));let m,y=$e>qe;sn=be,bn=null;let w=A.ori==0?te:W,k=A.ori==1?te:W;if(we<0||Ke==0||y){m=Y.idx=null;for(let M=0;M<E.length;M++){
let N=Tt[M];N!=null&&nn(N,-10,-10,te,W)}uo&&Wt(null,So,!0,c==null&&Oe.setSeries),X.live&&(re.fill(m),St=!0)}else{let M,N,U;r==1&&(M=A.ori==0?we:Te,N=Gt(M,L),m=Y.idx=qt(N,t[0],$e,qe),U=D(t[0][m],A,w,0));
let V=-10,G=-10,J=0,fe=0,ce=!0,oe="",Q="";for(let Z=r==2?1:0;Z<E.length;Z++){let Ee=E[Z],Re=re[Z],je=Re==null?null:r==1?t[Z][Re]:t[Z][1][Re],me=Y.dataIdx(o,Z,m,N),Ae=me==null?null:r==1?t[Z][me]:t[Z][1][me];
if(St=St||Ae!=je||me!=Re,re[Z]=me,Z>0&&Ee.show){let mt=me==null?-10:me==m?U:D(r==1?t[0][me]:t[Z][0][me],A,w,0),ot=Ae==null?-10:O(Ae,r==1?T[Ee.scale]:T[Ee.facets[1].scale],k,0);if(uo&&Ae!=null){let Bt=A.
ori==1?we:Te,Lt=Ie(jt.dist(o,Z,me,ot,Bt));if(Lt<sn){let Kt=jt.bias;if(Kt!=0){let gt=Gt(Bt,Ee.scale),kt=Ae>=0?1:-1,Pt=gt>=0?1:-1;Pt==kt&&(Pt==1?Kt==1?Ae>=gt:Ae<=gt:Kt==1?Ae<=gt:Ae>=gt)&&(sn=Lt,bn=Z)}else
sn=Lt,bn=Z}}if(St||ho){let Bt,Lt;A.ori==0?(Bt=mt,Lt=ot):(Bt=ot,Lt=mt);let Kt,gt,kt,Pt,Yt,rt,_t=!0,Un=et.bbox;if(Un!=null){_t=!1;let st=Un(o,Z);kt=st.left,Pt=st.top,Kt=st.width,gt=st.height}else kt=Bt,
Pt=Lt,Kt=gt=et.size(o,Z);if(rt=et.fill(o,Z),Yt=et.stroke(o,Z),ho)Z==bn&&sn<=jt.prox&&(V=kt,G=Pt,J=Kt,fe=gt,ce=_t,oe=rt,Q=Yt);else{let st=Tt[Z];st!=null&&(po[Z]=kt,mo[Z]=Pt,Rf(st,Kt,gt,_t),Bf(st,rt,Yt),
nn(st,Ot(kt),Ot(Pt),te,W))}}}}if(ho){let Z=jt.prox,Ee=qn==null?sn<=Z:sn>Z||bn!=qn;if(St||Ee){let Re=Tt[0];Re!=null&&(po[0]=V,mo[0]=G,Rf(Re,J,fe,ce),Bf(Re,oe,Q),nn(Re,Ot(V),Ot(G),te,W))}}}if(ve.show&&gn)
if(c!=null){let[M,N]=Oe.scales,[U,V]=Oe.match,[G,J]=c.cursor.sync.scales,fe=c.cursor.drag;if(ze=fe._x,Ue=fe._y,ze||Ue){let{left:ce,top:oe,width:Q,height:Z}=c.select,Ee=c.scales[G].ori,Re=c.posToVal,je,
me,Ae,mt,ot,Bt=M!=null&&U(M,G),Lt=N!=null&&V(N,J);Bt&&ze?(Ee==0?(je=ce,me=Q):(je=oe,me=Z),Ae=T[M],mt=D(Re(je,G),Ae,w,0),ot=D(Re(je+me,G),Ae,w,0),Ko(zt(mt,ot),Ie(ot-mt))):Ko(0,w),Lt&&Ue?(Ee==1?(je=ce,me=
Q):(je=oe,me=Z),Ae=T[N],mt=O(Re(je,J),Ae,k,0),ot=O(Re(je+me,J),Ae,k,0),Yo(zt(mt,ot),Ie(ot-mt))):Yo(0,k)}else fi()}else{let M=Ie(oc-tc),N=Ie(rc-nc);if(A.ori==1){let J=M;M=N,N=J}ze=Ye.x&&M>=Ye.dist,Ue=Ye.
y&&N>=Ye.dist;let U=Ye.uni;U!=null?ze&&Ue&&(ze=M>=U,Ue=N>=U,!ze&&!Ue&&(N>M?Ue=!0:ze=!0)):Ye.x&&Ye.y&&(ze||Ue)&&(ze=Ue=!0);let V,G;ze&&(A.ori==0?(V=wo,G=we):(V=vo,G=Te),Ko(zt(V,G),Ie(G-V)),Ue||Yo(0,k)),
Ue&&(A.ori==1?(V=wo,G=we):(V=vo,G=Te),Yo(zt(V,G),Ie(G-V)),ze||Ko(0,w)),!ze&&!Ue&&(Ko(0,0),Yo(0,0))}if(Ye._x=ze,Ye._y=Ue,c==null){if(d){if(_c!=null){let[M,N]=Oe.scales;Oe.values[0]=M!=null?Gt(A.ori==0?
we:Te,M):null,Oe.values[1]=N!=null?Gt(A.ori==1?we:Te,N):null}Qo(hl,o,we,Te,te,W,m)}if(uo){let M=d&&Oe.setSeries,N=jt.prox;qn==null?sn<=N&&Wt(bn,So,!0,M):sn>N?Wt(null,So,!0,M):bn!=qn&&Wt(bn,So,!0,M)}}St&&
(X.idx=m,li()),f!==!1&&Ve("setCursor")}let yn=null;Object.defineProperty(o,"rect",{get(){return yn==null&&Zo(!1),yn}});function Zo(c=!1){c?yn=null:(yn=x.getBoundingClientRect(),Ve("syncRect",yn))}function lc(c,f,d,m,y,w,k){
Y._lock||gn&&c!=null&&c.movementX==0&&c.movementY==0||(ci(c,f,d,m,y,w,k,!1,c!=null),c!=null?zn(null,!0,!0):zn(f,!0,!1))}function ci(c,f,d,m,y,w,k,M,N){if(yn==null&&Zo(!1),Fn(c),c!=null)d=c.clientX-yn.
left,m=c.clientY-yn.top;else{if(d<0||m<0){we=-10,Te=-10;return}let[U,V]=Oe.scales,G=f.cursor.sync,[J,fe]=G.values,[ce,oe]=G.scales,[Q,Z]=Oe.match,Ee=f.axes[0].side%2==1,Re=A.ori==0?te:W,je=A.ori==1?te:
W,me=Ee?w:y,Ae=Ee?y:w,mt=Ee?m:d,ot=Ee?d:m;if(ce!=null?d=Q(U,ce)?l(J,T[U],Re,0):-10:d=Re*(mt/me),oe!=null?m=Z(V,oe)?l(fe,T[V],je,0):-10:m=je*(ot/Ae),A.ori==1){let Bt=d;d=m,m=Bt}}N&&(f==null||f.cursor.event.
type==hl)&&((d<=1||d>=te-1)&&(d=eo(d,te)),(m<=1||m>=W-1)&&(m=eo(m,W))),M?(tc=d,nc=m,[wo,vo]=Y.move(o,d,m)):(we=d,Te=m)}let ai={width:0,height:0,left:0,top:0};function fi(){$r(ai,!1)}let cc,ac,fc,uc;function hc(c,f,d,m,y,w,k){
gn=!0,ze=Ue=Ye._x=Ye._y=!1,ci(c,f,d,m,y,w,k,!0,!1),c!=null&&(nt(pl,bl,pc,!1),Qo(yf,o,wo,vo,te,W,null));let{left:M,top:N,width:U,height:V}=ve;cc=M,ac=N,fc=U,uc=V}function pc(c,f,d,m,y,w,k){gn=Ye._x=Ye.
_y=!1,ci(c,f,d,m,y,w,k,!1,!0);let{left:M,top:N,width:U,height:V}=ve,G=U>0||V>0,J=cc!=M||ac!=N||fc!=U||uc!=V;if(G&&J&&$r(ve),Ye.setScale&&G&&J){let fe=M,ce=U,oe=N,Q=V;if(A.ori==1&&(fe=N,ce=V,oe=M,Q=U),
ze&&_n(L,Gt(fe,L),Gt(fe+ce,L)),Ue)for(let Z in T){let Ee=T[Z];Z!=L&&Ee.from==null&&Ee.min!=be&&_n(Z,Gt(oe+Q,Z),Gt(oe,Z))}fi()}else Y.lock&&(Y._lock=!Y._lock,zn(f,!0,c!=null));c!=null&&(co(pl,bl),Qo(pl,
o,we,Te,te,W,null))}function Sh(c,f,d,m,y,w,k){if(Y._lock)return;Fn(c);let M=gn;if(gn){let N=!0,U=!0,V=10,G,J;A.ori==0?(G=ze,J=Ue):(G=Ue,J=ze),G&&J&&(N=we<=V||we>=te-V,U=Te<=V||Te>=W-V),G&&N&&(we=we<wo?
0:te),J&&U&&(Te=Te<vo?0:W),zn(null,!0,!0),gn=!1}we=-10,Te=-10,re.fill(null),zn(null,!0,!0),M&&(gn=M)}function dc(c,f,d,m,y,w,k){Y._lock||(Fn(c),Ws(),fi(),c!=null&&Qo(vf,o,we,Te,te,W,null))}function mc(){
S.forEach(Dm),js(o.width,o.height,!0)}oo(Cs,Ho,mc);let To={};To.mousedown=hc,To.mousemove=lc,To.mouseup=pc,To.dblclick=dc,To.setSeries=(c,f,d,m)=>{let y=Oe.match[2];d=y(o,f,d),d!=-1&&Wt(d,m,!0,!1)},Fe&&
(nt(yf,x,hc),nt(hl,x,lc),nt(xf,x,c=>{Fn(c),Zo(!1)}),nt(wf,x,Sh),nt(vf,x,dc),Bl.add(o),o.syncRect=Zo);let qr=o.hooks=e.hooks||{};function Ve(c,f,d){oi?Go.push([c,f,d]):c in qr&&qr[c].forEach(m=>{m.call(
null,o,f,d)})}(e.plugins||[]).forEach(c=>{for(let f in c.hooks)qr[f]=(qr[f]||[]).concat(c.hooks[f])});let gc=(c,f,d)=>d,Oe=Pe({key:null,setSeries:!1,filters:{pub:Lf,sub:Lf},scales:[L,E[1]?E[1].scale:null],
match:[Pf,Pf,gc],values:[null,null]},Y.sync);Oe.match.length==2&&Oe.match.push(gc),Y.sync=Oe;let _c=Oe.key,ui=Ou(_c);function Qo(c,f,d,m,y,w,k){Oe.filters.pub(c,f,d,m,y,w,k)&&ui.pub(c,f,d,m,y,w,k)}ui.
sub(o);function Th(c,f,d,m,y,w,k){Oe.filters.sub(c,f,d,m,y,w,k)&&To[c](null,f,d,m,y,w,k)}o.pub=Th;function Bh(){ui.unsub(o),Bl.delete(o),Pn.clear(),wl(Cs,Ho,mc),u.remove(),le?.remove(),Ve("destroy")}o.
destroy=Bh;function hi(){Ve("init",e,t),Gl(t||e.data,!1),H[L]?ri(L,H[L]):Ws(),Pr=ve.show&&(ve.width>0||ve.height>0),In=St=!0,js(e.width,e.height)}return E.forEach(jl),S.forEach(rh),n?n instanceof HTMLElement?
(n.appendChild(u),hi()):n(o,hi):hi(),o}Je.assign=Pe;Je.fmtNum=Ll;Je.rangeNum=Ls;Je.rangeLog=Hs;Je.rangeAsinh=Ml;Je.orient=so;Je.pxRatio=ue;Je.join=B0;Je.fmtDate=Dl,Je.tzDate=N0;Je.sync=Ou;{Je.addGap=ym,
Je.clipGaps=Fs;let e=Je.paths={points:Hu};e.linear=Iu,e.stepped=vm,e.bars=Em,e.spline=Tm}var zu=132,Hm=60;function Nm({lines:e,format:t},n){let o={stroke:"#8b98ab",font:"11px system-ui",grid:{stroke:"#212a38",width:1},ticks:{show:!1}},r=s=>new Date(s*1e3).toISOString().slice(11,19);return{
width:0,height:zu,padding:[8,24,0,0],legend:{show:!1},cursor:{y:!1,drag:{x:!1},sync:{key:"overview"}},scales:{x:{range:(s,i,l)=>[Math.min(i,l-Hm),l]},y:{range:(s,i,l)=>[0,Math.max(4,(l??0)*1.1)]}},axes:[
{...o,size:22,space:90,values:(s,i)=>i.map(r)},{...o,size:52,space:26,values:(s,i)=>i.map(t)}],series:[{},...e.map(({colour:s},i)=>({stroke:s,width:1.5,fill:i===0?s+"24":void 0,points:{show:!1,size:3,
fill:s,filter:Im}}))],hooks:{setCursor:[s=>n(s.cursor.idx??null)]}}}function Im(e,t){let n=e.data[t];return Array.from(n.keys()).filter(o=>n[o]!=null&&n[o-1]==null&&n[o+1]==null)}function Us(e){let{title:t,
seconds:n,lines:o,format:r}=e,s=tr(null),i=tr(null),[l,a]=Ce(null);Ze(()=>{let h=i.current=new Je(Nm(e,a),[[]],s.current),p=new ResizeObserver(([_])=>h.setSize({width:_.contentRect.width,height:zu}));
return p.observe(s.current),()=>{p.disconnect(),h.destroy()}},[]),Ze(()=>{let h=n.map(p=>p.atMillis/1e3);i.current.setData([h,...o.map(({field:p})=>n.map(_=>_[p]))])},[n.at(-1)?.atMillis]);let u=n.at(
l??-1);return g("section",{class:"card",children:[g("h2",{class:"with-legend",children:[t,g("span",{class:"legend",children:o.map(({name:h,colour:p,field:_})=>g("span",{children:[g("i",{class:"swatch",
style:{background:p}})," ",o.length>1&&h," ",(o.length===1||l!==null)&&g("b",{children:u?.[_]==null?"\u2013":r(u[_])})]}))})]}),g("div",{class:"plot",ref:s})]})}function Fm(e,t,n){return e.isProvenLiar?[e.isHeard?"proven to have lied":"has lied, and is silent","bad"]:e.isHeard?e.offences>0?[Rt(e.offences,"bad message"),"warn"]:e.isVoting?n.halt?["heard, but h\
alted","warn"]:t&&n.problem?["not ready","warn"]:e.isShunned?["may not lead","warn"]:["healthy","good"]:["does not vote","warn"]:["silent","bad"]}function Mr(e){return g("div",{class:"card figure",children:[
g("h2",{children:e.name}),g("strong",{class:e.tone,children:e.value}),g("span",{class:"faint",children:e.note})]})}function $m({live:e}){let{members:t,quorum:n,counters:o,leadership:r}=e,s=t.filter(_=>_.
isVoting).length,i=s-n,l=(_,b)=>_.reduce((x,v)=>x+b(v),0),a=e.seconds.slice(-3),u=a.findLast(_=>_.batchP99Millis!==null),h=Math.round(l(e.seconds.slice(-10),_=>_.leaderChanges)),p=r.leaderless.length;
return g("div",{class:"figures",children:[g(Mr,{name:"Members voting",value:`${s} of ${t.length}`,note:i<0?`publishing needs ${n}`:`a quorum is ${n}, so ${i||"none"} to spare`,tone:i<0||e.halt?"bad":s<
t.length?"warn":"good"}),g(Mr,{name:"Messages a second",value:Qe(l(a,_=>_.messages)/(a.length||1)),note:`certified in ${Rt(r.partitions.length,"partition")}`}),g(Mr,{name:"Time to certify, p99",value:u?
On(u.batchP99Millis):"\u2013",note:u?`median ${On(u.batchMedianMillis)}`:e.halt?"nothing is certified":"no traffic"}),g(Mr,{name:"Leader changes in 10 s",value:Qe(h),note:p?`${Qe(p)} waiting for a lea\
der`:"none waiting for a leader",tone:p?"bad":h?"warn":""}),g(Mr,{name:"Clients of this node",value:Qe(o["clients.connections"]??0),note:`${tn(o["disk.free-bytes"]??0)} of disk free`,tone:o["disk.refu\
sing"]?"bad":""})]})}function qm({live:e,topics:t}){let n=mf(e),o=e.members.map(()=>0);for(let r of e.leadership.leaders)o[r]++;return g("section",{class:"card",children:[g("h2",{class:"with-legend",children:[
"Members, and who leads each partition",g("span",{class:"legend",children:[g("span",{children:"One square a partition, beside its usual leader, in the colour of its present one"}),g("span",{children:[
g("i",{class:"swatch changed"})," just changed"]}),g("span",{children:[g("i",{class:"swatch leaderless"})," waits for a leader"]}),g("span",{children:[g("i",{class:"swatch asleep"})," idle, leader sil\
ent"]})]})]}),e.members.map((r,s)=>{let[i,l]=Fm(r,s===e.self,e);return g("div",{class:"member","data-member":r.name,children:[g("div",{title:r.address,children:[g("i",{class:"swatch",style:{background:Mn(
s)}})," ",g("b",{children:r.name}),s===e.self&&g("span",{class:"faint",children:" this node"}),g("div",{children:[g("span",{class:`pill ${l}`,children:i})," ",g("span",{class:"faint",children:["leads ",
Qe(o[s])]})]})]}),g(ks,{cells:n[s],most:Math.max(...n.map(a=>a.length)),live:e,topics:t})]})})]})}function Uu({live:e,topics:t}){let{seconds:n}=e;return g(tt,{children:[g($m,{live:e}),g("div",{class:"\
plots",children:[g(Us,{title:"Messages certified a second",seconds:n,format:al,lines:[{name:"messages",colour:"#2fc6a4",field:"messages"}]}),g(Us,{title:"Time to certify",seconds:n,format:On,lines:[{name:"\
p99",colour:"#a98bfa",field:"batchP99Millis"},{name:"median",colour:"#4c9aff",field:"batchMedianMillis"},{name:"own clients' mean",colour:"#f083c2",field:"clientMeanMillis"}]}),g(Us,{title:"Leader cha\
nges a second",seconds:n,format:al,lines:[{name:"changes",colour:"#e9b949",field:"leaderChanges"}]})]}),g(qm,{live:e,topics:t})]})}var zm={OPEN:"warn",APPROVED:"warn",ENACTED:"good",REJECTED:"bad",FAILED:"bad",EXPIRED:""};function Um({proposal:e,live:t}){let{state:n,approvals:o,rejections:r}=e,s=t.members.map(i=>i.name).filter(i=>![
...o,...r].includes(i));return g("article",{class:"card proposal",children:[g("h2",{class:"with-legend",children:[g("span",{children:["Proposal ",e.number," ",g("span",{class:`pill ${zm[n]}`,children:n.
toLowerCase()})]}),g("span",{class:"faint",children:["by ",e.proposer,", ",Jn(e.proposedAtMillis)]})]}),e.reason&&g("blockquote",{children:g("bdi",{children:Xe(e.reason)})}),g("table",{children:g("tbo\
dy",{children:e.differences.map(({what:i,before:l,after:a})=>g("tr",{children:[g("td",{children:Xe(i)}),g("td",{children:[g("span",{class:"faint",children:[Xe(l??"(none)")," \u2192"]})," ",Xe(a??"(non\
e)")]})]}))})}),e.objection&&g("p",{class:"bad",children:["It was not carried out: ",Xe(e.objection)]}),g("p",{class:"signers",children:[o.map(i=>g("span",{class:"pill good",children:["\u2713 ",i]})),
r.map(i=>g("span",{class:"pill bad",children:["\u2717 ",i]})),n==="OPEN"&&s.map(i=>g("span",{class:"pill",children:i}))]}),n==="OPEN"&&g("p",{class:"faint",children:["It has ",o.length," of the ",t.quorum,
" approvals that it needs, and expires in"," ",On(Math.max(0,e.expiresAtMillis-t.nowMillis)),". Members vote with"," ",g("code",{children:"tally proposal"}),"."]}),n==="APPROVED"&&g("p",{class:"warn",
children:["The roster has not changed yet, and the old keys still count. It changes with"," ",g("code",{children:["tally roster enact ",e.number]}),", which must come before ",Jn(e.expiresAtMillis),"."]})]})}
function Vu({live:e,proposals:t,total:n}){return g("div",{class:"narrow",children:[g("p",{class:"faint",children:["The ",g("a",{href:"#/partition/0",children:"governance log"})," holds ",Rt(n,"proposa\
l"),".",n>t.length&&" These are the open and the newest ones."]}),t.map(o=>g(Um,{proposal:o,live:e},o.number))]})}var zl=200,ju=2**60;function Vm({retentionMillis:e,retentionBytes:t}){let n=e<ju?[On(e)]:[],o=t<ju?[tn(t)]:[];return[...n,...o].join(" or ")||"for ever"}function Wu({topics:e}){return g("table",{children:[
g("thead",{children:g("tr",{children:[g("th",{children:"Topic"}),g("th",{class:"number",children:"Partitions"}),g("th",{children:"Groups"}),g("th",{children:"Kept"}),g("th",{children:"Owner"}),g("th",
{children:"Publishers"}),g("th",{children:"Readers"})]})}),g("tbody",{children:e.map(t=>g("tr",{children:[g("td",{children:[g("a",{href:`#/topics/${t.name}`,children:t.name})," ",!t.mayRead&&g("span",
{class:"pill",children:"closed to this console"})]}),g("td",{class:"number",children:Qe(t.partitions)}),g("td",{children:t.groups.join(", ")}),g("td",{children:Vm(t)}),g("td",{children:t.owner}),g("td",
{children:t.publishers}),g("td",{children:t.readers})]},t.name))})]})}function Gu({topics:e}){let[t,n]=Ce(""),o=e.filter(r=>r.name.toLowerCase().includes(t.toLowerCase()));return g("section",{class:"c\
ard",children:[g("h2",{class:"with-legend",children:[Rt(e.length,"topic"),g("input",{type:"search",placeholder:"Find a topic",onInput:r=>n(r.currentTarget.value)})]}),g(Wu,{topics:o.slice(0,zl)}),o.length>
zl&&g("p",{class:"faint",children:["And ",Qe(o.length-zl)," more. Search to find them."]}),e.length===0&&g("p",{class:"faint",children:["To make one: ",g("code",{children:"./tally topic create NAME --\
partitions 12"})]})]})}function Ku({live:e,topics:t,name:n}){let o=t.find(l=>l.name===n);if(!o)return g("p",{class:"notice",children:"This node knows no such topic."});let r=o.firstPartition,s=fl(e).filter(
({partition:l})=>r<=l&&l<r+o.partitions),i=l=>{l.preventDefault();let a=new FormData(l.currentTarget).get("index");location.hash=`#/partition/${r+Number(a)}`};return g(tt,{children:[g("section",{class:"\
card",children:g(Wu,{topics:[o]})}),g("section",{class:"card",children:[g("h2",{class:"with-legend",children:[Rt(s.length,"partition")," in this group, by leader",g("span",{class:"legend",children:e.members.
map((l,a)=>g("span",{children:[g("i",{class:"swatch",style:{background:Mn(a)}})," ",l.name]}))})]}),g(ks,{cells:s,most:s.length,height:400,live:e,topics:t}),g("form",{onSubmit:i,children:g("label",{children:[
"Click one to see its chain, or give its number:"," ",g("input",{name:"index",type:"number",min:0,max:o.partitions-1,required:!0})]})})]})]})}var jm=50,Wm=64<<20;async function Gm(e){let t={proofs:[],problems:[]};if(e.length>jm||e.reduce((n,o)=>n+o.size,0)>Wm)return t.problems.push("Nothing was checked. This page takes 50 files and 64 MiB a\
t once. For more, use tally verify."),t;for(let n of e)try{let o=new Uint8Array(await n.arrayBuffer()),r=new TextDecoder().decode(o.subarray(0,256));/^\s*(\{|\/\/)/.test(r)?t.roster={roster:Er(new TextDecoder().
decode(o)),origin:Xe(n.name)}:t.proofs.push({name:n.name,bytes:o})}catch(o){let r=o instanceof Nt?`is not a roster: ${o.message}`:"cannot be read";t.problems.push(`${Xe(n.name)} ${r}.`)}return t}function Yu(e){
let[t,n]=Ce({proofs:[],problems:[]}),o=async r=>{let s=await Gm(r),i=s.roster&&s.proofs.length===0;n(l=>({...s,roster:s.roster??l.roster,proofs:i?l.proofs:s.proofs}))};return Ze(()=>{window.ondragover=
r=>r.preventDefault(),window.ondrop=r=>{r.preventDefault(),e?.(),o([...r.dataTransfer?.files??[]])}},[]),[t,o]}function Km({roster:e,origin:t}){let[n,o]=Ce(""),r=n.replace(/\s/g,"").toLowerCase(),s=Array.
from({length:e.seats},(i,l)=>e.holder(l).name);return g("section",{class:"card",children:[g("h2",{children:["The roster of ",g("bdi",{children:Xe(e.name)})," ",g("span",{class:"faint",children:["epoch\
 ",e.epoch,", from ",g("bdi",{children:t})]})]}),g("p",{class:"fingerprint",children:e.fingerprint.match(/.{8}/g).map(i=>g("span",{children:i}))}),g("p",{class:"faint",children:s.join(" \xB7 ")}),g("l\
abel",{children:["Anybody can make up a roster, so compare this fingerprint with one that you trust.",g("input",{type:"text",spellcheck:!1,onInput:i=>o(i.currentTarget.value)})]}),r===e.fingerprint&&g(
"p",{class:"good",children:"\u2713 That is this roster's fingerprint."}),r&&r!==e.fingerprint&&g("p",{class:"bad",children:"\u2717 That is not this roster's fingerprint."})]})}function Zu(e){let{proofs:t,
problems:n}=e.drops,o=e.drops.roster??e.usual,r=o?.roster,s=Ti(()=>r?t.map(l=>Es(l.bytes,r)):[],[t,r]);return g("div",{class:"narrow",children:[g("label",{class:"dropzone",children:[g("strong",{children:[
"Drop a receipt, an export or evidence here",o?"":", and the exchange's roster.json"]}),g("span",{class:"faint",children:"or click to choose. It is checked in this browser, and sent nowhere."}),g("inp\
ut",{type:"file",multiple:!0,onChange:({currentTarget:l})=>{e.add([...l.files]),l.value=""}})]}),n.map(l=>g("p",{class:"notice bad",children:l})),!o&&t.length>0&&g("p",{class:"notice warn",children:"N\
ow drop the roster. Nothing is checked without it."}),s.map((l,a)=>g(Bs,{file:t[a].name,examination:l})),o&&g(Km,{...o}),e.children]})}var Ym=["overview","topics","governance","evidence","verify"],Zm=5e3;function Qm(){let[e,t]=Ce(location.hash);return Ze(()=>{window.onhashchange=()=>t(location.hash),t(location.hash)},[]),e.slice(2).split(
"/")}function Xm(e){let[t,n]=Ce();return Ze(()=>{let o,r=()=>Xn("roster.json").then(async s=>n({roster:Er(await s.text()),origin:"this node"})).catch(()=>o=window.setTimeout(r,2e3));return r(),()=>clearTimeout(
o)},[e.fingerprint,e.epoch]),t}function Jm({live:e,error:t}){let[n,o="",r]=Qm(),s=n||"overview",i=Lo("console/governance",Zm,e.governanceHeight),{topics:l=[],proposals:a=[],proposalCount:u=0}=i.value??
{},h=Xm(e),[p,_]=Yu(()=>location.hash="#/verify"),b={governance:a.filter(v=>v.state==="OPEN"||v.state==="APPROVED").length,evidence:e.cases},x=s==="partition"?"topics":s;return g(tt,{children:[g("head\
er",{children:[g(df,{}),g("h1",{children:g("bdi",{children:Xe(e.exchange)})}),g("nav",{children:Ym.map(v=>g("a",{href:`#/${v}`,"aria-current":v===x?"page":void 0,children:[v,!!b[v]&&g("span",{class:`b\
adge ${v}`,children:b[v]})]}))}),g("span",{class:"whose faint",children:["as seen by ",g("b",{children:e.members[e.self].name}),e.groups>1&&` in group ${e.group}`," \xB7 roster"," ",g("a",{href:"#/ver\
ify",title:e.fingerprint,children:g("code",{children:[e.fingerprint.slice(0,16),"\u2026"]})})]})]}),g("main",{class:t&&s!=="verify"?"stale":"",children:[t&&g("p",{class:"notice bad",children:[t," What\
 you see is the last that it said."]}),!t&&e.halt&&g("p",{class:"notice bad",children:["This group is halted. ",e.halt]}),!t&&!e.halt&&e.problem&&g("p",{class:"notice warn",children:["This node is not\
 ready. ",e.problem]}),!t&&i.error&&g("p",{class:"notice warn",children:["Cannot read the governance log. ",i.error]}),s==="overview"&&g(Uu,{live:e,topics:l}),s==="topics"&&!o&&g(Gu,{topics:l}),s==="t\
opics"&&o&&g(Ku,{live:e,topics:l,name:o}),s==="partition"&&g(af,{live:e,topics:l,partition:Number(o),upTo:r}),s==="governance"&&g(Vu,{live:e,proposals:a,total:u}),s==="evidence"&&g(uf,{cases:e.cases,roster:h?.
roster}),s==="verify"&&g(Zu,{drops:p,add:_,usual:h,children:g("p",{class:"faint",children:["This node served the code that does the checking. To rely on no node, keep the"," ",g("a",{href:"verifier.ht\
ml",download:!0,children:"verifier as one file"})," ","and the"," ",g("a",{href:"roster.json",download:!0,children:"roster"}),", and compare both with another member's."]})})]})]})}function eg(){let{live:e,
error:t}=pf();return e?g(Jm,{live:e,error:t}):g("main",{children:t&&g("p",{class:"notice bad",children:t})})}Mc(g(eg,{}),document.body.appendChild(document.createElement("div")));})();
