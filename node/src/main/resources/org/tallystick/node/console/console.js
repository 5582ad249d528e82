/* Built from console/src/main.tsx. Do not edit. */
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
"use strict";(()=>{var pe,ba,Sh,bn,ii,jr,ya,qr,xa,ai,li,Th,er=Symbol.for("pv"),Wr={},Gr=[],Bh=/^m(i|n|o|s|text|space)$/,ci=Array.isArray,wa=Gr.slice,Vn=Object.assign;function zn(e){e&&e.parentNode&&e.remove()}function Ur(e,t,n,o,r){var s={type:e,props:t,key:n,ref:o,__k:null,__:null,__b:0,__e:null,__c:null,constructor:er,__v:r||++ba,__i:-1,__u:0};return!r&&pe.vnode&&pe.vnode(s),s}function tt(e){return e.children}function zr(e,t){this.props=e,this.context=t,this.__g=0}function yn(e,t){if(t==null)return e.__&&yn(e.__,e.__i+1);for(var n;t<e.__k.length;t++)if((n=e.__k[t])&&n.__e)return n.
__e;return typeof e.type!="function"||e.props.__P?null:yn(e)}function kh(e){var t,n=e.__v,o=n.__e,r=[],s=[],i=e.__P;i&&((t=Vn({constructor:er},n)).__v=n.__v+1,pe.vnode&&pe.vnode(t),fi(i,t,n,e.__n,i.namespaceURI,
32&n.__u?[o]:null,r,o||yn(n),32&n.__u,s),t.__v=n.__v,t.__.__k[t.__i]=t,ka(r,t,s),n.__=n.__e=null,t.__e!=o&&va(t))}function va(e){if((e=e.__)&&e.__c&&!e.props.__P)return e.__e=null,e.__k.some(function(t){
return t&&(e.__e=t.__e)}),va(e)}function ga(e){(8&e.__g||(e.__g|=8,bn.push(e),jr++))&&ii==pe.debounceRendering||((ii=pe.debounceRendering)||queueMicrotask)(Ea)}function Ea(){try{for(var e,t=1;bn.length;)
bn.length>t&&bn.sort(ya),e=bn.shift(),t=bn.length,8&e.__g&&kh(e)}finally{(jr=bn.length)&&(ii||queueMicrotask)(Ea)}}function Sa(e,t,n,o,r,s,i,l,c,u,h){var p,_,b,x,T,k,L=o.__k||Gr,v=t.length;for(c=Rh(n,
t,L,c,v),p=0;p<v;p++)(b=n.__k[p])!=null&&(_=~b.__i&&L[b.__i]||Wr,b.__i=p,k=fi(e,b,_,r,s,i,l,c,u,h),x=b.__e,(_.ref!=b.ref||8&_.__u)&&(_.ref&&ui(_.ref,null,b,_),b.ref&&h.push(b.ref,b.__c||x,b)),T=T||x,4&
b.__u?(c=Ta(b,c,e,!_.__v),_.__e&&(_.__e=null)):typeof b.type=="function"&&k!==void 0?c=k:x&&(c=x.nextSibling),b.__u&=-21);return n.__e=T,c}function Rh(e,t,n,o,r){var s,i,l,c,u,h,p,_,b,x=n.length,T=x,k=0,
L=0,v=e.__k=Array(r);for(s=0;s<r;s++)(i=t[s])!=null&&typeof i!="boolean"&&typeof i!="function"?(typeof i!="object"||i.constructor===String?i=v[s]=Ur(null,i):ci(i)?i=v[s]=Ur(tt,{children:i}):i.constructor===
er&&i.__b?i=v[s]=Ur(i.type,i.props,i.key,i.ref,i.__v):v[s]=i,c=s+k,i.__=e,i.__b=e.__b+1,l=null,~(u=i.__i=Ah(i,n,c,T))&&(T--,(l=n[u])&&(l.__u|=2)),l&&l.__v?(i.__u|=16,u==c-1?k--:u==c+1?k++:u!=c&&(u>c?k--:
k++,L=1)):(~u||(r>x?k--:r<x&&k++),typeof i.type!="function"&&(i.__u|=4))):v[s]=null;if(L){for(h=[],p=[],s=0;s<r;s++)if((i=v[s])&&16&i.__u){for(k=0,_=h.length;k<_;)h[b=k+_>>1]<i.__i?k=b+1:_=b;h[k]=i.__i,
p[s]=k+1}for(k=h.length;s--;)p[s]&&(p[s]==k?k--:v[s].__u|=4)}if(T)for(s=0;s<x;s++)!(l=n[s])||2&l.__u||(l.__e==o&&(o=yn(l)),hi(l,l));return o}function Ta(e,t,n,o){var r,s,i,l;if(typeof e.type=="functio\
n"){if(e.props.__P)return t;if(r=e.__k)for(s=0;s<r.length;s++)r[s]&&(r[s].__=e,t=Ta(r[s],t,n,!1));return t}for(t&&!t.parentNode&&(t=yn(e))&&!t.parentNode&&(t=null),i=e.__e,l=t;l&&l.nodeType==8;)l=l.nextSibling;
for(i!=l&&(!o&&n.moveBefore&&i.parentNode?n.moveBefore(i,t):n.insertBefore(i,t||null)),t=i;(t=t&&t.nextSibling)&&t.nodeType==8&&!t.data.startsWith("$s"););return t}function Ah(e,t,n,o){var r,s=e.key,i=e.type,l=t[n],c=l&&!(2&l.__u);if(l===null&&s==null||c&&s==l.key&&i==l.type)return n;if(o>(c?1:0)){for(r=n-1;r>=0;r--)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r;
for(r=n+1;r<t.length;r++)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r}return-1}function _a(e,t,n){n==null&&(n=""),t[0]=="-"?e.setProperty(t,n):e[t]=n}function $r(e,t,n,o,r){var s,i;if(t=="sty\
le")if(typeof n=="string")e.style.cssText=n;else{if(typeof o=="string"&&(e.style.cssText=o=""),o)for(t in o)n&&t in n||_a(e.style,t);if(n)for(t in n)o&&n[t]==o[t]||_a(e.style,t,n[t])}else if(t[0]=="o"&&
t[1]=="n")typeof n!="function"&&(n=null),typeof o!="function"&&(o=null),(e.__e||(e.__e={}))[t]=n,n&&o||(i=li[t]||(li[t]=Mh(t)),(e.__a||(e.__a={}))[t]=ai,s=t!=(t=t.replace(xa,"$1")),(t=t.slice(2))[0]<"\
a"&&(t=t.toLowerCase()),n?e.addEventListener(t,i,s):e.removeEventListener(t,i,s));else{if(r=="http://www.w3.org/2000/svg")t=t.replace(/xlink(H|:h)/,"h").replace(/sName$/,"s");else if(t!="width"&&t!="h\
eight"&&t!="href"&&t!="list"&&t!="form"&&t!="tabIndex"&&t!="download"&&t!="rowSpan"&&t!="colSpan"&&t!="role"&&t!="popover"&&t in e)try{return void(e[t]=n??"")}catch{}if(typeof n=="function")return;n==
null||n===!1&&t[4]!="-"?e.removeAttribute(t):e.setAttribute(t,t=="popover"&&n==1?"":n)}}function Mh(e){return function(t){var n=this.__e;if(n){if(n=n[e],t[qr]==null)t[qr]=ai++;else if(t[qr]<this.__a[e])
return;return n(pe.event?pe.event(t):t)}}}function fi(e,t,n,o,r,s,i,l,c,u){var h,p,_,b,x,T,k,L,v,E,S,P,C,K,I,F,q,R,U=t.type;if(t.constructor!==er)return null;128&n.__u&&(c=32&n.__u,h=n.__c.__z)&&(t.__u|=
c,p=s=[],h.nodeType==8?l=Vr(h,s):s.push(h),l=s[0]||l),(h=pe.__b)&&h(t);e:if(typeof U=="function"){_=i.length;try{if(L=t.props,v=(h=U.prototype)&&h.render,E=(h=U.contextType)&&o[h.__c],S=h?E?E.props.value:
h.__:o,(b=n.__c)?(t.__c=b,2&b.__g&&(b.__g|=1)):(v?t.__c=b=new U(L,S):(t.__c=b=new zr(L,S),b.constructor=U,b.render=Lh),E&&E.sub(b),b.state||(b.state={}),b.__n=o,b.__g|=8,b.__h=[],b.__k=[]),v&&(b.__s||
(b.__s=b.state),U.getDerivedStateFromProps&&(b.__s==b.state&&(b.__s=Vn({},b.__s)),Vn(b.__s,U.getDerivedStateFromProps(L,b.__s)))),x=b.props,T=b.state,b.__v=t,n.__c){if(L!==x&&v&&!U.getDerivedStateFromProps&&
b.componentWillReceiveProps&&b.componentWillReceiveProps(L,S),t.__v==n.__v&&!(8&b.__g)||!(4&b.__g)&&b.shouldComponentUpdate&&b.shouldComponentUpdate(L,b.__s,S)===!1){t.__v!=n.__v&&(b.props=L,b.state=b.
__s,b.__g&=-9),t.__e=n.__e,t.__k=n.__k,t.__k.some(function(D){D&&(D.__=t)}),Gr.push.apply(b.__h,b.__k),b.__k=[],b.__h.length&&i.push(b),l=yn(n);break e}b.componentWillUpdate&&b.componentWillUpdate(L,b.
__s,S),v&&b.componentDidUpdate&&b.__h.push(function(){b.componentDidUpdate(x,T,k)})}else v&&!U.getDerivedStateFromProps&&b.componentWillMount&&b.componentWillMount(),v&&b.componentDidMount&&b.__h.push(
b.componentDidMount);b.context=S,b.props=L,b.__P=e,b.__g&=-5,P=pe.__r,C=v?25:0;do b.__g&=-9,P&&P(t),h=b.render(b.props,b.state=b.__s,b.context);while(8&b.__g&&++C<25);v&&(Gr.push.apply(b.__h,b.__k),b.
__k=[]),b.state=b.__s,b.getChildContext&&(o=Vn({},o,b.getChildContext())),v&&n.__c&&b.getSnapshotBeforeUpdate&&(k=b.getSnapshotBeforeUpdate(x,T)),K=h&&h.type===tt&&h.key==null?h.props.children:h,L.__P&&
(h=l,r=(e=L.__P).namespaceURI,c=s=null,n.props&&n.props.__P!=e&&(n.__k.some(function(D){D&&hi(D,D)}),n.__k=null),l=n.__k?yn(n,0):null),l=Sa(e,ci(K)?K:[K],t,n,o,r,s,i,l,c,u),L.__P&&(t.__e=null,l=h),t.__u&=
-161,p&&p.some(zn),b.__h.length&&i.push(b),1&b.__g&&(b.__g&=-4)}catch(D){if(i.length=_,t.__v=null,c||s)if(D&&D.then){if(t.__u|=128|c,s){for(~(q=s.indexOf(l||void 0))||(q=s.length);(R=s[q-1])&&R.nodeType==
8;)q--;for(;q<s.length;q++)if(R=s[q])if(s[q]=null,I){if(R==F)break}else{if(R.nodeType!=8)break;R.data.startsWith("$s")&&(F=Vr(I=R))}}if(!I){for(;l&&l.nodeType==8&&l.nextSibling;)l=l.nextSibling;I=l}(h=
Vr(I=t.__c.__z||(t.__c.__z=I)))?(t.__e=I,l=h):t.__e=l,l=l&&l.nextSibling}else s&&s.some(zn);else t.__e=n.__e;t.__k||(t.__k=n.__k||[]),D&&D.then||Ba(t),pe.__e(D,t,n)}}else l=t.__e=Oh(n.__e,t,n,o,r,s,i,
c,u,e);return(h=pe.diffed)&&h(t),l}function Vr(e,t){if(e&&e.nodeType==8&&e.data.startsWith("$s"))for(var n=1;e=e.nextSibling;){if(e.nodeType==8){if(e.data.startsWith("$s"))n++;else if(e.data.startsWith(
"/$s")&&!--n)return e}t&&t.push(e)}}function Ba(e){e&&(e.__c&&(e.__c.__g|=4),e.__k&&e.__k.some(Ba))}function ka(e,t,n){for(var o=0;o<n.length;)ui(n[o++],n[o++],n[o++]);pe.__c&&pe.__c(t,e),e.some(function(r){
try{e=r.__h,r.__h=[],e.some(function(s){s.call(r)})}catch(s){pe.__e(s,r.__v)}})}function Oh(e,t,n,o,r,s,i,l,c,u){var h,p,_,b,x,T,k,L,v=n.props||Wr,E=t.props,S=t.type;if(S=="svg"?r="http://www.w3.org/2\
000/svg":S=="math"?r="http://www.w3.org/1998/Math/MathML":r||(r="http://www.w3.org/1999/xhtml"),s){for(h=0;h<s.length;h++)if((x=s[h])&&(S?x.localName==S:x.nodeType==3)){e=x,s[h]=null;break}}if(!e){if(L=
u.ownerDocument||document,!S)return L.createTextNode(E);e=L.createElementNS(r,S,E.is?E:u),l&&(pe.__m&&pe.__m(t,s),l=!1),s=null}if(S){if(u=S=="template"&&e.content||e,s=S=="textarea"&&E.defaultValue!=null?
null:s&&wa.call(u.childNodes),!l&&s)for(v={},h=0;h<e.attributes.length;h++)v[(x=e.attributes[h]).name]=x.value;for(h in v)x=v[h],h=="dangerouslySetInnerHTML"?_=x:h=="children"||h in E||h=="value"&&"de\
faultValue"in E||h=="checked"&&"defaultChecked"in E||$r(e,h,null,x,r);for(h in E)x=E[h],h=="children"?b=x:h=="dangerouslySetInnerHTML"?p=x:h=="value"?T=x:h=="checked"?k=x:l&&typeof x!="function"||v[h]===
x||$r(e,h,x,v[h],r);p?(l||_&&(p.__html==_.__html||p.__html==e.innerHTML)||(e.innerHTML=p.__html),t.__k=[]):(_&&(e.textContent=""),(S=="foreignObject"||r=="http://www.w3.org/1998/Math/MathML"&&Bh.test(
S))&&(r="http://www.w3.org/1999/xhtml"),Sa(u,ci(b)?b:[b],t,n,o,r,s,i,s?s[0]:n.__k&&yn(n,0),l,c),s&&s.some(zn)),l&&S!="textarea"||(h="value",S=="progress"&&T==null?e.removeAttribute(h):T==null||T===e[h]&&
(S!="progress"||T)||$r(e,h,T,v[h],r),h="checked",k!=null&&k!=e[h]&&$r(e,h,k,v[h],r))}else v===E||l&&e.data==E||(e.data=E);return e}function ui(e,t,n,o){try{typeof e=="function"?t?t.__x=e(t)||1:o&&(o=o.
__c||o.__e)&&(t=o.__x)&&(o.__x=null,typeof t=="function"?t():e(null)):e.current=t}catch(r){pe.__e(r,n)}}function hi(e,t,n){var o,r,s,i;if(pe.unmount&&pe.unmount(e),!(o=e.ref)||o.current&&o.current!=e.
__e||ui(o,null,t,e),o=e.__c){if(o.componentWillUnmount)try{o.componentWillUnmount()}catch(l){pe.__e(l,t)}o.__P=o.__n=null}if(o=e.__k)for(i=0;i<o.length;i++)o[i]&&hi(o[i],t,typeof e.type!="function"||n&&
!e.props.__P);!n&&(o=e.__c)&&(o=o.__z)&&(r=Vr(o,s=[]))&&(o==e.__e&&s.some(zn),zn(r),zn(o)),n||zn(e.__e),e.__e=e.__c=e.__=null}function Lh(e,t,n){return this.constructor(e,n)}function Ra(e,t){var n,o,r,
s;pe.__&&pe.__(e,t),t.nodeType==9&&(t=t.documentElement),o=(n=e&&32&e.__u)?null:t.__k,t.__k=Ur(tt,{children:[e]}),r=[],s=[],fi(t,t.__k,o||Wr,Wr,t.namespaceURI,o?null:t.firstChild?wa.call(t.childNodes):
null,r,o?o.__e:t.firstChild,n,s),ka(r,t.__k,s),t.__k.props.children=null}pe={__e:function(e,t,n,o){for(var r,s,i;t=t.__;)if((r=t.__c)&&!(1&r.__g)){r.__g|=4;try{if((i=(s=r.constructor)&&s.getDerivedStateFromError)&&r.setState(s.getDerivedStateFromError(e)),r.componentDidCatch&&
(r.componentDidCatch(e,o||{}),i=1),i&&8&r.__g)return void(r.__g|=2)}catch(l){e=l}}throw jr=0,e}},ba=0,Sh=function(e){return e!=null&&e.constructor===er},zr.prototype.setState=function(e,t){var n=this.
__s;n&&n!=this.state||(n=this.__s=Vn({},this.state)),typeof e=="function"&&(e=e(Vn({},n),this.props)),e&&(Vn(n,e),this.__v&&(t&&this.__k.push(t),ga(this)))},zr.prototype.forceUpdate=function(e){this.__v&&
(this.__g|=4,e&&this.__h.push(e),ga(this))},zr.prototype.render=tt,bn=[],jr=0,ya=function(e,t){return e.__v.__b-t.__v.__b},qr=Symbol(),xa=/(PointerCapture)$|Capture$/i,ai=0,li={},Th=0;var nr,He,pi,Aa,di=Object.is,Kr=0,Ia=[],mi=[],Oe=pe,Ma=Oe.__b,Oa=Oe.__r,La=Oe.diffed,Ca=Oe.__c,Pa=Oe.unmount,Da=Oe.__;function _i(e,t){Oe.__h&&Oe.__h(He,e,Kr||t),Kr=0;var n=He.__H||(He.__H={__:[],__h:[]});
return e>=n.__.length&&n.__.push({}),n.__[e]}function Le(e){return Kr=1,Ch($a,e)}function Ch(e,t,n){var o=_i(nr++,2);if(o.t=e,!o.__c&&(o.__=[n?n(t):$a(void 0,t),function(s){var i=(o.__N||o.__)[0],l=o.
t(i,s);di(i,l)||(o.__N=[l,o.__[1]],o.__c.setState({}))}],o.__c=He,!He.__f)){He.__f=!0;var r=He.shouldComponentUpdate;He.shouldComponentUpdate=function(s,i,l){var c=this.__H;if(!c)return!0;var u=!1,h=this.
props!=s;if(c.__.some(function(_){_.__N&&(u=!0,di(_.__[0],_.__N[0])||(h=!0))}),r){var p=r.call(this,s,i,l);return u?p||h:p}return!u||h}}return o.__}function Ze(e,t){var n=_i(nr++,3);!Oe.__s&&Fa(n.__H,
t)&&(n.__P=!0,n.__=e,n.u=t,He.__H.__h.push(n))}function or(e){return Kr=5,bi(function(){return{current:e}},[])}function bi(e,t){var n=_i(nr++,7);return Fa(n.__H,t)&&(n.__=e(),n.__H=t),n.__}function Ph(){var e;do{for(;e=mi.shift();)try{tr(e)}catch(n){Oe.__e(n,{__:(e=e.__P)&&e.__v})}for(;e=Ia.shift();){var t=e.__H;if(e.__P&&t)try{t.__h.some(tr),t.__h.some(gi),t.__h=[]}catch(n){t.__h=[],Oe.
__e(n,e.__v)}}}while(mi.length)}Oe.__b=function(e){He=null,Ma&&Ma(e)},Oe.__=function(e,t){e&&t.__k&&t.__k.__m&&(e.__m=t.__k.__m),Da&&Da(e,t)},Oe.__r=function(e){Oa&&Oa(e),nr=0;var t=(He=e.__c).__H;t&&
(pi==He?He.__h=[]:(t.__h.some(tr),t.__h.some(gi),nr=0),t.__h=[],t.__.some(function(n){n.__N&&(n.__=n.__N),n.u=n.__N=void 0})),pi=He},Oe.diffed=function(e){La&&La(e);var t=e.__c;t&&t.__H&&(t.__H.__h.length&&
Na(Ia.push(t)),t.__H.__.some(function(n){n.u&&(n.__H=n.u)})),pi=He=null},Oe.__c=function(e,t){t.some(function(n){try{n.__h.some(tr),n.__h=n.__h.filter(function(o){return!o.__||gi(o)})}catch(o){n.__h=[
function(){throw o}]}}),Ca&&Ca(e,t)},Oe.unmount=function(e){Pa&&Pa(e);var t,n,o=e.__c;o&&o.__H&&(o.__H.__.some(function(r){try{if(r.__P&&r.__c){if(n===void 0){for(n=e.__;n&&(!n.__c||!n.__c.__P);)n=n.__;
n=n&&n.__c}r.__P=n,Na(mi.push(r))}else tr(r)}catch(s){t=s}}),o.__H=void 0,t&&Oe.__e(t,o.__v))};var Ha=typeof requestAnimationFrame=="function";function Dh(e){var t,n=function(){clearTimeout(o),Ha&&cancelAnimationFrame(
t),setTimeout(e)},o=setTimeout(n,35);Ha&&(t=requestAnimationFrame(n))}function Na(e){e!=1&&Aa==Oe.requestAnimationFrame||((Aa=Oe.requestAnimationFrame)||Dh)(Ph)}function tr(e){var t=He,n=e.__c;typeof n==
"function"&&(e.__c=void 0,n()),He=t}function gi(e){var t=He;e.__c=e.__(),He=t}function Fa(e,t){return!e||e.length!=t.length||t.some(function(n,o){return!di(n,e[o])})}function $a(e,t){return typeof t==
"function"?t(e):t}var Yr=BigInt(4294967295),qa=BigInt(32);function Hh(e,t=!1){return t?{h:Number(e&Yr),l:Number(e>>qa&Yr)}:{h:Number(e>>qa&Yr)|0,l:Number(e&Yr)|0}}function Ua(e,t=!1){let n=e.length,o=new Uint32Array(n),
r=new Uint32Array(n);for(let s=0;s<n;s++){let{h:i,l}=Hh(e[s],t);[o[s],r[s]]=[i,l]}return[o,r]}var Nh=e=>e/2**32|0,Ih=e=>e>>>0;function za(e,t,n,o){let r=Nh(n),s=Ih(n);e.setUint32(t,o?s:r,o),e.setUint32(t+4,o?r:s,o)}var yi=(e,t,n)=>e>>>n,xi=(e,t,n)=>e<<32-n|t>>>n,jn=(e,t,n)=>e>>>n|t<<32-n,Wn=(e,t,n)=>e<<
32-n|t>>>n,rr=(e,t,n)=>e<<64-n|t>>>n-32,sr=(e,t,n)=>e>>>n-32|t<<64-n;function Kt(e,t,n,o){let r=(t>>>0)+(o>>>0);return{h:e+n+(r/2**32|0)|0,l:r|0}}var Va=(e,t,n)=>(e>>>0)+(t>>>0)+(n>>>0),ja=(e,t,n,o)=>t+n+o+(e/2**32|0)|0,Wa=(e,t,n,o)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0),Ga=(e,t,n,o,r)=>t+
n+o+r+(e/2**32|0)|0,Ka=(e,t,n,o,r)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0)+(r>>>0),Ya=(e,t,n,o,r,s)=>t+n+o+r+s+(e/2**32|0)|0;function Zr(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var wi=e=>e?`"${e}" `:"";function ir(e,t=""){if(typeof e!=
"number")throw new TypeError(wi(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(e)||e<0)throw new RangeError(wi(t)+"expected integer >= 0, got "+e);return e}function Yt(e,t,n=""){if(Zr(e)&&(t===void 0||e.length===t))return e;t!==void 0&&ir(t,"length");let o=Zr(e),r=t!==void 0?` of length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=wi(n)+"expect\
ed Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}var $h=(e,t)=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError((t==="object"?"":`"${t}" `)+"expected object, got type="+typeof e)},Za=(e,t)=>{$h(e,t);let n=Object.getPrototypeOf(
e);if(n!==Object.prototype&&n!==null)throw new TypeError(`"${t}" expected plain object`);if(Object.hasOwn(e,"__proto__"))throw new TypeError(`"${t}.__proto__" is not allowed`)};function vi(e,t=!0){if(e.
destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function Xa(e,t){Yt(e,void 0,"output");let n=t.outputLen;if(!(e.length>=n))throw new RangeError(
'"output" expected length >= '+n)}function Bo(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function Qr(e){return new DataView(e.buffer,e.byteOffset,e.byteLength)}function Dt(e,t){return e<<32-t|e>>>t}var Ja=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",qh=Array.from({length:256},(e,t)=>t.toString(16).padStart(2,"0"));function ko(e){if(Yt(e),Ja)return e.toHex();
let t="";for(let n=0;n<e.length;n++)t+=qh[e[n]];return t}function Qa(e){return e>=48&&e<=57?e-48:e>=65&&e<=70?e-55:e>=97&&e<=102?e-87:void 0}function Ro(e){if(typeof e!="string")throw new TypeError("h\
ex string expected, got "+typeof e);if(Ja)try{return Uint8Array.fromHex(e)}catch(r){throw r instanceof SyntaxError?new RangeError(r.message):r}let t=e.length,n=t/2;if(t%2)throw new RangeError("hex str\
ing expected, got unpadded hex of length "+t);let o=new Uint8Array(n);for(let r=0,s=0;r<n;r++,s+=2){let i=Qa(e.charCodeAt(s)),l=Qa(e.charCodeAt(s+1));if(i===void 0||l===void 0){let c=e[s]+e[s+1];throw new RangeError(
'hex string expected, got non-hex character "'+c+'" at index '+s)}o[r]=i*16+l}return o}function ec(e){if(typeof e!="string")throw new TypeError("string expected");let t=new TextEncoder().encode(e);try{return new Uint8Array(t)}finally{Bo(t)}}function lr(...e){let t=0;for(let o=0;o<e.length;o++){let r=e[o];Yt(r),t+=r.length}let n=new Uint8Array(t);for(let o=0,r=0;o<e.length;o++){let s=e[o];n.set(s,r),r+=s.length}return n}function Uh(e,t,n="opts"){return Za(e,"defaults"),t!==void 0&&Za(t,n),Object.assign(Object.create(null),e,t)}function Ei(e,t={}){if(typeof e!="function")throw new TypeError('"hashCons" expected functi\
on, got type='+typeof e);t=Uh({},t,"info");let n=(r,s)=>e(s).update(r).digest(),o=e(void 0);return n.outputLen=o.outputLen,n.blockLen=o.blockLen,n.canXOF=o.canXOF,n.create=r=>e(r),Object.assign(n,t),Object.
freeze(n)}function tc(e=32){ir(e,"bytesLength");let t=typeof globalThis=="object"?globalThis.crypto:null;if(typeof t?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be define\
d");if(e>65536)throw new RangeError(`"bytesLength" expected <= 65536, got ${e}`);return t.getRandomValues(new Uint8Array(e))}var Si=e=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,e])});function nc(e,t,n){return e&t^~e&n}function oc(e,t,n){return e&t^e&n^t&n}var ar=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(t,n,o,r){
this.blockLen=t,this.outputLen=n,this.padOffset=o,this.isLE=r,this.buffer=new Uint8Array(t),this.view=Qr(this.buffer)}update(t){vi(this),Yt(t);let{view:n,buffer:o,blockLen:r}=this,s=t.length,i=!1;for(let l=0;l<
s;){let c=Math.min(r-this.pos,s-l);if(c===r){let u=Qr(t);for(;r<=s-l;l+=r)this.process(u,l);i=!0;continue}o.set(l===0&&c===s?t:t.subarray(l,l+c),this.pos),this.pos+=c,l+=c,this.pos===r&&(this.process(
n,0),this.pos=0,i=!0)}return this.length+=t.length,i&&this.roundClean(),this}digestInto(t){vi(this),Xa(t,this),this.finished=!0;let{buffer:n,view:o,blockLen:r,isLE:s}=this,{pos:i}=this;n[i++]=128,n.fill(
0,i),this.padOffset>r-i&&(this.process(o,0),n.fill(0)),za(o,r-8,this.length*8,s),this.process(o,0),this.roundClean();let l=t===n?o:Qr(t),c=this.outputLen,u=c/4,h=this.get();if(c%4||u>h.length)throw new Error(
"invalid outputLen");for(let p=0;p<u;p++)l.setUint32(4*p,h[p],s)}digest(){let{buffer:t,outputLen:n}=this;this.digestInto(t);let o=t.slice(0,n);return this.destroy(),o}_cloneIntoMeta(t){let{buffer:n,length:o,
finished:r,destroyed:s,pos:i}=this;return t.destroyed=s,t.finished=r,t.length=o,t.pos=i,i&&t.buffer.set(n),t}clone(){return this._cloneInto()}},rc=Uint32Array.from([1779033703,3144134277,1013904242,2773480762,
1359893119,2600822924,528734635,1541459225]);var sc=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var zh=Uint32Array.from([1116352408,1899447441,3049323471,3921009573,961987163,1508970993,2453635748,2870763221,3624381080,310598401,607225278,1426881987,1925078388,2162078206,2614888103,3248222580,3835390401,
4022224774,264347078,604807628,770255983,1249150122,1555081692,1996064986,2554220882,2821834349,2952996808,3210313671,3336571891,3584528711,113926993,338241895,666307205,773529912,1294757372,1396182291,
1695183700,1986661051,2177026350,2456956037,2730485921,2820302411,3259730800,3345764771,3516065817,3600352804,4094571909,275423344,430227734,506948616,659060556,883997877,958139571,1322822218,1537002063,
1747873779,1955562222,2024104815,2227730452,2361852424,2428436474,2756734187,3204031479,3329325298]),xn=new Uint32Array(64),Ti=class extends ar{A=0;B=0;C=0;D=0;E=0;F=0;G=0;H=0;constructor(t,n){super(64,
t,8,!1),this.A=n[0]|0,this.B=n[1]|0,this.C=n[2]|0,this.D=n[3]|0,this.E=n[4]|0,this.F=n[5]|0,this.G=n[6]|0,this.H=n[7]|0}get(){let{A:t,B:n,C:o,D:r,E:s,F:i,G:l,H:c}=this;return[t,n,o,r,s,i,l,c]}set(t,n,o,r,s,i,l,c){
this.A=t|0,this.B=n|0,this.C=o|0,this.D=r|0,this.E=s|0,this.F=i|0,this.G=l|0,this.H=c|0}_cloneInto(t){return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let p=0;p<
16;p++,n+=4)xn[p]=t.getUint32(n,!1);for(let p=16;p<64;p++){let _=xn[p-15],b=xn[p-2],x=Dt(_,7)^Dt(_,18)^_>>>3,T=Dt(b,17)^Dt(b,19)^b>>>10;xn[p]=T+xn[p-7]+x+xn[p-16]|0}let{A:o,B:r,C:s,D:i,E:l,F:c,G:u,H:h}=this;
for(let p=0;p<64;p++){let _=Dt(l,6)^Dt(l,11)^Dt(l,25),b=h+_+nc(l,c,u)+zh[p]+xn[p]|0,T=(Dt(o,2)^Dt(o,13)^Dt(o,22))+oc(o,r,s)|0;h=u,u=c,c=l,l=i+b|0,i=s,s=r,r=o,o=b+T|0}o=o+this.A|0,r=r+this.B|0,s=s+this.
C|0,i=i+this.D|0,l=l+this.E|0,c=c+this.F|0,u=u+this.G|0,h=h+this.H|0,this.set(o,r,s,i,l,c,u,h)}roundClean(){Bo(xn)}destroy(){this.destroyed=!0,this.set(0,0,0,0,0,0,0,0),Bo(this.buffer)}},Bi=class extends Ti{constructor(){
super(32,rc)}};var ic=Ua(["0x428a2f98d728ae22","0x7137449123ef65cd","0xb5c0fbcfec4d3b2f","0xe9b5dba58189dbbc","0x3956c25bf348b538","0x59f111f1b605d019","0x923f82a4af194f9b","0xab1c5ed5da6d8118","0xd807aa98a3030242",
"0x12835b0145706fbe","0x243185be4ee4b28c","0x550c7dc3d5ffb4e2","0x72be5d74f27b896f","0x80deb1fe3b1696b1","0x9bdc06a725c71235","0xc19bf174cf692694","0xe49b69c19ef14ad2","0xefbe4786384f25e3","0x0fc19dc6\
8b8cd5b5","0x240ca1cc77ac9c65","0x2de92c6f592b0275","0x4a7484aa6ea6e483","0x5cb0a9dcbd41fbd4","0x76f988da831153b5","0x983e5152ee66dfab","0xa831c66d2db43210","0xb00327c898fb213f","0xbf597fc7beef0ee4","\
0xc6e00bf33da88fc2","0xd5a79147930aa725","0x06ca6351e003826f","0x142929670a0e6e70","0x27b70a8546d22ffc","0x2e1b21385c26c926","0x4d2c6dfc5ac42aed","0x53380d139d95b3df","0x650a73548baf63de","0x766a0abb3\
c77b2a8","0x81c2c92e47edaee6","0x92722c851482353b","0xa2bfe8a14cf10364","0xa81a664bbc423001","0xc24b8b70d0f89791","0xc76c51a30654be30","0xd192e819d6ef5218","0xd69906245565a910","0xf40e35855771202a","0\
x106aa07032bbd1b8","0x19a4c116b8d2d0c8","0x1e376c085141ab53","0x2748774cdf8eeb99","0x34b0bcb5e19b48a8","0x391c0cb3c5c95a63","0x4ed8aa4ae3418acb","0x5b9cca4f7763e373","0x682e6ff3d6b2b8a3","0x748f82ee5d\
efb2fc","0x78a5636f43172f60","0x84c87814a1f0ab72","0x8cc702081a6439ec","0x90befffa23631e28","0xa4506cebde82bde9","0xbef9a3f7b2c67915","0xc67178f2e372532b","0xca273eceea26619c","0xd186b8c721c0c207","0x\
eada7dd6cde0eb1e","0xf57d4f7fee6ed178","0x06f067aa72176fba","0x0a637dc5a2c898a6","0x113f9804bef90dae","0x1b710b35131c471b","0x28db77f523047d84","0x32caab7b40c72493","0x3c9ebe0a15c9bebc","0x431d67c49c1\
00d4c","0x4cc5d4becb3e42b6","0x597f299cfc657e2a","0x5fcb6fab3ad6faec","0x6c44198c4a475817"].map(e=>BigInt(e))),Vh=ic[0],jh=ic[1],wn=new Uint32Array(80),vn=new Uint32Array(80),ki=class extends ar{Ah=0;Al=0;Bh=0;Bl=0;Ch=0;Cl=0;Dh=0;Dl=0;Eh=0;El=0;Fh=0;Fl=0;Gh=0;Gl=0;Hh=0;Hl=0;constructor(t,n){
super(128,t,16,!1),this.Ah=n[0]|0,this.Al=n[1]|0,this.Bh=n[2]|0,this.Bl=n[3]|0,this.Ch=n[4]|0,this.Cl=n[5]|0,this.Dh=n[6]|0,this.Dl=n[7]|0,this.Eh=n[8]|0,this.El=n[9]|0,this.Fh=n[10]|0,this.Fl=n[11]|0,
this.Gh=n[12]|0,this.Gl=n[13]|0,this.Hh=n[14]|0,this.Hl=n[15]|0}get(){let{Ah:t,Al:n,Bh:o,Bl:r,Ch:s,Cl:i,Dh:l,Dl:c,Eh:u,El:h,Fh:p,Fl:_,Gh:b,Gl:x,Hh:T,Hl:k}=this;return[t,n,o,r,s,i,l,c,u,h,p,_,b,x,T,k]}set(t,n,o,r,s,i,l,c,u,h,p,_,b,x,T,k){
this.Ah=t|0,this.Al=n|0,this.Bh=o|0,this.Bl=r|0,this.Ch=s|0,this.Cl=i|0,this.Dh=l|0,this.Dl=c|0,this.Eh=u|0,this.El=h|0,this.Fh=p|0,this.Fl=_|0,this.Gh=b|0,this.Gl=x|0,this.Hh=T|0,this.Hl=k|0}_cloneInto(t){
return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let E=0;E<16;E++,n+=4)wn[E]=t.getUint32(n),vn[E]=t.getUint32(n+=4);for(let E=16;E<80;E++){let S=wn[E-15]|0,P=vn[E-
15]|0,C=jn(S,P,1)^jn(S,P,8)^yi(S,P,7),K=Wn(S,P,1)^Wn(S,P,8)^xi(S,P,7),I=wn[E-2]|0,F=vn[E-2]|0,q=jn(I,F,19)^rr(I,F,61)^yi(I,F,6),R=Wn(I,F,19)^sr(I,F,61)^xi(I,F,6),U=Wa(K,R,vn[E-7],vn[E-16]),D=Ga(U,C,q,
wn[E-7],wn[E-16]);wn[E]=D|0,vn[E]=U|0}let{Ah:o,Al:r,Bh:s,Bl:i,Ch:l,Cl:c,Dh:u,Dl:h,Eh:p,El:_,Fh:b,Fl:x,Gh:T,Gl:k,Hh:L,Hl:v}=this;for(let E=0;E<80;E++){let S=jn(p,_,14)^jn(p,_,18)^rr(p,_,41),P=Wn(p,_,14)^
Wn(p,_,18)^sr(p,_,41),C=p&b^~p&T,K=_&x^~_&k,I=Ka(v,P,K,jh[E],vn[E]),F=Ya(I,L,S,C,Vh[E],wn[E]),q=I|0,R=jn(o,r,28)^rr(o,r,34)^rr(o,r,39),U=Wn(o,r,28)^sr(o,r,34)^sr(o,r,39),D=o&s^o&l^s&l,M=r&i^r&c^i&c;L=
T|0,v=k|0,T=b|0,k=x|0,b=p|0,x=_|0,{h:p,l:_}=Kt(u|0,h|0,F|0,q|0),u=l|0,h=c|0,l=s|0,c=i|0,s=o|0,i=r|0;let H=Va(q,U,M);o=ja(H,F,R,D),r=H|0}({h:o,l:r}=Kt(this.Ah|0,this.Al|0,o|0,r|0)),{h:s,l:i}=Kt(this.Bh|
0,this.Bl|0,s|0,i|0),{h:l,l:c}=Kt(this.Ch|0,this.Cl|0,l|0,c|0),{h:u,l:h}=Kt(this.Dh|0,this.Dl|0,u|0,h|0),{h:p,l:_}=Kt(this.Eh|0,this.El|0,p|0,_|0),{h:b,l:x}=Kt(this.Fh|0,this.Fl|0,b|0,x|0),{h:T,l:k}=Kt(
this.Gh|0,this.Gl|0,T|0,k|0),{h:L,l:v}=Kt(this.Hh|0,this.Hl|0,L|0,v|0),this.set(o,r,s,i,l,c,u,h,p,_,b,x,T,k,L,v)}roundClean(){Bo(wn,vn)}destroy(){this.destroyed=!0,Bo(this.buffer),this.set(0,0,0,0,0,0,
0,0,0,0,0,0,0,0,0,0)}},Ri=class extends ki{constructor(){super(64,sc)}};var lc=Ei(()=>new Bi,Si(1));var cr=Ei(()=>new Ri,Si(3));function Jr(e,t,n=()=>{}){if(!Array.isArray(e))throw new TypeError(`"${t}" expected array, got type=${typeof e}`);for(let o=0;o<e.length;o++)n(e[o],`${t}[${o}]`);return e}var ft=(e,t,n)=>Yt(e,t,n),Ai=ir;function En(e,t="object"){if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(t==="object"?"expected valid options object":`"${t}" expected object, got type=${typeof e}`);return e}function Gn(e,t){
if(typeof e!="function")throw new TypeError(`"${t}" is invalid: expected function, got ${typeof e}`);return e}var cc=ko,Mi=(...e)=>lr(...e),fc=e=>Ro(e),fr=Zr,Oi=e=>tc(e),Xr=BigInt(0),ac=BigInt(1),Wh=e=>e?
`"${e}" `:"";function on(e,t=""){if(typeof e!="boolean")throw new TypeError(Wh(t)+"expected boolean, got type="+typeof e);return e}function Gh(e){if(typeof e=="bigint"){if(!Sn(e))throw new RangeError(
"positive bigint expected, got "+e)}else Ai(e);return e}function Ao(e,t=""){if(typeof e!="number"){let n=t&&`"${t}" `;throw new TypeError(n+"expected number, got type="+typeof e)}if(!Number.isSafeInteger(
e)){let n=t&&`"${t}" `;throw new RangeError(n+"expected safe integer, got "+e)}}function uc(e){if(typeof e!="string")throw new TypeError("hex string expected, got "+typeof e);return e===""?Xr:BigInt("0x"+e)}function es(e){return uc(ko(e))}function rn(e){return uc(ko(ur(Yt(e)).reverse()))}
function Li(e,t){if(ir(t),t===0)throw new Error("zero output length is invalid");e=Gh(e);let n=t*2,o=e.toString(16);if(o.length>n)throw new RangeError("number is too large");return Ro(o.padStart(n,"0"))}
function hc(e,t){return Li(e,t).reverse()}function ur(e){return Uint8Array.from(ft(e))}function Sn(e){return typeof e=="bigint"&&Xr<=e}function Ci(e,t,n){return Sn(e)&&Sn(t)&&Sn(n)&&t<=e&&e<n}function Pi(e,t,n,o){if(!Ci(t,n,o))throw new RangeError("expected valid "+e+": "+n+" <= n < "+o+
", got "+t)}function Di(e){if(e<Xr)throw new Error("expected non-negative bigint, got "+e);return e===Xr?0:e.toString(2).length}var pc=e=>(Ao(e,"n"),(ac<<BigInt(e))-ac);function Tn(e,t={},n={},o="object"){En(e,o),En(t,"fields"),En(n,"optFields");function r(i,l,c){let u=o==="object"?`param "${String(i)}"`:`"${o}.${String(i)}"`,h=e[i];if(!Object.hasOwn(e,i)&&(c?h!==void 0:
l!=="function"))throw new TypeError(`${u} is invalid: expected own property`);if(c&&h===void 0)return;let p=typeof h;if(p!==l||h===null)throw new TypeError(`${u} is invalid: expected ${l}, got ${p}`)}
let s=(i,l)=>Object.entries(i).forEach(([c,u])=>r(c,u,l));s(t,!1),s(n,!0)}var We=BigInt(0),Be=BigInt(1),Kn=BigInt(2),gc=BigInt(3),Hi=BigInt(4),_c=BigInt(5),Kh=BigInt(7),bc=BigInt(8),Yh=BigInt(9),Zh=BigInt(15),yc=BigInt(16),Qh=BigInt("0x10000000000000000");function Ce(e,t){if(t<=
We)throw new Error("mod: expected positive modulus, got "+t);let n=e%t;return n>=We?n:t+n}function Xh(e,t,n){if(n<=Be)throw new Error("pow: expected modulus > 1, got "+n);if(typeof t!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof t);if(t<We)throw new Error("invalid exponent, negatives unsupported");if(t===We)return Be;if(t===Be)return e;let o=e%n;if(o<We&&(o+=n),t<Qh){let l=Be;for(;t>
We;)t&Be&&(l=l*o%n),o=o*o%n,t>>=Be;return l}let r=[];for(;t>We;)r.push(Number(t&Zh)),t>>=Hi;let s=new Array(16);s[0]=Be,s[1]=o;for(let l=2;l<16;l++)s[l]=s[l-1]*o%n;let i=s[r[r.length-1]];for(let l=r.length-
2;l>=0;l--){i=i*i%n,i=i*i%n,i=i*i%n,i=i*i%n;let c=r[l];c!==0&&(i=i*s[c]%n)}return i}function Ht(e,t,n){if(n<=Be)throw new Error("pow2: expected modulus > 1, got "+n);if(t<We)throw new Error("pow2: exp\
ected non-negative exponent, got "+t);let o=e;for(;t-- >We;)o*=o,o%=n;return o}function dc(e,t){if(e===We)throw new Error("invert: expected non-zero number");if(t<=Be)throw new Error("invert: expected\
 modulus > 1, got "+t);let n=Ce(e,t),o=t,r=We,s=Be;for(;n!==We;){let l=o/n,c=o-n*l,u=r-s*l;o=n,n=c,r=s,s=u}if(o!==Be)throw new Error("invert: does not exist");return Ce(r,t)}function Ni(e,t,n){let o=e;if(!o.eql(o.sqr(t),n))throw new Error("Cannot find square root")}function Ii(e,t){if((e&Be)===We)throw new Error(t+": expected odd modulus, got "+e)}function xc(e,t){let n=e,
o=(n.ORDER+Be)/Hi,r=n.pow(t,o);return Ni(n,r,t),r}function Jh(e,t){let n=e,o=(n.ORDER-_c)/bc,r=n.mul(t,Kn),s=n.pow(r,o),i=n.mul(t,s),l=n.mul(n.mul(i,Kn),s),c=n.mul(i,n.sub(l,n.ONE));return Ni(n,c,t),c}
function ep(e){let t=os(e),n=wc(e),o=n(t,t.neg(t.ONE)),r=n(t,o),s=n(t,t.neg(o)),i=(e+Kh)/yc;return((l,c)=>{let u=l,h=u.pow(c,i),p=u.mul(h,o),_=u.mul(h,r),b=u.mul(h,s),x=u.eql(u.sqr(p),c),T=u.eql(u.sqr(
_),c);h=u.cmov(h,p,x),p=u.cmov(b,_,T);let k=u.eql(u.sqr(p),c),L=u.cmov(h,p,k);return Ni(u,L,c),L})}function wc(e){if(e<gc)throw new Error("sqrt is not defined for small field");Ii(e,"tonelliShanks");let t=e-
Be,n=0;for(;t%Kn===We;)t/=Kn,n++;let o=Kn,r=os(e);for(;hr(r,o)===1;)if(o++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(n===1)return xc;let s=r.pow(o,t),i=(t+Be)/Kn;return function(c,u){
let h=c;if(h.is0(u))return u;if(hr(h,u)!==1)throw new Error("Cannot find square root");let p=n,_=h.mul(h.ONE,s),b=h.pow(u,t),x=h.pow(u,i);for(;!h.eql(b,h.ONE);){if(h.is0(b))throw new Error("Cannot fin\
d square root: probably non-prime P");let T=1,k=h.sqr(b);for(;!h.eql(k,h.ONE);)if(T++,k=h.sqr(k),T===p)throw new Error("Cannot find square root");let L=Be<<BigInt(p-T-1),v=h.pow(_,L);p=T,_=h.sqr(v),b=
h.mul(b,_),x=h.mul(x,v)}return x}}function tp(e){return Ii(e,"Fp.sqrt"),e%Hi===gc?xc:e%bc===_c?Jh:e%yc===Yh?ep(e):wc(e)}var vc=(e,t)=>(Ce(e,t)&Be)===Be,np=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Mo(e){if(En(e,"field"),typeof e.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof e.
ORDER);Ao(e.BYTES,"BYTES"),Ao(e.BITS,"BITS");for(let t of np)Gn(e[t],"field."+t);if(e.BYTES<1||e.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(e.ORDER<=Be)throw new Error("invali\
d field: expected ORDER > 1, got "+e.ORDER);return e}function ns(e,t,n=!1){Mo(e),Jr(t,"nums"),on(n,"passZero");let o=e,r=new Array(t.length).fill(n?o.ZERO:void 0),s=t.reduce((l,c,u)=>o.is0(c)?l:(r[u]=l,o.mul(l,c)),o.ONE),i=o.inv(s);return t.reduceRight(
(l,c,u)=>o.is0(c)?l:(r[u]=o.mul(l,r[u]),o.mul(l,c)),i),r}function hr(e,t){Mo(e);let n=e;Ii(n.ORDER,"FpLegendre");let o=(n.ORDER-Be)/Kn,r=n.pow(t,o),s=n.eql(r,n.ONE),i=n.eql(r,n.ZERO),l=n.eql(r,n.neg(n.ONE));if(!s&&!i&&!l)throw new Error("invalid Legendre sy\
mbol result");return s?1:i?0:-1}function op(e,t){if(t!==void 0&&Ai(t),e<=We)throw new Error("invalid n length: expected positive n, got "+e);if(t!==void 0&&t<1)throw new Error("invalid n length: expected positive bit length, got "+t);
let n=Di(e);if(t!==void 0&&t<n)throw new Error(`invalid n length: expected nBitLength (${t}) >= bitLen(n) (${n})`);let o=t!==void 0?t:n,r=Math.ceil(o/8);return{nBitLength:o,nByteLength:r}}var mc=new WeakMap,
ts=class{ORDER;BITS;BYTES;isLE;ZERO=We;ONE=Be;_lengths;_mod;constructor(t,n={}){if(t<=Be)throw new Error("invalid field: expected ORDER > 1, got "+t);let o;this.isLE=!1,n!=null&&typeof n=="object"&&(typeof n.
BITS=="number"&&(o=n.BITS),typeof n.sqrt=="function"&&Object.defineProperty(this,"sqrt",{value:n.sqrt,enumerable:!0}),typeof n.isLE=="boolean"&&(this.isLE=n.isLE),n.allowedLengths&&(this._lengths=Object.
freeze(n.allowedLengths.slice())),typeof n.modFromBytes=="boolean"&&(this._mod=n.modFromBytes));let{nBitLength:r,nByteLength:s}=op(t,o);if(s>2048)throw new Error("invalid field: expected ORDER of <= 2\
048 bytes");this.ORDER=t,this.BITS=r,this.BYTES=s,Object.freeze(this)}create(t){return Ce(t,this.ORDER)}isValid(t){if(typeof t!="bigint")throw new TypeError("invalid field element: expected bigint, go\
t "+typeof t);return We<=t&&t<this.ORDER}is0(t){return t===We}isValidNot0(t){return!this.is0(t)&&this.isValid(t)}isOdd(t){return(t&Be)===Be}neg(t){return Ce(-t,this.ORDER)}eql(t,n){return t===n}sqr(t){
return Ce(t*t,this.ORDER)}add(t,n){return Ce(t+n,this.ORDER)}sub(t,n){return Ce(t-n,this.ORDER)}mul(t,n){return Ce(t*n,this.ORDER)}pow(t,n){return Xh(t,n,this.ORDER)}div(t,n){return Ce(t*dc(n,this.ORDER),
this.ORDER)}sqrN(t){return t*t}addN(t,n){return t+n}subN(t,n){return t-n}mulN(t,n){return t*n}inv(t){return dc(t,this.ORDER)}sqrt(t){let n=mc.get(this);return n||mc.set(this,n=tp(this.ORDER)),n(this,t)}toBytes(t){
return this.isLE?hc(t,this.BYTES):Li(t,this.BYTES)}fromBytes(t,n=!1){ft(t);let{_lengths:o,BYTES:r,isLE:s,ORDER:i,_mod:l}=this;if(o){if(t.length<1||!o.includes(t.length)||t.length>r)throw new Error("Fi\
eld.fromBytes: expected "+o+" bytes, got "+t.length);let u=new Uint8Array(r);u.set(t,s?0:u.length-t.length),t=u}if(t.length!==r)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+t.length);
let c=s?rn(t):es(t);if(l&&(c=Ce(c,i)),!n&&!this.isValid(c))throw new Error("invalid field element: outside of range 0..ORDER");return c}invertBatch(t){return ns(this,t,!0)}cmov(t,n,o){return on(o,"con\
dition"),o?n:t}};function os(e,t={}){return Object.freeze(ts.prototype),new ts(e,t)}var qi=BigInt(0),pr=BigInt(1),rp=BigInt(4),Fi=16,Ec=128,sp=5,Sc=2**31;function dr(e){let t=e;if(typeof t!="function")throw new TypeError('"Point" expected constructor, got type='+typeof e);Gn(t.fromAffine,
"Point.fromAffine"),Gn(t.fromBytes,"Point.fromBytes"),Gn(t.fromHex,"Point.fromHex"),En(t.BASE,"Point.BASE"),En(t.ZERO,"Point.ZERO"),Mo(t.Fp),Mo(t.Fn)}function Bc(e,t){dr(e),kc(t,e);let n=ns(e.Fp,t.map(
o=>o.Z));return t.map((o,r)=>e.fromAffine(o.toAffine(n[r])))}function ip(e,t,n=1){if(!Number.isSafeInteger(e)||e<n||e>t)throw new Error("invalid window size, expected ["+n+".."+t+"], got W="+e)}function lp(e,t){
let n=e*(4*t+128);if(n>Sc)throw new Error("invalid window size: table would need ~"+Math.ceil(n/2**20)+" MiB, max "+Sc/2**20+" MiB")}function ap(e,t){if(e!==void 0){Gn(e,"randomBytes");try{let n=e(t);
if(!fr(n)||n.length!==t)return}catch{return}return e}}function kc(e,t){Jr(e,"points"),e.forEach((n,o)=>{if(!(n instanceof t))throw new Error("invalid point at index "+o)})}function cp(e,t,n){if(!Array.
isArray(e))throw new Error("array of scalars expected");e.forEach((o,r)=>{if(!(n===void 0?t.isValid(o):Sn(o)&&o<n))throw new Error("invalid scalar at index "+r)})}var Rc=new WeakMap;function $i(e){return Rc.
get(e)||1}function fp(e,t){let n=e.double(),o=[e];for(let r=1;r<t;r++)o.push(o[r-1].add(n));return o}function up(e,t){let n=2**t,o=n/2,r=BigInt(n-1),s=[];for(;e>qi;){let i=0;e&pr&&(i=Number(e&r),i>=o&&
(i-=n),e-=BigInt(i)),s.push(i),e>>=pr}return s}function hp(e,t,n){let o=2**t,r=o/2,s=BigInt(o-1),i=BigInt(t),l=[];for(let c=0;c<n;c++){let u=Number(e&s);e>>=i,u>r&&(u-=o,e+=pr),l.push(u)}if(e!==qi)throw new Error(
"invalid wnaf");return l}function pp(e,t,n){let o=0;for(let s of n)o=Math.max(o,s.length);let r=e;for(let s=o-1;s>=0;s--){s!==o-1&&(r=r.double());for(let i=0;i<n.length;i++){let l=n[i][s];if(l){let c=t[i][Math.
abs(l)-1>>1];r=r.add(l<0?c.negate():c)}}}return r}var rs=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(t,n){dr(t),this.randomBytes=ap(n,Fi),this.Point=
t,this.BASE=t.BASE,this.ZERO=t.ZERO,this.bits=t.Fn.BITS}buildWnafTable(t,n,o){let r=Math.ceil(o/n)+1,s=2**(n-1),i=[],l=t;for(let c=0;c<r;c++){let u=l;for(let h=0;h<s;h++)i.push(u),u=u.add(l);l=i[i.length-
1].double()}return{W:n,bits:o,windows:r,comp:i}}wnafCachedCT(t,n){let{W:o,windows:r,comp:s}=t,i=2**(o-1),l=hp(n,o,r),c=this.ZERO,u=this.BASE;for(let h=0;h<r;h++){let p=l[h],_=h*i,b=Math.abs(p)-1,x=s[_];
for(let k=1;k<i;k++)x=k===b?s[_+k]:x;let T=x.negate();p===0?u=u.add(s[_]):c=c.add(p<0?T:x)}return{p:c,f:u}}getWnafPrecomputes(t,n,o,r){let s=this.wnafPrecomputes.get(n),i=s?.find(l=>l.W===t&&l.bits===
o);return i||(i=this.buildWnafTable(n,t,o),typeof r=="function"&&(i={...i,comp:r(i.comp)}),s||(s=[],this.wnafPrecomputes.set(n,s)),s.push(i)),i}assertPoint(t){if(!(t instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof t)}validateMulInput(t,n){if(this.assertPoint(t),!Ci(n,pr,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(t,n,o,r){let s=$i(t);return s===
1?this.fixedWindowCT(t,n,o):this.wnafCachedCT(this.getWnafPrecomputes(s,t,o,r),n)}mulCT(t,n,o){return this.validateMulInput(t,n),this.runCT(t,n,this.bits,o)}mulCTBlinded(t,n,o){if(this.validateMulInput(
t,n),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let r=this.Point.Fn.BITS+Ec,s=this.randomBytes(Fi);if(!fr(s)||s.length!==Fi)throw new Error("randomBytes r\
eturned invalid byte array");s[0]=s[0]&63|128;let i=n+es(s)*this.Point.Fn.ORDER;return this.runCT(t,i,r,o)}fixedWindowCT(t,n,o){let r=sp,s=1<<r,i=pc(r),l=new Array(s);l[0]=this.ZERO;for(let h=1;h<s;h++)
l[h]=l[h-1].add(t);let c=Math.ceil(o/r),u=this.ZERO;for(let h=c-1;h>=0;h--){if(h!==c-1)for(let b=0;b<r;b++)u=u.double();let p=Number(n>>BigInt(h*r)&i),_=l[0];for(let b=1;b<s;b++)_=b===p?l[b]:_;u=u.add(
_)}return{p:u,f:u}}shouldBlind(t,n){return this.randomBytes===void 0?!1:n===pr?!0:t!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(t,n,o,r){return this.shouldBlind(t,o)?this.mulCTBlinded(t,n,r):this.mulCT(t,n,r)}mulUnsafe(t,n,o){if(this.assertPoint(t),!Sn(n))throw new Error("invalid scalar");
let r=$i(t);if(r===1||n>=this.Point.Fn.ORDER)return dp(this.Point,[t],[n],!0);let s=this.getWnafPrecomputes(r,t,this.bits,o);return this.wnafCachedCT(s,n).p}setWindowSize(t,n){this.assertPoint(t),ip(n,
this.bits);let o=Math.ceil((this.bits+Ec)/n)+1;lp(o*2**(n-1),this.Point.Fp.BYTES),Rc.set(t,n),this.wnafPrecomputes.delete(t)}hasWindowSize(t){return $i(t)!==1}};function dp(e,t,n,o=!1){if(dr(e),kc(t,e),
on(o,"allowOversized"),cp(n,e.Fn,o?e.Fn.ORDER**rp:void 0),t.length!==n.length)throw new Error("arrays of points and scalars must have equal length");let r=t.map(i=>fp(i,4)),s=n.map(i=>up(i,4));return pp(
e.ZERO,r,s)}function Tc(e,t,n){if(t){if(t.ORDER!==e)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Mo(t),t}else return os(e,{isLE:n})}function Ac(e,t,n={},o){if(e!=="weierstrass"&&e!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(o===void 0&&(o=e==="edwards"),!t||typeof t!="object")throw new Error(`expected valid ${e} CURVE object`);Tn(n);for(let c of[
"p","n","h"]){let u=t[c];if(!(Sn(u)&&u!==qi))throw new Error(`CURVE.${c} must be positive bigint`)}let r=Tc(t.p,n.Fp,o),s=Tc(t.n,n.Fn,o),l=["Gx","Gy","a",e==="weierstrass"?"b":"d"];for(let c of l)if(!r.
isValid(t[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return t=Object.freeze(Object.assign({},t)),{CURVE:t,Fp:r,Fn:s}}function Mc(e,t){return function(o){let r=e(o);return{
secretKey:r,publicKey:t(r)}}}var ss=BigInt(0),is=BigInt(1),ls=BigInt(2),mp=BigInt(4),Oc=BigInt(8);function gp(e,t,n,o){let r=e.sqr(n),s=e.sqr(o),i=e.add(e.mul(t.a,r),s),l=e.add(e.ONE,e.mul(t.d,e.mul(r,s)));return e.eql(i,l)}function Lc(e,t={}){
Tn(t,{},{},"extraOpts");let n=t,o=Ac("edwards",e,n,n.FpFnLE),{Fp:r,Fn:s}=o,i=o.CURVE,{h:l}=i;if(hr(r,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
if(hr(r,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Tn(n,{},{uvRatio:"function",randomBytes:"function"});let c=n.randomBytes===void 0?Oi:n.randomBytes,
u=ls<<BigInt(r.BYTES*8)-is;function h(v){if(!r.isOdd)throw new Error("Field does not have .isOdd()");return r.isOdd(v)}let p=n.uvRatio===void 0?(v,E)=>{try{return{isValid:!0,value:r.sqrt(r.div(v,E))}}catch{
return{isValid:!1,value:ss}}}:n.uvRatio;if(!gp(r,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let _=r.eql(i.a,r.neg(r.ONE))?v=>r.neg(v):r.eql(i.a,r.ONE)?v=>v:v=>r.mul(i.a,v);function b(v,E,S=!1){
let P=S?is:ss;return Pi("coordinate "+v,E,P,u),E}function x(v){if(!(v instanceof T))throw new Error("EdwardsPoint expected")}class T{static BASE=new T(i.Gx,i.Gy,r.ONE,r.mul(i.Gx,i.Gy));static ZERO=new T(
r.ZERO,r.ONE,r.ONE,r.ZERO);static Fp=r;static Fn=s;X;Y;Z;T;constructor(E,S,P,C){this.X=b("x",E),this.Y=b("y",S),this.Z=b("z",P,!0),this.T=b("t",C),Object.freeze(this)}static CURVE(){return i}static fromAffine(E){
if(E instanceof T)throw new Error("extended point not allowed");let{x:S,y:P}=E||{};return b("x",S),b("y",P),new T(S,P,r.ONE,r.mul(S,P))}static fromBytes(E,S=!1){let P=r.BYTES,{a:C,d:K}=i;E=ur(ft(E,P,"\
point")),on(S,"zip215");let I=ur(E),F=E[P-1];I[P-1]=F&-129;let q=rn(I),R=S?u:r.ORDER;Pi("point.y",q,ss,R);let U=r.sqr(q),D=r.sub(U,r.ONE),M=r.sub(r.mulN(K,U),C),{isValid:H,value:j}=p(D,M);if(!H)throw new Error(
"bad point: invalid y coordinate");let $=h(j),ie=(F&128)!==0;if(!S&&r.is0(j)&&ie)throw new Error("bad point: x=0 and x_0=1");return ie!==$&&(j=r.neg(j)),T.fromAffine({x:j,y:q})}static fromHex(E,S=!1){
return T.fromBytes(fc(E),S)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(E=6,S=!0){return L.setWindowSize(this,E),S||this.multiply(ls),this}assertValidity(){let E=this,
{a:S,d:P}=i;if(E.is0())throw new Error("bad point: ZERO");let{X:C,Y:K,Z:I,T:F}=E,q=r.sqr(C),R=r.sqr(K),U=r.sqr(I),D=r.sqr(U),M=r.mul(q,S),H=r.mul(r.add(M,R),U),j=r.add(D,r.mul(P,r.mul(q,R)));if(!r.eql(
H,j))throw new Error("bad point: equation left != right (1)");let $=r.mul(C,K),ie=r.mul(I,F);if(!r.eql($,ie))throw new Error("bad point: equation left != right (2)")}equals(E){x(E);let{X:S,Y:P,Z:C}=this,
{X:K,Y:I,Z:F}=E,q=r.mul(S,F),R=r.mul(K,C),U=r.mul(P,F),D=r.mul(I,C);return r.eql(q,R)&&r.eql(U,D)}is0(){return this.equals(T.ZERO)}negate(){return new T(r.neg(this.X),this.Y,this.Z,r.neg(this.T))}double(){
let{X:E,Y:S,Z:P}=this,C=r.sqr(E),K=r.sqr(S),I=r.mul(r.sqr(P),ls),F=_(C),q=r.addN(E,S),R=r.sub(r.subN(r.sqr(q),C),K),U=r.addN(F,K),D=r.subN(U,I),M=r.subN(F,K),H=r.mul(R,D),j=r.mul(U,M),$=r.mul(R,M),ie=r.
mul(D,U);return new T(H,j,ie,$)}add(E){x(E);let{d:S}=i,{X:P,Y:C,Z:K,T:I}=this,{X:F,Y:q,Z:R,T:U}=E,D=r.mul(P,F),M=r.mul(C,q),H=r.mul(r.mulN(I,S),U),j=r.mul(K,R),$=r.sub(r.subN(r.mulN(r.addN(P,C),r.addN(
F,q)),D),M),ie=r.subN(j,H),ne=r.addN(j,H),ee=r.sub(M,_(D)),re=r.mul($,ie),X=r.mul(ne,ee),Y=r.mul($,ee),me=r.mul(ie,ne);return new T(re,X,me,Y)}subtract(E){return x(E),this.add(E.negate())}multiply(E){
if(!s.isValidNot0(E))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:S,f:P}=L.mulSecret(this,E,l,k);return k([S,P])[0]}multiplyUnsafe(E){if(!s.isValid(E))throw new RangeError(
"invalid scalar: expected 0 <= sc < curve.n");return E===ss?T.ZERO:this.is0()||E===is?this:L.mulUnsafe(this,E,k)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return L.mulUnsafe(this,
i.n).is0()}toAffine(E){let S=this,P=E;if(P!=null&&typeof P!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof P);let{X:C,Y:K,Z:I}=S,F=S.is0();P==null&&(P=F?r.create(Oc):r.inv(
I));let q=r.mul(C,P),R=r.mul(K,P),U=r.mul(I,P);if(F)return{x:r.ZERO,y:r.ONE};if(!r.eql(U,r.ONE))throw new Error("invZ was invalid");return{x:q,y:R}}clearCofactor(){return l===is?this:l===ls?this.double():
l===mp?this.double().double():l===Oc?this.double().double().double():this.multiplyUnsafe(l)}toBytes(){let{x:E,y:S}=this.toAffine(),P=r.toBytes(S);return P[P.length-1]|=h(E)?128:0,P}toHex(){return cc(this.
toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let k=v=>Bc(T,v),L=new rs(T,c);return L.bits>=6&&T.BASE.precompute(6),Object.freeze(T.prototype),Object.freeze(T),T}function Cc(e,t,n={}){if(dr(e),typeof t!="function")throw new Error('"hash" function param is required');let o=t,r=n;Tn(r,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let{prehash:s}=r,{BASE:i,Fp:l,Fn:c}=e,u=o.outputLen,h=2*l.BYTES;if(u!==void 0&&(Ao(u,"hash.outp\
utLen"),u!==h))throw new Error(`hash.outputLen must be ${h}, got ${u}`);let p=r.randomBytes===void 0?Oi:r.randomBytes,_=r.toMontgomery,b=r.toMontgomerySecret,x=r.adjustScalarBytes===void 0?M=>M:r.adjustScalarBytes,
T=r.domain===void 0?(M,H,j)=>{if(on(j,"phflag"),H.length||j)throw new Error("Contexts/pre-hash are not supported");return M}:r.domain;function k(M){return c.create(rn(M))}function L(M){let H=F.secretKey;
ft(M,F.secretKey,"secretKey");let j=ft(o(M),2*H,"hashedSecretKey"),$=x(j.slice(0,H)),ie=j.slice(H,2*H),ne=k($);return{head:$,prefix:ie,scalar:ne}}function v(M){let{head:H,prefix:j,scalar:$}=L(M),ie=i.
multiply($),ne=ie.toBytes();return{head:H,prefix:j,scalar:$,point:ie,pointBytes:ne}}function E(M){return v(M).pointBytes}function S(M=Uint8Array.of(),...H){let j=Mi(...H);return k(o(T(j,ft(M,void 0,"c\
ontext"),!!s)))}function P(M,H,j={}){Tn(j,{},{},"options"),M=ur(ft(M,void 0,"message")),s&&(M=s(M));let{prefix:$,scalar:ie,pointBytes:ne}=v(H),ee=S(j.context,$,M),re=i.multiply(ee).toBytes(),X=S(j.context,
re,ne,M),Y=c.create(ee+X*ie);if(!c.isValid(Y))throw new Error("sign failed: invalid s");let me=Mi(re,c.toBytes(Y));return ft(me,F.signature,"result")}let C={zip215:r.zip215};function K(M,H,j,$=C){Tn($);
let{context:ie}=$,ne=$.zip215===void 0?!!C.zip215:$.zip215,ee=F.signature;M=ft(M,ee,"signature"),H=ft(H,void 0,"message"),j=ft(j,F.publicKey,"publicKey"),ne!==void 0&&on(ne,"zip215"),s&&(H=s(H));let re=ee/
2,X=M.subarray(0,re),Y=rn(M.subarray(re,ee)),me,Fe,ge;try{me=e.fromBytes(j,ne),Fe=e.fromBytes(X,ne),ge=i.multiplyUnsafe(Y)}catch{return!1}if(!ne&&me.isSmallOrder())return!1;let le=S(ie,X,j,H);return Fe.
add(me.multiplyUnsafe(le)).subtract(ge).clearCofactor().is0()}let I=l.BYTES,F={secretKey:I,publicKey:I,signature:2*I,seed:I};function q(M){return M=M===void 0?p(F.seed):M,ft(M,F.seed,"seed")}function R(M){
return fr(M)&&M.length===F.secretKey}function U(M,H){try{return!!e.fromBytes(M,H===void 0?C.zip215:H)}catch{return!1}}let D={getExtendedPublicKey:v,randomSecretKey:q,isValidSecretKey:R,isValidPublicKey:U,
toMontgomery(M){if(_===void 0)throw new Error("Montgomery conversion is not supported for this curve");return _(e.fromBytes(M))},toMontgomerySecret(M){if(b===void 0)throw new Error("Montgomery convers\
ion is not supported for this curve");return b(M)}};return Object.freeze(F),Object.freeze(D),Object.freeze({keygen:Mc(q,E),getPublicKey:E,sign:P,verify:K,utils:D,Point:e,lengths:F})}var Ui=BigInt(1),Pc=BigInt(2);var _p=BigInt(5),bp=BigInt(8),zi=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),yp={p:zi,n:BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:bp,
a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6d\
c5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function xp(e){let t=BigInt(10),n=BigInt(20),o=BigInt(40),r=BigInt(80),s=zi,l=e*e%
s*e%s,c=Ht(l,Pc,s)*l%s,u=Ht(c,Ui,s)*e%s,h=Ht(u,_p,s)*u%s,p=Ht(h,t,s)*h%s,_=Ht(p,n,s)*p%s,b=Ht(_,o,s)*_%s,x=Ht(b,r,s)*b%s,T=Ht(x,r,s)*b%s,k=Ht(T,t,s)*h%s;return{pow_p_5_8:Ht(k,Pc,s)*e%s,b2:l}}function Nc(e){
return e[0]&=248,e[31]&=127,e[31]|=64,e}var Dc=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function wp(e,t){let n=zi,o=Ce(t*t*t,n),r=Ce(o*o*t,n),s=xp(e*r).pow_p_5_8,
i=Ce(e*o*s,n),l=Ce(t*i*i,n),c=i,u=Ce(i*Dc,n),h=l===e,p=l===Ce(-e,n),_=l===Ce(-e*Dc,n);return h&&(i=c),(p||_)&&(i=u),vc(i,n)&&(i=Ce(-i,n)),{isValid:h||p,value:i}}var Vi=Lc(yp,{uvRatio:wp}),Hc=Vi.Fp;function vp(e){
let{y:t}=e;return Hc.toBytes(Hc.div(Ui+t,Ui-t))}function Ep(e){let t=Vi.Fp.BYTES;return Yt(e,t),Nc(cr(e.subarray(0,t))).subarray(0,t)}function Sp(e){return Cc(Vi,cr,Object.assign({adjustScalarBytes:Nc,toMontgomery:vp,toMontgomerySecret:Ep,zip215:!0},e))}var Ic=Sp({});var Nt=class extends Error{};function A(e,t){if(!e)throw new Nt(t)}var ut=ko,Zt=lr;function xe(e,t){return e.length===t.length&&e.every((n,o)=>n===t[o])}function as(e){return/^[A-Za-z0-9._-]{1,249}$/.
test(e)&&e!=="."&&e!==".."}var sn=e=>Uint8Array.of(e),ln=e=>Uint8Array.of(e>>>8,e),Qt=e=>Uint8Array.of(e>>>24,e>>>16,e>>>8,e);function mr(e){let t=ec(e);return Zt(ln(t.length),t)}var Tp=new TextDecoder(
"utf-8",{fatal:!0,ignoreBOM:!0}),Ge=class e{constructor(t){this.input=t;this.view=new DataView(t.buffer,t.byteOffset,t.length)}input;position=0;view;static whole(t,n){let o=new e(t),r=n(o);return A(o.
isAtEnd(),"there are bytes left over"),r}isAtEnd(){return this.position===this.input.length}since(t){return this.input.subarray(t,this.position)}skip(t){return A(t<=this.input.length-this.position,"it\
 ends too soon"),this.position+=t,this.position-t}take(t){return this.since(this.skip(t))}u8(){return this.view.getUint8(this.skip(1))}u16(){return this.view.getUint16(this.skip(2))}u32(){let t=this.view.
getUint32(this.skip(4));return A(t<2**31,"a u32 is out of range"),t}u64(){let t=this.view.getBigUint64(this.skip(8));return A(t<1n<<62n,"a u64 is out of range"),t}bool(){let t=this.u8();return A(t<=1,
"a bool is neither 0 nor 1"),t===1}hash(){return this.take(32)}key(){return this.take(32)}sig(){return this.take(64)}bytes(){return this.take(this.u32())}text(){let t=this.take(this.u16());try{return Tp.
decode(t)}catch{throw new Nt("a text is not UTF-8")}}name(){let t=this.text();return A(as(t),"a name has characters or a length that names may not have"),t}times(t,n){let o=[];for(;o.length<t;)o.push(
n(this));return o}list(t,n,o){let r=this.u32();return A(t<=r&&r<=n,`a list has ${r} items, and may have ${t} to ${n}`),this.times(r,o)}option(t){return this.bool()?t(this):void 0}};var ji=Ic.Point,Fc=ji.Fn.ORDER,Bp=256,kp=16384,Rp=16,Oo=new Map;function Ap(e){try{let t=ji.fromBytes(e,!1);return!t.is0()&&t.isTorsionFree()?t:void 0}catch{return}}function Mp(e){let t=ut(e),n=Oo.get(
t)??{point:Ap(e),uses:0};return Oo.delete(t),Oo.set(t,n),Oo.size>Bp&&Oo.delete(Oo.keys().next().value),++n.uses===Rp&&n.point?.precompute(6),n.point}var cs=new Set;function Bn(e,t,n){if(e.length!==32||
n.length!==64)return!1;let o=cr(Zt(n.subarray(0,32),e,t)),r=ut(Zt(o,n.subarray(32)));return cs.has(r)?!0:Op(e,rn(o)%Fc,n)?(cs.size===kp&&cs.clear(),cs.add(r),!0):!1}function Op(e,t,n){let o=n.subarray(
0,32),r=rn(n.subarray(32)),s=Mp(e);if(!s||r>=Fc)return!1;let i=ji.BASE.multiplyUnsafe(r).subtract(s.multiplyUnsafe(t));return!i.is0()&&xe(i.toBytes(),o)}function Yn(e,t,...n){return Zt(mr("tallystick/\
1/ed25519/"+e),t,...n)}var ht={leaf:0,node:1,header:2,slice:3,chainStart:4,roster:5,checkpoint:8,motion:10};function pt(e,...t){let n=lc.create().update(sn(e));for(let o of t)n.update(o);return n.digest()}var an=(...e)=>pt(
ht.leaf,...e);function Wi(e){let t=e;for(;t.length>1;){let n=[];for(let o=0;o<t.length;o+=2){let r=t[o+1];n.push(r?pt(ht.node,t[o],r):t[o])}t=n}return t[0]}function $c(e,t,n){A(t<n,"a path's index is \
outside its tree");let o=[];for(let r=t,s=n-1n;s>0n;r>>=1n,s>>=1n){let i=(r&1n)===1n;(i||r<s)&&o.push({sibling:e.hash(),isOnLeft:i})}return o}function kn(e){let t=e.u16(),n=e.u16();return{index:t,size:n,
steps:$c(e,BigInt(t),BigInt(n))}}function qc(e){let t=e.u64(),n=e.u64();return{index:t,size:n,steps:$c(e,t,n)}}function cn(e,t){return e.steps.reduce((n,{sibling:o,isOnLeft:r})=>r?pt(ht.node,o,n):pt(ht.
node,n,o),t)}var Gi=1114112,Lp=4096,Cp=4096,Pp=2097152;function zc(e){let t=e.u8(),n=e.name(),o=e.key();e.key();let r=e.u64(),s=e.u64(),i=e.u32();return e.u64(),{member:t,app:n,signingKey:o,instance:r,expiresAtMillis:s,
partition:i,firstSequence:e.u64()}}function Vc(e){let t=e.position;return{path:kn(e),signature:e.sig(),encoded:e.since(t)}}function jc(e){let t=e.position;return{...zc(e),count:e.u16(),recordsRoot:e.hash(),
encodedHeader:e.since(t),authorship:Vc(e)}}function Dp(e){let t=e.position,n=zc(e),o=e.since(t),r=Vc(e),s=e.bytes();A(s.length<=Gi+4,"a slice is too large");let i=[],l=new Ge(s);do A(i.length<Lp,"a sl\
ice has too many records"),i.push(l.bytes());while(!l.isAtEnd());let c=Wi(i.map(h=>an(h))),u=Zt(o,ln(i.length),c);return{...n,count:i.length,recordsRoot:c,encodedHeader:u,authorship:r,records:i}}function Ki(e,t){
return an(Qt(t),pt(ht.slice,e.encodedHeader,e.authorship.encoded))}function fs(e,t,n){let{path:o,signature:r}=e.authorship,s=Yn("request",t,ln(o.size),cn(o,an(e.encodedHeader)));return e.member<n&&Bn(
e.signingKey,s,r)}function gr(e){let t=e.position;return{group:e.u16(),epoch:e.u32(),partition:e.u32(),height:e.u64(),firstOffset:e.u64(),recordCount:e.u32(),sliceCount:e.u16(),timeMillis:e.u64(),governanceHeight:e.
u64(),slicesRoot:e.hash(),parent:e.hash(),hash:pt(ht.header,e.since(t))}}var Yi=e=>e.firstOffset+BigInt(e.recordCount);function Lo(e){e.slice(1).forEach((t,n)=>{let o=e[n];A(xe(t.parent,o.hash)&&t.partition===
o.partition&&t.height===o.height+1n&&t.firstOffset===Yi(o)&&t.timeMillis>=o.timeMillis&&t.governanceHeight>=o.governanceHeight,`the batch at height ${t.height} does not follow the one before it`)})}function Uc(e){
e.u32();let t=e.u64();e.times(3,()=>e.u64()),e.hash(),e.u64();let n=e.hash();return e.u32(),e.hash(),{height:t,historyRoot:n}}function Zi(e){let t=e.position,n=Uc(e);Uc(e);for(let o of[1000n,1024n]){let r=e.
u64();A(o<=r&&r<=1n<<60n,"a checkpoint's retention is out of range")}return{...n,hash:pt(ht.checkpoint,e.since(t))}}function us(e){let t=e.position,n=gr(e);A(n.sliceCount<=Cp,"a batch has too many sli\
ces");let o=0,r=[],s=e.times(n.sliceCount,()=>{let l=Dp(e);return A(e.position-t<=Pp,"a batch is too large"),A(l.partition===n.partition,"a slice is in a batch of another partition"),r.push(Ki(l,o)),o+=
l.count,l}),i=s.length>0?Wi(r):Zi(e).hash;return A(o===n.recordCount&&xe(i,n.slicesRoot),`the batch at height ${n.height} does not hold what its header says`),{header:n,slices:s,length:e.position-t}}var _r=2,Wc=3,Hp=1024,Zn=31,br=256;function Np(e){let t=e.position;return{partition:e.u32(),view:e.u64(),height:e.u64(),batchHash:e.hash(),encoded:e.since(t)}}function Ip(e){let t=e.take(e.u8());return A(
t.at(-1)!==0,"a set of leaves ends in a zero byte"),{leftOut:t,signer:e.u8(),path:kn(e),signature:e.sig()}}function Rn(e,t){let n=e.u8();return A(n<=(t?Wc:_r),"a proof is of an unknown phase"),{phase:Math.
min(n,_r),leaf:Np(e),path:kn(e),entries:e.list(0,Zn,Ip),anchor:n===Wc?Fp(e):void 0}}function Qi(e,t){return{headers:e.list(1,br,gr),certificate:Rn(e,t)}}function Fp(e){return{path:qc(e),checkpoint:Zi(
e),...Qi(e,!1)}}function hs(e,t,n,o,r){let{index:s,size:i}=n.path;A(i<=Hp,"a bundle has too many leaves"),A(((o.leftOut[s>>3]??0)>>(s&7)&1)===0,`member ${o.signer} did not vote for it`);let l=cn(n.path,
an(ln(s),n.leaf.encoded)),c=an(sn(n.phase),l,ln(i),sn(o.leftOut.length),o.leftOut),u=[ln(t),sn(o.signer),ln(o.path.size),cn(o.path,c)],h=r.filter(({key:p,first:_})=>Bn(p,Yn("envelope",e.exchange,Qt(_),
...u),o.signature));return A(h.length>0,`the signature of ${e.holder(o.signer).name} is wrong`),h}function Xi(e,t){return e.partition===t.partition&&e.height===t.height&&xe(e.batchHash,t.hash)}function yr(e,t,n){
A(n.phase===_r,"the votes in a certificate are not attestations"),A(Xi(n.leaf,t),`the certificate is not for the batch at height ${t.height}`),A(t.epoch===e.epochAt(t.governanceHeight),"a batch is of \
another epoch than the roster says"),A(t.partition!==0||t.group===0,"a governance batch is not of group 0");let o=new Set(n.entries.map(c=>c.signer));A(o.size===n.entries.length,"a member signs a cert\
ificate twice"),A(o.size>=e.quorum,`a certificate has ${o.size} signatures, and needs ${e.quorum}`);let r=n.entries.filter(c=>{let u=e.tenures(t.group,c.signer).filter(h=>h.last>=t.epoch);return hs(e,
t.group,n,c,u).some(h=>!h.isRetired)}),{anchor:s,leaf:i}=n,l=s!==void 0&&$p(e,t,i,s);return r.length>e.faults||l}function Ji(e,{headers:t,certificate:n}){return Lo(t),yr(e,t.at(-1),n)}function $p(e,t,n,o){
let{checkpoint:r,path:s}=o,i=o.headers[0];return A(i.sliceCount===0&&xe(i.slicesRoot,r.hash),"an anchor is not its header's checkpoint"),A(i.partition===t.partition&&i.group===t.group,"an anchor is of\
 another log"),A(o.certificate.leaf.view>=n.view,"an anchor is of an earlier view than what it anchors"),A(s.index===t.height-1n&&s.size===r.height&&xe(cn(s,t.hash),r.historyRoot),"an anchor's history\
 does not hold the batch"),Ji(e,o)}var Gc=1e3,qp=1e3,Up=131072,zp=/^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;function Kc(e){let t={signing:e.key(),agreement:e.key()};return e.times(2,()=>{let n=e.position;e.text();
let o=e.position-n-2;A(1<=o&&o<=255&&e.u16()!==0,"an address is malformed")}),t}function el(e){let t=e.position,n=e.u16();A(n!==0,"a charter is for group 0");let o=e.list(4,Zn,Kc);return{group:n,nodes:o,
signed:e.since(t),signatures:e.list(0,Zn,()=>e.sig())}}function tl(e){return{epoch:e.u32(),batch:us(e),certificate:Rn(e,!0)}}function Co(e){return{changes:e.list(0,Gc,tl),charter:e.option(el)}}function Vp(e){
let t=e.position;e.take(9);let n=e.u64();return A(zp.test(e.text()),"a motion's reason is too long, or has hidden characters"),A(e.u32()===1&&e.u8()===32,"a motion is not for one change of a seat"),{expiresAtMillis:n,
epoch:e.u32(),member:e.u8(),holder:{name:e.name(),authorityKey:e.key()},keepsCredentials:e.bool(),nodes:e.list(0,qp,()=>({group:e.u16(),keys:Kc(e)})),hash:pt(ht.motion,e.since(t))}}function jp(e){A(e.
u8()===4,"an approval is not a vote");let t=e.hash(),n=e.u8();return A(e.u8()===1,"a vote does not approve"),{motion:t,member:n,signature:e.sig()}}function Wp(e){return A(e.u8()===32,"the record is no\
t an enactment"),{motion:Vp(e),approvals:e.list(0,Zn,jp)}}function Gp(e,t){let n=new Set(e.everyKey()),o=i=>{A(!n.has(ut(i)),"a change brings back a key that has been used"),n.add(ut(i))},r=e.holder(t.
member),s=t.holder.name!==r.name;if(s){let i=e.everyHolder().some(l=>l.name===t.holder.name);A(!i&&!t.keepsCredentials,"a new member takes over a name or credentials")}(s||!xe(t.holder.authorityKey,r.
authorityKey))&&o(t.holder.authorityKey),t.nodes.forEach(({group:i,keys:l},c)=>{A(i>(t.nodes[c-1]?.group??-1),"a change's nodes are out of order");let u=e.keysOf(i,t.member);(!u||!xe(u.signing,l.signing)||
!xe(u.agreement,l.agreement))&&o(l.signing)})}function nl(e,{epoch:t,batch:n,certificate:o}){if(t<=e.epoch)return e;A(t===e.epoch+1&&t<=Gc,`the change to epoch ${e.epoch+1} is missing`);let{header:r,slices:s}=n;
A(r.partition===0&&r.epoch===e.epoch,"a change is not from the present governance log"),A(r.recordCount===1,"a change is not alone in its batch");let i=s[0].records[0];A(i.length<=Up,"an enactment is \
too large");let{motion:l,approvals:c}=Ge.whole(i,Wp);A(l.epoch===t,"a change is for another epoch than its proof"),A(r.timeMillis<=l.expiresAtMillis,"a change was enacted after it had expired"),Gp(e,l);
let u=new Set(c.map(p=>p.member));A(u.size===c.length&&u.size>=e.quorum,"a change has no quorum of approvals");for(let{motion:p,member:_,signature:b}of c){let x=Yn("vote",e.exchange,p,sn(_),sn(1)),{name:T,
authorityKey:k}=e.holder(_);A(xe(p,l.hash)&&Bn(k,x,b),`${T} did not approve`)}A(!o.anchor&&yr(e,r,o),"a change is not conclusively certified");let h=new Map(l.nodes.map(({group:p,keys:_})=>[p,_]));return e.
withChange({member:l.member,holder:l.holder,nodes:h,beganAtHeight:r.height})}function Po(e,{changes:t,charter:n},o){let r=t.reduce(nl,e),s=o<r.foundingGroups.length;if(!n)return A(s,`group ${o} is not\
 in the roster, and has no charter`),r;A(n.group===o&&!s,"the charter is not for the file's group, or that group needs none"),A(n.nodes.length===r.seats&&n.signatures.length===r.seats,"the charter doe\
s not have a node and a signature for each member");let i=Yn("charter",r.exchange,n.signed);for(let l=0;l<=r.epoch;l++){let c=(u,h)=>Bn(r.holder(h,l).authorityKey,i,u);if(n.signatures.every(c))return r.
withCharter(o,n.nodes)}A(!1,"the charter is not signed by all the members")}var Yc=(e,t)=>t===0?e:Yc(t,e%t);function Kp(e,t,n){let o=e%n,r=Number(t%BigInt(n));if(r===0)return o;let s=n-1,i=Math.floor(e/n),l=Math.floor(i/s)%s+1;for(;Yc(l,s)!==1;)l++;return(o+1+(i%s+(r-1)*l)%s)%
n}function Yp(e,t,n,o){let[r,s]=[e.leaf,t.leaf],i=[e,t].filter(c=>c.phase===_r).length;A(r.partition===s.partition,"the votes are about different partitions");let l=n[0];return l?(A(i===2,"only attest\
ations can be linked"),Lo(n),A(Xi(s,n.at(-1))&&l.height===r.height+1n,"the link does not join the two votes"),A(!xe(l.parent,r.batchHash),"the two batches are on one chain"),"fork"):(A(r.height===s.height&&
!xe(r.batchHash,s.batchHash),"the votes do not conflict"),i===2?"fork":(A(r.view===s.view,"the votes are of different views"),i===0?"double-vote":(A(e.entries.length===1&&e.entries[0].signer===Kp(r.partition,
r.view,o),"such votes conflict only for the view's leader"),"two-proposals")))}function Zc(e,t){let{setting:n,group:o,first:r,second:s,link:i}=Ge.whole(e,p=>({setting:Co(p),group:p.u16(),first:Rn(p,!1),
second:Rn(p,!1),link:p.list(0,br,gr)})),l=r.entries.map(p=>p.signer);A(l.length>0&&l.length===s.entries.length&&l.every((p,_)=>p===s.entries[_].signer&&p>(l[_-1]??-1)),"the two proofs do not list the \
same signers in order");let c=Yp(r,s,i,t.seats),u=Po(t,n,o),h=l.map((p,_)=>{let b=hs(u,o,r,r.entries[_],u.tenures(o,p)),x=hs(u,o,s,s.entries[_],b)[0];return{member:p,name:u.holder(p,x.last).name,retired:x.
isRetired}});return{valid:!0,kind:"evidence",conclusive:h.every(p=>!p.retired),partition:r.leaf.partition,offence:c,group:o,height:String(r.leaf.height),culprits:h}}function Qc(e){let t=0;return n=>e.subarray(t,t+=n)}var Zp=16777216;function ol(e){let t=new Ge(e(4)).u32();return A(t<=33554432,"a part is too large"),new Ge(e(t)).take(t)}function Xc(e){let t=e.list(1,br,us);return A(t.reduce((n,o)=>n+o.length,0)<=Zp,
"a range is too large"),{batches:t,certificate:Rn(e,!0)}}function Jc(e,t){let n=Ge.whole(ol(e),Co),o=Ge.whole(ol(e),Xc),r=o.batches[0].header,s=Po(t,n,r.group);if(r.height===1n){let u=pt(ht.chainStart,
s.exchange,Qt(r.partition));A(xe(r.parent,u)&&r.firstOffset===0n,"the first batch does not follow the chain's start")}let i,l,c=0n;for(;;){let u=o.batches.map(p=>p.header);A(u.every(p=>p.group===r.group),
"the batches are not of one group"),Lo(i?[i,...u]:u),i=u.at(-1),l=yr(s,i,o.certificate);for(let p of o.batches.flatMap(_=>_.slices))fs(p,s.exchange,s.seats)||(c+=BigInt(p.count));let h=ol(e);if(h.length===
0)break;o=Ge.whole(h,Xc)}return A(e(1).length===0,"there are bytes left over"),{valid:!0,kind:"export",conclusive:l,partition:r.partition,firstOffset:String(r.firstOffset),nextOffset:String(Yi(i)),firstHeight:String(
r.height),lastHeight:String(i.height),chainHash:ut(i.hash),unsigned:String(c)}}function Qp(e,t){if(t<3)return{changes:[],charter:t===2?el(e):void 0};let n=Co(e);return A(n.changes.length>0,"a receipt of version 3 has no changes"),n}function ef(e,t,n){let o=Ge.whole(e,x=>({setting:Qp(
x,t),record:x.bytes(),inSlice:kn(x),slice:jc(x),recordsBefore:x.u32(),inBatch:kn(x),certified:Qi(x,!0)})),{record:r,inSlice:s,slice:i,recordsBefore:l,inBatch:c,certified:u}=o,h=u.headers[0],p=an(r);A(
r.length<=Gi,"the record is too large"),A(s.size===i.count&&xe(cn(s,p),i.recordsRoot),"the record is not the one that was published"),A(c.size===h.sliceCount&&xe(cn(c,Ki(i,l)),h.slicesRoot)&&i.partition===
h.partition,"the publisher's slice is not in the batch");let _=Po(n,o.setting,h.group),b=Ji(_,u);return A(fs(i,_.exchange,_.seats),"the publisher's signature is wrong"),{verdict:{valid:!0,kind:"receip\
t",conclusive:b,partition:h.partition,offset:String(h.firstOffset+BigInt(l+s.index)),timeMillis:String(h.timeMillis),chainHash:ut(h.hash),member:i.member,app:i.app,instance:String(i.instance),expiresAtMillis:String(
i.expiresAtMillis),sequence:String(i.firstSequence+BigInt(s.index)),recordHash:ut(p)},contents:{record:r,memberName:_.holder(i.member,h.epoch).name,signers:u.certificate.entries.map(x=>_.holder(x.signer,
h.epoch).name)}}}var ds=class e{constructor(t,n,o,r,s=[],i){this.name=t;this.exchange=n;this.founders=o;this.foundingGroups=r;this.changes=s;this.chartered=i}name;exchange;founders;foundingGroups;changes;chartered;get fingerprint(){
return ut(this.exchange)}get epoch(){return this.changes.length}get seats(){return this.founders.length}get faults(){return Math.floor((this.seats-1)/3)}get quorum(){return Math.floor((this.seats+this.
faults)/2)+1}withChange(t){return new e(this.name,this.exchange,this.founders,this.foundingGroups,[...this.changes,t])}withCharter(t,n){return new e(this.name,this.exchange,this.founders,this.foundingGroups,
this.changes,{group:t,nodes:n})}holder(t,n=this.epoch){let r=this.changes.findLast((s,i)=>i<n&&s.member===t)?.holder??this.founders[t];return A(r!==void 0,`there is no member ${t}`),r}epochAt(t){return this.
changes.findLastIndex(n=>n.beganAtHeight<=t)+1}keysOf(t,n){return this.changes.findLast(r=>r.member===n&&r.nodes.has(t))?.nodes.get(t)??this.foundingGroups[t]?.[n]}tenures(t,n){let r=(t===this.chartered?.
group?this.chartered.nodes:this.foundingGroups[t])?.[n];A(r!==void 0,`the roster has no node of member ${n} in group ${t}`);let s=[{key:r.signing,first:0,last:this.epoch,isRetired:!1}];return this.changes.
forEach((i,l)=>{let c=i.member===n?i.nodes.get(t)?.signing:void 0;c&&!xe(c,s[0].key)&&(Object.assign(s[0],{last:l,isRetired:!0}),s.unshift({key:c,first:l+1,last:this.epoch,isRetired:!1}))}),s}everyHolder(){
return[...this.founders,...this.changes.map(t=>t.holder)]}everyKey(){let t=[...this.foundingGroups.flat(),...this.changes.flatMap(n=>[...n.nodes.values()])];return[...this.everyHolder().map(n=>n.authorityKey),
...t.map(n=>n.signing)].map(ut)}};function Qn(e,t){return A(typeof e=="object"&&e!==null,`there is no "${t}"`),e[t]}function nf(e,t){let n=Qn(e,t);return A(typeof n=="string",`"${t}" is not a text`),n}function ms(e,t){let n=Qn(e,t);return A(
Array.isArray(n),`"${t}" is not a list`),n}function xr(e,t,n){let o=Qn(e,t);return A(typeof o=="string"&&/^[0-9a-f]*$/i.test(o)&&o.length%2===0,`"${t}" is not hex`),A(n===void 0||o.length===2*n,`"${t}\
" does not have ${n} bytes`),Ro(o)}function Xp(e){let t=nf(e,"name");return A(as(t),"a member's name is not a name"),{name:t,authorityKey:xr(e,"authorityKey",32)}}function Jp(e){return ms(e,"nodes").map(
t=>({signing:xr(t,"signingKey",32),agreement:xr(t,"agreementKey",32)}))}function ed(e,t,n,o){return pt(ht.roster,mr(e),Qt(t.length),...t.map(r=>Zt(mr(r.name),r.authorityKey)),Qt(n.length),...n.map(r=>Zt(
...r.flatMap(s=>[s.signing,s.agreement]))),...o===void 0?[]:[Qt(o)])}function td(e){return e.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g,(t,n)=>n??"")}var tf=e=>new Set(e).size===e.length;function wr(e){
let t;try{t=JSON.parse(td(e))}catch{throw new Nt("it is not JSON")}let n=nf(t,"name");A(as(n),"the exchange's name is not a name"),A([void 0,1].includes(Qn(t,"version")),"it is of an unknown version");
let o=ms(t,"members").map(Xp),r=ms(t,"groups").map(Jp);A(4<=o.length&&o.length<=Zn,"it does not have 4 to 31 members"),A(tf(o.map(h=>h.name)),"two members have one name"),A(r.length>0&&r.length<=2**16,
"it has no groups, or too many"),A(r.every(h=>h.length===o.length),"a group does not have one node for each member");let s=Qn(t,"diskGib");A(s===void 0||Number.isInteger(s)&&8<=s&&s<=2**24,"its disk i\
s not a size");let i=new ds(n,ed(n,o,r,s),o,r);A(tf(i.everyKey()),"a key appears twice"),A(xe(i.exchange,xr(t,"exchange",32)),"its fingerprint is not that of its contents");let c=(Qn(t,"changes")===void 0?
[]:ms(t,"changes")).map(h=>Ge.whole(xr(h,"proof"),tl)),u=c.reduce(nl,i);return A(Qn(t,"epoch")===c.length&&u.epoch===c.length,"its changes do not lead to its epoch"),u}var nd=22;function od(e){let t="";for(let n=0;n<nd&&!t.endsWith(`
`);n++)t+=String.fromCharCode(...e(1));return t}function rd(e,t){let n=od(e),o=()=>{let r=e(33554432);return A(n.length+r.length<=33554432,"it is too large"),r};switch(n){case`tallystick-receipt-1
`:case`tallystick-receipt-2
`:case`tallystick-receipt-3
`:return ef(o(),Number(n.at(-2)),t);case`tallystick-export-1
`:return{verdict:Jc(e,t)};case`tallystick-evidence-1
`:return{verdict:Zc(o(),t)};default:throw new Nt("it is not a Tallystick receipt, export or piece of evidence")}}function gs(e,t){try{return rd(typeof e=="function"?e:Qc(e),t)}catch(n){if(n instanceof
Nt)return{verdict:{valid:!1,reason:n.message}};throw n}}var sd=5e3;async function Xn(e){let t=await fetch(e,{signal:AbortSignal.timeout(sd)}).catch(()=>{throw new Error("The node does not answer.")});if(!t.ok)throw new Error(await t.text());return t}function rl(e,t){
let n=!1,o=async()=>{n||(document.hidden||await t(),setTimeout(o,e))};return o(),()=>n=!0}function Do(e,t,n){let[o,r]=Le({});return Ze(()=>{let s=!0,i=rl(t,async()=>{let l=await Xn(e).then(async c=>({
value:await c.json()})).catch(c=>({error:c.message}));s&&r({path:e,...l})});return()=>{s=!1,i()}},[e,t,n]),o.path===e?o:{}}function sl(e,t){return e.find(n=>n.firstPartition<=t&&t<n.firstPartition+n.partitions)}
function _s(e,t){let n=sl(e,t);return n?`${n.name} / ${t-n.firstPartition}`:t===0?"The governance log":`Partition ${t}`}var id=new Intl.NumberFormat("en",{maximumFractionDigits:0}),ld=new Intl.NumberFormat("en",{notation:"compact",maximumSignificantDigits:3}),Qe=e=>id.format(e),il=e=>ld.format(e),Rt=(e,t,n=t+"s")=>`${Qe(
e)} ${e===1?t:n}`;function of(e,t){let[n,o]=t.findLast(([,r])=>e>=r)??t[0];return`${Number((e/o).toFixed(1)).toLocaleString("en")} ${n}`}function Xt(e){return of(e,["B","KiB","MiB","GiB","TiB"].map((t,n)=>[
t,1024**n]))}function An(e){return of(e,Object.entries({ms:1,s:1e3,min:6e4,h:36e5,d:864e5}))}function Jn(e){let t=new Date(Number(e));return isNaN(t.getTime())?`${e} ms after 1970`:t.toISOString().replace(
"T"," ").replace("Z"," UTC")}var ad=["#4c9aff","#2fc6a4","#e9b949","#a98bfa","#f083c2","#93cf55","#f4915a"];function Mn(e){return ad[e]??`hsl(${30+e*113%290} 55% ${e%2?45:72}%)`}var cd=Symbol.for("pv"),fd=0;function g(e,t,n,o,r,s){t||(t={});var i,l,c=t;if("ref"in c&&typeof e!="function")for(l in c={},t)l=="ref"?i=t[l]:c[l]=t[l];var u={type:e,props:c,key:n,ref:i,__k:null,__:null,__b:0,__e:null,__c:null,constructor:cd,
__v:--fd,__i:-1,__u:0};return(r||s)&&(u.__source=r,u.__self=s),pe.vnode&&pe.vnode(u),u}var ud=4096,hd=/[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;function Xe(e){return e.replace(hd,t=>t===`
`?"\u27E8LF\u27E9":`\u27E8U+${pd(t)}\u27E9`)}var pd=e=>e.codePointAt(0).toString(16).toUpperCase().padStart(4,"0");function rf(e,t){try{return Xe(new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(
e,{stream:t}))}catch{return"hex "+Array.from(e,n=>n.toString(16).padStart(2,"0")).join(" ")}}function dd(e,t){let n=new DataView(e.buffer,e.byteOffset,e.length),o=0,r=c=>e.subarray(o,o+=c),s=()=>n.getUint16(
(o+=2)-2),i=()=>{let c=n.getUint8(o++);if(c>1)throw new RangeError;return c===1},l=()=>i()?r(n.getUint32((o+=4)-4)):void 0;try{if(i())return;i()&&r(8);let c=l(),u=s();for(let p=0;p<u;p++)r(s()),l();let h=l();
return o===t?{key:c,headers:u,value:h}:void 0}catch{return}}function bs(e){let t=e.start.subarray(0,ud),{length:n,isCommand:o}=e,r=o?void 0:[,"LZ4","zstd"][t[0]??0];if(r)return g("span",{class:"faint",
children:`${Xt(n)}, compressed with ${r}`});let s=t.length<n,i=o?void 0:dd(t,n),l=i?i.value:t;return g(tt,{children:[i?.key&&g("bdi",{class:"payload key",children:rf(i.key,!1)}),l?g("bdi",{class:"payl\
oad",children:rf(l,s)}):g("span",{class:"faint",children:"no value"}),s&&g("span",{class:"faint",children:[" \u2026 ",Xt(n)," in all"]}),!!i?.headers&&g("span",{class:"faint",children:[" and ",Rt(i.headers,
"header")]})]})}var md=1500,gd=3e4,_d=e=>Uint8Array.from(atob(e),t=>t.charCodeAt(0));function bd({batch:e}){return g("div",{class:"signers",children:e.members.map((t,n)=>e.signers.includes(n)?g("span",{class:"signer \
signed",style:{borderColor:Mn(n)},children:t}):g("span",{class:"signer",title:"Not in this node's certificate, which needs only a quorum",children:t}))})}function yd({batch:e,isGovernance:t}){let n=e.
records-e.messages.length;return g("li",{children:[g("div",{class:"with-legend",children:[g("span",{children:[g("b",{children:["Height ",Qe(e.height)]})," ",g("code",{title:e.hash,children:e.hash.slice(
0,12)})," ",g("span",{class:"faint",children:["after ",g("code",{title:e.parent,children:e.parent.slice(0,12)})," \xB7 ",Jn(e.timeMillis)," \xB7"," ",e.records?Rt(e.records,"message"):"a checkpoint","\
, ",Xt(e.bytes),e.certifiedAtHeight>e.height&&` \xB7 signed at ${Qe(e.certifiedAtHeight)}`]})]}),g(bd,{batch:e})]}),e.messages.map(({offset:o,publisher:r,length:s,start:i})=>g("div",{class:"message",children:[
g("span",{class:"faint",children:[o," \xB7 ",r]}),g("span",{children:i===null?Xt(s):g(bs,{start:_d(i),length:s,isCommand:t})})]})),n>0&&g("div",{class:"message faint",children:["and ",Qe(n)," more"]})]})}
function sf(e){let{live:t,topics:n,partition:o}=e,r=e.upTo&&Number(e.upTo),s=`console/chain?partition=${o}${r?`&upTo=${r}`:""}`,{value:i,error:l}=Do(s,r?gd:md),c=t.members[t.leadership.leaders[t.leadership.
partitions.indexOf(o)]??-1],u=sl(n,o),h=u?.groups[(o-u.firstPartition)%u.groups.length]??t.group,p=i?.batches.at(-1)?.height??0,_=`#/partition/${o}`;return h!==t.group?g("p",{class:"notice",children:[
"Group ",h," holds this partition. Use a console of that group."]}):g("section",{class:"card",children:[g("h2",{class:"with-legend",children:[g("span",{children:[_s(n,o)," ",g("span",{class:"faint",children:[
"ID ",o,c&&`, led by ${c.name}`]})]}),i&&g("span",{class:"legend",children:[r?g("a",{href:_,children:"Follow the newest"}):i.height>0&&g("a",{href:`${_}/${i.height}`,children:"Pause"}),p>i.trimmedHeight+
1&&g("a",{href:`${_}/${p-1}`,children:"Older"})]})]}),l&&g("p",{class:"notice warn",children:l}),i?.height===0&&g("p",{class:"faint",children:"Nothing has been published here yet."}),g("ol",{class:"ch\
ain",children:i?.batches.map(b=>g(yd,{batch:b,isGovernance:o===0},b.height))}),!!i?.trimmedHeight&&g("p",{class:"faint",children:["Batches up to height ",Qe(i.trimmedHeight)," have expired."]}),i?.batches.
some(b=>b.messages[0]?.start===null)&&g("p",{class:"faint",children:["To see what messages contain, set ",g("code",{children:'"console": "messages"'})," in this node's configuration."]})]})}var xd={fork:"attested two batches that cannot both be in the log","double-vote":"voted for two different batches in one place","two-proposals":"as leader, backed two different batches in one place"};
function wd({of:e}){return g("dl",{children:Object.entries(e).map(([t,n])=>g(tt,{children:[g("dt",{children:t}),g("dd",{children:n})]}))})}function vd(e,{record:t,memberName:n,signers:o}){return{Message:g(
bs,{start:t,length:t.length,isCommand:e.partition===0}),"Published by":`${n}/${e.app}, as its message ${e.sequence}`,"Logged at":`offset ${e.offset} of the partition with ID ${e.partition}`,Time:Jn(e.
timeMillis),"Signed by":o.join(", "),"Chain hash":g("code",{children:e.chainHash})}}function Ed(e){return{Messages:`${Qe(BigInt(e.nextOffset)-BigInt(e.firstOffset))}, from offset ${e.firstOffset}`,Batches:`\
heights ${e.firstHeight} to ${e.lastHeight} of the partition with ID ${e.partition}`,"Chain hash":g("code",{children:e.chainHash})}}function Sd(e){return{Names:e.culprits.map(({name:t,retired:n})=>t+(n?
" (by a retired key)":"")).join(", "),Offence:xd[e.offence],Where:`height ${e.height} of the partition with ID ${e.partition}, in group ${e.group}`}}function ys({file:e,examination:t}){let{verdict:n,contents:o}=t,
r=l=>g("h3",{children:[l," ",g("bdi",{class:"faint",children:Xe(e)})]});if(!n.valid)return g("article",{class:"verdict bad",children:[r("\u2717 Not valid"),g("p",{children:["It is damaged, forged or o\
f another exchange, and proves nothing: ",n.reason,"."]})]});let s=n.kind==="receipt"?vd(n,o):n.kind==="export"?Ed(n):Sd(n),i=n.kind==="export"&&n.unsigned!=="0";return g("article",{class:`verdict ${n.
conclusive&&!i?"good":"warn"}`,children:[r(`\u2713 Valid ${n.kind}${n.conclusive?"":", but not conclusive"}`),!n.conclusive&&g("p",{children:"It rests on retired keys. Anybody who has obtained them si\
nce could have made it."}),i&&g("p",{children:[n.unsigned," of its messages are in the log without a right signature by their app."]}),g(wd,{of:s})]})}var Td=1e4,lf=Promise.resolve();function Bd({id:e,charge:t,roster:n}){let[o,r]=Le(),[s,i]=Le(),l=`console/evidence/${encodeURIComponent(e)}`;return Ze(()=>{lf=lf.then(()=>Xn(l)).then(async c=>r(gs(new Uint8Array(
await c.arrayBuffer()),n))).catch(c=>i(c.message))},[l,n]),g("section",{class:"card",children:[g("h2",{class:"with-legend charge",children:[Xe(t),g("a",{href:l,download:e,children:"Save"})]}),o&&g(ys,
{file:"checked in this browser",examination:o}),s&&!o&&g("p",{class:"notice warn",children:["It was not checked. ",s]})]})}function af({cases:e,roster:t}){let{value:n,error:o}=Do("console/evidence",Td,
e);return g("div",{class:"narrow",children:[o&&g("p",{class:"notice warn",children:o}),n?.length===0&&g("p",{class:"notice good",children:"This node holds no evidence against any member."}),g("p",{class:"\
faint",children:["A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An honest member never does. To check one offline: ",g("code",{children:"\
tally verify FILE --roster roster.json"})]}),t&&n?.map(r=>g(Bd,{...r,roster:t},r.id))]})}var kd=400,Rd=3e5;function cf(e,t){if(!e)return{...t,changedAt:new Map};let{partitions:n,leaders:o}=e.leadership;o.forEach((s,i)=>{t.leadership.partitions[i]===n[i]&&t.leadership.leaders[i]!==s&&e.changedAt.
set(n[i],performance.now())});let r=e.seconds.filter(s=>s.atMillis>t.nowMillis-Rd);return{...t,seconds:[...r,...t.seconds],changedAt:e.changedAt}}function ff(){let[e,t]=Le({});return Ze(()=>{let n,o=async r=>(await Xn(
`console/overview?since=${r}`)).json();return rl(kd,async()=>{try{let r=await o(n?.seconds.at(-1)?.atMillis??0);n=n&&(n.self!==r.self||n.fingerprint!==r.fingerprint)?cf(void 0,await o(0)):cf(n,r),t({live:n})}catch(r){
t({live:n,error:r.message})}})},[]),e}function uf(){return g("svg",{class:"logo",viewBox:"0 0 28 20","aria-hidden":"true",children:[g("path",{d:"M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z",fill:"#e9b949"}),g("path",{d:"M1 18\
h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z",fill:"#b98a22"})]})}var Ad=3e3,Md=80,Od=49,Ld="#ff4d5e",Cd="#39445a";function ll({leadership:e}){let t=new Set(e.leaderless);return e.partitions.map((n,o)=>({partition:n,leader:e.leaders[o],isLeaderless:t.has(n)}))}function hf(e){
let t=e.members.map(()=>[]);for(let n of ll(e))t[n.partition%t.length].push(n);return t}function Pd(e,t,n){let o=24;for(;o>3&&Math.floor(t/o)*Math.floor(n/o)<e;)o--;let r=Math.max(1,Math.floor(t/o));return{
side:o,columns:r,rows:Math.max(1,Math.ceil(e/r))}}function Dd(e,t,n,o,r){let s=performance.now(),i=o-(o>12?2:o>3?1:0),l=!1;return t.forEach(({partition:c,leader:u,isLeaderless:h},p)=>{let _=x=>{e.fillStyle=
x,e.fillRect(p%r*o,Math.floor(p/r)*o,i,i)};_(h?Ld:n.members[u].isHeard?Mn(u):Cd);let b=1-(s-(n.changedAt.get(c)??-1/0))/Ad;b>0&&!h&&(_(`rgb(255 255 255 / ${b})`),l=!0)}),l}function xs(e){let{cells:t,live:n}=e,
o=or(null),[r,s]=Le(0),[i,l]=Le(),{side:c,columns:u,rows:h}=Pd(e.most,r,e.height??Od);Ze(()=>{let x=new ResizeObserver(([T])=>s(Math.floor(T.contentRect.width)));return x.observe(o.current.parentElement),
()=>x.disconnect()},[]),Ze(()=>{if(r===0)return;let x=o.current;Object.assign(x,{width:r*devicePixelRatio,height:h*c*devicePixelRatio}),Object.assign(x.style,{width:`${r}px`,height:`${h*c}px`});let T=x.
getContext("2d");T.scale(devicePixelRatio,devicePixelRatio);let k,L=()=>{Dd(T,t,n,c,u)&&(k=window.setTimeout(L,Md))};return L(),()=>clearTimeout(k)},[n,t.length,t[0]?.partition,r]);let p=(x,T)=>x<u*c?
t[Math.floor(T/c)*u+Math.floor(x/c)]:void 0,_=i&&p(i.x,i.y),b=x=>{let T=p(x.offsetX,x.offsetY);T&&(location.hash=`#/partition/${T.partition}`)};return g("div",{class:"band",children:[g("canvas",{ref:o,
role:"img","aria-label":`The leaders of ${t.length} partitions`,onMouseMove:x=>l({x:x.offsetX,y:x.offsetY}),onMouseLeave:()=>l(void 0),onClick:b}),_&&g("div",{class:"tip",style:{left:`${Math.min(i.x,r-
240)}px`,top:`${i.y+18}px`},children:[g("b",{children:_s(e.topics,_.partition)}),g("br",{}),_.isLeaderless?"waits for":"led by"," ",n.members[_.leader].name]})]})}var Hd="uplot",Nd="u-hz",Id="u-vt",Fd="u-title",$d="u-wrap",qd="u-under",Ud="u-over",zd="u-axis",no="u-off",Vd="u-select",jd="u-cursor-x",Wd="u-cursor-y",Gd="u-cursor-pt",Kd="u-legend",Yd="u-live",Zd="\
u-inline",Qd="u-series",Xd="u-marker",pf="u-label",Jd="u-value",Er="width",Sr="height";var df="bottom",Ho="left",al="right",Tl="#000",mf=Tl+"0",cl="mousemove",gf="mousedown",fl="mouseup",_f="mouseenter",bf="mouseleave",yf="dblclick",e0="resize",t0="scroll",xf="change",Ts="dppxchange",Bl="\
--",zo=typeof window<"u",ml=zo?document:null,Io=zo?window:null,n0=zo?navigator:null,ue,ws;function gl(){let e=devicePixelRatio;ue!=e&&(ue=e,ws&&bl(xf,ws,gl),ws=matchMedia(`(min-resolution: ${ue-.001}d\
ppx) and (max-resolution: ${ue+.001}dppx)`),oo(xf,ws,gl),Io.dispatchEvent(new CustomEvent(Ts)))}function bt(e,t){if(t!=null){let n=e.classList;!n.contains(t)&&n.add(t)}}function _l(e,t){let n=e.classList;
n.contains(t)&&n.remove(t)}function Se(e,t,n){e.style[t]=n+"px"}function It(e,t,n,o){let r=ml.createElement(e);return t!=null&&bt(r,t),n?.insertBefore(r,o),r}function At(e,t){return It("div",e,t)}var wf=new WeakMap;
function Jt(e,t,n,o,r){let s="translate("+t+"px,"+n+"px)",i=wf.get(e);s!=i&&(e.style.transform=s,wf.set(e,s),t<0||n<0||t>o||n>r?bt(e,no):_l(e,no))}var vf=new WeakMap;function Ef(e,t,n){let o=t+n,r=vf.
get(e);o!=r&&(vf.set(e,o),e.style.background=t,e.style.borderColor=n)}var Sf=new WeakMap;function Tf(e,t,n,o){let r=t+""+n,s=Sf.get(e);r!=s&&(Sf.set(e,r),e.style.height=n+"px",e.style.width=t+"px",e.style.
marginLeft=o?-t/2+"px":0,e.style.marginTop=o?-n/2+"px":0)}var kl={passive:!0},o0={...kl,capture:!0};function oo(e,t,n,o){t.addEventListener(e,n,o?o0:kl)}function bl(e,t,n,o){t.removeEventListener(e,n,
kl)}zo&&gl();function Ft(e,t,n,o){let r;n=n||0,o=o||t.length-1;let s=o<=2147483647;for(;o-n>1;)r=s?n+o>>1:yt((n+o)/2),t[r]<e?n=r:o=r;return e-t[n]<=t[o]-e?n:o}function Jf(e){return(n,o,r)=>{let s=-1,i=-1;
for(let l=o;l<=r;l++)if(e(n[l])){s=l;break}for(let l=r;l>=o;l--)if(e(n[l])){i=l;break}return[s,i]}}var eu=e=>e!=null,tu=e=>e!=null&&e>0,Rs=Jf(eu),r0=Jf(tu);function s0(e,t,n,o=0,r=!1){let s=r?r0:Rs,i=r?
tu:eu;[t,n]=s(e,t,n);let l=e[t],c=e[t];if(t>-1)if(o==1)l=e[t],c=e[n];else if(o==-1)l=e[n],c=e[t];else for(let u=t;u<=n;u++){let h=e[u];i(h)&&(h<l?l=h:h>c&&(c=h))}return[l??_e,c??-_e]}function As(e,t,n,o){
let r=Rf(e),s=Rf(t);e==t&&(r==-1?(e*=n,t/=n):(e/=n,t*=n));let i=n==10?fn:nu,l=r==1?yt:Mt,c=s==1?Mt:yt,u=l(i(Ie(e))),h=c(i(Ie(t))),p=Fo(n,u),_=Fo(n,h);return n==10&&(u<0&&(p=be(p,-u)),h<0&&(_=be(_,-h))),
o||n==2?(e=p*r,t=_*s):(e=iu(e,p),t=Ms(t,_)),[e,t]}function Rl(e,t,n,o){let r=As(e,t,n,o);return e==0&&(r[0]=0),t==0&&(r[1]=0),r}var Al=.1,Bf={mode:3,pad:Al},Br={pad:0,soft:null,mode:0},i0={min:Br,max:Br};
function Bs(e,t,n,o){return Os(n)?kf(e,t,n):(Br.pad=n,Br.soft=o?0:null,Br.mode=o?3:0,kf(e,t,i0))}function ce(e,t){return e??t}function l0(e,t,n){for(t=ce(t,0),n=ce(n,e.length-1);t<=n;){if(e[t]!=null)return!0;
t++}return!1}function kf(e,t,n){let o=n.min,r=n.max,s=ce(o.pad,0),i=ce(r.pad,0),l=ce(o.hard,-_e),c=ce(r.hard,_e),u=ce(o.soft,_e),h=ce(r.soft,-_e),p=ce(o.mode,0),_=ce(r.mode,0),b=t-e,x=fn(b),T=it(Ie(e),
Ie(t)),k=fn(T),L=Ie(k-x);(b<1e-24||L>10)&&(b=0,(e==0||t==0)&&(b=1e-24,p==2&&u!=_e&&(s=0),_==2&&h!=-_e&&(i=0)));let v=b||T||1e3,E=fn(v),S=Fo(10,yt(E)),P=v*(b==0?e==0?.1:1:s),C=be(iu(e-P,S/10),24),K=e>=
u&&(p==1||p==3&&C<=u||p==2&&C>=u)?u:_e,I=it(l,C<K&&e>=K?K:$t(K,C)),F=v*(b==0?t==0?.1:1:i),q=be(Ms(t+F,S/10),24),R=t<=h&&(_==1||_==3&&q>=h||_==2&&q<=h)?h:-_e,U=$t(c,q>R&&t<=R?R:it(R,q));return I==U&&I==
0&&(U=100),[I,U]}var a0=new Intl.NumberFormat(zo?n0.language:"en-US"),Ml=e=>a0.format(e),xt=Math,Ss=xt.PI,Ie=xt.abs,yt=xt.floor,Ne=xt.round,Mt=xt.ceil,$t=xt.min,it=xt.max,Fo=xt.pow,Rf=xt.sign,fn=xt.log10,
nu=xt.log2,c0=(e,t=1)=>xt.sinh(e)*t,ul=(e,t=1)=>xt.asinh(e/t),_e=1/0;function Af(e){return(fn((e^e>>31)-(e>>31))|0)+1}function yl(e,t,n){return $t(it(e,t),n)}function ou(e){return typeof e=="function"}
function se(e){return ou(e)?e:()=>e}var f0=()=>{},ru=e=>e,su=(e,t)=>t,u0=e=>null,Mf=e=>!0,Of=(e,t)=>e==t,h0=/\.\d*?(?=9{6,}|0{6,})/gm,ro=e=>{if(au(e)||Ln.has(e))return e;let t=`${e}`,n=t.match(h0);if(n==
null)return e;let o=n[0].length-1;if(t.indexOf("e-")!=-1){let[r,s]=t.split("e");return+`${ro(r)}e${s}`}return be(e,o)};function eo(e,t){return ro(be(ro(e/t))*t)}function Ms(e,t){return ro(Mt(ro(e/t))*
t)}function iu(e,t){return ro(yt(ro(e/t))*t)}function be(e,t=0){if(au(e))return e;let n=10**t,o=e*n*(1+Number.EPSILON);return Ne(o)/n}var Ln=new Map;function lu(e){return((""+e).split(".")[1]||"").length}
function Rr(e,t,n,o){let r=[],s=o.map(lu);for(let i=t;i<n;i++){let l=Ie(i),c=be(Fo(e,i),l);for(let u=0;u<o.length;u++){let h=e==10?+`${o[u]}e${i}`:o[u]*c,p=(i>=0?0:l)+(i>=s[u]?0:s[u]),_=e==10?h:be(h,p);
r.push(_),Ln.set(_,p)}}return r}var kr={},Ol=[],$o=[null,null],On=Array.isArray,au=Number.isInteger,p0=e=>e===void 0;function Lf(e){return typeof e=="string"}function Os(e){let t=!1;if(e!=null){let n=e.
constructor;t=n==null||n==Object}return t}function d0(e){return e!=null&&typeof e=="object"}var m0=Object.getPrototypeOf(Uint8Array),cu="__proto__";function qo(e,t=Os){let n;if(On(e)){let o=e.find(r=>r!=
null);if(On(o)||t(o)){n=Array(e.length);for(let r=0;r<e.length;r++)n[r]=qo(e[r],t)}else n=e.slice()}else if(e instanceof m0)n=e.slice();else if(t(e)){n={};for(let o in e)o!=cu&&(n[o]=qo(e[o],t))}else n=
e;return n}function Pe(e){let t=arguments;for(let n=1;n<t.length;n++){let o=t[n];for(let r in o)r!=cu&&(Os(e[r])?Pe(e[r],qo(o[r])):e[r]=qo(o[r]))}return e}var g0=0,_0=1,b0=2;function y0(e,t,n){for(let o=0,
r,s=-1;o<t.length;o++){let i=t[o];if(i>s){for(r=i-1;r>=0&&e[r]==null;)e[r--]=null;for(r=i+1;r<n&&e[r]==null;)e[s=r++]=null}}}function x0(e,t){if(E0(e)){let i=e[0].slice();for(let l=1;l<e.length;l++)i.
push(...e[l].slice(1));return S0(i[0])||(i=v0(i)),i}let n=new Set;for(let i=0;i<e.length;i++){let c=e[i][0],u=c.length;for(let h=0;h<u;h++)n.add(c[h])}let o=[Array.from(n).sort((i,l)=>i-l)],r=o[0].length,
s=new Map;for(let i=0;i<r;i++)s.set(o[0][i],i);for(let i=0;i<e.length;i++){let l=e[i],c=l[0];for(let u=1;u<l.length;u++){let h=l[u],p=Array(r).fill(void 0),_=t?t[i][u]:_0,b=[];for(let x=0;x<h.length;x++){
let T=h[x],k=s.get(c[x]);T===null?_!=g0&&(p[k]=T,_==b0&&b.push(k)):p[k]=T}y0(p,b,r),o.push(p)}}return o}var w0=typeof queueMicrotask>"u"?e=>Promise.resolve().then(e):queueMicrotask;function v0(e){let t=e[0],
n=t.length,o=Array(n);for(let s=0;s<o.length;s++)o[s]=s;o.sort((s,i)=>t[s]-t[i]);let r=[];for(let s=0;s<e.length;s++){let i=e[s],l=Array(n);for(let c=0;c<n;c++)l[c]=i[o[c]];r.push(l)}return r}function E0(e){
let t=e[0][0],n=t.length;for(let o=1;o<e.length;o++){let r=e[o][0];if(r.length!=n)return!1;if(r!=t){for(let s=0;s<n;s++)if(r[s]!=t[s])return!1}}return!0}function S0(e,t=100){let n=e.length;if(n<=1)return!0;
let o=0,r=n-1;for(;o<=r&&e[o]==null;)o++;for(;r>=o&&e[r]==null;)r--;if(r<=o)return!0;let s=it(1,yt((r-o+1)/t));for(let i=e[o],l=o+s;l<=r;l+=s){let c=e[l];if(c!=null){if(c<=i)return!1;i=c}}return!0}var fu=[
"January","February","March","April","May","June","July","August","September","October","November","December"],uu=["Sunday","Monday","Tuesday","Wednesday","Thursday","Friday","Saturday"];function hu(e){
return e.slice(0,3)}var T0=uu.map(hu),B0=fu.map(hu),k0={MMMM:fu,MMM:B0,WWWW:uu,WWW:T0};function vr(e){return(e<10?"0":"")+e}function R0(e){return(e<10?"00":e<100?"0":"")+e}var A0={YYYY:e=>e.getFullYear(),
YY:e=>(e.getFullYear()+"").slice(2),MMMM:(e,t)=>t.MMMM[e.getMonth()],MMM:(e,t)=>t.MMM[e.getMonth()],MM:e=>vr(e.getMonth()+1),M:e=>e.getMonth()+1,DD:e=>vr(e.getDate()),D:e=>e.getDate(),WWWW:(e,t)=>t.WWWW[e.
getDay()],WWW:(e,t)=>t.WWW[e.getDay()],HH:e=>vr(e.getHours()),H:e=>e.getHours(),h:e=>{let t=e.getHours();return t==0?12:t>12?t-12:t},AA:e=>e.getHours()>=12?"PM":"AM",aa:e=>e.getHours()>=12?"pm":"am",a:e=>e.
getHours()>=12?"p":"a",mm:e=>vr(e.getMinutes()),m:e=>e.getMinutes(),ss:e=>vr(e.getSeconds()),s:e=>e.getSeconds(),fff:e=>R0(e.getMilliseconds())};function Ll(e,t){t=t||k0;let n=[],o=/\{([a-z]+)\}|[^{]+/gi,
r;for(;r=o.exec(e);)n.push(r[0][0]=="{"?A0[r[1]]:r[0]);return s=>{let i="";for(let l=0;l<n.length;l++)i+=typeof n[l]=="string"?n[l]:n[l](s,t);return i}}var M0=new Intl.DateTimeFormat().resolvedOptions().
timeZone;function O0(e,t){let n;return t=="UTC"||t=="Etc/UTC"?n=new Date(+e+e.getTimezoneOffset()*6e4):t==M0?n=e:(n=new Date(e.toLocaleString("en-US",{timeZone:t})),n.setMilliseconds(e.getMilliseconds())),
n}var pu=e=>e%1==0,ks=[1,2,2.5,5],L0=Rr(10,-32,0,ks),du=Rr(10,0,32,ks),C0=du.filter(pu),to=L0.concat(du),Cl=`
`,mu="{YYYY}",Cf=Cl+mu,gu="{M}/{D}",Tr=Cl+gu,vs=Tr+"/{YY}",_u="{aa}",P0="{h}:{mm}",No=P0+_u,Pf=Cl+No,Df=":{ss}",he=null;function bu(e){let t=e*1e3,n=t*60,o=n*60,r=o*24,s=r*30,i=r*365,c=(e==1?Rr(10,0,3,
ks).filter(pu):Rr(10,-3,0,ks)).concat([t,t*5,t*10,t*15,t*30,n,n*5,n*10,n*15,n*30,o,o*2,o*3,o*4,o*6,o*8,o*12,r,r*2,r*3,r*4,r*5,r*6,r*7,r*8,r*9,r*10,r*15,s,s*2,s*3,s*4,s*6,i,i*2,i*5,i*10,i*25,i*50,i*100]),
u=[[i,mu,he,he,he,he,he,he,1],[r*28,"{MMM}",Cf,he,he,he,he,he,1],[r,gu,Cf,he,he,he,he,he,1],[o,"{h}"+_u,vs,he,Tr,he,he,he,1],[n,No,vs,he,Tr,he,he,he,1],[t,Df,vs+" "+No,he,Tr+" "+No,he,Pf,he,1],[e,Df+"\
.{fff}",vs+" "+No,he,Tr+" "+No,he,Pf,he,1]];function h(p){return(_,b,x,T,k,L)=>{let v=[],E=k>=i,S=k>=s&&k<i,P=p(x),C=be(P*e,3),K=hl(P.getFullYear(),E?0:P.getMonth(),S||E?1:P.getDate()),I=be(K*e,3);if(S||
E){let F=S?k/s:0,q=E?k/i:0,R=C==I?C:be(hl(K.getFullYear()+q,K.getMonth()+F,1)*e,3),U=new Date(Ne(R/e)),D=U.getFullYear(),M=U.getMonth();for(let H=0;R<=T;H++){let j=hl(D+q*H,M+F*H,1),$=j-p(be(j*e,3));R=
be((+j+$)*e,3),R<=T&&v.push(R)}}else{let F=k>=r?r:k,q=yt(x)-yt(C),R=I+q+Ms(C-I,F);v.push(R);let U=p(R),D=U.getHours()+U.getMinutes()/n+U.getSeconds()/o,M=k/o,H=_.axes[b]._space,j=L/H;for(;R=be(R+k,e==
1?0:3),!(R>T);)if(M>1){let $=yt(be(D+M,6))%24,ee=p(R).getHours()-$;ee>1&&(ee=-1),R-=ee*o,D=(D+M)%24;let re=v[v.length-1];be((R-re)/k,3)*j>=.7&&v.push(R)}else v.push(R)}return v}}return[c,u,h]}var[D0,H0,
N0]=bu(1),[I0,F0,$0]=bu(.001);Rr(2,-53,53,[1]);function Hf(e,t){return e.map(n=>n.map((o,r)=>r==0||r==8||o==null?o:t(r==1||n[8]==0?o:n[1]+o)))}function Nf(e,t){return(n,o,r,s,i)=>{let l=t.find(x=>i>=x[0])||
t[t.length-1],c,u,h,p,_,b;return o.map(x=>{let T=e(x),k=T.getFullYear(),L=T.getMonth(),v=T.getDate(),E=T.getHours(),S=T.getMinutes(),P=T.getSeconds(),C=k!=c&&l[2]||L!=u&&l[3]||v!=h&&l[4]||E!=p&&l[5]||
S!=_&&l[6]||P!=b&&l[7]||l[1];return c=k,u=L,h=v,p=E,_=S,b=P,C(T)})}}function q0(e,t){let n=Ll(t);return(o,r,s,i,l)=>r.map(c=>n(e(c)))}function hl(e,t,n){return new Date(e,t,n)}function If(e,t){return t(
e)}var U0="{YYYY}-{MM}-{DD} {h}:{mm}{aa}";function Ff(e,t){return(n,o,r,s)=>s==null?Bl:t(e(o))}function z0(e,t){let n=e.series[t];return n.width?n.stroke(e,t):n.points.width?n.points.stroke(e,t):null}
function V0(e,t){return e.series[t].fill(e,t)}var j0={show:!0,live:!0,isolate:!1,mount:f0,markers:{show:!0,width:2,stroke:z0,fill:V0,dash:"solid"},idx:null,idxs:null,values:[]};function W0(e,t){let n=e.
cursor.points,o=At(),r=n.size(e,t);Se(o,Er,r),Se(o,Sr,r);let s=r/-2;Se(o,"marginLeft",s),Se(o,"marginTop",s);let i=n.width(e,t,r);return i&&Se(o,"borderWidth",i),o}function G0(e,t){let n=e.series[t].points;
return n._fill||n._stroke}function K0(e,t){let n=e.series[t].points;return n._stroke||n._fill}function Y0(e,t){return e.series[t].points.size}var pl=[0,0];function Z0(e,t,n){return pl[0]=t,pl[1]=n,pl}
function Es(e,t,n,o=!0){return r=>{r.button==0&&(!o||r.target==t)&&n(r)}}function dl(e,t,n,o=!0){return r=>{(!o||r.target==t)&&n(r)}}var Q0={show:!0,x:!0,y:!0,lock:!1,move:Z0,points:{one:!1,show:W0,size:Y0,
width:0,stroke:K0,fill:G0},bind:{mousedown:Es,mouseup:Es,click:Es,dblclick:Es,mousemove:dl,mouseleave:dl,mouseenter:dl},drag:{setScale:!0,x:!0,y:!1,dist:0,uni:null,click:(e,t)=>{t.stopPropagation(),t.
stopImmediatePropagation()},_x:!1,_y:!1},focus:{dist:(e,t,n,o,r)=>o-r,prox:-1,bias:0},hover:{skip:[void 0],prox:null,bias:0},left:-10,top:-10,idx:null,dataIdx:null,idxs:null,event:null},yu={show:!0,stroke:"\
rgba(0,0,0,0.07)",width:2},Pl=Pe({},yu,{filter:su}),xu=Pe({},Pl,{size:10}),wu=Pe({},yu,{show:!1}),Dl='12px system-ui, -apple-system, "Segoe UI", Roboto, "Helvetica Neue", Arial, "Noto Sans", sans-seri\
f, "Apple Color Emoji", "Segoe UI Emoji", "Segoe UI Symbol", "Noto Color Emoji"',vu="bold "+Dl,Eu=1.5,$f={show:!0,scale:"x",stroke:Tl,space:50,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:vu,
side:2,grid:Pl,ticks:xu,border:wu,font:Dl,lineGap:Eu,rotate:0},X0="Value",J0="Time",qf={show:!0,scale:"x",auto:!1,sorted:1,min:_e,max:-_e,idxs:[]};function em(e,t,n,o,r){return t.map(s=>s==null?"":Ml(
s))}function tm(e,t,n,o,r,s,i){let l=[],c=Ln.get(r)||0;n=i?n:be(Ms(n,r),c);for(let u=n;u<=o;u=be(u+r,c))l.push(Object.is(u,-0)?0:u);return l}function xl(e,t,n,o,r,s,i){let l=[],c=e.scales[e.axes[t].scale].
log,u=c==10?fn:nu,h=yt(u(n));r=Fo(c,h),c==10&&(r=to[Ft(r,to)]);let p=n,_=r*c;c==10&&(_=to[Ft(_,to)]);do l.push(p),p=p+r,c==10&&!Ln.has(p)&&(p=be(p,Ln.get(r))),p>=_&&(r=p,_=r*c,c==10&&(_=to[Ft(_,to)]));while(p<=
o);return l}function nm(e,t,n,o,r,s,i){let c=e.scales[e.axes[t].scale].asinh,u=o>c?xl(e,t,it(c,n),o,r):[c],h=o>=0&&n<=0?[0]:[];return(n<-c?xl(e,t,it(c,-o),-n,r):[c]).reverse().map(_=>-_).concat(h,u)}var Su=/./,
om=/[12357]/,rm=/[125]/,Uf=/1/,wl=(e,t,n,o)=>e.map((r,s)=>t==4&&r==0||s%o==0&&n.test(r.toExponential()[r<0?1:0])?r:null);function sm(e,t,n,o,r){let s=e.axes[n],i=s.scale,l=e.scales[i],c=e.valToPos,u=s.
_space,h=c(10,i),p=c(9,i)-h>=u?Su:c(7,i)-h>=u?om:c(5,i)-h>=u?rm:Uf;if(p==Uf){let _=Ie(c(1,i)-h);if(_<u)return wl(t.slice().reverse(),l.distr,p,Mt(u/_)).reverse()}return wl(t,l.distr,p,1)}function im(e,t,n,o,r){
let s=e.axes[n],i=s.scale,l=s._space,c=e.valToPos,u=Ie(c(1,i)-c(2,i));return u<l?wl(t.slice().reverse(),3,Su,Mt(l/u)).reverse():t}function lm(e,t,n,o){return o==null?Bl:t==null?"":Ml(t)}var zf={show:!0,
scale:"y",stroke:Tl,space:30,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:vu,side:3,grid:Pl,ticks:xu,border:wu,font:Dl,lineGap:Eu,rotate:0};function am(e,t){let n=3+(e||1)*2;return be(n*t,
3)}function cm(e,t){let{scale:n,idxs:o}=e.series[0],r=e._data[0],s=e.valToPos(r[o[0]],n,!0),i=e.valToPos(r[o[1]],n,!0),l=Ie(i-s),c=e.series[t],u=l/(c.points.space*ue);return o[1]-o[0]<=u}var Vf={scale:null,
auto:!0,sorted:0,min:_e,max:-_e},Tu=(e,t,n,o,r)=>r,jf={show:!0,auto:!0,sorted:0,gaps:Tu,alpha:1,facets:[Pe({},Vf,{scale:"x"}),Pe({},Vf,{scale:"y"})]},Wf={scale:"y",auto:!0,sorted:0,show:!0,spanGaps:!1,
gaps:Tu,alpha:1,points:{show:cm,filter:null},values:null,min:_e,max:-_e,idxs:[],path:null,clip:null};function fm(e,t,n,o,r){return n/10}var Bu={time:!0,auto:!0,distr:1,log:10,asinh:1,min:null,max:null,
dir:1,ori:0},um=Pe({},Bu,{time:!1,ori:1}),Gf={};function ku(e,t){let n=Gf[e];return n||(n={key:e,plots:[],sub(o){n.plots.push(o)},unsub(o){n.plots=n.plots.filter(r=>r!=o)},pub(o,r,s,i,l,c,u){for(let h=0;h<
n.plots.length;h++)n.plots[h]!=r&&n.plots[h].pub(o,r,s,i,l,c,u)}},e!=null&&(Gf[e]=n)),n}var Uo=1,vl=2;function so(e,t,n){let o=e.mode,r=e.series[t],s=o==2?e._data[t]:e._data,i=e.scales,l=e.bbox,c=s[0],
u=o==2?s[1]:s[t],h=o==2?i[r.facets[0].scale]:i[e.series[0].scale],p=o==2?i[r.facets[1].scale]:i[r.scale],_=l.left,b=l.top,x=l.width,T=l.height,k=e.valToPosH,L=e.valToPosV;return h.ori==0?n(r,c,u,h,p,k,
L,_,b,x,T,Cs,Vo,Ds,Au,Ou):n(r,c,u,h,p,L,k,b,_,T,x,Ps,jo,Il,Mu,Lu)}function Hl(e,t){let n=0,o=0,r=ce(e.bands,Ol);for(let s=0;s<r.length;s++){let i=r[s];i.series[0]==t?n=i.dir:i.series[1]==t&&(i.dir==1?
o|=1:o|=2)}return[n,o==1?-1:o==2?1:o==3?2:0]}function hm(e,t,n,o,r){let s=e.mode,i=e.series[t],l=s==2?i.facets[1].scale:i.scale,c=e.scales[l];return r==-1?c.min:r==1?c.max:c.distr==3?c.dir==1?c.min:c.
max:0}function un(e,t,n,o,r,s){return so(e,t,(i,l,c,u,h,p,_,b,x,T,k)=>{let L=i.pxRound,v=u.dir*(u.ori==0?1:-1),E=u.ori==0?Vo:jo,S,P;v==1?(S=n,P=o):(S=o,P=n);let C=L(p(l[S],u,T,b)),K=L(_(c[S],h,k,x)),I=L(
p(l[P],u,T,b)),F=L(_(s==1?h.max:h.min,h,k,x)),q=new Path2D(r);return E(q,I,F),E(q,C,F),E(q,C,K),q})}function Ls(e,t,n,o,r,s){let i=null;if(e.length>0){i=new Path2D;let l=t==0?Ds:Il,c=n;for(let p=0;p<e.
length;p++){let _=e[p];if(_[1]>_[0]){let b=_[0]-c;b>0&&l(i,c,o,b,o+s),c=_[1]}}let u=n+r-c,h=10;u>0&&l(i,c,o-h/2,u,o+s+h)}return i}function pm(e,t,n){let o=e[e.length-1];o&&o[0]==t?o[1]=n:e.push([t,n])}
function Nl(e,t,n,o,r,s,i){let l=[],c=e.length;for(let u=r==1?n:o;u>=n&&u<=o;u+=r)if(t[u]===null){let p=u,_=u;if(r==1)for(;++u<=o&&t[u]===null;)_=u;else for(;--u>=n&&t[u]===null;)_=u;let b=s(e[p]),x=_==
p?b:s(e[_]),T=p-r;b=i<=0&&T>=0&&T<c?s(e[T]):b;let L=_+r;x=i>=0&&L>=0&&L<c?s(e[L]):x,x>=b&&l.push([b,x])}return l}function Kf(e){return e==0?ru:e==1?Ne:t=>eo(t,e)}function Ru(e){let t=e==0?Cs:Ps,n=e==0?
(r,s,i,l,c,u)=>{r.arcTo(s,i,l,c,u)}:(r,s,i,l,c,u)=>{r.arcTo(i,s,c,l,u)},o=e==0?(r,s,i,l,c)=>{r.rect(s,i,l,c)}:(r,s,i,l,c)=>{r.rect(i,s,c,l)};return(r,s,i,l,c,u=0,h=0)=>{u==0&&h==0?o(r,s,i,l,c):(u=$t(u,
l/2,c/2),h=$t(h,l/2,c/2),t(r,s+u,i),n(r,s+l,i,s+l,i+c,u),n(r,s+l,i+c,s,i+c,h),n(r,s,i+c,s,i,h),n(r,s,i,s+l,i,u),r.closePath())}}var Cs=(e,t,n)=>{e.moveTo(t,n)},Ps=(e,t,n)=>{e.moveTo(n,t)},Vo=(e,t,n)=>{
e.lineTo(t,n)},jo=(e,t,n)=>{e.lineTo(n,t)},Ds=Ru(0),Il=Ru(1),Au=(e,t,n,o,r,s)=>{e.arc(t,n,o,r,s)},Mu=(e,t,n,o,r,s)=>{e.arc(n,t,o,r,s)},Ou=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(t,n,o,r,s,i)},Lu=(e,t,n,o,r,s,i)=>{
e.bezierCurveTo(n,t,r,o,i,s)};function Cu(e){return(t,n,o,r,s)=>so(t,n,(i,l,c,u,h,p,_,b,x,T,k)=>{let{pxRound:L,points:v}=i,E,S;u.ori==0?(E=Cs,S=Au):(E=Ps,S=Mu);let P=be(v.width*ue,3),C=(v.size-v.width)/
2*ue,K=be(C*2,3),I=new Path2D,F=new Path2D,{left:q,top:R,width:U,height:D}=t.bbox;Ds(F,q-K,R-K,U+K*2,D+K*2);let M=H=>{if(c[H]!=null){let j=L(p(l[H],u,T,b)),$=L(_(c[H],h,k,x));E(I,j+C,$),S(I,j,$,C,0,Ss*
2)}};if(s)s.forEach(M);else for(let H=o;H<=r;H++)M(H);return{stroke:P>0?I:null,fill:I,clip:F,flags:Uo|vl}})}function Pu(e){return(t,n,o,r,s,i)=>{o!=r&&(s!=o&&i!=o&&e(t,n,o),s!=r&&i!=r&&e(t,n,r),e(t,n,
i))}}var dm=Pu(Vo),mm=Pu(jo);function Du(e){let t=ce(e?.alignGaps,0);return(n,o,r,s)=>so(n,o,(i,l,c,u,h,p,_,b,x,T,k)=>{[r,s]=Rs(c,r,s);let L=i.pxRound,v=D=>L(p(D,u,T,b)),E=D=>L(_(D,h,k,x)),S,P;u.ori==
0?(S=Vo,P=dm):(S=jo,P=mm);let C=u.dir*(u.ori==0?1:-1),K={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:Uo},I=K.stroke,F=!1;if(s-r>=T*4){let D=Y=>n.posToVal(Y,u.key,!0),M=null,H=null,
j,$,ie,ne=v(l[C==1?r:s]),ee=v(l[r]),re=v(l[s]),X=D(C==1?ee+1:re-1);for(let Y=C==1?r:s;Y>=r&&Y<=s;Y+=C){let me=l[Y],ge=(C==1?me<X:me>X)?ne:v(me),le=c[Y];ge==ne?le!=null?($=le,M==null?(S(I,ge,E($)),j=M=
H=$):$<M?M=$:$>H&&(H=$)):le===null&&(F=!0):(M!=null&&P(I,ne,E(M),E(H),E(j),E($)),le!=null?($=le,S(I,ge,E($)),M=H=j=$):(M=H=null,le===null&&(F=!0)),ne=ge,X=D(ne+C))}M!=null&&M!=H&&ie!=ne&&P(I,ne,E(M),E(
H),E(j),E($))}else for(let D=C==1?r:s;D>=r&&D<=s;D+=C){let M=c[D];M===null?F=!0:M!=null&&S(I,v(l[D]),E(M))}let[R,U]=Hl(n,o);if(i.fill!=null||R!=0){let D=K.fill=new Path2D(I),M=i.fillTo(n,o,i.min,i.max,
R),H=E(M),j=v(l[r]),$=v(l[s]);C==-1&&([$,j]=[j,$]),S(D,$,H),S(D,j,H)}if(!i.spanGaps){let D=[];F&&D.push(...Nl(l,c,r,s,C,v,t)),K.gaps=D=i.gaps(n,o,r,s,D),K.clip=Ls(D,u.ori,b,x,T,k)}return U!=0&&(K.band=
U==2?[un(n,o,r,s,I,-1),un(n,o,r,s,I,1)]:un(n,o,r,s,I,U)),K})}function gm(e){let t=ce(e.align,1),n=ce(e.ascDesc,!1),o=ce(e.alignGaps,0),r=ce(e.extend,!1);return(s,i,l,c)=>so(s,i,(u,h,p,_,b,x,T,k,L,v,E)=>{
[l,c]=Rs(p,l,c);let S=u.pxRound,{left:P,width:C}=s.bbox,K=ee=>S(x(ee,_,v,k)),I=ee=>S(T(ee,b,E,L)),F=_.ori==0?Vo:jo,q={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:Uo},R=q.stroke,U=_.
dir*(_.ori==0?1:-1),D=I(p[U==1?l:c]),M=K(h[U==1?l:c]),H=M,j=M;r&&t==-1&&(j=P,F(R,j,D)),F(R,M,D);for(let ee=U==1?l:c;ee>=l&&ee<=c;ee+=U){let re=p[ee];if(re==null)continue;let X=K(h[ee]),Y=I(re);t==1?F(
R,X,D):F(R,H,Y),F(R,X,Y),D=Y,H=X}let $=H;r&&t==1&&($=P+C,F(R,$,D));let[ie,ne]=Hl(s,i);if(u.fill!=null||ie!=0){let ee=q.fill=new Path2D(R),re=u.fillTo(s,i,u.min,u.max,ie),X=I(re);F(ee,$,X),F(ee,j,X)}if(!u.
spanGaps){let ee=[];ee.push(...Nl(h,p,l,c,U,K,o));let re=u.width*ue/2,X=n||t==1?re:-re,Y=n||t==-1?-re:re;ee.forEach(me=>{me[0]+=X,me[1]+=Y}),q.gaps=ee=u.gaps(s,i,l,c,ee),q.clip=Ls(ee,_.ori,k,L,v,E)}return ne!=
0&&(q.band=ne==2?[un(s,i,l,c,R,-1),un(s,i,l,c,R,1)]:un(s,i,l,c,R,ne)),q})}function Yf(e,t,n,o,r,s,i=_e){if(e.length>1){let l=null;for(let c=0,u=1/0;c<e.length;c++)if(t[c]!==void 0){if(l!=null){let h=Ie(
e[c]-e[l]);h<u&&(u=h,i=Ie(n(e[c],o,r,s)-n(e[l],o,r,s)))}l=c}}return i}function _m(e){e=e||kr;let t=ce(e.size,[.6,_e,1]),n=e.align||0,o=e.gap||0,r=e.radius;r=r==null?[0,0]:typeof r=="number"?[r,0]:r;let s=se(
r),i=1-t[0],l=ce(t[1],_e),c=ce(t[2],1),u=ce(e.disp,kr),h=ce(e.each,b=>{}),{fill:p,stroke:_}=u;return(b,x,T,k)=>so(b,x,(L,v,E,S,P,C,K,I,F,q,R)=>{let U=L.pxRound,D=n,M=o*ue,H=l*ue,j=c*ue,$,ie;S.ori==0?[
$,ie]=s(b,x):[ie,$]=s(b,x);let ne=S.dir*(S.ori==0?1:-1),ee=S.ori==0?Ds:Il,re=S.ori==0?h:(W,ye,De,co,Dn,Ut,Hn)=>{h(W,ye,De,Dn,co,Hn,Ut)},X=ce(b.bands,Ol).find(W=>W.series[0]==x),Y=X!=null?X.dir:0,me=L.
fillTo(b,x,L.min,L.max,Y),Fe=U(K(me,P,R,F)),ge,le,wt,lt=q,ke=U(L.width*ue),qt=!1,en=null,vt=null,hn=null,io=null;p!=null&&(ke==0||_!=null)&&(qt=!0,en=p.values(b,x,T,k),vt=new Map,new Set(en).forEach(W=>{
W!=null&&vt.set(W,new Path2D)}),ke>0&&(hn=_.values(b,x,T,k),io=new Map,new Set(hn).forEach(W=>{W!=null&&io.set(W,new Path2D)})));let{x0:lo,size:Wo}=u;if(lo!=null&&Wo!=null){D=1,v=lo.values(b,x,T,k),lo.
unit==2&&(v=v.map(De=>b.posToVal(I+De*q,S.key,!0)));let W=Wo.values(b,x,T,k);Wo.unit==2?le=W[0]*q:le=C(W[0],S,q,I)-C(0,S,q,I),lt=Yf(v,E,C,S,q,I,lt),wt=lt-le+M}else lt=Yf(v,E,C,S,q,I,lt),wt=lt*i+M,le=lt-
wt;wt<1&&(wt=0),ke>=le/2&&(ke=0),wt<5&&(U=ru);let Mr=wt>0,Cn=lt-wt-(Mr?ke:0);le=U(yl(Cn,j,H)),ge=(D==0?le/2:D==ne?0:le)-D*ne*((D==0?M/2:0)+(Mr?ke/2:0));let nt={stroke:null,fill:null,clip:null,band:null,
gaps:null,flags:0},ao=qt?null:new Path2D,tn=null;if(X!=null)tn=b.data[X.series[1]];else{let{y0:W,y1:ye}=u;W!=null&&ye!=null&&(E=ye.values(b,x,T,k),tn=W.values(b,x,T,k))}let Pn=$*le,te=ie*le;for(let W=ne==
1?T:k;W>=T&&W<=k;W+=ne){let ye=E[W];if(ye==null)continue;if(tn!=null){let at=tn[W]??0;if(ye-at==0)continue;Fe=K(at,P,R,F)}let De=S.distr!=2||u!=null?v[W]:W,co=C(De,S,q,I),Dn=K(ce(ye,me),P,R,F),Ut=U(co-
ge),Hn=U(it(Dn,Fe)),dt=U($t(Dn,Fe)),Et=Hn-dt;if(ye!=null){let at=ye<0?te:Pn,Ot=ye<0?Pn:te;qt?(ke>0&&hn[W]!=null&&ee(io.get(hn[W]),Ut,dt+yt(ke/2),le,it(0,Et-ke),at,Ot),en[W]!=null&&ee(vt.get(en[W]),Ut,
dt+yt(ke/2),le,it(0,Et-ke),at,Ot)):ee(ao,Ut,dt+yt(ke/2),le,it(0,Et-ke),at,Ot),re(b,x,W,Ut-ke/2,dt,le+ke,Et)}}return ke>0?nt.stroke=qt?io:ao:qt||(nt._fill=L.width==0?L._fill:L._stroke??L._fill,nt.width=
0),nt.fill=qt?vt:ao,nt})}function bm(e,t){let n=ce(t?.alignGaps,0);return(o,r,s,i)=>so(o,r,(l,c,u,h,p,_,b,x,T,k,L)=>{[s,i]=Rs(u,s,i);let v=l.pxRound,E=$=>v(_($,h,k,x)),S=$=>v(b($,p,L,T)),P,C,K;h.ori==
0?(P=Cs,K=Vo,C=Ou):(P=Ps,K=jo,C=Lu);let I=h.dir*(h.ori==0?1:-1),F=E(c[I==1?s:i]),q=F,R=[],U=[];for(let $=I==1?s:i;$>=s&&$<=i;$+=I)if(u[$]!=null){let ne=c[$],ee=E(ne);R.push(q=ee),U.push(S(u[$]))}let D={
stroke:e(R,U,P,K,C,v),fill:null,clip:null,band:null,gaps:null,flags:Uo},M=D.stroke,[H,j]=Hl(o,r);if(l.fill!=null||H!=0){let $=D.fill=new Path2D(M),ie=l.fillTo(o,r,l.min,l.max,H),ne=S(ie);K($,q,ne),K($,
F,ne)}if(!l.spanGaps){let $=[];$.push(...Nl(c,u,s,i,I,E,n)),D.gaps=$=l.gaps(o,r,s,i,$),D.clip=Ls($,h.ori,x,T,k,L)}return j!=0&&(D.band=j==2?[un(o,r,s,i,M,-1),un(o,r,s,i,M,1)]:un(o,r,s,i,M,j)),D})}function ym(e){
return bm(xm,e)}function xm(e,t,n,o,r,s){let i=e.length;if(i<2)return null;let l=new Path2D;if(n(l,e[0],t[0]),i==2)o(l,e[1],t[1]);else{let c=Array(i),u=Array(i-1),h=Array(i-1),p=Array(i-1);for(let _=0;_<
i-1;_++)h[_]=t[_+1]-t[_],p[_]=e[_+1]-e[_],u[_]=h[_]/p[_];c[0]=u[0];for(let _=1;_<i-1;_++)u[_]===0||u[_-1]===0||u[_-1]>0!=u[_]>0?c[_]=0:(c[_]=3*(p[_-1]+p[_])/((2*p[_]+p[_-1])/u[_-1]+(p[_]+2*p[_-1])/u[_]),
isFinite(c[_])||(c[_]=0));c[i-1]=u[i-2];for(let _=0;_<i-1;_++)r(l,e[_]+p[_]/3,t[_]+c[_]*p[_]/3,e[_+1]-p[_]/3,t[_+1]-c[_+1]*p[_]/3,e[_+1],t[_+1])}return l}var El=new Set;function Zf(){for(let e of El)e.
syncRect(!0)}zo&&(oo(e0,Io,Zf),oo(t0,Io,Zf,!0),oo(Ts,Io,()=>{Je.pxRatio=ue}));var wm=Du(),vm=Cu();function Qf(e,t,n,o){return(o?[e[0],e[1]].concat(e.slice(2)):[e[0]].concat(e.slice(1))).map((s,i)=>Sl(
s,i,t,n))}function Em(e,t){return e.map((n,o)=>o==0?{}:Pe({},t,n))}function Sl(e,t,n,o){return Pe({},t==0?n:o,e)}function Hu(e,t,n){return t==null?$o:[t,n]}var Sm=Hu;function Tm(e,t,n){return t==null?
$o:Bs(t,n,Al,!0)}function Nu(e,t,n,o){return t==null?$o:As(t,n,e.scales[o].log,!1)}var Bm=Nu;function Iu(e,t,n,o){return t==null?$o:Rl(t,n,e.scales[o].log,!1)}var km=Iu;function Rm(e,t,n,o,r){let s=it(
Af(e),Af(t)),i=t-e,l=Ft(r/o*i,n);do{let c=n[l],u=o*c/i;if(u>=r&&s+(c<5?Ln.get(c):0)<=17)return[c,u]}while(++l<n.length);return[0,0]}function Xf(e){let t,n;return e=e.replace(/(\d+)px/,(o,r)=>(t=Ne((n=
+r)*ue))+"px"),[e,t,n]}function Am(e){e.show&&[e.font,e.labelFont].forEach(t=>{let n=be(t[2]*ue,1);t[0]=t[0].replace(/[0-9.]+px/,n+"px"),t[1]=n})}function Je(e,t,n){let o={mode:ce(e.mode,1)},r=o.mode;
function s(a,f,d,m){let y=f.valToPct(a);return m+d*(f.dir==-1?1-y:y)}function i(a,f,d,m){let y=f.valToPct(a);return m+d*(f.dir==-1?y:1-y)}function l(a,f,d,m){return f.ori==0?s(a,f,d,m):i(a,f,d,m)}o.valToPosH=
s,o.valToPosV=i;let c=!1;o.status=0;let u=o.root=At(Hd);if(e.id!=null&&(u.id=e.id),bt(u,e.class),e.title){let a=At(Fd,u);a.textContent=e.title}let h=It("canvas"),p=o.ctx=h.getContext("2d"),_=At($d,u);
oo("click",_,a=>{a.target===x&&(we!=wo||Te!=vo)&&Ye.click(o,a)},!0);let b=o.under=At(qd,_);_.appendChild(h);let x=o.over=At(Ud,_);e=qo(e);let T=+ce(e.pxAlign,1),k=Kf(T);(e.plugins||[]).forEach(a=>{a.opts&&
(e=a.opts(o,e)||e)});let L=e.ms||.001,v=o.series=r==1?Qf(e.series||[],qf,Wf,!1):Em(e.series||[null],jf),E=o.axes=Qf(e.axes||[],$f,zf,!0),S=o.scales={},P=o.bands=e.bands||[];P.forEach(a=>{a.fill=se(a.fill||
null),a.dir=ce(a.dir,-1)});let C=r==2?v[1].facets[0].scale:v[0].scale,K={axes:ch,series:rh},I=(e.drawOrder||["axes","series"]).map(a=>K[a]);function F(a){let f=a.distr==3?d=>fn(d>0?d:a.clamp(o,d,a.min,
a.max,a.key)):a.distr==4?d=>ul(d,a.asinh):a.distr==100?d=>a.fwd(d):d=>d;return d=>{let m=f(d),{_min:y,_max:w}=a,B=w-y;return(m-y)/B}}function q(a){let f=S[a];if(f==null){let d=(e.scales||kr)[a]||kr;if(d.
from!=null){q(d.from);let m=Pe({},S[d.from],d,{key:a});m.valToPct=F(m),S[a]=m}else{f=S[a]=Pe({},a==C?Bu:um,d),f.key=a;let m=f.time,y=f.range,w=On(y);if((a!=C||r==2&&!m)&&(w&&(y[0]==null||y[1]==null)&&
(y={min:y[0]==null?Bf:{mode:1,hard:y[0],soft:y[0]},max:y[1]==null?Bf:{mode:1,hard:y[1],soft:y[1]}},w=!1),!w&&Os(y))){let B=y;y=(O,N,z)=>N==null?$o:Bs(N,z,B)}f.range=se(y||(m?Sm:a==C?f.distr==3?Bm:f.distr==
4?km:Hu:f.distr==3?Nu:f.distr==4?Iu:Tm)),f.auto=se(w?!1:f.auto),f.clamp=se(f.clamp||fm),f._min=f._max=null,f.valToPct=F(f)}}}q("x"),q("y"),r==1&&v.forEach(a=>{q(a.scale)}),E.forEach(a=>{q(a.scale)});for(let a in e.
scales)q(a);let R=S[C],U=R.distr,D,M;R.ori==0?(bt(u,Nd),D=s,M=i):(bt(u,Id),D=i,M=s);let H={};for(let a in S){let f=S[a];(f.min!=null||f.max!=null)&&(H[a]={min:f.min,max:f.max},f.min=f.max=null)}let j=e.
tzDate||(a=>new Date(Ne(a/L))),$=e.fmtDate||Ll,ie=L==1?N0(j):$0(j),ne=Nf(j,Hf(L==1?H0:F0,$)),ee=Ff(j,If(U0,$)),re=[],X=o.legend=Pe({},j0,e.legend),Y=o.cursor=Pe({},Q0,{drag:{y:r==2}},e.cursor),me=X.show,
Fe=Y.show,ge=X.markers;X.idxs=re,ge.width=se(ge.width),ge.dash=se(ge.dash),ge.stroke=se(ge.stroke),ge.fill=se(ge.fill);let le,wt,lt,ke=[],qt=[],en,vt=!1,hn={};if(X.live){let a=v[1]?v[1].values:null;vt=
a!=null,en=vt?a(o,1,0):{_:0};for(let f in en)hn[f]=Bl}if(me)if(le=It("table",Kd,u),lt=It("tbody",null,le),X.mount(o,le),vt){wt=It("thead",null,le,lt);let a=It("tr",null,wt);It("th",null,a);for(var io in en)
It("th",pf,a).textContent=io}else bt(le,Zd),X.live&&bt(le,Yd);let lo={show:!0},Wo={show:!1};function Mr(a,f){if(f==0&&(vt||!X.live||r==2))return $o;let d=[],m=It("tr",Qd,lt,lt.childNodes[f]);bt(m,a.class),
a.show||bt(m,no);let y=It("th",null,m);if(ge.show){let O=At(Xd,y);if(f>0){let N=ge.width(o,f);N&&(O.style.border=N+"px "+ge.dash(o,f)+" "+ge.stroke(o,f)),O.style.background=ge.fill(o,f)}}let w=At(pf,y);
a.label instanceof HTMLElement?w.appendChild(a.label):w.textContent=a.label,f>0&&(ge.show||(w.style.color=a.width>0?ge.stroke(o,f):ge.fill(o,f)),nt("click",y,O=>{if(Y._lock)return;In(O);let N=v.indexOf(
a);if((O.ctrlKey||O.metaKey)!=X.isolate){let z=v.some((V,G)=>G>0&&G!=N&&V.show);v.forEach((V,G)=>{G>0&&Vt(G,z?G==N?lo:Wo:lo,!0,Me.setSeries)})}else Vt(N,{show:!a.show},!0,Me.setSeries)},!1),uo&&nt(_f,
y,O=>{Y._lock||(In(O),Vt(v.indexOf(a),So,!0,Me.setSeries))},!1));for(var B in en){let O=It("td",Jd,m);O.textContent="--",d.push(O)}return[m,d]}let Cn=new Map;function nt(a,f,d,m=!0){let y=Cn.get(f)||{},
w=Y.bind[a](o,f,d,m);w&&(oo(a,f,y[a]=w),Cn.set(f,y))}function ao(a,f,d){let m=Cn.get(f)||{};for(let y in m)(a==null||y==a)&&(bl(y,f,m[y]),delete m[y]);a==null&&Cn.delete(f)}let tn=0,Pn=0,te=0,W=0,ye=0,
De=0,co=ye,Dn=De,Ut=te,Hn=W,dt=0,Et=0,at=0,Ot=0;o.bbox={};let Ns=!1,Or=!1,fo=!1,Nn=!1,Lr=!1,St=!1;function Is(a,f,d){(d||a!=o.width||f!=o.height)&&$l(a,f),_o(!1),fo=!0,Or=!0,bo()}function $l(a,f){o.width=
tn=te=a,o.height=Pn=W=f,ye=De=0,Qu(),Xu();let d=o.bbox;dt=d.left=eo(ye*ue,.5),Et=d.top=eo(De*ue,.5),at=d.width=eo(te*ue,.5),Ot=d.height=eo(W*ue,.5)}let Ku=3;function Yu(){let a=!1,f=0;for(;!a;){f++;let d=lh(
f),m=ah(f);a=f==Ku||d&&m,a||($l(o.width,o.height),Or=!0)}}function Zu({width:a,height:f}){Is(a,f)}o.setSize=Zu;function Qu(){let a=!1,f=!1,d=!1,m=!1;E.forEach((y,w)=>{if(y.show&&y._show){let{side:B,_size:O}=y,
N=B%2,z=y.label!=null?y.labelSize:0,V=O+z;V>0&&(N?(te-=V,B==3?(ye+=V,m=!0):d=!0):(W-=V,B==0?(De+=V,a=!0):f=!0))}}),Fn[0]=a,Fn[1]=d,Fn[2]=f,Fn[3]=m,te-=pn[1]+pn[3],ye+=pn[3],W-=pn[2]+pn[0],De+=pn[0]}function Xu(){
let a=ye+te,f=De+W,d=ye,m=De;function y(w,B){switch(w){case 1:return a+=B,a-B;case 2:return f+=B,f-B;case 3:return d-=B,d+B;case 0:return m-=B,m+B}}E.forEach((w,B)=>{if(w.show&&w._show){let O=w.side;w.
_pos=y(O,w._size),w.label!=null&&(w._lpos=y(O,w.labelSize))}})}if(Y.dataIdx==null){let a=Y.hover,f=a.skip=new Set(a.skip??[]);f.add(void 0);let d=a.prox=se(a.prox),m=a.bias??=0;Y.dataIdx=(y,w,B,O)=>{if(w==
0)return B;let N=B,z=d(y,w,B,O)??_e,V=z>=0&&z<_e,G=R.ori==0?te:W,J=Y.left,fe=t[0],ae=t[w];if(f.has(ae[B])){N=null;let oe=null,Q=null,Z;if(m==0||m==-1)for(Z=B;oe==null&&Z-- >0;)f.has(ae[Z])||(oe=Z);if(m==
0||m==1)for(Z=B;Q==null&&Z++<ae.length;)f.has(ae[Z])||(Q=Z);if(oe!=null||Q!=null)if(V){let Ee=oe==null?-1/0:D(fe[oe],R,G,0),Re=Q==null?1/0:D(fe[Q],R,G,0),je=J-Ee,de=Re-J;je<=de?je<=z&&(N=oe):de<=z&&(N=
Q)}else N=Q==null?oe:oe==null?Q:B-oe<=Q-B?oe:Q}else V&&Ie(J-D(fe[B],R,G,0))>z&&(N=null);return N}}let In=a=>{Y.event=a};Y.idxs=re,Y._lock=!1;let et=Y.points;et.show=se(et.show),et.size=se(et.size),et.
stroke=se(et.stroke),et.width=se(et.width),et.fill=se(et.fill);let zt=o.focus=Pe({},e.focus||{alpha:.3},Y.focus),uo=zt.prox>=0,ho=uo&&et.one,Tt=[],po=[],mo=[];function ql(a,f){let d=et.show(o,f);if(d instanceof
HTMLElement)return bt(d,Gd),bt(d,a.class),Jt(d,-10,-10,te,W),x.insertBefore(d,Tt[f]),d}function Ul(a,f){if(r==1||f>0){let d=r==1&&S[a.scale].time,m=a.value;a.value=d?Lf(m)?Ff(j,If(m,$)):m||ee:m||lm,a.
label=a.label||(d?J0:X0)}if(ho||f>0){a.width=a.width==null?1:a.width,a.paths=a.paths||wm||u0,a.fillTo=se(a.fillTo||hm),a.pxAlign=+ce(a.pxAlign,T),a.pxRound=Kf(a.pxAlign),a.stroke=se(a.stroke||null),a.
fill=se(a.fill||null),a._stroke=a._fill=a._paths=a._focus=null;let d=am(it(1,a.width),1),m=a.points=Pe({},{size:d,width:it(1,d*.2),stroke:a.stroke,space:d*2,paths:vm,_stroke:null,_fill:null},a.points);
m.show=se(m.show),m.filter=se(m.filter),m.fill=se(m.fill),m.stroke=se(m.stroke),m.paths=se(m.paths),m.pxAlign=a.pxAlign}if(me){let d=Mr(a,f);ke.splice(f,0,d[0]),qt.splice(f,0,d[1]),X.values.push(null)}
if(Fe){re.splice(f,0,null);let d=null;ho?f==0&&(d=ql(a,f)):f>0&&(d=ql(a,f)),Tt.splice(f,0,d),po.splice(f,0,0),mo.splice(f,0,0)}Ve("addSeries",f)}function Ju(a,f){f=f??v.length,a=r==1?Sl(a,f,qf,Wf):Sl(
a,f,{},jf),v.splice(f,0,a),Ul(v[f],f)}o.addSeries=Ju;function eh(a){if(v.splice(a,1),me){X.values.splice(a,1),qt.splice(a,1);let f=ke.splice(a,1)[0];ao(null,f.firstChild),f.remove()}Fe&&(re.splice(a,1),
Tt.splice(a,1)[0].remove(),po.splice(a,1),mo.splice(a,1)),Ve("delSeries",a)}o.delSeries=eh;let Fn=[!1,!1,!1,!1];function th(a,f){if(a._show=a.show,a.show){let d=a.side%2,m=S[a.scale];m==null&&(a.scale=
d?v[1].scale:C,m=S[a.scale]);let y=m.time;a.size=se(a.size),a.space=se(a.space),a.rotate=se(a.rotate),On(a.incrs)&&a.incrs.forEach(B=>{!Ln.has(B)&&Ln.set(B,lu(B))}),a.incrs=se(a.incrs||(m.distr==2?C0:
y?L==1?D0:I0:to)),a.splits=se(a.splits||(y&&m.distr==1?ie:m.distr==3?xl:m.distr==4?nm:tm)),a.stroke=se(a.stroke),a.grid.stroke=se(a.grid.stroke),a.ticks.stroke=se(a.ticks.stroke),a.border.stroke=se(a.
border.stroke);let w=a.values;a.values=On(w)&&!On(w[0])?se(w):y?On(w)?Nf(j,Hf(w,$)):Lf(w)?q0(j,w):w||ne:w||em,a.filter=se(a.filter||(m.distr>=3&&m.log==10?sm:m.distr==3&&m.log==2?im:su)),a.font=Xf(a.font),
a.labelFont=Xf(a.labelFont),a._size=a.size(o,null,f,0),a._space=a._rotate=a._incrs=a._found=a._splits=a._values=null,a._size>0&&(Fn[f]=!0,a._el=At(zd,_))}}function Go(a,f,d,m){let[y,w,B,O]=d,N=f%2,z=0;
return N==0&&(O||w)&&(z=f==0&&!y||f==2&&!B?Ne($f.size/3):0),N==1&&(y||B)&&(z=f==1&&!w||f==3&&!O?Ne(zf.size/2):0),z}let zl=o.padding=(e.padding||[Go,Go,Go,Go]).map(a=>se(ce(a,Go))),pn=o._padding=zl.map(
(a,f)=>a(o,f,Fn,0)),Ke,$e=null,qe=null,Cr=r==1?v[0].idxs:null,Lt=null,Ko=!1;function Vl(a,f){if(t=a??[],o.data=o._data=t,r==2){Ke=0;for(let d=1;d<v.length;d++)Ke+=t[d][0].length}else{t.length==0&&(o.data=
o._data=t=[[]]),Lt=t[0],Ke=Lt.length;let d=t;if(U==2){d=t.slice();let m=d[0]=Array(Ke);for(let y=0;y<Ke;y++)m[y]=y}o._data=t=d}if(_o(!0),Ve("setData"),U==2&&(fo=!0),f!==!1){let d=R;d.auto(o,Ko)?Fs():mn(
C,d.min,d.max),Nn=Nn||Y.left>=0,St=!0,bo()}}o.setData=Vl;function Fs(){Ko=!0;let a,f;r==1&&(Ke>0?($e=Cr[0]=0,qe=Cr[1]=Ke-1,a=t[0][$e],f=t[0][qe],U==2?(a=$e,f=qe):a==f&&(U==3?[a,f]=As(a,a,R.log,!1):U==
4?[a,f]=Rl(a,a,R.log,!1):R.time?f=a+Ne(86400/L):[a,f]=Bs(a,f,Al,!0))):($e=Cr[0]=a=null,qe=Cr[1]=f=null)),mn(C,a,f)}let Pr,go,$s,qs,Us,zs,Vs,js,Ws,ct;function jl(a,f,d,m,y,w){a??=mf,d??=Ol,m??="butt",y??=
mf,w??="round",a!=Pr&&(p.strokeStyle=Pr=a),y!=go&&(p.fillStyle=go=y),f!=$s&&(p.lineWidth=$s=f),w!=Us&&(p.lineJoin=Us=w),m!=zs&&(p.lineCap=zs=m),d!=qs&&p.setLineDash(qs=d)}function Wl(a,f,d,m){f!=go&&(p.
fillStyle=go=f),a!=Vs&&(p.font=Vs=a),d!=js&&(p.textAlign=js=d),m!=Ws&&(p.textBaseline=Ws=m)}function Gs(a,f,d,m,y=0){if(m.length>0&&a.auto(o,Ko)&&(f==null||f.min==null)){let w=ce($e,0),B=ce(qe,m.length-
1),O=d.min==null?s0(m,w,B,y,a.distr==3):[d.min,d.max];a.min=$t(a.min,d.min=O[0]),a.max=it(a.max,d.max=O[1])}}let Gl={min:null,max:null};function nh(){for(let m in S){let y=S[m];H[m]==null&&(y.min==null||
H[C]!=null&&y.auto(o,Ko))&&(H[m]=Gl)}for(let m in S){let y=S[m];H[m]==null&&y.from!=null&&H[y.from]!=null&&(H[m]=Gl)}H[C]!=null&&_o(!0);let a={};for(let m in H){let y=H[m];if(y!=null){let w=a[m]=qo(S[m],
d0);if(y.min!=null)Pe(w,y);else if(m!=C||r==2)if(Ke==0&&w.from==null){let B=w.range(o,null,null,m);w.min=B[0],w.max=B[1]}else w.min=_e,w.max=-_e}}if(Ke>0){v.forEach((m,y)=>{if(r==1){let w=m.scale,B=H[w];
if(B==null)return;let O=a[w];if(y==0){let N=O.range(o,O.min,O.max,w);O.min=N[0],O.max=N[1],$e=Ft(O.min,t[0]),qe=Ft(O.max,t[0]),qe-$e>1&&(t[0][$e]<O.min&&$e++,t[0][qe]>O.max&&qe--),m.min=Lt[$e],m.max=Lt[qe]}else
m.show&&m.auto&&Gs(O,B,m,t[y],m.sorted);m.idxs[0]=$e,m.idxs[1]=qe}else if(y>0&&m.show&&m.auto){let[w,B]=m.facets,O=w.scale,N=B.scale,[z,V]=t[y],G=a[O],J=a[N];G!=null&&Gs(G,H[O],w,z,w.sorted),J!=null&&
Gs(J,H[N],B,V,B.sorted),m.min=B.min,m.max=B.max}});for(let m in a){let y=a[m],w=H[m];if(y.from==null&&(w==null||w.min==null)){let B=y.range(o,y.min==_e?null:y.min,y.max==-_e?null:y.max,m);y.min=B[0],y.
max=B[1]}}}for(let m in a){let y=a[m];if(y.from!=null){let w=a[y.from];if(w.min==null)y.min=y.max=null;else{let B=y.range(o,w.min,w.max,m);y.min=B[0],y.max=B[1]}}}let f={},d=!1;for(let m in a){let y=a[m],
w=S[m];if(w.min!=y.min||w.max!=y.max){w.min=y.min,w.max=y.max;let B=w.distr;w._min=B==3?fn(w.min):B==4?ul(w.min,w.asinh):B==100?w.fwd(w.min):w.min,w._max=B==3?fn(w.max):B==4?ul(w.max,w.asinh):B==100?w.
fwd(w.max):w.max,f[m]=d=!0}}if(d){v.forEach((m,y)=>{r==2?y>0&&f.y&&(m._paths=null):f[m.scale]&&(m._paths=null)});for(let m in f)fo=!0,Ve("setScale",m);Fe&&Y.left>=0&&(Nn=St=!0)}for(let m in H)H[m]=null}
function oh(a){let f=yl($e-1,0,Ke-1),d=yl(qe+1,0,Ke-1);for(;a[f]==null&&f>0;)f--;for(;a[d]==null&&d<Ke-1;)d++;return[f,d]}function rh(){if(Ke>0){let a=v.some(f=>f._focus)&&ct!=zt.alpha;a&&(p.globalAlpha=
ct=zt.alpha),v.forEach((f,d)=>{if(d>0&&f.show&&(Kl(d,!1),Kl(d,!0),f._paths==null)){let m=ct;ct!=f.alpha&&(p.globalAlpha=ct=f.alpha);let y=r==2?[0,t[d][0].length-1]:oh(t[d]);f._paths=f.paths(o,d,y[0],y[1]),
ct!=m&&(p.globalAlpha=ct=m)}}),v.forEach((f,d)=>{if(d>0&&f.show){let m=ct;ct!=f.alpha&&(p.globalAlpha=ct=f.alpha),f._paths!=null&&Yl(d,!1);{let y=f._paths!=null?f._paths.gaps:null,w=f.points.show(o,d,
$e,qe,y),B=f.points.filter(o,d,w,y);(w||B)&&(f.points._paths=f.points.paths(o,d,$e,qe,B),Yl(d,!0))}ct!=m&&(p.globalAlpha=ct=m),Ve("drawSeries",d)}}),a&&(p.globalAlpha=ct=1)}}function Kl(a,f){let d=f?v[a].
points:v[a];d._stroke=d.stroke(o,a),d._fill=d.fill(o,a)}function Yl(a,f){let d=f?v[a].points:v[a],{stroke:m,fill:y,clip:w,flags:B,_stroke:O=d._stroke,_fill:N=d._fill,_width:z=d.width}=d._paths;z=be(z*
ue,3);let V=null,G=z%2/2;f&&N==null&&(N=z>0?"#fff":O);let J=d.pxAlign==1&&G>0;if(J&&p.translate(G,G),!f){let fe=dt-z/2,ae=Et-z/2,oe=at+z,Q=Ot+z;V=new Path2D,V.rect(fe,ae,oe,Q)}f?Ks(O,z,d.dash,d.cap,N,
m,y,B,w):sh(a,O,z,d.dash,d.cap,N,m,y,B,V,w),J&&p.translate(-G,-G)}function sh(a,f,d,m,y,w,B,O,N,z,V){let G=!1;N!=0&&P.forEach((J,fe)=>{if(J.series[0]==a){let ae=v[J.series[1]],oe=t[J.series[1]],Q=(ae.
_paths||kr).band;On(Q)&&(Q=J.dir==1?Q[0]:Q[1]);let Z,Ee=null;ae.show&&Q&&l0(oe,$e,qe)?(Ee=J.fill(o,fe)||w,Z=ae._paths.clip):Q=null,Ks(f,d,m,y,Ee,B,O,N,z,V,Z,Q),G=!0}}),G||Ks(f,d,m,y,w,B,O,N,z,V)}let Zl=Uo|
vl;function Ks(a,f,d,m,y,w,B,O,N,z,V,G){jl(a,f,d,m,y),(N||z||G)&&(p.save(),N&&p.clip(N),z&&p.clip(z)),G?(O&Zl)==Zl?(p.clip(G),V&&p.clip(V),Hr(y,B),Dr(a,w,f)):O&vl?(Hr(y,B),p.clip(G),Dr(a,w,f)):O&Uo&&(p.
save(),p.clip(G),V&&p.clip(V),Hr(y,B),p.restore(),Dr(a,w,f)):(Hr(y,B),Dr(a,w,f)),(N||z||G)&&p.restore()}function Dr(a,f,d){d>0&&(f instanceof Map?f.forEach((m,y)=>{p.strokeStyle=Pr=y,p.stroke(m)}):f!=
null&&a&&p.stroke(f))}function Hr(a,f){f instanceof Map?f.forEach((d,m)=>{p.fillStyle=go=m,p.fill(d)}):f!=null&&a&&p.fill(f)}function ih(a,f,d,m){let y=E[a],w;if(m<=0)w=[0,0];else{let B=y._space=y.space(
o,a,f,d,m),O=y._incrs=y.incrs(o,a,f,d,m,B);w=Rm(f,d,O,m,B)}return y._found=w}function Ys(a,f,d,m,y,w,B,O,N,z){let V=B%2/2;T==1&&p.translate(V,V),jl(O,B,N,z,O),p.beginPath();let G,J,fe,ae,oe=y+(m==0||m==
3?-w:w);d==0?(J=y,ae=oe):(G=y,fe=oe);for(let Q=0;Q<a.length;Q++)f[Q]!=null&&(d==0?G=fe=a[Q]:J=ae=a[Q],p.moveTo(G,J),p.lineTo(fe,ae));p.stroke(),T==1&&p.translate(-V,-V)}function lh(a){let f=!0;return E.
forEach((d,m)=>{if(!d.show)return;let y=S[d.scale];if(y.min==null){d._show&&(f=!1,d._show=!1,_o(!1));return}else d._show||(f=!1,d._show=!0,_o(!1));let w=d.side,B=w%2,{min:O,max:N}=y,[z,V]=ih(m,O,N,B==
0?te:W);if(V==0)return;let G=y.distr==2,J=d._splits=d.splits(o,m,O,N,z,V,G),fe=y.distr==2?J.map(Z=>Lt[Z]):J,ae=y.distr==2?Lt[J[1]]-Lt[J[0]]:z,oe=d._values=d.values(o,d.filter(o,fe,m,V,ae),m,V,ae);d._rotate=
w==2?d.rotate(o,oe,m,V):0;let Q=d._size;d._size=Mt(d.size(o,oe,m,a)),Q!=null&&d._size!=Q&&(f=!1)}),f}function ah(a){let f=!0;return zl.forEach((d,m)=>{let y=d(o,m,Fn,a);y!=pn[m]&&(f=!1),pn[m]=y}),f}function ch(){
for(let a=0;a<E.length;a++){let f=E[a];if(!f.show||!f._show)continue;let d=f.side,m=d%2,y,w,B=f.stroke(o,a),O=d==0||d==3?-1:1,[N,z]=f._found;if(f.label!=null){let rt=f.labelGap*O,_t=Ne((f._lpos+rt)*ue);
Wl(f.labelFont[0],B,"center",d==2?"top":df),p.save(),m==1?(y=w=0,p.translate(_t,Ne(Et+Ot/2)),p.rotate((d==3?-Ss:Ss)/2)):(y=Ne(dt+at/2),w=_t);let Un=ou(f.label)?f.label(o,a,N,z):f.label;p.fillText(Un,y,
w),p.restore()}if(z==0)continue;let V=S[f.scale],G=m==0?at:Ot,J=m==0?dt:Et,fe=f._splits,ae=V.distr==2?fe.map(rt=>Lt[rt]):fe,oe=V.distr==2?Lt[fe[1]]-Lt[fe[0]]:N,Q=f.ticks,Z=f.border,Ee=Q.show?Q.size:0,
Re=Ne(Ee*ue),je=Ne((f.alignTo==2?f._size-Ee-f.gap:f.gap)*ue),de=f._rotate*-Ss/180,Ae=k(f._pos*ue),mt=(Re+je)*O,ot=Ae+mt;w=m==0?ot:0,y=m==1?ot:0;let Bt=f.font[0],Ct=f.align==1?Ho:f.align==2?al:de>0?Ho:
de<0?al:m==0?"center":d==3?al:Ho,Wt=de||m==1?"middle":d==2?"top":df;Wl(Bt,B,Ct,Wt);let gt=f.font[1]*f.lineGap,kt=fe.map(rt=>k(l(rt,V,G,J))),Pt=f._values;for(let rt=0;rt<Pt.length;rt++){let _t=Pt[rt];if(_t!=
null){m==0?y=kt[rt]:w=kt[rt],_t=""+_t;let Un=_t.indexOf(`
`)==-1?[_t]:_t.split(/\n/gm);for(let st=0;st<Un.length;st++){let ma=Un[st];de?(p.save(),p.translate(y,w+st*gt),p.rotate(de),p.fillText(ma,0,0),p.restore()):p.fillText(ma,y,w+st*gt)}}}Q.show&&Ys(kt,Q.filter(
o,ae,a,z,oe),m,d,Ae,Re,be(Q.width*ue,3),Q.stroke(o,a),Q.dash,Q.cap);let Gt=f.grid;Gt.show&&Ys(kt,Gt.filter(o,ae,a,z,oe),m,m==0?2:1,m==0?Et:dt,m==0?Ot:at,be(Gt.width*ue,3),Gt.stroke(o,a),Gt.dash,Gt.cap),
Z.show&&Ys([Ae],[1],m==0?1:0,m==0?1:2,m==1?Et:dt,m==1?Ot:at,be(Z.width*ue,3),Z.stroke(o,a),Z.dash,Z.cap)}Ve("drawAxes")}function _o(a){v.forEach((f,d)=>{d>0&&(f._paths=null,a&&(r==1?(f.min=null,f.max=
null):f.facets.forEach(m=>{m.min=null,m.max=null})))})}let Nr=!1,Zs=!1,Yo=[];function fh(){Zs=!1;for(let a=0;a<Yo.length;a++)Ve(...Yo[a]);Yo.length=0}function bo(){Nr||(w0(Ql),Nr=!0)}function uh(a,f=!1){
Nr=!0,Zs=f,a(o),Ql(),f&&Yo.length>0&&queueMicrotask(fh)}o.batch=uh;function Ql(){if(Ns&&(nh(),Ns=!1),fo&&(Yu(),fo=!1),Or){if(Se(b,Ho,ye),Se(b,"top",De),Se(b,Er,te),Se(b,Sr,W),Se(x,Ho,ye),Se(x,"top",De),
Se(x,Er,te),Se(x,Sr,W),Se(_,Er,tn),Se(_,Sr,Pn),h.width=Ne(tn*ue),h.height=Ne(Pn*ue),E.forEach(({_el:a,_show:f,_size:d,_pos:m,side:y})=>{if(a!=null)if(f){let w=y===3||y===0?d:0,B=y%2==1;Se(a,B?"left":"\
top",m-w),Se(a,B?"width":"height",d),Se(a,B?"top":"left",B?De:ye),Se(a,B?"height":"width",B?W:te),_l(a,no)}else bt(a,no)}),Pr=go=$s=Us=zs=Vs=js=Ws=qs=null,ct=1,Xo(!0),ye!=co||De!=Dn||te!=Ut||W!=Hn){_o(
!1);let a=te/Ut,f=W/Hn;if(Fe&&!Nn&&Y.left>=0){Y.left*=a,Y.top*=f,yo&&Jt(yo,Ne(Y.left),0,te,W),xo&&Jt(xo,0,Ne(Y.top),te,W);for(let d=0;d<Tt.length;d++){let m=Tt[d];m!=null&&(po[d]*=a,mo[d]*=f,Jt(m,Mt(po[d]),
Mt(mo[d]),te,W))}}if(ve.show&&!Lr&&ve.left>=0&&ve.width>0){ve.left*=a,ve.width*=a,ve.top*=f,ve.height*=f;for(let d in ni)Se(Eo,d,ve[d])}co=ye,Dn=De,Ut=te,Hn=W}Ve("setSize"),Or=!1}tn>0&&Pn>0&&(p.clearRect(
0,0,h.width,h.height),Ve("drawClear"),I.forEach(a=>a()),Ve("draw")),ve.show&&Lr&&(Ir(ve),Lr=!1),Fe&&Nn&&(qn(null,!0,!1),Nn=!1),X.show&&X.live&&St&&(ei(),St=!1),c||(c=!0,o.status=1,Ve("ready")),Ko=!1,Nr=
!1}o.redraw=(a,f)=>{fo=f||!1,a!==!1?mn(C,R.min,R.max):bo()};function Qs(a,f){let d=S[a];if(d.from==null){if(Ke==0){let m=d.range(o,f.min,f.max,a);f.min=m[0],f.max=m[1]}if(f.min>f.max){let m=f.min;f.min=
f.max,f.max=m}if(Ke>1&&f.min!=null&&f.max!=null&&f.max-f.min<1e-16)return;a==C&&d.distr==2&&Ke>0&&(f.min=Ft(f.min,t[0]),f.max=Ft(f.max,t[0]),f.min==f.max&&f.max++),H[a]=f,Ns=!0,bo()}}o.setScale=Qs;let Xs,
Js,yo,xo,Xl,Jl,wo,vo,ea,ta,we,Te,dn=!1,Ye=Y.drag,Ue=Ye.x,ze=Ye.y;Fe&&(Y.x&&(Xs=At(jd,x)),Y.y&&(Js=At(Wd,x)),R.ori==0?(yo=Xs,xo=Js):(yo=Js,xo=Xs),we=Y.left,Te=Y.top);let ve=o.select=Pe({show:!0,over:!0,
left:0,width:0,top:0,height:0},e.select),Eo=ve.show?At(Vd,ve.over?x:b):null;function Ir(a,f){if(ve.show){for(let d in a)ve[d]=a[d],d in ni&&Se(Eo,d,a[d]);f!==!1&&Ve("setSelect")}}o.setSelect=Ir;function hh(a){
if(v[a].show)me&&_l(ke[a],no);else if(me&&bt(ke[a],no),Fe){let d=ho?Tt[0]:Tt[a];d!=null&&Jt(d,-10,-10,te,W)}}function mn(a,f,d){Qs(a,{min:f,max:d})}function Vt(a,f,d,m){f.focus!=null&&_h(a),f.show!=null&&
v.forEach((y,w)=>{w>0&&(a==w||a==null)&&(y.show=f.show,hh(w),r==2?(mn(y.facets[0].scale,null,null),mn(y.facets[1].scale,null,null)):mn(y.scale,null,null),bo())}),d!==!1&&Ve("setSeries",a,f),m&&Jo("set\
Series",o,a,f)}o.setSeries=Vt;function ph(a,f){Pe(P[a],f)}function dh(a,f){a.fill=se(a.fill||null),a.dir=ce(a.dir,-1),f=f??P.length,P.splice(f,0,a)}function mh(a){a==null?P.length=0:P.splice(a,1)}o.addBand=
dh,o.setBand=ph,o.delBand=mh;function gh(a,f){v[a].alpha=f,Fe&&Tt[a]!=null&&(Tt[a].style.opacity=f),me&&ke[a]&&(ke[a].style.opacity=f)}let nn,gn,$n,So={focus:!0};function _h(a){if(a!=$n){let f=a==null,
d=zt.alpha!=1;v.forEach((m,y)=>{if(r==1||y>0){let w=f||y==0||y==a;m._focus=f?null:w,d&&gh(y,w?1:zt.alpha)}}),$n=a,d&&bo()}}me&&uo&&nt(bf,le,a=>{Y._lock||(In(a),$n!=null&&Vt(null,So,!0,Me.setSeries))});
function jt(a,f,d){let m=S[f];d&&(a=a/ue-(m.ori==1?De:ye));let y=te;m.ori==1&&(y=W,a=y-a),m.dir==-1&&(a=y-a);let w=m._min,B=m._max,O=a/y,N=w+(B-w)*O,z=m.distr;return z==3?Fo(10,N):z==4?c0(N,m.asinh):z==
100?m.bwd(N):N}function bh(a,f){let d=jt(a,C,f);return Ft(d,t[0],$e,qe)}o.valToIdx=a=>Ft(a,t[0]),o.posToIdx=bh,o.posToVal=jt,o.valToPos=(a,f,d)=>S[f].ori==0?s(a,S[f],d?at:te,d?dt:0):i(a,S[f],d?Ot:W,d?
Et:0),o.setCursor=(a,f,d)=>{we=a.left,Te=a.top,qn(null,f,d)};function na(a,f){Se(Eo,Ho,ve.left=a),Se(Eo,Er,ve.width=f)}function oa(a,f){Se(Eo,"top",ve.top=a),Se(Eo,Sr,ve.height=f)}let Zo=R.ori==0?na:oa,
Qo=R.ori==1?na:oa;function yh(){if(me&&X.live)for(let a=r==2?1:0;a<v.length;a++){if(a==0&&vt)continue;let f=X.values[a],d=0;for(let m in f)qt[a][d++].firstChild.nodeValue=f[m]}}function ei(a,f){if(a!=
null&&(a.idxs?a.idxs.forEach((d,m)=>{re[m]=d}):p0(a.idx)||re.fill(a.idx),X.idx=re[0]),me&&X.live){for(let d=0;d<v.length;d++)(d>0||r==1&&!vt)&&xh(d,re[d]);yh()}St=!1,f!==!1&&Ve("setLegend")}o.setLegend=
ei;function xh(a,f){let d=v[a],m=a==0&&U==2?Lt:t[a],y;vt?y=d.values(o,a,f)??hn:(y=d.value(o,f==null?null:m[f],a,f),y=y==null?hn:{_:y}),X.values[a]=y}function qn(a,f,d){ea=we,ta=Te,[we,Te]=Y.move(o,we,
Te),Y.left=we,Y.top=Te,Fe&&(yo&&Jt(yo,Ne(we),0,te,W),xo&&Jt(xo,0,Ne(Te),te,W));let m,y=$e>qe;nn=_e,gn=null;let w=R.ori==0?te:W,B=R.ori==1?te:W;if(we<0||Ke==0||y){m=Y.idx=null;for(let O=0;O<v.length;O++){
let N=Tt[O];N!=null&&Jt(N,-10,-10,te,W)}uo&&Vt(null,So,!0,a==null&&Me.setSeries),X.live&&(re.fill(m),St=!0)}else{let O,N,z;r==1&&(O=R.ori==0?we:Te,N=jt(O,C),m=Y.idx=Ft(N,t[0],$e,qe),z=D(t[0][m],R,w,0));
let V=-10,G=-10,J=0,fe=0,ae=!0,oe="",Q="";for(let Z=r==2?1:0;Z<v.length;Z++){let Ee=v[Z],Re=re[Z],je=Re==null?null:r==1?t[Z][Re]:t[Z][1][Re],de=Y.dataIdx(o,Z,m,N),Ae=de==null?null:r==1?t[Z][de]:t[Z][1][de];
if(St=St||Ae!=je||de!=Re,re[Z]=de,Z>0&&Ee.show){let mt=de==null?-10:de==m?z:D(r==1?t[0][de]:t[Z][0][de],R,w,0),ot=Ae==null?-10:M(Ae,r==1?S[Ee.scale]:S[Ee.facets[1].scale],B,0);if(uo&&Ae!=null){let Bt=R.
ori==1?we:Te,Ct=Ie(zt.dist(o,Z,de,ot,Bt));if(Ct<nn){let Wt=zt.bias;if(Wt!=0){let gt=jt(Bt,Ee.scale),kt=Ae>=0?1:-1,Pt=gt>=0?1:-1;Pt==kt&&(Pt==1?Wt==1?Ae>=gt:Ae<=gt:Wt==1?Ae<=gt:Ae>=gt)&&(nn=Ct,gn=Z)}else
nn=Ct,gn=Z}}if(St||ho){let Bt,Ct;R.ori==0?(Bt=mt,Ct=ot):(Bt=ot,Ct=mt);let Wt,gt,kt,Pt,Gt,rt,_t=!0,Un=et.bbox;if(Un!=null){_t=!1;let st=Un(o,Z);kt=st.left,Pt=st.top,Wt=st.width,gt=st.height}else kt=Bt,
Pt=Ct,Wt=gt=et.size(o,Z);if(rt=et.fill(o,Z),Gt=et.stroke(o,Z),ho)Z==gn&&nn<=zt.prox&&(V=kt,G=Pt,J=Wt,fe=gt,ae=_t,oe=rt,Q=Gt);else{let st=Tt[Z];st!=null&&(po[Z]=kt,mo[Z]=Pt,Tf(st,Wt,gt,_t),Ef(st,rt,Gt),
Jt(st,Mt(kt),Mt(Pt),te,W))}}}}if(ho){let Z=zt.prox,Ee=$n==null?nn<=Z:nn>Z||gn!=$n;if(St||Ee){let Re=Tt[0];Re!=null&&(po[0]=V,mo[0]=G,Tf(Re,J,fe,ae),Ef(Re,oe,Q),Jt(Re,Mt(V),Mt(G),te,W))}}}if(ve.show&&dn)
if(a!=null){let[O,N]=Me.scales,[z,V]=Me.match,[G,J]=a.cursor.sync.scales,fe=a.cursor.drag;if(Ue=fe._x,ze=fe._y,Ue||ze){let{left:ae,top:oe,width:Q,height:Z}=a.select,Ee=a.scales[G].ori,Re=a.posToVal,je,
de,Ae,mt,ot,Bt=O!=null&&z(O,G),Ct=N!=null&&V(N,J);Bt&&Ue?(Ee==0?(je=ae,de=Q):(je=oe,de=Z),Ae=S[O],mt=D(Re(je,G),Ae,w,0),ot=D(Re(je+de,G),Ae,w,0),Zo($t(mt,ot),Ie(ot-mt))):Zo(0,w),Ct&&ze?(Ee==1?(je=ae,de=
Q):(je=oe,de=Z),Ae=S[N],mt=M(Re(je,J),Ae,B,0),ot=M(Re(je+de,J),Ae,B,0),Qo($t(mt,ot),Ie(ot-mt))):Qo(0,B)}else oi()}else{let O=Ie(ea-Xl),N=Ie(ta-Jl);if(R.ori==1){let J=O;O=N,N=J}Ue=Ye.x&&O>=Ye.dist,ze=Ye.
y&&N>=Ye.dist;let z=Ye.uni;z!=null?Ue&&ze&&(Ue=O>=z,ze=N>=z,!Ue&&!ze&&(N>O?ze=!0:Ue=!0)):Ye.x&&Ye.y&&(Ue||ze)&&(Ue=ze=!0);let V,G;Ue&&(R.ori==0?(V=wo,G=we):(V=vo,G=Te),Zo($t(V,G),Ie(G-V)),ze||Qo(0,B)),
ze&&(R.ori==1?(V=wo,G=we):(V=vo,G=Te),Qo($t(V,G),Ie(G-V)),Ue||Zo(0,w)),!Ue&&!ze&&(Zo(0,0),Qo(0,0))}if(Ye._x=Ue,Ye._y=ze,a==null){if(d){if(da!=null){let[O,N]=Me.scales;Me.values[0]=O!=null?jt(R.ori==0?
we:Te,O):null,Me.values[1]=N!=null?jt(R.ori==1?we:Te,N):null}Jo(cl,o,we,Te,te,W,m)}if(uo){let O=d&&Me.setSeries,N=zt.prox;$n==null?nn<=N&&Vt(gn,So,!0,O):nn>N?Vt(null,So,!0,O):gn!=$n&&Vt(gn,So,!0,O)}}St&&
(X.idx=m,ei()),f!==!1&&Ve("setCursor")}let _n=null;Object.defineProperty(o,"rect",{get(){return _n==null&&Xo(!1),_n}});function Xo(a=!1){a?_n=null:(_n=x.getBoundingClientRect(),Ve("syncRect",_n))}function ra(a,f,d,m,y,w,B){
Y._lock||dn&&a!=null&&a.movementX==0&&a.movementY==0||(ti(a,f,d,m,y,w,B,!1,a!=null),a!=null?qn(null,!0,!0):qn(f,!0,!1))}function ti(a,f,d,m,y,w,B,O,N){if(_n==null&&Xo(!1),In(a),a!=null)d=a.clientX-_n.
left,m=a.clientY-_n.top;else{if(d<0||m<0){we=-10,Te=-10;return}let[z,V]=Me.scales,G=f.cursor.sync,[J,fe]=G.values,[ae,oe]=G.scales,[Q,Z]=Me.match,Ee=f.axes[0].side%2==1,Re=R.ori==0?te:W,je=R.ori==1?te:
W,de=Ee?w:y,Ae=Ee?y:w,mt=Ee?m:d,ot=Ee?d:m;if(ae!=null?d=Q(z,ae)?l(J,S[z],Re,0):-10:d=Re*(mt/de),oe!=null?m=Z(V,oe)?l(fe,S[V],je,0):-10:m=je*(ot/Ae),R.ori==1){let Bt=d;d=m,m=Bt}}N&&(f==null||f.cursor.event.
type==cl)&&((d<=1||d>=te-1)&&(d=eo(d,te)),(m<=1||m>=W-1)&&(m=eo(m,W))),O?(Xl=d,Jl=m,[wo,vo]=Y.move(o,d,m)):(we=d,Te=m)}let ni={width:0,height:0,left:0,top:0};function oi(){Ir(ni,!1)}let sa,ia,la,aa;function ca(a,f,d,m,y,w,B){
dn=!0,Ue=ze=Ye._x=Ye._y=!1,ti(a,f,d,m,y,w,B,!0,!1),a!=null&&(nt(fl,ml,fa,!1),Jo(gf,o,wo,vo,te,W,null));let{left:O,top:N,width:z,height:V}=ve;sa=O,ia=N,la=z,aa=V}function fa(a,f,d,m,y,w,B){dn=Ye._x=Ye.
_y=!1,ti(a,f,d,m,y,w,B,!1,!0);let{left:O,top:N,width:z,height:V}=ve,G=z>0||V>0,J=sa!=O||ia!=N||la!=z||aa!=V;if(G&&J&&Ir(ve),Ye.setScale&&G&&J){let fe=O,ae=z,oe=N,Q=V;if(R.ori==1&&(fe=N,ae=V,oe=O,Q=z),
Ue&&mn(C,jt(fe,C),jt(fe+ae,C)),ze)for(let Z in S){let Ee=S[Z];Z!=C&&Ee.from==null&&Ee.min!=_e&&mn(Z,jt(oe+Q,Z),jt(oe,Z))}oi()}else Y.lock&&(Y._lock=!Y._lock,qn(f,!0,a!=null));a!=null&&(ao(fl,ml),Jo(fl,
o,we,Te,te,W,null))}function wh(a,f,d,m,y,w,B){if(Y._lock)return;In(a);let O=dn;if(dn){let N=!0,z=!0,V=10,G,J;R.ori==0?(G=Ue,J=ze):(G=ze,J=Ue),G&&J&&(N=we<=V||we>=te-V,z=Te<=V||Te>=W-V),G&&N&&(we=we<wo?
0:te),J&&z&&(Te=Te<vo?0:W),qn(null,!0,!0),dn=!1}we=-10,Te=-10,re.fill(null),qn(null,!0,!0),O&&(dn=O)}function ua(a,f,d,m,y,w,B){Y._lock||(In(a),Fs(),oi(),a!=null&&Jo(yf,o,we,Te,te,W,null))}function ha(){
E.forEach(Am),Is(o.width,o.height,!0)}oo(Ts,Io,ha);let To={};To.mousedown=ca,To.mousemove=ra,To.mouseup=fa,To.dblclick=ua,To.setSeries=(a,f,d,m)=>{let y=Me.match[2];d=y(o,f,d),d!=-1&&Vt(d,m,!0,!1)},Fe&&
(nt(gf,x,ca),nt(cl,x,ra),nt(_f,x,a=>{In(a),Xo(!1)}),nt(bf,x,wh),nt(yf,x,ua),El.add(o),o.syncRect=Xo);let Fr=o.hooks=e.hooks||{};function Ve(a,f,d){Zs?Yo.push([a,f,d]):a in Fr&&Fr[a].forEach(m=>{m.call(
null,o,f,d)})}(e.plugins||[]).forEach(a=>{for(let f in a.hooks)Fr[f]=(Fr[f]||[]).concat(a.hooks[f])});let pa=(a,f,d)=>d,Me=Pe({key:null,setSeries:!1,filters:{pub:Mf,sub:Mf},scales:[C,v[1]?v[1].scale:null],
match:[Of,Of,pa],values:[null,null]},Y.sync);Me.match.length==2&&Me.match.push(pa),Y.sync=Me;let da=Me.key,ri=ku(da);function Jo(a,f,d,m,y,w,B){Me.filters.pub(a,f,d,m,y,w,B)&&ri.pub(a,f,d,m,y,w,B)}ri.
sub(o);function vh(a,f,d,m,y,w,B){Me.filters.sub(a,f,d,m,y,w,B)&&To[a](null,f,d,m,y,w,B)}o.pub=vh;function Eh(){ri.unsub(o),El.delete(o),Cn.clear(),bl(Ts,Io,ha),u.remove(),le?.remove(),Ve("destroy")}o.
destroy=Eh;function si(){Ve("init",e,t),Vl(t||e.data,!1),H[C]?Qs(C,H[C]):Fs(),Lr=ve.show&&(ve.width>0||ve.height>0),Nn=St=!0,Is(e.width,e.height)}return v.forEach(Ul),E.forEach(th),n?n instanceof HTMLElement?
(n.appendChild(u),si()):n(o,si):si(),o}Je.assign=Pe;Je.fmtNum=Ml;Je.rangeNum=Bs;Je.rangeLog=As;Je.rangeAsinh=Rl;Je.orient=so;Je.pxRatio=ue;Je.join=x0;Je.fmtDate=Ll,Je.tzDate=O0;Je.sync=ku;{Je.addGap=pm,
Je.clipGaps=Ls;let e=Je.paths={points:Cu};e.linear=Du,e.stepped=gm,e.bars=_m,e.spline=ym}var Fu=132,Mm=60;function Om({lines:e,format:t},n){let o={stroke:"#8b98ab",font:"11px system-ui",grid:{stroke:"#212a38",width:1},ticks:{show:!1}},r=s=>new Date(s*1e3).toISOString().slice(11,19);return{
width:0,height:Fu,padding:[8,24,0,0],legend:{show:!1},cursor:{y:!1,drag:{x:!1},sync:{key:"overview"}},scales:{x:{range:(s,i,l)=>[Math.min(i,l-Mm),l]},y:{range:(s,i,l)=>[0,Math.max(4,(l??0)*1.1)]}},axes:[
{...o,size:22,space:90,values:(s,i)=>i.map(r)},{...o,size:52,space:26,values:(s,i)=>i.map(t)}],series:[{},...e.map(({colour:s},i)=>({stroke:s,width:1.5,fill:i===0?s+"24":void 0,points:{show:!1,size:3,
fill:s,filter:Lm}}))],hooks:{setCursor:[s=>n(s.cursor.idx??null)]}}}function Lm(e,t){let n=e.data[t];return Array.from(n.keys()).filter(o=>n[o]!=null&&n[o-1]==null&&n[o+1]==null)}function Hs(e){let{title:t,
seconds:n,lines:o,format:r}=e,s=or(null),i=or(null),[l,c]=Le(null);Ze(()=>{let h=i.current=new Je(Om(e,c),[[]],s.current),p=new ResizeObserver(([_])=>h.setSize({width:_.contentRect.width,height:Fu}));
return p.observe(s.current),()=>{p.disconnect(),h.destroy()}},[]),Ze(()=>{let h=n.map(p=>p.atMillis/1e3);i.current.setData([h,...o.map(({field:p})=>n.map(_=>_[p]))])},[n.at(-1)?.atMillis]);let u=n.at(
l??-1);return g("section",{class:"card",children:[g("h2",{class:"with-legend",children:[t,g("span",{class:"legend",children:o.map(({name:h,colour:p,field:_})=>g("span",{children:[g("i",{class:"swatch",
style:{background:p}})," ",o.length>1&&h," ",(o.length===1||l!==null)&&g("b",{children:u?.[_]==null?"\u2013":r(u[_])})]}))})]}),g("div",{class:"plot",ref:s})]})}function Cm(e,t,n){return e.isProvenLiar?[e.isHeard?"proven to have lied":"has lied, and is silent","bad"]:e.isHeard?e.offences>0?[Rt(e.offences,"bad message"),"warn"]:e.isVoting?n.halt?["heard, but h\
alted","warn"]:t&&n.problem?["not ready","warn"]:e.isShunned?["may not lead","warn"]:["healthy","good"]:["does not vote","warn"]:["silent","bad"]}function Ar(e){return g("div",{class:"card figure",children:[
g("h2",{children:e.name}),g("strong",{class:e.tone,children:e.value}),g("span",{class:"faint",children:e.note})]})}function Pm({live:e}){let{members:t,quorum:n,counters:o,leadership:r}=e,s=t.filter(_=>_.
isVoting).length,i=s-n,l=(_,b)=>_.reduce((x,T)=>x+b(T),0),c=e.seconds.slice(-3),u=c.findLast(_=>_.batchP99Millis!==null),h=Math.round(l(e.seconds.slice(-10),_=>_.leaderChanges)),p=r.leaderless.length;
return g("div",{class:"figures",children:[g(Ar,{name:"Members voting",value:`${s} of ${t.length}`,note:i<0?`publishing needs ${n}`:`a quorum is ${n}, so ${i||"none"} to spare`,tone:i<0||e.halt?"bad":s<
t.length?"warn":"good"}),g(Ar,{name:"Messages a second",value:Qe(l(c,_=>_.messages)/(c.length||1)),note:`certified in ${Rt(r.partitions.length,"partition")}`}),g(Ar,{name:"Time to certify, p99",value:u?
An(u.batchP99Millis):"\u2013",note:u?`median ${An(u.batchMedianMillis)}`:e.halt?"nothing is certified":"no traffic"}),g(Ar,{name:"Leader changes in 10 s",value:Qe(h),note:p?`${Qe(p)} waiting for a lea\
der`:"none waiting for a leader",tone:p?"bad":h?"warn":""}),g(Ar,{name:"Clients of this node",value:Qe(o["clients.connections"]??0),note:`${Xt(o["disk.free-bytes"]??0)} of disk free`,tone:o["disk.refu\
sing"]?"bad":""})]})}function Dm({live:e,topics:t}){let n=hf(e),o=e.members.map(()=>0);for(let r of e.leadership.leaders)o[r]++;return g("section",{class:"card",children:[g("h2",{class:"with-legend",children:[
"Members, and who leads each partition",g("span",{class:"legend",children:[g("span",{children:"One square a partition, beside its usual leader, in the colour of its present one"}),g("span",{children:[
g("i",{class:"swatch changed"})," just changed"]}),g("span",{children:[g("i",{class:"swatch leaderless"})," waits for a leader"]}),g("span",{children:[g("i",{class:"swatch asleep"})," idle, leader sil\
ent"]})]})]}),e.members.map((r,s)=>{let[i,l]=Cm(r,s===e.self,e);return g("div",{class:"member","data-member":r.name,children:[g("div",{title:r.address,children:[g("i",{class:"swatch",style:{background:Mn(
s)}})," ",g("b",{children:r.name}),s===e.self&&g("span",{class:"faint",children:" this node"}),g("div",{children:[g("span",{class:`pill ${l}`,children:i})," ",g("span",{class:"faint",children:["leads ",
Qe(o[s])]})]})]}),g(xs,{cells:n[s],most:Math.max(...n.map(c=>c.length)),live:e,topics:t})]})})]})}function $u({live:e,topics:t}){let{seconds:n}=e;return g(tt,{children:[g(Pm,{live:e}),g("div",{class:"\
plots",children:[g(Hs,{title:"Messages certified a second",seconds:n,format:il,lines:[{name:"messages",colour:"#2fc6a4",field:"messages"}]}),g(Hs,{title:"Time to certify",seconds:n,format:An,lines:[{name:"\
p99",colour:"#a98bfa",field:"batchP99Millis"},{name:"median",colour:"#4c9aff",field:"batchMedianMillis"},{name:"own clients' mean",colour:"#f083c2",field:"clientMeanMillis"}]}),g(Hs,{title:"Leader cha\
nges a second",seconds:n,format:il,lines:[{name:"changes",colour:"#e9b949",field:"leaderChanges"}]})]}),g(Dm,{live:e,topics:t})]})}var Hm={OPEN:"warn",APPROVED:"warn",ENACTED:"good",REJECTED:"bad",FAILED:"bad",EXPIRED:""};function Nm({proposal:e,live:t}){let{state:n,approvals:o,rejections:r}=e,s=t.members.map(i=>i.name).filter(i=>![
...o,...r].includes(i));return g("article",{class:"card proposal",children:[g("h2",{class:"with-legend",children:[g("span",{children:["Proposal ",e.number," ",g("span",{class:`pill ${Hm[n]}`,children:n.
toLowerCase()})]}),g("span",{class:"faint",children:["by ",e.proposer,", ",Jn(e.proposedAtMillis)]})]}),e.reason&&g("blockquote",{children:g("bdi",{children:Xe(e.reason)})}),g("table",{children:g("tbo\
dy",{children:e.differences.map(({what:i,before:l,after:c})=>g("tr",{children:[g("td",{children:Xe(i)}),g("td",{children:[g("span",{class:"faint",children:[Xe(l??"(none)")," \u2192"]})," ",Xe(c??"(non\
e)")]})]}))})}),e.objection&&g("p",{class:"bad",children:["It was not carried out: ",Xe(e.objection)]}),g("p",{class:"signers",children:[o.map(i=>g("span",{class:"pill good",children:["\u2713 ",i]})),
r.map(i=>g("span",{class:"pill bad",children:["\u2717 ",i]})),n==="OPEN"&&s.map(i=>g("span",{class:"pill",children:i}))]}),n==="OPEN"&&g("p",{class:"faint",children:["It has ",o.length," of the ",t.quorum,
" approvals that it needs, and expires in"," ",An(Math.max(0,e.expiresAtMillis-t.nowMillis)),". Members vote with"," ",g("code",{children:"tally proposal"}),"."]}),n==="APPROVED"&&g("p",{class:"warn",
children:["The roster has not changed yet, and the old keys still count. It changes with"," ",g("code",{children:["tally roster enact ",e.number]}),", which must come before ",Jn(e.expiresAtMillis),"."]})]})}
function qu({live:e,proposals:t,total:n}){return g("div",{class:"narrow",children:[g("p",{class:"faint",children:["The ",g("a",{href:"#/partition/0",children:"governance log"})," holds ",Rt(n,"proposa\
l"),".",n>t.length&&" These are the open and the newest ones."]}),t.map(o=>g(Nm,{proposal:o,live:e},o.number))]})}var Fl=200,Uu=2**60;function Im({retentionMillis:e,retentionBytes:t}){let n=e<Uu?[An(e)]:[],o=t<Uu?[Xt(t)]:[];return[...n,...o].join(" or ")||"for ever"}function zu({topics:e}){return g("table",{children:[
g("thead",{children:g("tr",{children:[g("th",{children:"Topic"}),g("th",{class:"number",children:"Partitions"}),g("th",{children:"Groups"}),g("th",{children:"Kept"}),g("th",{children:"Owner"}),g("th",
{children:"Publishers"}),g("th",{children:"Readers"})]})}),g("tbody",{children:e.map(t=>g("tr",{children:[g("td",{children:[g("a",{href:`#/topics/${t.name}`,children:t.name})," ",!t.mayRead&&g("span",
{class:"pill",children:"closed to this console"})]}),g("td",{class:"number",children:Qe(t.partitions)}),g("td",{children:t.groups.join(", ")}),g("td",{children:Im(t)}),g("td",{children:t.owner}),g("td",
{children:t.publishers}),g("td",{children:t.readers})]},t.name))})]})}function Vu({topics:e}){let[t,n]=Le(""),o=e.filter(r=>r.name.toLowerCase().includes(t.toLowerCase()));return g("section",{class:"c\
ard",children:[g("h2",{class:"with-legend",children:[Rt(e.length,"topic"),g("input",{type:"search",placeholder:"Find a topic",onInput:r=>n(r.currentTarget.value)})]}),g(zu,{topics:o.slice(0,Fl)}),o.length>
Fl&&g("p",{class:"faint",children:["And ",Qe(o.length-Fl)," more. Search to find them."]}),e.length===0&&g("p",{class:"faint",children:["To make one: ",g("code",{children:"./tally topic create NAME --\
partitions 12"})]})]})}function ju({live:e,topics:t,name:n}){let o=t.find(l=>l.name===n);if(!o)return g("p",{class:"notice",children:"This node knows no such topic."});let r=o.firstPartition,s=ll(e).filter(
({partition:l})=>r<=l&&l<r+o.partitions),i=l=>{l.preventDefault();let c=new FormData(l.currentTarget).get("index");location.hash=`#/partition/${r+Number(c)}`};return g(tt,{children:[g("section",{class:"\
card",children:g(zu,{topics:[o]})}),g("section",{class:"card",children:[g("h2",{class:"with-legend",children:[Rt(s.length,"partition")," in this group, by leader",g("span",{class:"legend",children:e.members.
map((l,c)=>g("span",{children:[g("i",{class:"swatch",style:{background:Mn(c)}})," ",l.name]}))})]}),g(xs,{cells:s,most:s.length,height:400,live:e,topics:t}),g("form",{onSubmit:i,children:g("label",{children:[
"Click one to see its chain, or give its number:"," ",g("input",{name:"index",type:"number",min:0,max:o.partitions-1,required:!0})]})})]})]})}var Fm=50,$m=64<<20;async function qm(e){let t={proofs:[],problems:[]};if(e.length>Fm||e.reduce((n,o)=>n+o.size,0)>$m)return t.problems.push("Nothing was checked. This page takes 50 files and 64 MiB a\
t once. For more, use tally verify."),t;for(let n of e)try{let o=new Uint8Array(await n.arrayBuffer()),r=new TextDecoder().decode(o.subarray(0,256));/^\s*(\{|\/\/)/.test(r)?t.roster={roster:wr(new TextDecoder().
decode(o)),origin:Xe(n.name)}:t.proofs.push({name:n.name,bytes:o})}catch(o){let r=o instanceof Nt?`is not a roster: ${o.message}`:"cannot be read";t.problems.push(`${Xe(n.name)} ${r}.`)}return t}function Wu(e){
let[t,n]=Le({proofs:[],problems:[]}),o=async r=>{let s=await qm(r),i=s.roster&&s.proofs.length===0;n(l=>({...s,roster:s.roster??l.roster,proofs:i?l.proofs:s.proofs}))};return Ze(()=>{window.ondragover=
r=>r.preventDefault(),window.ondrop=r=>{r.preventDefault(),e?.(),o([...r.dataTransfer?.files??[]])}},[]),[t,o]}function Um({roster:e,origin:t}){let[n,o]=Le(""),r=n.replace(/\s/g,"").toLowerCase(),s=Array.
from({length:e.seats},(i,l)=>e.holder(l).name);return g("section",{class:"card",children:[g("h2",{children:["The roster of ",g("bdi",{children:Xe(e.name)})," ",g("span",{class:"faint",children:["epoch\
 ",e.epoch,", from ",g("bdi",{children:t})]})]}),g("p",{class:"fingerprint",children:e.fingerprint.match(/.{8}/g).map(i=>g("span",{children:i}))}),g("p",{class:"faint",children:s.join(" \xB7 ")}),g("l\
abel",{children:["Anybody can make up a roster, so compare this fingerprint with one that you trust.",g("input",{type:"text",spellcheck:!1,onInput:i=>o(i.currentTarget.value)})]}),r===e.fingerprint&&g(
"p",{class:"good",children:"\u2713 That is this roster's fingerprint."}),r&&r!==e.fingerprint&&g("p",{class:"bad",children:"\u2717 That is not this roster's fingerprint."})]})}function Gu(e){let{proofs:t,
problems:n}=e.drops,o=e.drops.roster??e.usual,r=o?.roster,s=bi(()=>r?t.map(l=>gs(l.bytes,r)):[],[t,r]);return g("div",{class:"narrow",children:[g("label",{class:"dropzone",children:[g("strong",{children:[
"Drop a receipt, an export or evidence here",o?"":", and the exchange's roster.json"]}),g("span",{class:"faint",children:"or click to choose. It is checked in this browser, and sent nowhere."}),g("inp\
ut",{type:"file",multiple:!0,onChange:({currentTarget:l})=>{e.add([...l.files]),l.value=""}})]}),n.map(l=>g("p",{class:"notice bad",children:l})),!o&&t.length>0&&g("p",{class:"notice warn",children:"N\
ow drop the roster. Nothing is checked without it."}),s.map((l,c)=>g(ys,{file:t[c].name,examination:l})),o&&g(Um,{...o}),e.children]})}var zm=["overview","topics","governance","evidence","verify"],Vm=5e3;function jm(){let[e,t]=Le(location.hash);return Ze(()=>{window.onhashchange=()=>t(location.hash),t(location.hash)},[]),e.slice(2).split(
"/")}function Wm(e){let[t,n]=Le();return Ze(()=>{let o,r=()=>Xn("roster.json").then(async s=>n({roster:wr(await s.text()),origin:"this node"})).catch(()=>o=window.setTimeout(r,2e3));return r(),()=>clearTimeout(
o)},[e.fingerprint,e.epoch]),t}function Gm({live:e,error:t}){let[n,o="",r]=jm(),s=n||"overview",i=Do("console/governance",Vm,e.governanceHeight),{topics:l=[],proposals:c=[],proposalCount:u=0}=i.value??
{},h=Wm(e),[p,_]=Wu(()=>location.hash="#/verify"),b={governance:c.filter(T=>T.state==="OPEN"||T.state==="APPROVED").length,evidence:e.cases},x=s==="partition"?"topics":s;return g(tt,{children:[g("head\
er",{children:[g(uf,{}),g("h1",{children:g("bdi",{children:Xe(e.exchange)})}),g("nav",{children:zm.map(T=>g("a",{href:`#/${T}`,"aria-current":T===x?"page":void 0,children:[T,!!b[T]&&g("span",{class:`b\
adge ${T}`,children:b[T]})]}))}),g("span",{class:"whose faint",children:["as seen by ",g("b",{children:e.members[e.self].name}),e.groups>1&&` in group ${e.group}`," \xB7 roster"," ",g("a",{href:"#/ver\
ify",title:e.fingerprint,children:g("code",{children:[e.fingerprint.slice(0,16),"\u2026"]})})]})]}),g("main",{class:t&&s!=="verify"?"stale":"",children:[t&&g("p",{class:"notice bad",children:[t," What\
 you see is the last that it said."]}),!t&&e.halt&&g("p",{class:"notice bad",children:["This group is halted. ",e.halt]}),!t&&!e.halt&&e.problem&&g("p",{class:"notice warn",children:["This node is not\
 ready. ",e.problem]}),!t&&i.error&&g("p",{class:"notice warn",children:["Cannot read the governance log. ",i.error]}),s==="overview"&&g($u,{live:e,topics:l}),s==="topics"&&!o&&g(Vu,{topics:l}),s==="t\
opics"&&o&&g(ju,{live:e,topics:l,name:o}),s==="partition"&&g(sf,{live:e,topics:l,partition:Number(o),upTo:r}),s==="governance"&&g(qu,{live:e,proposals:c,total:u}),s==="evidence"&&g(af,{cases:e.cases,roster:h?.
roster}),s==="verify"&&g(Gu,{drops:p,add:_,usual:h,children:g("p",{class:"faint",children:["This node served the code that does the checking. To rely on no node, keep the"," ",g("a",{href:"verifier.ht\
ml",download:!0,children:"verifier as one file"})," ","and the"," ",g("a",{href:"roster.json",download:!0,children:"roster"}),", and compare both with another member's."]})})]})]})}function Km(){let{live:e,
error:t}=ff();return e?g(Gm,{live:e,error:t}):g("main",{children:t&&g("p",{class:"notice bad",children:t})})}Ra(g(Km,{}),document.body.appendChild(document.createElement("div")));})();
