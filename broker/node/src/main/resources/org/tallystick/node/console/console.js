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
"use strict";(()=>{var pe,Sa,Hh,vn,di,Kr,Ta,Vr,Ba,gi,mi,Nh,er=Symbol.for("pv"),Yr={},Zr=[],Ih=/^m(i|n|o|s|text|space)$/,bi=Array.isArray,Ra=Zr.slice,Gn=Object.assign;function Wn(e){e&&e.parentNode&&e.remove()}function jr(e,t,n,o,r){var s={type:e,props:t,key:n,ref:o,__k:null,__:null,__b:0,__e:null,__c:null,constructor:er,__v:r||++Sa,__i:-1,__u:0};return!r&&pe.vnode&&pe.vnode(s),s}function We(e){return e.children}function Wr(e,t){this.props=e,this.context=t,this.__g=0}function En(e,t){if(t==null)return e.__&&En(e.__,e.__i+1);for(var n;t<e.__k.length;t++)if((n=e.__k[t])&&n.__e)return n.
__e;return typeof e.type!="function"||e.props.__P?null:En(e)}function Fh(e){var t,n=e.__v,o=n.__e,r=[],s=[],i=e.__P;i&&((t=Gn({constructor:er},n)).__v=n.__v+1,pe.vnode&&pe.vnode(t),_i(i,t,n,e.__n,i.namespaceURI,
32&n.__u?[o]:null,r,o||En(n),32&n.__u,s),t.__v=n.__v,t.__.__k[t.__i]=t,Ca(r,t,s),n.__=n.__e=null,t.__e!=o&&ka(t))}function ka(e){if((e=e.__)&&e.__c&&!e.props.__P)return e.__e=null,e.__k.some(function(t){
return t&&(e.__e=t.__e)}),ka(e)}function va(e){(8&e.__g||(e.__g|=8,vn.push(e),Kr++))&&di==pe.debounceRendering||((di=pe.debounceRendering)||queueMicrotask)(Ma)}function Ma(){try{for(var e,t=1;vn.length;)
vn.length>t&&vn.sort(Ta),e=vn.shift(),t=vn.length,8&e.__g&&Fh(e)}finally{(Kr=vn.length)&&(di||queueMicrotask)(Ma)}}function Aa(e,t,n,o,r,s,i,l,c,u,h){var p,b,_,x,v,B,L=o.__k||Zr,E=t.length;for(c=$h(n,
t,L,c,E),p=0;p<E;p++)(_=n.__k[p])!=null&&(b=~_.__i&&L[_.__i]||Yr,_.__i=p,B=_i(e,_,b,r,s,i,l,c,u,h),x=_.__e,(b.ref!=_.ref||8&b.__u)&&(b.ref&&yi(b.ref,null,_,b),_.ref&&h.push(_.ref,_.__c||x,_)),v=v||x,4&
_.__u?(c=Oa(_,c,e,!b.__v),b.__e&&(b.__e=null)):typeof _.type=="function"&&B!==void 0?c=B:x&&(c=x.nextSibling),_.__u&=-21);return n.__e=v,c}function $h(e,t,n,o,r){var s,i,l,c,u,h,p,b,_,x=n.length,v=x,B=0,
L=0,E=e.__k=Array(r);for(s=0;s<r;s++)(i=t[s])!=null&&typeof i!="boolean"&&typeof i!="function"?(typeof i!="object"||i.constructor===String?i=E[s]=jr(null,i):bi(i)?i=E[s]=jr(We,{children:i}):i.constructor===
er&&i.__b?i=E[s]=jr(i.type,i.props,i.key,i.ref,i.__v):E[s]=i,c=s+B,i.__=e,i.__b=e.__b+1,l=null,~(u=i.__i=qh(i,n,c,v))&&(v--,(l=n[u])&&(l.__u|=2)),l&&l.__v?(i.__u|=16,u==c-1?B--:u==c+1?B++:u!=c&&(u>c?B--:
B++,L=1)):(~u||(r>x?B--:r<x&&B++),typeof i.type!="function"&&(i.__u|=4))):E[s]=null;if(L){for(h=[],p=[],s=0;s<r;s++)if((i=E[s])&&16&i.__u){for(B=0,b=h.length;B<b;)h[_=B+b>>1]<i.__i?B=_+1:b=_;h[B]=i.__i,
p[s]=B+1}for(B=h.length;s--;)p[s]&&(p[s]==B?B--:E[s].__u|=4)}if(v)for(s=0;s<x;s++)!(l=n[s])||2&l.__u||(l.__e==o&&(o=En(l)),xi(l,l));return o}function Oa(e,t,n,o){var r,s,i,l;if(typeof e.type=="functio\
n"){if(e.props.__P)return t;if(r=e.__k)for(s=0;s<r.length;s++)r[s]&&(r[s].__=e,t=Oa(r[s],t,n,!1));return t}for(t&&!t.parentNode&&(t=En(e))&&!t.parentNode&&(t=null),i=e.__e,l=t;l&&l.nodeType==8;)l=l.nextSibling;
for(i!=l&&(!o&&n.moveBefore&&i.parentNode?n.moveBefore(i,t):n.insertBefore(i,t||null)),t=i;(t=t&&t.nextSibling)&&t.nodeType==8&&!t.data.startsWith("$s"););return t}function qh(e,t,n,o){var r,s=e.key,i=e.type,l=t[n],c=l&&!(2&l.__u);if(l===null&&s==null||c&&s==l.key&&i==l.type)return n;if(o>(c?1:0)){for(r=n-1;r>=0;r--)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r;
for(r=n+1;r<t.length;r++)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r}return-1}function Ea(e,t,n){n==null&&(n=""),t[0]=="-"?e.setProperty(t,n):e[t]=n}function zr(e,t,n,o,r){var s,i;if(t=="sty\
le")if(typeof n=="string")e.style.cssText=n;else{if(typeof o=="string"&&(e.style.cssText=o=""),o)for(t in o)n&&t in n||Ea(e.style,t);if(n)for(t in n)o&&n[t]==o[t]||Ea(e.style,t,n[t])}else if(t[0]=="o"&&
t[1]=="n")typeof n!="function"&&(n=null),typeof o!="function"&&(o=null),(e.__e||(e.__e={}))[t]=n,n&&o||(i=mi[t]||(mi[t]=Uh(t)),(e.__a||(e.__a={}))[t]=gi,s=t!=(t=t.replace(Ba,"$1")),(t=t.slice(2))[0]<"\
a"&&(t=t.toLowerCase()),n?e.addEventListener(t,i,s):e.removeEventListener(t,i,s));else{if(r=="http://www.w3.org/2000/svg")t=t.replace(/xlink(H|:h)/,"h").replace(/sName$/,"s");else if(t!="width"&&t!="h\
eight"&&t!="href"&&t!="list"&&t!="form"&&t!="tabIndex"&&t!="download"&&t!="rowSpan"&&t!="colSpan"&&t!="role"&&t!="popover"&&t in e)try{return void(e[t]=n??"")}catch{}if(typeof n=="function")return;n==
null||n===!1&&t[4]!="-"?e.removeAttribute(t):e.setAttribute(t,t=="popover"&&n==1?"":n)}}function Uh(e){return function(t){var n=this.__e;if(n){if(n=n[e],t[Vr]==null)t[Vr]=gi++;else if(t[Vr]<this.__a[e])
return;return n(pe.event?pe.event(t):t)}}}function _i(e,t,n,o,r,s,i,l,c,u){var h,p,b,_,x,v,B,L,E,S,T,P,C,K,I,F,q,M,U=t.type;if(t.constructor!==er)return null;128&n.__u&&(c=32&n.__u,h=n.__c.__z)&&(t.__u|=
c,p=s=[],h.nodeType==8?l=Gr(h,s):s.push(h),l=s[0]||l),(h=pe.__b)&&h(t);e:if(typeof U=="function"){b=i.length;try{if(L=t.props,E=(h=U.prototype)&&h.render,S=(h=U.contextType)&&o[h.__c],T=h?S?S.props.value:
h.__:o,(_=n.__c)?(t.__c=_,2&_.__g&&(_.__g|=1)):(E?t.__c=_=new U(L,T):(t.__c=_=new Wr(L,T),_.constructor=U,_.render=Vh),S&&S.sub(_),_.state||(_.state={}),_.__n=o,_.__g|=8,_.__h=[],_.__k=[]),E&&(_.__s||
(_.__s=_.state),U.getDerivedStateFromProps&&(_.__s==_.state&&(_.__s=Gn({},_.__s)),Gn(_.__s,U.getDerivedStateFromProps(L,_.__s)))),x=_.props,v=_.state,_.__v=t,n.__c){if(L!==x&&E&&!U.getDerivedStateFromProps&&
_.componentWillReceiveProps&&_.componentWillReceiveProps(L,T),t.__v==n.__v&&!(8&_.__g)||!(4&_.__g)&&_.shouldComponentUpdate&&_.shouldComponentUpdate(L,_.__s,T)===!1){t.__v!=n.__v&&(_.props=L,_.state=_.
__s,_.__g&=-9),t.__e=n.__e,t.__k=n.__k,t.__k.some(function(D){D&&(D.__=t)}),Zr.push.apply(_.__h,_.__k),_.__k=[],_.__h.length&&i.push(_),l=En(n);break e}_.componentWillUpdate&&_.componentWillUpdate(L,_.
__s,T),E&&_.componentDidUpdate&&_.__h.push(function(){_.componentDidUpdate(x,v,B)})}else E&&!U.getDerivedStateFromProps&&_.componentWillMount&&_.componentWillMount(),E&&_.componentDidMount&&_.__h.push(
_.componentDidMount);_.context=T,_.props=L,_.__P=e,_.__g&=-5,P=pe.__r,C=E?25:0;do _.__g&=-9,P&&P(t),h=_.render(_.props,_.state=_.__s,_.context);while(8&_.__g&&++C<25);E&&(Zr.push.apply(_.__h,_.__k),_.
__k=[]),_.state=_.__s,_.getChildContext&&(o=Gn({},o,_.getChildContext())),E&&n.__c&&_.getSnapshotBeforeUpdate&&(B=_.getSnapshotBeforeUpdate(x,v)),K=h&&h.type===We&&h.key==null?h.props.children:h,L.__P&&
(h=l,r=(e=L.__P).namespaceURI,c=s=null,n.props&&n.props.__P!=e&&(n.__k.some(function(D){D&&xi(D,D)}),n.__k=null),l=n.__k?En(n,0):null),l=Aa(e,bi(K)?K:[K],t,n,o,r,s,i,l,c,u),L.__P&&(t.__e=null,l=h),t.__u&=
-161,p&&p.some(Wn),_.__h.length&&i.push(_),1&_.__g&&(_.__g&=-4)}catch(D){if(i.length=b,t.__v=null,c||s)if(D&&D.then){if(t.__u|=128|c,s){for(~(q=s.indexOf(l||void 0))||(q=s.length);(M=s[q-1])&&M.nodeType==
8;)q--;for(;q<s.length;q++)if(M=s[q])if(s[q]=null,I){if(M==F)break}else{if(M.nodeType!=8)break;M.data.startsWith("$s")&&(F=Gr(I=M))}}if(!I){for(;l&&l.nodeType==8&&l.nextSibling;)l=l.nextSibling;I=l}(h=
Gr(I=t.__c.__z||(t.__c.__z=I)))?(t.__e=I,l=h):t.__e=l,l=l&&l.nextSibling}else s&&s.some(Wn);else t.__e=n.__e;t.__k||(t.__k=n.__k||[]),D&&D.then||La(t),pe.__e(D,t,n)}}else l=t.__e=zh(n.__e,t,n,o,r,s,i,
c,u,e);return(h=pe.diffed)&&h(t),l}function Gr(e,t){if(e&&e.nodeType==8&&e.data.startsWith("$s"))for(var n=1;e=e.nextSibling;){if(e.nodeType==8){if(e.data.startsWith("$s"))n++;else if(e.data.startsWith(
"/$s")&&!--n)return e}t&&t.push(e)}}function La(e){e&&(e.__c&&(e.__c.__g|=4),e.__k&&e.__k.some(La))}function Ca(e,t,n){for(var o=0;o<n.length;)yi(n[o++],n[o++],n[o++]);pe.__c&&pe.__c(t,e),e.some(function(r){
try{e=r.__h,r.__h=[],e.some(function(s){s.call(r)})}catch(s){pe.__e(s,r.__v)}})}function zh(e,t,n,o,r,s,i,l,c,u){var h,p,b,_,x,v,B,L,E=n.props||Yr,S=t.props,T=t.type;if(T=="svg"?r="http://www.w3.org/2\
000/svg":T=="math"?r="http://www.w3.org/1998/Math/MathML":r||(r="http://www.w3.org/1999/xhtml"),s){for(h=0;h<s.length;h++)if((x=s[h])&&(T?x.localName==T:x.nodeType==3)){e=x,s[h]=null;break}}if(!e){if(L=
u.ownerDocument||document,!T)return L.createTextNode(S);e=L.createElementNS(r,T,S.is?S:u),l&&(pe.__m&&pe.__m(t,s),l=!1),s=null}if(T){if(u=T=="template"&&e.content||e,s=T=="textarea"&&S.defaultValue!=null?
null:s&&Ra.call(u.childNodes),!l&&s)for(E={},h=0;h<e.attributes.length;h++)E[(x=e.attributes[h]).name]=x.value;for(h in E)x=E[h],h=="dangerouslySetInnerHTML"?b=x:h=="children"||h in S||h=="value"&&"de\
faultValue"in S||h=="checked"&&"defaultChecked"in S||zr(e,h,null,x,r);for(h in S)x=S[h],h=="children"?_=x:h=="dangerouslySetInnerHTML"?p=x:h=="value"?v=x:h=="checked"?B=x:l&&typeof x!="function"||E[h]===
x||zr(e,h,x,E[h],r);p?(l||b&&(p.__html==b.__html||p.__html==e.innerHTML)||(e.innerHTML=p.__html),t.__k=[]):(b&&(e.textContent=""),(T=="foreignObject"||r=="http://www.w3.org/1998/Math/MathML"&&Ih.test(
T))&&(r="http://www.w3.org/1999/xhtml"),Aa(u,bi(_)?_:[_],t,n,o,r,s,i,s?s[0]:n.__k&&En(n,0),l,c),s&&s.some(Wn)),l&&T!="textarea"||(h="value",T=="progress"&&v==null?e.removeAttribute(h):v==null||v===e[h]&&
(T!="progress"||v)||zr(e,h,v,E[h],r),h="checked",B!=null&&B!=e[h]&&zr(e,h,B,E[h],r))}else E===S||l&&e.data==S||(e.data=S);return e}function yi(e,t,n,o){try{typeof e=="function"?t?t.__x=e(t)||1:o&&(o=o.
__c||o.__e)&&(t=o.__x)&&(o.__x=null,typeof t=="function"?t():e(null)):e.current=t}catch(r){pe.__e(r,n)}}function xi(e,t,n){var o,r,s,i;if(pe.unmount&&pe.unmount(e),!(o=e.ref)||o.current&&o.current!=e.
__e||yi(o,null,t,e),o=e.__c){if(o.componentWillUnmount)try{o.componentWillUnmount()}catch(l){pe.__e(l,t)}o.__P=o.__n=null}if(o=e.__k)for(i=0;i<o.length;i++)o[i]&&xi(o[i],t,typeof e.type!="function"||n&&
!e.props.__P);!n&&(o=e.__c)&&(o=o.__z)&&(r=Gr(o,s=[]))&&(o==e.__e&&s.some(Wn),Wn(r),Wn(o)),n||Wn(e.__e),e.__e=e.__c=e.__=null}function Vh(e,t,n){return this.constructor(e,n)}function Pa(e,t){var n,o,r,
s;pe.__&&pe.__(e,t),t.nodeType==9&&(t=t.documentElement),o=(n=e&&32&e.__u)?null:t.__k,t.__k=jr(We,{children:[e]}),r=[],s=[],_i(t,t.__k,o||Yr,Yr,t.namespaceURI,o?null:t.firstChild?Ra.call(t.childNodes):
null,r,o?o.__e:t.firstChild,n,s),Ca(r,t.__k,s),t.__k.props.children=null}pe={__e:function(e,t,n,o){for(var r,s,i;t=t.__;)if((r=t.__c)&&!(1&r.__g)){r.__g|=4;try{if((i=(s=r.constructor)&&s.getDerivedStateFromError)&&r.setState(s.getDerivedStateFromError(e)),r.componentDidCatch&&
(r.componentDidCatch(e,o||{}),i=1),i&&8&r.__g)return void(r.__g|=2)}catch(l){e=l}}throw Kr=0,e}},Sa=0,Hh=function(e){return e!=null&&e.constructor===er},Wr.prototype.setState=function(e,t){var n=this.
__s;n&&n!=this.state||(n=this.__s=Gn({},this.state)),typeof e=="function"&&(e=e(Gn({},n),this.props)),e&&(Gn(n,e),this.__v&&(t&&this.__k.push(t),va(this)))},Wr.prototype.forceUpdate=function(e){this.__v&&
(this.__g|=4,e&&this.__h.push(e),va(this))},Wr.prototype.render=We,vn=[],Kr=0,Ta=function(e,t){return e.__v.__b-t.__v.__b},Vr=Symbol(),Ba=/(PointerCapture)$|Capture$/i,gi=0,mi={},Nh=0;var nr,He,wi,Da,vi=Object.is,Qr=0,Va=[],Ei=[],Oe=pe,Ha=Oe.__b,Na=Oe.__r,Ia=Oe.diffed,Fa=Oe.__c,$a=Oe.unmount,qa=Oe.__;function Ti(e,t){Oe.__h&&Oe.__h(He,e,Qr||t),Qr=0;var n=He.__H||(He.__H={__:[],__h:[]});
return e>=n.__.length&&n.__.push({}),n.__[e]}function Le(e){return Qr=1,jh(Wa,e)}function jh(e,t,n){var o=Ti(nr++,2);if(o.t=e,!o.__c&&(o.__=[n?n(t):Wa(void 0,t),function(s){var i=(o.__N||o.__)[0],l=o.
t(i,s);vi(i,l)||(o.__N=[l,o.__[1]],o.__c.setState({}))}],o.__c=He,!He.__f)){He.__f=!0;var r=He.shouldComponentUpdate;He.shouldComponentUpdate=function(s,i,l){var c=this.__H;if(!c)return!0;var u=!1,h=this.
props!=s;if(c.__.some(function(b){b.__N&&(u=!0,vi(b.__[0],b.__N[0])||(h=!0))}),r){var p=r.call(this,s,i,l);return u?p||h:p}return!u||h}}return o.__}function Xe(e,t){var n=Ti(nr++,3);!Oe.__s&&ja(n.__H,
t)&&(n.__P=!0,n.__=e,n.u=t,He.__H.__h.push(n))}function Kn(e){return Qr=5,Bi(function(){return{current:e}},[])}function Bi(e,t){var n=Ti(nr++,7);return ja(n.__H,t)&&(n.__=e(),n.__H=t),n.__}function Wh(){var e;do{for(;e=Ei.shift();)try{tr(e)}catch(n){Oe.__e(n,{__:(e=e.__P)&&e.__v})}for(;e=Va.shift();){var t=e.__H;if(e.__P&&t)try{t.__h.some(tr),t.__h.some(Si),t.__h=[]}catch(n){t.__h=[],Oe.
__e(n,e.__v)}}}while(Ei.length)}Oe.__b=function(e){He=null,Ha&&Ha(e)},Oe.__=function(e,t){e&&t.__k&&t.__k.__m&&(e.__m=t.__k.__m),qa&&qa(e,t)},Oe.__r=function(e){Na&&Na(e),nr=0;var t=(He=e.__c).__H;t&&
(wi==He?He.__h=[]:(t.__h.some(tr),t.__h.some(Si),nr=0),t.__h=[],t.__.some(function(n){n.__N&&(n.__=n.__N),n.u=n.__N=void 0})),wi=He},Oe.diffed=function(e){Ia&&Ia(e);var t=e.__c;t&&t.__H&&(t.__H.__h.length&&
za(Va.push(t)),t.__H.__.some(function(n){n.u&&(n.__H=n.u)})),wi=He=null},Oe.__c=function(e,t){t.some(function(n){try{n.__h.some(tr),n.__h=n.__h.filter(function(o){return!o.__||Si(o)})}catch(o){n.__h=[
function(){throw o}]}}),Fa&&Fa(e,t)},Oe.unmount=function(e){$a&&$a(e);var t,n,o=e.__c;o&&o.__H&&(o.__H.__.some(function(r){try{if(r.__P&&r.__c){if(n===void 0){for(n=e.__;n&&(!n.__c||!n.__c.__P);)n=n.__;
n=n&&n.__c}r.__P=n,za(Ei.push(r))}else tr(r)}catch(s){t=s}}),o.__H=void 0,t&&Oe.__e(t,o.__v))};var Ua=typeof requestAnimationFrame=="function";function Gh(e){var t,n=function(){clearTimeout(o),Ua&&cancelAnimationFrame(
t),setTimeout(e)},o=setTimeout(n,35);Ua&&(t=requestAnimationFrame(n))}function za(e){e!=1&&Da==Oe.requestAnimationFrame||((Da=Oe.requestAnimationFrame)||Gh)(Wh)}function tr(e){var t=He,n=e.__c;typeof n==
"function"&&(e.__c=void 0,n()),He=t}function Si(e){var t=He;e.__c=e.__(),He=t}function ja(e,t){return!e||e.length!=t.length||t.some(function(n,o){return!vi(n,e[o])})}function Wa(e,t){return typeof t==
"function"?t(e):t}var Xr=BigInt(4294967295),Ga=BigInt(32);function Kh(e,t=!1){return t?{h:Number(e&Xr),l:Number(e>>Ga&Xr)}:{h:Number(e>>Ga&Xr)|0,l:Number(e&Xr)|0}}function Ka(e,t=!1){let n=e.length,o=new Uint32Array(n),
r=new Uint32Array(n);for(let s=0;s<n;s++){let{h:i,l}=Kh(e[s],t);[o[s],r[s]]=[i,l]}return[o,r]}var Yh=e=>e/2**32|0,Zh=e=>e>>>0;function Ya(e,t,n,o){let r=Yh(n),s=Zh(n);e.setUint32(t,o?s:r,o),e.setUint32(t+4,o?r:s,o)}var Ri=(e,t,n)=>e>>>n,ki=(e,t,n)=>e<<32-n|t>>>n,Yn=(e,t,n)=>e>>>n|t<<32-n,Zn=(e,t,n)=>e<<
32-n|t>>>n,or=(e,t,n)=>e<<64-n|t>>>n-32,rr=(e,t,n)=>e>>>n-32|t<<64-n;function Zt(e,t,n,o){let r=(t>>>0)+(o>>>0);return{h:e+n+(r/2**32|0)|0,l:r|0}}var Za=(e,t,n)=>(e>>>0)+(t>>>0)+(n>>>0),Qa=(e,t,n,o)=>t+n+o+(e/2**32|0)|0,Xa=(e,t,n,o)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0),Ja=(e,t,n,o,r)=>t+
n+o+r+(e/2**32|0)|0,ec=(e,t,n,o,r)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0)+(r>>>0),tc=(e,t,n,o,r,s)=>t+n+o+r+s+(e/2**32|0)|0;function Jr(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var Mi=e=>e?`"${e}" `:"";function sr(e,t=""){if(typeof e!=
"number")throw new TypeError(Mi(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(e)||e<0)throw new RangeError(Mi(t)+"expected integer >= 0, got "+e);return e}function Qt(e,t,n=""){if(Jr(e)&&(t===void 0||e.length===t))return e;t!==void 0&&sr(t,"length");let o=Jr(e),r=t!==void 0?` of length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=Mi(n)+"expect\
ed Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}var Xh=(e,t)=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError((t==="object"?"":`"${t}" `)+"expected object, got type="+typeof e)},nc=(e,t)=>{Xh(e,t);let n=Object.getPrototypeOf(
e);if(n!==Object.prototype&&n!==null)throw new TypeError(`"${t}" expected plain object`);if(Object.hasOwn(e,"__proto__"))throw new TypeError(`"${t}.__proto__" is not allowed`)};function Ai(e,t=!0){if(e.
destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function rc(e,t){Qt(e,void 0,"output");let n=t.outputLen;if(!(e.length>=n))throw new RangeError(
'"output" expected length >= '+n)}function ko(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function es(e){return new DataView(e.buffer,e.byteOffset,e.byteLength)}function Dt(e,t){return e<<32-t|e>>>t}var sc=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Jh=Array.from({length:256},(e,t)=>t.toString(16).padStart(2,"0"));function Mo(e){if(Qt(e),sc)return e.toHex();
let t="";for(let n=0;n<e.length;n++)t+=Jh[e[n]];return t}function oc(e){return e>=48&&e<=57?e-48:e>=65&&e<=70?e-55:e>=97&&e<=102?e-87:void 0}function Ao(e){if(typeof e!="string")throw new TypeError("h\
ex string expected, got "+typeof e);if(sc)try{return Uint8Array.fromHex(e)}catch(r){throw r instanceof SyntaxError?new RangeError(r.message):r}let t=e.length,n=t/2;if(t%2)throw new RangeError("hex str\
ing expected, got unpadded hex of length "+t);let o=new Uint8Array(n);for(let r=0,s=0;r<n;r++,s+=2){let i=oc(e.charCodeAt(s)),l=oc(e.charCodeAt(s+1));if(i===void 0||l===void 0){let c=e[s]+e[s+1];throw new RangeError(
'hex string expected, got non-hex character "'+c+'" at index '+s)}o[r]=i*16+l}return o}function ic(e){if(typeof e!="string")throw new TypeError("string expected");let t=new TextEncoder().encode(e);try{return new Uint8Array(t)}finally{ko(t)}}function ir(...e){let t=0;for(let o=0;o<e.length;o++){let r=e[o];Qt(r),t+=r.length}let n=new Uint8Array(t);for(let o=0,r=0;o<e.length;o++){let s=e[o];n.set(s,r),r+=s.length}return n}function ep(e,t,n="opts"){return nc(e,"defaults"),t!==void 0&&nc(t,n),Object.assign(Object.create(null),e,t)}function Oi(e,t={}){if(typeof e!="function")throw new TypeError('"hashCons" expected functi\
on, got type='+typeof e);t=ep({},t,"info");let n=(r,s)=>e(s).update(r).digest(),o=e(void 0);return n.outputLen=o.outputLen,n.blockLen=o.blockLen,n.canXOF=o.canXOF,n.create=r=>e(r),Object.assign(n,t),Object.
freeze(n)}function lc(e=32){sr(e,"bytesLength");let t=typeof globalThis=="object"?globalThis.crypto:null;if(typeof t?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be define\
d");if(e>65536)throw new RangeError(`"bytesLength" expected <= 65536, got ${e}`);return t.getRandomValues(new Uint8Array(e))}var Li=e=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,e])});function ac(e,t,n){return e&t^~e&n}function cc(e,t,n){return e&t^e&n^t&n}var lr=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(t,n,o,r){
this.blockLen=t,this.outputLen=n,this.padOffset=o,this.isLE=r,this.buffer=new Uint8Array(t),this.view=es(this.buffer)}update(t){Ai(this),Qt(t);let{view:n,buffer:o,blockLen:r}=this,s=t.length,i=!1;for(let l=0;l<
s;){let c=Math.min(r-this.pos,s-l);if(c===r){let u=es(t);for(;r<=s-l;l+=r)this.process(u,l);i=!0;continue}o.set(l===0&&c===s?t:t.subarray(l,l+c),this.pos),this.pos+=c,l+=c,this.pos===r&&(this.process(
n,0),this.pos=0,i=!0)}return this.length+=t.length,i&&this.roundClean(),this}digestInto(t){Ai(this),rc(t,this),this.finished=!0;let{buffer:n,view:o,blockLen:r,isLE:s}=this,{pos:i}=this;n[i++]=128,n.fill(
0,i),this.padOffset>r-i&&(this.process(o,0),n.fill(0)),Ya(o,r-8,this.length*8,s),this.process(o,0),this.roundClean();let l=t===n?o:es(t),c=this.outputLen,u=c/4,h=this.get();if(c%4||u>h.length)throw new Error(
"invalid outputLen");for(let p=0;p<u;p++)l.setUint32(4*p,h[p],s)}digest(){let{buffer:t,outputLen:n}=this;this.digestInto(t);let o=t.slice(0,n);return this.destroy(),o}_cloneIntoMeta(t){let{buffer:n,length:o,
finished:r,destroyed:s,pos:i}=this;return t.destroyed=s,t.finished=r,t.length=o,t.pos=i,i&&t.buffer.set(n),t}clone(){return this._cloneInto()}},fc=Uint32Array.from([1779033703,3144134277,1013904242,2773480762,
1359893119,2600822924,528734635,1541459225]);var uc=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var tp=Uint32Array.from([1116352408,1899447441,3049323471,3921009573,961987163,1508970993,2453635748,2870763221,3624381080,310598401,607225278,1426881987,1925078388,2162078206,2614888103,3248222580,3835390401,
4022224774,264347078,604807628,770255983,1249150122,1555081692,1996064986,2554220882,2821834349,2952996808,3210313671,3336571891,3584528711,113926993,338241895,666307205,773529912,1294757372,1396182291,
1695183700,1986661051,2177026350,2456956037,2730485921,2820302411,3259730800,3345764771,3516065817,3600352804,4094571909,275423344,430227734,506948616,659060556,883997877,958139571,1322822218,1537002063,
1747873779,1955562222,2024104815,2227730452,2361852424,2428436474,2756734187,3204031479,3329325298]),Sn=new Uint32Array(64),Ci=class extends lr{A=0;B=0;C=0;D=0;E=0;F=0;G=0;H=0;constructor(t,n){super(64,
t,8,!1),this.A=n[0]|0,this.B=n[1]|0,this.C=n[2]|0,this.D=n[3]|0,this.E=n[4]|0,this.F=n[5]|0,this.G=n[6]|0,this.H=n[7]|0}get(){let{A:t,B:n,C:o,D:r,E:s,F:i,G:l,H:c}=this;return[t,n,o,r,s,i,l,c]}set(t,n,o,r,s,i,l,c){
this.A=t|0,this.B=n|0,this.C=o|0,this.D=r|0,this.E=s|0,this.F=i|0,this.G=l|0,this.H=c|0}_cloneInto(t){return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let p=0;p<
16;p++,n+=4)Sn[p]=t.getUint32(n,!1);for(let p=16;p<64;p++){let b=Sn[p-15],_=Sn[p-2],x=Dt(b,7)^Dt(b,18)^b>>>3,v=Dt(_,17)^Dt(_,19)^_>>>10;Sn[p]=v+Sn[p-7]+x+Sn[p-16]|0}let{A:o,B:r,C:s,D:i,E:l,F:c,G:u,H:h}=this;
for(let p=0;p<64;p++){let b=Dt(l,6)^Dt(l,11)^Dt(l,25),_=h+b+ac(l,c,u)+tp[p]+Sn[p]|0,v=(Dt(o,2)^Dt(o,13)^Dt(o,22))+cc(o,r,s)|0;h=u,u=c,c=l,l=i+_|0,i=s,s=r,r=o,o=_+v|0}o=o+this.A|0,r=r+this.B|0,s=s+this.
C|0,i=i+this.D|0,l=l+this.E|0,c=c+this.F|0,u=u+this.G|0,h=h+this.H|0,this.set(o,r,s,i,l,c,u,h)}roundClean(){ko(Sn)}destroy(){this.destroyed=!0,this.set(0,0,0,0,0,0,0,0),ko(this.buffer)}},Pi=class extends Ci{constructor(){
super(32,fc)}};var hc=Ka(["0x428a2f98d728ae22","0x7137449123ef65cd","0xb5c0fbcfec4d3b2f","0xe9b5dba58189dbbc","0x3956c25bf348b538","0x59f111f1b605d019","0x923f82a4af194f9b","0xab1c5ed5da6d8118","0xd807aa98a3030242",
"0x12835b0145706fbe","0x243185be4ee4b28c","0x550c7dc3d5ffb4e2","0x72be5d74f27b896f","0x80deb1fe3b1696b1","0x9bdc06a725c71235","0xc19bf174cf692694","0xe49b69c19ef14ad2","0xefbe4786384f25e3","0x0fc19dc6\
8b8cd5b5","0x240ca1cc77ac9c65","0x2de92c6f592b0275","0x4a7484aa6ea6e483","0x5cb0a9dcbd41fbd4","0x76f988da831153b5","0x983e5152ee66dfab","0xa831c66d2db43210","0xb00327c898fb213f","0xbf597fc7beef0ee4","\
0xc6e00bf33da88fc2","0xd5a79147930aa725","0x06ca6351e003826f","0x142929670a0e6e70","0x27b70a8546d22ffc","0x2e1b21385c26c926","0x4d2c6dfc5ac42aed","0x53380d139d95b3df","0x650a73548baf63de","0x766a0abb3\
c77b2a8","0x81c2c92e47edaee6","0x92722c851482353b","0xa2bfe8a14cf10364","0xa81a664bbc423001","0xc24b8b70d0f89791","0xc76c51a30654be30","0xd192e819d6ef5218","0xd69906245565a910","0xf40e35855771202a","0\
x106aa07032bbd1b8","0x19a4c116b8d2d0c8","0x1e376c085141ab53","0x2748774cdf8eeb99","0x34b0bcb5e19b48a8","0x391c0cb3c5c95a63","0x4ed8aa4ae3418acb","0x5b9cca4f7763e373","0x682e6ff3d6b2b8a3","0x748f82ee5d\
efb2fc","0x78a5636f43172f60","0x84c87814a1f0ab72","0x8cc702081a6439ec","0x90befffa23631e28","0xa4506cebde82bde9","0xbef9a3f7b2c67915","0xc67178f2e372532b","0xca273eceea26619c","0xd186b8c721c0c207","0x\
eada7dd6cde0eb1e","0xf57d4f7fee6ed178","0x06f067aa72176fba","0x0a637dc5a2c898a6","0x113f9804bef90dae","0x1b710b35131c471b","0x28db77f523047d84","0x32caab7b40c72493","0x3c9ebe0a15c9bebc","0x431d67c49c1\
00d4c","0x4cc5d4becb3e42b6","0x597f299cfc657e2a","0x5fcb6fab3ad6faec","0x6c44198c4a475817"].map(e=>BigInt(e))),np=hc[0],op=hc[1],Tn=new Uint32Array(80),Bn=new Uint32Array(80),Di=class extends lr{Ah=0;Al=0;Bh=0;Bl=0;Ch=0;Cl=0;Dh=0;Dl=0;Eh=0;El=0;Fh=0;Fl=0;Gh=0;Gl=0;Hh=0;Hl=0;constructor(t,n){
super(128,t,16,!1),this.Ah=n[0]|0,this.Al=n[1]|0,this.Bh=n[2]|0,this.Bl=n[3]|0,this.Ch=n[4]|0,this.Cl=n[5]|0,this.Dh=n[6]|0,this.Dl=n[7]|0,this.Eh=n[8]|0,this.El=n[9]|0,this.Fh=n[10]|0,this.Fl=n[11]|0,
this.Gh=n[12]|0,this.Gl=n[13]|0,this.Hh=n[14]|0,this.Hl=n[15]|0}get(){let{Ah:t,Al:n,Bh:o,Bl:r,Ch:s,Cl:i,Dh:l,Dl:c,Eh:u,El:h,Fh:p,Fl:b,Gh:_,Gl:x,Hh:v,Hl:B}=this;return[t,n,o,r,s,i,l,c,u,h,p,b,_,x,v,B]}set(t,n,o,r,s,i,l,c,u,h,p,b,_,x,v,B){
this.Ah=t|0,this.Al=n|0,this.Bh=o|0,this.Bl=r|0,this.Ch=s|0,this.Cl=i|0,this.Dh=l|0,this.Dl=c|0,this.Eh=u|0,this.El=h|0,this.Fh=p|0,this.Fl=b|0,this.Gh=_|0,this.Gl=x|0,this.Hh=v|0,this.Hl=B|0}_cloneInto(t){
return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let S=0;S<16;S++,n+=4)Tn[S]=t.getUint32(n),Bn[S]=t.getUint32(n+=4);for(let S=16;S<80;S++){let T=Tn[S-15]|0,P=Bn[S-
15]|0,C=Yn(T,P,1)^Yn(T,P,8)^Ri(T,P,7),K=Zn(T,P,1)^Zn(T,P,8)^ki(T,P,7),I=Tn[S-2]|0,F=Bn[S-2]|0,q=Yn(I,F,19)^or(I,F,61)^Ri(I,F,6),M=Zn(I,F,19)^rr(I,F,61)^ki(I,F,6),U=Xa(K,M,Bn[S-7],Bn[S-16]),D=Ja(U,C,q,
Tn[S-7],Tn[S-16]);Tn[S]=D|0,Bn[S]=U|0}let{Ah:o,Al:r,Bh:s,Bl:i,Ch:l,Cl:c,Dh:u,Dl:h,Eh:p,El:b,Fh:_,Fl:x,Gh:v,Gl:B,Hh:L,Hl:E}=this;for(let S=0;S<80;S++){let T=Yn(p,b,14)^Yn(p,b,18)^or(p,b,41),P=Zn(p,b,14)^
Zn(p,b,18)^rr(p,b,41),C=p&_^~p&v,K=b&x^~b&B,I=ec(E,P,K,op[S],Bn[S]),F=tc(I,L,T,C,np[S],Tn[S]),q=I|0,M=Yn(o,r,28)^or(o,r,34)^or(o,r,39),U=Zn(o,r,28)^rr(o,r,34)^rr(o,r,39),D=o&s^o&l^s&l,A=r&i^r&c^i&c;L=
v|0,E=B|0,v=_|0,B=x|0,_=p|0,x=b|0,{h:p,l:b}=Zt(u|0,h|0,F|0,q|0),u=l|0,h=c|0,l=s|0,c=i|0,s=o|0,i=r|0;let H=Za(q,U,A);o=Qa(H,F,M,D),r=H|0}({h:o,l:r}=Zt(this.Ah|0,this.Al|0,o|0,r|0)),{h:s,l:i}=Zt(this.Bh|
0,this.Bl|0,s|0,i|0),{h:l,l:c}=Zt(this.Ch|0,this.Cl|0,l|0,c|0),{h:u,l:h}=Zt(this.Dh|0,this.Dl|0,u|0,h|0),{h:p,l:b}=Zt(this.Eh|0,this.El|0,p|0,b|0),{h:_,l:x}=Zt(this.Fh|0,this.Fl|0,_|0,x|0),{h:v,l:B}=Zt(
this.Gh|0,this.Gl|0,v|0,B|0),{h:L,l:E}=Zt(this.Hh|0,this.Hl|0,L|0,E|0),this.set(o,r,s,i,l,c,u,h,p,b,_,x,v,B,L,E)}roundClean(){ko(Tn,Bn)}destroy(){this.destroyed=!0,ko(this.buffer),this.set(0,0,0,0,0,0,
0,0,0,0,0,0,0,0,0,0)}},Hi=class extends Di{constructor(){super(64,uc)}};var pc=Oi(()=>new Pi,Li(1));var ar=Oi(()=>new Hi,Li(3));function ns(e,t,n=()=>{}){if(!Array.isArray(e))throw new TypeError(`"${t}" expected array, got type=${typeof e}`);for(let o=0;o<e.length;o++)n(e[o],`${t}[${o}]`);return e}var ft=(e,t,n)=>Qt(e,t,n),Ni=sr;function Rn(e,t="object"){if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(t==="object"?"expected valid options object":`"${t}" expected object, got type=${typeof e}`);return e}function Qn(e,t){
if(typeof e!="function")throw new TypeError(`"${t}" is invalid: expected function, got ${typeof e}`);return e}var mc=Mo,Ii=(...e)=>ir(...e),gc=e=>Ao(e),cr=Jr,Fi=e=>lc(e),ts=BigInt(0),dc=BigInt(1),rp=e=>e?
`"${e}" `:"";function an(e,t=""){if(typeof e!="boolean")throw new TypeError(rp(t)+"expected boolean, got type="+typeof e);return e}function sp(e){if(typeof e=="bigint"){if(!kn(e))throw new RangeError(
"positive bigint expected, got "+e)}else Ni(e);return e}function Oo(e,t=""){if(typeof e!="number"){let n=t&&`"${t}" `;throw new TypeError(n+"expected number, got type="+typeof e)}if(!Number.isSafeInteger(
e)){let n=t&&`"${t}" `;throw new RangeError(n+"expected safe integer, got "+e)}}function bc(e){if(typeof e!="string")throw new TypeError("hex string expected, got "+typeof e);return e===""?ts:BigInt("0x"+e)}function os(e){return bc(Mo(e))}function cn(e){return bc(Mo(fr(Qt(e)).reverse()))}
function $i(e,t){if(sr(t),t===0)throw new Error("zero output length is invalid");e=sp(e);let n=t*2,o=e.toString(16);if(o.length>n)throw new RangeError("number is too large");return Ao(o.padStart(n,"0"))}
function _c(e,t){return $i(e,t).reverse()}function fr(e){return Uint8Array.from(ft(e))}function kn(e){return typeof e=="bigint"&&ts<=e}function qi(e,t,n){return kn(e)&&kn(t)&&kn(n)&&t<=e&&e<n}function Ui(e,t,n,o){if(!qi(t,n,o))throw new RangeError("expected valid "+e+": "+n+" <= n < "+o+
", got "+t)}function zi(e){if(e<ts)throw new Error("expected non-negative bigint, got "+e);return e===ts?0:e.toString(2).length}var yc=e=>(Oo(e,"n"),(dc<<BigInt(e))-dc);function Mn(e,t={},n={},o="object"){Rn(e,o),Rn(t,"fields"),Rn(n,"optFields");function r(i,l,c){let u=o==="object"?`param "${String(i)}"`:`"${o}.${String(i)}"`,h=e[i];if(!Object.hasOwn(e,i)&&(c?h!==void 0:
l!=="function"))throw new TypeError(`${u} is invalid: expected own property`);if(c&&h===void 0)return;let p=typeof h;if(p!==l||h===null)throw new TypeError(`${u} is invalid: expected ${l}, got ${p}`)}
let s=(i,l)=>Object.entries(i).forEach(([c,u])=>r(c,u,l));s(t,!1),s(n,!0)}var Ge=BigInt(0),Be=BigInt(1),Xn=BigInt(2),vc=BigInt(3),Vi=BigInt(4),Ec=BigInt(5),ip=BigInt(7),Sc=BigInt(8),lp=BigInt(9),ap=BigInt(15),Tc=BigInt(16),cp=BigInt("0x10000000000000000");function Ce(e,t){if(t<=
Ge)throw new Error("mod: expected positive modulus, got "+t);let n=e%t;return n>=Ge?n:t+n}function fp(e,t,n){if(n<=Be)throw new Error("pow: expected modulus > 1, got "+n);if(typeof t!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof t);if(t<Ge)throw new Error("invalid exponent, negatives unsupported");if(t===Ge)return Be;if(t===Be)return e;let o=e%n;if(o<Ge&&(o+=n),t<cp){let l=Be;for(;t>
Ge;)t&Be&&(l=l*o%n),o=o*o%n,t>>=Be;return l}let r=[];for(;t>Ge;)r.push(Number(t&ap)),t>>=Vi;let s=new Array(16);s[0]=Be,s[1]=o;for(let l=2;l<16;l++)s[l]=s[l-1]*o%n;let i=s[r[r.length-1]];for(let l=r.length-
2;l>=0;l--){i=i*i%n,i=i*i%n,i=i*i%n,i=i*i%n;let c=r[l];c!==0&&(i=i*s[c]%n)}return i}function Ht(e,t,n){if(n<=Be)throw new Error("pow2: expected modulus > 1, got "+n);if(t<Ge)throw new Error("pow2: exp\
ected non-negative exponent, got "+t);let o=e;for(;t-- >Ge;)o*=o,o%=n;return o}function xc(e,t){if(e===Ge)throw new Error("invert: expected non-zero number");if(t<=Be)throw new Error("invert: expected\
 modulus > 1, got "+t);let n=Ce(e,t),o=t,r=Ge,s=Be;for(;n!==Ge;){let l=o/n,c=o-n*l,u=r-s*l;o=n,n=c,r=s,s=u}if(o!==Be)throw new Error("invert: does not exist");return Ce(r,t)}function ji(e,t,n){let o=e;if(!o.eql(o.sqr(t),n))throw new Error("Cannot find square root")}function Wi(e,t){if((e&Be)===Ge)throw new Error(t+": expected odd modulus, got "+e)}function Bc(e,t){let n=e,
o=(n.ORDER+Be)/Vi,r=n.pow(t,o);return ji(n,r,t),r}function up(e,t){let n=e,o=(n.ORDER-Ec)/Sc,r=n.mul(t,Xn),s=n.pow(r,o),i=n.mul(t,s),l=n.mul(n.mul(i,Xn),s),c=n.mul(i,n.sub(l,n.ONE));return ji(n,c,t),c}
function hp(e){let t=is(e),n=Rc(e),o=n(t,t.neg(t.ONE)),r=n(t,o),s=n(t,t.neg(o)),i=(e+ip)/Tc;return((l,c)=>{let u=l,h=u.pow(c,i),p=u.mul(h,o),b=u.mul(h,r),_=u.mul(h,s),x=u.eql(u.sqr(p),c),v=u.eql(u.sqr(
b),c);h=u.cmov(h,p,x),p=u.cmov(_,b,v);let B=u.eql(u.sqr(p),c),L=u.cmov(h,p,B);return ji(u,L,c),L})}function Rc(e){if(e<vc)throw new Error("sqrt is not defined for small field");Wi(e,"tonelliShanks");let t=e-
Be,n=0;for(;t%Xn===Ge;)t/=Xn,n++;let o=Xn,r=is(e);for(;ur(r,o)===1;)if(o++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(n===1)return Bc;let s=r.pow(o,t),i=(t+Be)/Xn;return function(c,u){
let h=c;if(h.is0(u))return u;if(ur(h,u)!==1)throw new Error("Cannot find square root");let p=n,b=h.mul(h.ONE,s),_=h.pow(u,t),x=h.pow(u,i);for(;!h.eql(_,h.ONE);){if(h.is0(_))throw new Error("Cannot fin\
d square root: probably non-prime P");let v=1,B=h.sqr(_);for(;!h.eql(B,h.ONE);)if(v++,B=h.sqr(B),v===p)throw new Error("Cannot find square root");let L=Be<<BigInt(p-v-1),E=h.pow(b,L);p=v,b=h.sqr(E),_=
h.mul(_,b),x=h.mul(x,E)}return x}}function pp(e){return Wi(e,"Fp.sqrt"),e%Vi===vc?Bc:e%Sc===Ec?up:e%Tc===lp?hp(e):Rc(e)}var kc=(e,t)=>(Ce(e,t)&Be)===Be,dp=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Lo(e){if(Rn(e,"field"),typeof e.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof e.
ORDER);Oo(e.BYTES,"BYTES"),Oo(e.BITS,"BITS");for(let t of dp)Qn(e[t],"field."+t);if(e.BYTES<1||e.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(e.ORDER<=Be)throw new Error("invali\
d field: expected ORDER > 1, got "+e.ORDER);return e}function ss(e,t,n=!1){Lo(e),ns(t,"nums"),an(n,"passZero");let o=e,r=new Array(t.length).fill(n?o.ZERO:void 0),s=t.reduce((l,c,u)=>o.is0(c)?l:(r[u]=l,o.mul(l,c)),o.ONE),i=o.inv(s);return t.reduceRight(
(l,c,u)=>o.is0(c)?l:(r[u]=o.mul(l,r[u]),o.mul(l,c)),i),r}function ur(e,t){Lo(e);let n=e;Wi(n.ORDER,"FpLegendre");let o=(n.ORDER-Be)/Xn,r=n.pow(t,o),s=n.eql(r,n.ONE),i=n.eql(r,n.ZERO),l=n.eql(r,n.neg(n.ONE));if(!s&&!i&&!l)throw new Error("invalid Legendre sy\
mbol result");return s?1:i?0:-1}function mp(e,t){if(t!==void 0&&Ni(t),e<=Ge)throw new Error("invalid n length: expected positive n, got "+e);if(t!==void 0&&t<1)throw new Error("invalid n length: expected positive bit length, got "+t);
let n=zi(e);if(t!==void 0&&t<n)throw new Error(`invalid n length: expected nBitLength (${t}) >= bitLen(n) (${n})`);let o=t!==void 0?t:n,r=Math.ceil(o/8);return{nBitLength:o,nByteLength:r}}var wc=new WeakMap,
rs=class{ORDER;BITS;BYTES;isLE;ZERO=Ge;ONE=Be;_lengths;_mod;constructor(t,n={}){if(t<=Be)throw new Error("invalid field: expected ORDER > 1, got "+t);let o;this.isLE=!1,n!=null&&typeof n=="object"&&(typeof n.
BITS=="number"&&(o=n.BITS),typeof n.sqrt=="function"&&Object.defineProperty(this,"sqrt",{value:n.sqrt,enumerable:!0}),typeof n.isLE=="boolean"&&(this.isLE=n.isLE),n.allowedLengths&&(this._lengths=Object.
freeze(n.allowedLengths.slice())),typeof n.modFromBytes=="boolean"&&(this._mod=n.modFromBytes));let{nBitLength:r,nByteLength:s}=mp(t,o);if(s>2048)throw new Error("invalid field: expected ORDER of <= 2\
048 bytes");this.ORDER=t,this.BITS=r,this.BYTES=s,Object.freeze(this)}create(t){return Ce(t,this.ORDER)}isValid(t){if(typeof t!="bigint")throw new TypeError("invalid field element: expected bigint, go\
t "+typeof t);return Ge<=t&&t<this.ORDER}is0(t){return t===Ge}isValidNot0(t){return!this.is0(t)&&this.isValid(t)}isOdd(t){return(t&Be)===Be}neg(t){return Ce(-t,this.ORDER)}eql(t,n){return t===n}sqr(t){
return Ce(t*t,this.ORDER)}add(t,n){return Ce(t+n,this.ORDER)}sub(t,n){return Ce(t-n,this.ORDER)}mul(t,n){return Ce(t*n,this.ORDER)}pow(t,n){return fp(t,n,this.ORDER)}div(t,n){return Ce(t*xc(n,this.ORDER),
this.ORDER)}sqrN(t){return t*t}addN(t,n){return t+n}subN(t,n){return t-n}mulN(t,n){return t*n}inv(t){return xc(t,this.ORDER)}sqrt(t){let n=wc.get(this);return n||wc.set(this,n=pp(this.ORDER)),n(this,t)}toBytes(t){
return this.isLE?_c(t,this.BYTES):$i(t,this.BYTES)}fromBytes(t,n=!1){ft(t);let{_lengths:o,BYTES:r,isLE:s,ORDER:i,_mod:l}=this;if(o){if(t.length<1||!o.includes(t.length)||t.length>r)throw new Error("Fi\
eld.fromBytes: expected "+o+" bytes, got "+t.length);let u=new Uint8Array(r);u.set(t,s?0:u.length-t.length),t=u}if(t.length!==r)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+t.length);
let c=s?cn(t):os(t);if(l&&(c=Ce(c,i)),!n&&!this.isValid(c))throw new Error("invalid field element: outside of range 0..ORDER");return c}invertBatch(t){return ss(this,t,!0)}cmov(t,n,o){return an(o,"con\
dition"),o?n:t}};function is(e,t={}){return Object.freeze(rs.prototype),new rs(e,t)}var Yi=BigInt(0),hr=BigInt(1),gp=BigInt(4),Gi=16,Mc=128,bp=5,Ac=2**31;function pr(e){let t=e;if(typeof t!="function")throw new TypeError('"Point" expected constructor, got type='+typeof e);Qn(t.fromAffine,
"Point.fromAffine"),Qn(t.fromBytes,"Point.fromBytes"),Qn(t.fromHex,"Point.fromHex"),Rn(t.BASE,"Point.BASE"),Rn(t.ZERO,"Point.ZERO"),Lo(t.Fp),Lo(t.Fn)}function Lc(e,t){pr(e),Cc(t,e);let n=ss(e.Fp,t.map(
o=>o.Z));return t.map((o,r)=>e.fromAffine(o.toAffine(n[r])))}function _p(e,t,n=1){if(!Number.isSafeInteger(e)||e<n||e>t)throw new Error("invalid window size, expected ["+n+".."+t+"], got W="+e)}function yp(e,t){
let n=e*(4*t+128);if(n>Ac)throw new Error("invalid window size: table would need ~"+Math.ceil(n/2**20)+" MiB, max "+Ac/2**20+" MiB")}function xp(e,t){if(e!==void 0){Qn(e,"randomBytes");try{let n=e(t);
if(!cr(n)||n.length!==t)return}catch{return}return e}}function Cc(e,t){ns(e,"points"),e.forEach((n,o)=>{if(!(n instanceof t))throw new Error("invalid point at index "+o)})}function wp(e,t,n){if(!Array.
isArray(e))throw new Error("array of scalars expected");e.forEach((o,r)=>{if(!(n===void 0?t.isValid(o):kn(o)&&o<n))throw new Error("invalid scalar at index "+r)})}var Pc=new WeakMap;function Ki(e){return Pc.
get(e)||1}function vp(e,t){let n=e.double(),o=[e];for(let r=1;r<t;r++)o.push(o[r-1].add(n));return o}function Ep(e,t){let n=2**t,o=n/2,r=BigInt(n-1),s=[];for(;e>Yi;){let i=0;e&hr&&(i=Number(e&r),i>=o&&
(i-=n),e-=BigInt(i)),s.push(i),e>>=hr}return s}function Sp(e,t,n){let o=2**t,r=o/2,s=BigInt(o-1),i=BigInt(t),l=[];for(let c=0;c<n;c++){let u=Number(e&s);e>>=i,u>r&&(u-=o,e+=hr),l.push(u)}if(e!==Yi)throw new Error(
"invalid wnaf");return l}function Tp(e,t,n){let o=0;for(let s of n)o=Math.max(o,s.length);let r=e;for(let s=o-1;s>=0;s--){s!==o-1&&(r=r.double());for(let i=0;i<n.length;i++){let l=n[i][s];if(l){let c=t[i][Math.
abs(l)-1>>1];r=r.add(l<0?c.negate():c)}}}return r}var ls=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(t,n){pr(t),this.randomBytes=xp(n,Gi),this.Point=
t,this.BASE=t.BASE,this.ZERO=t.ZERO,this.bits=t.Fn.BITS}buildWnafTable(t,n,o){let r=Math.ceil(o/n)+1,s=2**(n-1),i=[],l=t;for(let c=0;c<r;c++){let u=l;for(let h=0;h<s;h++)i.push(u),u=u.add(l);l=i[i.length-
1].double()}return{W:n,bits:o,windows:r,comp:i}}wnafCachedCT(t,n){let{W:o,windows:r,comp:s}=t,i=2**(o-1),l=Sp(n,o,r),c=this.ZERO,u=this.BASE;for(let h=0;h<r;h++){let p=l[h],b=h*i,_=Math.abs(p)-1,x=s[b];
for(let B=1;B<i;B++)x=B===_?s[b+B]:x;let v=x.negate();p===0?u=u.add(s[b]):c=c.add(p<0?v:x)}return{p:c,f:u}}getWnafPrecomputes(t,n,o,r){let s=this.wnafPrecomputes.get(n),i=s?.find(l=>l.W===t&&l.bits===
o);return i||(i=this.buildWnafTable(n,t,o),typeof r=="function"&&(i={...i,comp:r(i.comp)}),s||(s=[],this.wnafPrecomputes.set(n,s)),s.push(i)),i}assertPoint(t){if(!(t instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof t)}validateMulInput(t,n){if(this.assertPoint(t),!qi(n,hr,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(t,n,o,r){let s=Ki(t);return s===
1?this.fixedWindowCT(t,n,o):this.wnafCachedCT(this.getWnafPrecomputes(s,t,o,r),n)}mulCT(t,n,o){return this.validateMulInput(t,n),this.runCT(t,n,this.bits,o)}mulCTBlinded(t,n,o){if(this.validateMulInput(
t,n),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let r=this.Point.Fn.BITS+Mc,s=this.randomBytes(Gi);if(!cr(s)||s.length!==Gi)throw new Error("randomBytes r\
eturned invalid byte array");s[0]=s[0]&63|128;let i=n+os(s)*this.Point.Fn.ORDER;return this.runCT(t,i,r,o)}fixedWindowCT(t,n,o){let r=bp,s=1<<r,i=yc(r),l=new Array(s);l[0]=this.ZERO;for(let h=1;h<s;h++)
l[h]=l[h-1].add(t);let c=Math.ceil(o/r),u=this.ZERO;for(let h=c-1;h>=0;h--){if(h!==c-1)for(let _=0;_<r;_++)u=u.double();let p=Number(n>>BigInt(h*r)&i),b=l[0];for(let _=1;_<s;_++)b=_===p?l[_]:b;u=u.add(
b)}return{p:u,f:u}}shouldBlind(t,n){return this.randomBytes===void 0?!1:n===hr?!0:t!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(t,n,o,r){return this.shouldBlind(t,o)?this.mulCTBlinded(t,n,r):this.mulCT(t,n,r)}mulUnsafe(t,n,o){if(this.assertPoint(t),!kn(n))throw new Error("invalid scalar");
let r=Ki(t);if(r===1||n>=this.Point.Fn.ORDER)return Bp(this.Point,[t],[n],!0);let s=this.getWnafPrecomputes(r,t,this.bits,o);return this.wnafCachedCT(s,n).p}setWindowSize(t,n){this.assertPoint(t),_p(n,
this.bits);let o=Math.ceil((this.bits+Mc)/n)+1;yp(o*2**(n-1),this.Point.Fp.BYTES),Pc.set(t,n),this.wnafPrecomputes.delete(t)}hasWindowSize(t){return Ki(t)!==1}};function Bp(e,t,n,o=!1){if(pr(e),Cc(t,e),
an(o,"allowOversized"),wp(n,e.Fn,o?e.Fn.ORDER**gp:void 0),t.length!==n.length)throw new Error("arrays of points and scalars must have equal length");let r=t.map(i=>vp(i,4)),s=n.map(i=>Ep(i,4));return Tp(
e.ZERO,r,s)}function Oc(e,t,n){if(t){if(t.ORDER!==e)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Lo(t),t}else return is(e,{isLE:n})}function Dc(e,t,n={},o){if(e!=="weierstrass"&&e!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(o===void 0&&(o=e==="edwards"),!t||typeof t!="object")throw new Error(`expected valid ${e} CURVE object`);Mn(n);for(let c of[
"p","n","h"]){let u=t[c];if(!(kn(u)&&u!==Yi))throw new Error(`CURVE.${c} must be positive bigint`)}let r=Oc(t.p,n.Fp,o),s=Oc(t.n,n.Fn,o),l=["Gx","Gy","a",e==="weierstrass"?"b":"d"];for(let c of l)if(!r.
isValid(t[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return t=Object.freeze(Object.assign({},t)),{CURVE:t,Fp:r,Fn:s}}function Hc(e,t){return function(o){let r=e(o);return{
secretKey:r,publicKey:t(r)}}}var as=BigInt(0),cs=BigInt(1),fs=BigInt(2),Rp=BigInt(4),Nc=BigInt(8);function kp(e,t,n,o){let r=e.sqr(n),s=e.sqr(o),i=e.add(e.mul(t.a,r),s),l=e.add(e.ONE,e.mul(t.d,e.mul(r,s)));return e.eql(i,l)}function Ic(e,t={}){
Mn(t,{},{},"extraOpts");let n=t,o=Dc("edwards",e,n,n.FpFnLE),{Fp:r,Fn:s}=o,i=o.CURVE,{h:l}=i;if(ur(r,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
if(ur(r,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Mn(n,{},{uvRatio:"function",randomBytes:"function"});let c=n.randomBytes===void 0?Fi:n.randomBytes,
u=fs<<BigInt(r.BYTES*8)-cs;function h(E){if(!r.isOdd)throw new Error("Field does not have .isOdd()");return r.isOdd(E)}let p=n.uvRatio===void 0?(E,S)=>{try{return{isValid:!0,value:r.sqrt(r.div(E,S))}}catch{
return{isValid:!1,value:as}}}:n.uvRatio;if(!kp(r,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let b=r.eql(i.a,r.neg(r.ONE))?E=>r.neg(E):r.eql(i.a,r.ONE)?E=>E:E=>r.mul(i.a,E);function _(E,S,T=!1){
let P=T?cs:as;return Ui("coordinate "+E,S,P,u),S}function x(E){if(!(E instanceof v))throw new Error("EdwardsPoint expected")}class v{static BASE=new v(i.Gx,i.Gy,r.ONE,r.mul(i.Gx,i.Gy));static ZERO=new v(
r.ZERO,r.ONE,r.ONE,r.ZERO);static Fp=r;static Fn=s;X;Y;Z;T;constructor(S,T,P,C){this.X=_("x",S),this.Y=_("y",T),this.Z=_("z",P,!0),this.T=_("t",C),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof v)throw new Error("extended point not allowed");let{x:T,y:P}=S||{};return _("x",T),_("y",P),new v(T,P,r.ONE,r.mul(T,P))}static fromBytes(S,T=!1){let P=r.BYTES,{a:C,d:K}=i;S=fr(ft(S,P,"\
point")),an(T,"zip215");let I=fr(S),F=S[P-1];I[P-1]=F&-129;let q=cn(I),M=T?u:r.ORDER;Ui("point.y",q,as,M);let U=r.sqr(q),D=r.sub(U,r.ONE),A=r.sub(r.mulN(K,U),C),{isValid:H,value:j}=p(D,A);if(!H)throw new Error(
"bad point: invalid y coordinate");let $=h(j),ie=(F&128)!==0;if(!T&&r.is0(j)&&ie)throw new Error("bad point: x=0 and x_0=1");return ie!==$&&(j=r.neg(j)),v.fromAffine({x:j,y:q})}static fromHex(S,T=!1){
return v.fromBytes(gc(S),T)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,T=!0){return L.setWindowSize(this,S),T||this.multiply(fs),this}assertValidity(){let S=this,
{a:T,d:P}=i;if(S.is0())throw new Error("bad point: ZERO");let{X:C,Y:K,Z:I,T:F}=S,q=r.sqr(C),M=r.sqr(K),U=r.sqr(I),D=r.sqr(U),A=r.mul(q,T),H=r.mul(r.add(A,M),U),j=r.add(D,r.mul(P,r.mul(q,M)));if(!r.eql(
H,j))throw new Error("bad point: equation left != right (1)");let $=r.mul(C,K),ie=r.mul(I,F);if(!r.eql($,ie))throw new Error("bad point: equation left != right (2)")}equals(S){x(S);let{X:T,Y:P,Z:C}=this,
{X:K,Y:I,Z:F}=S,q=r.mul(T,F),M=r.mul(K,C),U=r.mul(P,F),D=r.mul(I,C);return r.eql(q,M)&&r.eql(U,D)}is0(){return this.equals(v.ZERO)}negate(){return new v(r.neg(this.X),this.Y,this.Z,r.neg(this.T))}double(){
let{X:S,Y:T,Z:P}=this,C=r.sqr(S),K=r.sqr(T),I=r.mul(r.sqr(P),fs),F=b(C),q=r.addN(S,T),M=r.sub(r.subN(r.sqr(q),C),K),U=r.addN(F,K),D=r.subN(U,I),A=r.subN(F,K),H=r.mul(M,D),j=r.mul(U,A),$=r.mul(M,A),ie=r.
mul(D,U);return new v(H,j,ie,$)}add(S){x(S);let{d:T}=i,{X:P,Y:C,Z:K,T:I}=this,{X:F,Y:q,Z:M,T:U}=S,D=r.mul(P,F),A=r.mul(C,q),H=r.mul(r.mulN(I,T),U),j=r.mul(K,M),$=r.sub(r.subN(r.mulN(r.addN(P,C),r.addN(
F,q)),D),A),ie=r.subN(j,H),ne=r.addN(j,H),ee=r.sub(A,b(D)),re=r.mul($,ie),X=r.mul(ne,ee),Y=r.mul($,ee),ge=r.mul(ie,ne);return new v(re,X,ge,Y)}subtract(S){return x(S),this.add(S.negate())}multiply(S){
if(!s.isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:T,f:P}=L.mulSecret(this,S,l,B);return B([T,P])[0]}multiplyUnsafe(S){if(!s.isValid(S))throw new RangeError(
"invalid scalar: expected 0 <= sc < curve.n");return S===as?v.ZERO:this.is0()||S===cs?this:L.mulUnsafe(this,S,B)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return L.mulUnsafe(this,
i.n).is0()}toAffine(S){let T=this,P=S;if(P!=null&&typeof P!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof P);let{X:C,Y:K,Z:I}=T,F=T.is0();P==null&&(P=F?r.create(Nc):r.inv(
I));let q=r.mul(C,P),M=r.mul(K,P),U=r.mul(I,P);if(F)return{x:r.ZERO,y:r.ONE};if(!r.eql(U,r.ONE))throw new Error("invZ was invalid");return{x:q,y:M}}clearCofactor(){return l===cs?this:l===fs?this.double():
l===Rp?this.double().double():l===Nc?this.double().double().double():this.multiplyUnsafe(l)}toBytes(){let{x:S,y:T}=this.toAffine(),P=r.toBytes(T);return P[P.length-1]|=h(S)?128:0,P}toHex(){return mc(this.
toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let B=E=>Lc(v,E),L=new ls(v,c);return L.bits>=6&&v.BASE.precompute(6),Object.freeze(v.prototype),Object.freeze(v),v}function Fc(e,t,n={}){if(pr(e),typeof t!="function")throw new Error('"hash" function param is required');let o=t,r=n;Mn(r,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let{prehash:s}=r,{BASE:i,Fp:l,Fn:c}=e,u=o.outputLen,h=2*l.BYTES;if(u!==void 0&&(Oo(u,"hash.outp\
utLen"),u!==h))throw new Error(`hash.outputLen must be ${h}, got ${u}`);let p=r.randomBytes===void 0?Fi:r.randomBytes,b=r.toMontgomery,_=r.toMontgomerySecret,x=r.adjustScalarBytes===void 0?A=>A:r.adjustScalarBytes,
v=r.domain===void 0?(A,H,j)=>{if(an(j,"phflag"),H.length||j)throw new Error("Contexts/pre-hash are not supported");return A}:r.domain;function B(A){return c.create(cn(A))}function L(A){let H=F.secretKey;
ft(A,F.secretKey,"secretKey");let j=ft(o(A),2*H,"hashedSecretKey"),$=x(j.slice(0,H)),ie=j.slice(H,2*H),ne=B($);return{head:$,prefix:ie,scalar:ne}}function E(A){let{head:H,prefix:j,scalar:$}=L(A),ie=i.
multiply($),ne=ie.toBytes();return{head:H,prefix:j,scalar:$,point:ie,pointBytes:ne}}function S(A){return E(A).pointBytes}function T(A=Uint8Array.of(),...H){let j=Ii(...H);return B(o(v(j,ft(A,void 0,"c\
ontext"),!!s)))}function P(A,H,j={}){Mn(j,{},{},"options"),A=fr(ft(A,void 0,"message")),s&&(A=s(A));let{prefix:$,scalar:ie,pointBytes:ne}=E(H),ee=T(j.context,$,A),re=i.multiply(ee).toBytes(),X=T(j.context,
re,ne,A),Y=c.create(ee+X*ie);if(!c.isValid(Y))throw new Error("sign failed: invalid s");let ge=Ii(re,c.toBytes(Y));return ft(ge,F.signature,"result")}let C={zip215:r.zip215};function K(A,H,j,$=C){Mn($);
let{context:ie}=$,ne=$.zip215===void 0?!!C.zip215:$.zip215,ee=F.signature;A=ft(A,ee,"signature"),H=ft(H,void 0,"message"),j=ft(j,F.publicKey,"publicKey"),ne!==void 0&&an(ne,"zip215"),s&&(H=s(H));let re=ee/
2,X=A.subarray(0,re),Y=cn(A.subarray(re,ee)),ge,Fe,be;try{ge=e.fromBytes(j,ne),Fe=e.fromBytes(X,ne),be=i.multiplyUnsafe(Y)}catch{return!1}if(!ne&&ge.isSmallOrder())return!1;let le=T(ie,X,j,H);return Fe.
add(ge.multiplyUnsafe(le)).subtract(be).clearCofactor().is0()}let I=l.BYTES,F={secretKey:I,publicKey:I,signature:2*I,seed:I};function q(A){return A=A===void 0?p(F.seed):A,ft(A,F.seed,"seed")}function M(A){
return cr(A)&&A.length===F.secretKey}function U(A,H){try{return!!e.fromBytes(A,H===void 0?C.zip215:H)}catch{return!1}}let D={getExtendedPublicKey:E,randomSecretKey:q,isValidSecretKey:M,isValidPublicKey:U,
toMontgomery(A){if(b===void 0)throw new Error("Montgomery conversion is not supported for this curve");return b(e.fromBytes(A))},toMontgomerySecret(A){if(_===void 0)throw new Error("Montgomery convers\
ion is not supported for this curve");return _(A)}};return Object.freeze(F),Object.freeze(D),Object.freeze({keygen:Hc(q,S),getPublicKey:S,sign:P,verify:K,utils:D,Point:e,lengths:F})}var Zi=BigInt(1),$c=BigInt(2);var Mp=BigInt(5),Ap=BigInt(8),Qi=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Op={p:Qi,n:BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Ap,
a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6d\
c5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Lp(e){let t=BigInt(10),n=BigInt(20),o=BigInt(40),r=BigInt(80),s=Qi,l=e*e%
s*e%s,c=Ht(l,$c,s)*l%s,u=Ht(c,Zi,s)*e%s,h=Ht(u,Mp,s)*u%s,p=Ht(h,t,s)*h%s,b=Ht(p,n,s)*p%s,_=Ht(b,o,s)*b%s,x=Ht(_,r,s)*_%s,v=Ht(x,r,s)*_%s,B=Ht(v,t,s)*h%s;return{pow_p_5_8:Ht(B,$c,s)*e%s,b2:l}}function zc(e){
return e[0]&=248,e[31]&=127,e[31]|=64,e}var qc=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Cp(e,t){let n=Qi,o=Ce(t*t*t,n),r=Ce(o*o*t,n),s=Lp(e*r).pow_p_5_8,
i=Ce(e*o*s,n),l=Ce(t*i*i,n),c=i,u=Ce(i*qc,n),h=l===e,p=l===Ce(-e,n),b=l===Ce(-e*qc,n);return h&&(i=c),(p||b)&&(i=u),kc(i,n)&&(i=Ce(-i,n)),{isValid:h||p,value:i}}var Xi=Ic(Op,{uvRatio:Cp}),Uc=Xi.Fp;function Pp(e){
let{y:t}=e;return Uc.toBytes(Uc.div(Zi+t,Zi-t))}function Dp(e){let t=Xi.Fp.BYTES;return Qt(e,t),zc(ar(e.subarray(0,t))).subarray(0,t)}function Hp(e){return Fc(Xi,ar,Object.assign({adjustScalarBytes:zc,toMontgomery:Pp,toMontgomerySecret:Dp,zip215:!0},e))}var Vc=Hp({});var Nt=class extends Error{};function k(e,t){if(!e)throw new Nt(t)}var ut=Mo,Xt=ir;function de(e,t){return e.length===t.length&&e.every((n,o)=>n===t[o])}function us(e){return/^[A-Za-z0-9._-]{1,249}$/.
test(e)&&e!=="."&&e!==".."}var fn=e=>Uint8Array.of(e),un=e=>Uint8Array.of(e>>>8,e),Jt=e=>Uint8Array.of(e>>>24,e>>>16,e>>>8,e);function dr(e){let t=ic(e);return Xt(un(t.length),t)}var Np=new TextDecoder(
"utf-8",{fatal:!0,ignoreBOM:!0}),Ke=class e{constructor(t){this.input=t;this.view=new DataView(t.buffer,t.byteOffset,t.length)}input;position=0;view;static whole(t,n){let o=new e(t),r=n(o);return k(o.
isAtEnd(),"there are bytes left over"),r}isAtEnd(){return this.position===this.input.length}since(t){return this.input.subarray(t,this.position)}skip(t){return k(t<=this.input.length-this.position,"it\
 ends too soon"),this.position+=t,this.position-t}take(t){return this.since(this.skip(t))}u8(){return this.view.getUint8(this.skip(1))}u16(){return this.view.getUint16(this.skip(2))}u32(){let t=this.view.
getUint32(this.skip(4));return k(t<2**31,"a u32 is out of range"),t}u64(){let t=this.view.getBigUint64(this.skip(8));return k(t<1n<<62n,"a u64 is out of range"),t}bool(){let t=this.u8();return k(t<=1,
"a bool is neither 0 nor 1"),t===1}hash(){return this.take(32)}key(){return this.take(32)}sig(){return this.take(64)}bytes(){return this.take(this.u32())}text(){let t=this.take(this.u16());try{return Np.
decode(t)}catch{throw new Nt("a text is not UTF-8")}}name(){let t=this.text();return k(us(t),"a name has characters or a length that names may not have"),t}times(t,n){let o=[];for(;o.length<t;)o.push(
n(this));return o}list(t,n,o){let r=this.u32();return k(t<=r&&r<=n,`a list has ${r} items, and may have ${t} to ${n}`),this.times(r,o)}option(t){return this.bool()?t(this):void 0}};var Ji=Vc.Point,jc=Ji.Fn.ORDER,Ip=256,Fp=16384,$p=16,Co=new Map;function qp(e){try{let t=Ji.fromBytes(e,!1);return!t.is0()&&t.isTorsionFree()?t:void 0}catch{return}}function Up(e){let t=ut(e),n=Co.get(
t)??{point:qp(e),uses:0};return Co.delete(t),Co.set(t,n),Co.size>Ip&&Co.delete(Co.keys().next().value),++n.uses===$p&&n.point?.precompute(6),n.point}var hs=new Set;function en(e,t,n){if(e.length!==32||
n.length!==64)return!1;let o=ar(Xt(n.subarray(0,32),e,t)),r=ut(Xt(o,n.subarray(32)));return hs.has(r)?!0:zp(e,cn(o)%jc,n)?(hs.size===Fp&&hs.clear(),hs.add(r),!0):!1}function zp(e,t,n){let o=n.subarray(
0,32),r=cn(n.subarray(32)),s=Up(e);if(!s||r>=jc)return!1;let i=Ji.BASE.multiplyUnsafe(r).subtract(s.multiplyUnsafe(t));return!i.is0()&&de(i.toBytes(),o)}function hn(e,t,...n){return Xt(dr("tallystick/\
1/ed25519/"+e),t,...n)}var ht={leaf:0,node:1,header:2,slice:3,chainStart:4,roster:5,checkpoint:8,motion:10};function pt(e,...t){let n=pc.create().update(fn(e));for(let o of t)n.update(o);return n.digest()}var It=(...e)=>pt(
ht.leaf,...e);function el(e){let t=e;for(;t.length>1;){let n=[];for(let o=0;o<t.length;o+=2){let r=t[o+1];n.push(r?pt(ht.node,t[o],r):t[o])}t=n}return t[0]}function Wc(e,t,n){k(t<n,"a path's index is \
outside its tree");let o=[];for(let r=t,s=n-1n;s>0n;r>>=1n,s>>=1n){let i=(r&1n)===1n;(i||r<s)&&o.push({sibling:e.hash(),isOnLeft:i})}return o}function An(e){let t=e.u16(),n=e.u16();return{index:t,size:n,
steps:Wc(e,BigInt(t),BigInt(n))}}function ps(e){let t=e.u64(),n=e.u64();return{index:t,size:n,steps:Wc(e,t,n)}}function Ft(e,t){return e.steps.reduce((n,{sibling:o,isOnLeft:r})=>r?pt(ht.node,o,n):pt(ht.
node,n,o),t)}var tl=1114112,Vp=4096,jp=4096,Wp=1e3,Gp=31,Kp=4,Yp=16,Zp=2097152;function Zc(e){let t=e.position,n=e.u8(),o=e.name(),r=e.key();e.key();let s=e.since(t),i=e.u64(),l=e.u64(),c=e.u32();return e.u64(),e.
u64(),{member:n,app:o,signingKey:r,encodedApp:s,instance:i,expiresAtMillis:l,partition:c,firstSequence:e.u64()}}function Qc(e){let t=e.position;return{path:An(e),signature:e.sig(),credential:e.sig(),encoded:e.
since(t)}}function Xc(e){let t=e.position;return{...Zc(e),count:e.u16(),recordsRoot:e.hash(),encodedHeader:e.since(t),authorship:Qc(e)}}function Qp(e){let t=e.position,n=Zc(e),o=e.since(t),r=Qc(e),s=e.
bytes();k(s.length<=tl+4,"a slice is too large");let i=[],l=new Ke(s);do k(i.length<Vp,"a slice has too many records"),i.push(l.bytes());while(!l.isAtEnd());let c=el(i.map(h=>It(h))),u=Xt(o,un(i.length),
c);return{...n,count:i.length,recordsRoot:c,encodedHeader:u,authorship:r,records:i}}function nl(e,t){return It(Jt(t),pt(ht.slice,e.encodedHeader,e.authorship.encoded))}function ds(e,t){let{path:n,signature:o}=e.
authorship,r=hn("request",t,un(n.size),Ft(n,It(e.encodedHeader)));return en(e.signingKey,r,o)}var Gc=2;function Xp(e){let t=e.u32(),n=t>>>24;return k(n!==1,"level 1 must be written as 0"),k(n<=Gc,`a b\
atch is of format level ${n}, and this release reads levels up to ${Gc}`),t&16777215}function mr(e){let t=e.position;return{group:e.u16(),epoch:Xp(e),partition:e.u32(),height:e.u64(),firstOffset:e.u64(),
recordCount:e.u32(),sliceCount:e.u16(),timeMillis:e.u64(),governanceHeight:e.u64(),slicesRoot:e.hash(),parent:e.hash(),hash:pt(ht.header,e.since(t))}}var ol=e=>e.firstOffset+BigInt(e.recordCount);function Po(e){
e.slice(1).forEach((t,n)=>{let o=e[n];k(de(t.parent,o.hash)&&t.partition===o.partition&&t.height===o.height+1n&&t.firstOffset===ol(o)&&t.timeMillis>=o.timeMillis&&t.governanceHeight>=o.governanceHeight,
`the batch at height ${t.height} does not follow the one before it`)})}function ms(e){k(e.slice(1).every((t,n)=>t.epoch>=e[n].epoch),"the epoch falls along the chain")}function Kc(e){e.u32();let t=e.u64();
e.times(3,()=>e.u64()),e.hash(),e.u64();let n=e.hash();return e.u32(),e.hash(),{height:t,historyRoot:n}}function Yc(e){e.u64(),e.u64(),e.list(0,Yp,()=>e.u32());let t=e.bytes();k(t.length<=64&&t.at(-1)!==
0,"a checkpoint's filter is too long, or ends in a zero")}function Jp(e){e.u8(),e.list(0,Kp,()=>{e.u64(),e.hash(),Yc(e)}),Yc(e)}function gr(e){let t=e.position,n=Kc(e);Kc(e);for(let i of[1000n,1024n]){
let l=e.u64();k(i<=l&&l<=1n<<60n,"a checkpoint's retention is out of range")}let o=e.u32(),r=e.hash();k(e.u32()<=Wp,"a checkpoint's recovery is out of range"),e.u64(),e.u64();let s=e.bytes();return k(
s.length<=32768&&s.at(-1)!==0,"a checkpoint's set of rows is too long, or ends in a zero"),e.list(0,Gp,Jp),{...n,placements:o,placementsRoot:r,hash:pt(ht.checkpoint,e.since(t))}}function gs(e){let t=e.
position,n=mr(e);k(n.sliceCount<=jp,"a batch has too many slices");let o=0,r=[],s=e.times(n.sliceCount,()=>{let l=Qp(e);return k(e.position-t<=Zp,"a batch is too large"),k(l.partition===n.partition,"a\
 slice is in a batch of another partition"),r.push(nl(l,o)),o+=l.count,l}),i=s.length>0?el(r):gr(e).hash;return k(o===n.recordCount&&de(i,n.slicesRoot),`the batch at height ${n.height} does not hold w\
hat its header says`),{header:n,slices:s,length:e.position-t}}var br=2,Jc=3,ed=1024,Jn=31,_r=256;function td(e){let t=e.position;return{partition:e.u32(),view:e.u64(),height:e.u64(),batchHash:e.hash(),encoded:e.since(t)}}function nd(e){let t=e.take(e.u8());return k(
t.at(-1)!==0,"a set of leaves ends in a zero byte"),{leftOut:t,signer:e.u8(),path:An(e),signature:e.sig()}}function On(e,t){let n=e.u8();return k(n<=(t?Jc:br),"a proof is of an unknown phase"),{phase:Math.
min(n,br),leaf:td(e),path:An(e),entries:e.list(0,Jn,nd),anchor:n===Jc?od(e):void 0}}function yr(e,t){return{headers:e.list(1,_r,mr),certificate:On(e,t)}}function od(e){return{path:ps(e),checkpoint:gr(
e),...yr(e,!1)}}function xr(e,t,n,o,r){let{index:s,size:i}=n.path;k(i<=ed,"a bundle has too many leaves"),k(((o.leftOut[s>>3]??0)>>(s&7)&1)===0,`member ${o.signer} did not vote for it`);let l=Ft(n.path,
It(un(s),n.leaf.encoded)),c=It(fn(n.phase),l,un(i),fn(o.leftOut.length),o.leftOut),u=[un(t),fn(o.signer),un(o.path.size),Ft(o.path,c)],h=r.filter(({key:p,first:b})=>en(p,hn("envelope",e.exchange,Jt(b),
...u),o.signature));return k(h.length>0,`the signature of ${e.holder(o.signer).name} is wrong`),h}function ef(e,t,n){return n.entries.map(o=>{let[r]=xr(e,t,n,o,e.tenures(t,o.signer));return r.owner})}
function rl(e,t){return e.partition===t.partition&&e.height===t.height&&de(e.batchHash,t.hash)}function wr(e,t,n){k(n.phase===br,"the votes in a certificate are not attestations"),k(rl(n.leaf,t),`the \
certificate is not for the batch at height ${t.height}`),k(e.allows(t.epoch,t.governanceHeight),"a batch is of another epoch than the roster says"),k(t.partition!==0||t.group===0,"a governance batch i\
s not of group 0");let o=new Set(n.entries.map(c=>c.signer));k(o.size===n.entries.length,"a member signs a certificate twice"),k(o.size>=e.quorum,`a certificate has ${o.size} signatures, and needs ${e.
quorum}`);let r=n.entries.filter(c=>{let u=e.tenures(t.group,c.signer).filter(h=>h.last>=t.epoch);return xr(e,t.group,n,c,u).some(h=>!h.isRetired)}),{anchor:s,leaf:i}=n,l=s!==void 0&&rd(e,t,i,s);return r.
length>e.faults||l}function vr(e,{headers:t,certificate:n}){return Po(t),ms(t),k(t.every(o=>o.group===t[0].group),"the headers are not of one group"),wr(e,t.at(-1),n)}function rd(e,t,n,o){let{checkpoint:r,
path:s}=o,i=o.headers[0];return k(i.sliceCount===0&&de(i.slicesRoot,r.hash),"an anchor is not its header's checkpoint"),k(i.partition===t.partition&&i.group===t.group,"an anchor is of another log"),k(
o.certificate.leaf.view>=n.view,"an anchor is of an earlier view than what it anchors"),k(s.index===t.height-1n&&s.size===r.height&&de(Ft(s,t.hash),r.historyRoot),"an anchor's history does not hold th\
e batch"),vr(e,o)}var tf=1e3,sd=1e3,id=131072,ld=/^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;function nf(e){let t={signing:e.key(),agreement:e.key()};return e.times(2,()=>{let n=e.position;e.text();
let o=e.position-n-2;k(1<=o&&o<=255&&e.u16()!==0,"an address is malformed")}),t}function ad(e){let t=e.position,n=e.u16();k(n!==0,"a charter is for group 0");let o=e.list(4,Jn,nf);return{group:n,nodes:o,
signed:e.since(t),signatures:e.list(0,Jn,()=>e.sig())}}function sl(e){return{epoch:e.u32(),batch:gs(e),certificate:On(e,!0)}}function bs(e){return{changes:e.list(0,tf,sl),charter:e.option(ad)}}function cd(e){
let t=e.position;e.take(9);let n=e.u64();return k(ld.test(e.text()),"a motion's reason is too long, or has hidden characters"),k(e.u32()===1&&e.u8()===32,"a motion is not for one change of a seat"),{expiresAtMillis:n,
epoch:e.u32(),member:e.u8(),holder:{name:e.name(),authorityKey:e.key()},keepsCredentials:e.bool(),nodes:e.list(0,sd,()=>({group:e.u16(),keys:nf(e)})),hash:pt(ht.motion,e.since(t))}}function fd(e){k(e.
u8()===4,"an approval is not a vote");let t=e.hash(),n=e.u8();return k(e.u8()===1,"a vote does not approve"),{motion:t,member:n,signature:e.sig()}}function ud(e){return k(e.u8()===32,"the record is no\
t an enactment"),{motion:cd(e),approvals:e.list(0,Jn,fd)}}function hd(e,t){let n=new Set(e.everyKey()),o=i=>{k(!n.has(ut(i)),"a change brings back a key that has been used"),n.add(ut(i))},r=e.holder(t.
member),s=t.holder.name!==r.name;if(s){let i=e.everyHolder().some(l=>l.name===t.holder.name);k(!i&&!t.keepsCredentials,"a new member takes over a name or credentials")}(s||!de(t.holder.authorityKey,r.
authorityKey))&&o(t.holder.authorityKey),t.nodes.forEach(({group:i,keys:l},c)=>{k(i>(t.nodes[c-1]?.group??-1),"a change's nodes are out of order");let u=e.keysOf(i,t.member);(!u||!de(u.signing,l.signing)||
!de(u.agreement,l.agreement))&&o(l.signing)})}function il(e,{epoch:t,batch:n,certificate:o}){if(t<=e.epoch)return e;k(t===e.epoch+1&&t<=tf,`the change to epoch ${e.epoch+1} is missing`);let{header:r,slices:s}=n;
k(r.partition===0&&r.epoch===e.epoch,"a change is not from the present governance log"),k(r.recordCount===1,"a change is not alone in its batch");let i=s[0].records[0];k(i.length<=id,"an enactment is \
too large");let{motion:l,approvals:c}=Ke.whole(i,ud);k(l.epoch===t,"a change is for another epoch than its proof"),k(r.timeMillis<=l.expiresAtMillis,"a change was enacted after it had expired"),hd(e,l);
let u=new Set(c.map(v=>v.member));k(u.size===c.length&&u.size>=e.quorum,"a change has no quorum of approvals");for(let{motion:v,member:B,signature:L}of c){let E=hn("vote",e.exchange,v,fn(B),fn(1)),{name:S,
authorityKey:T}=e.holder(B);k(de(v,l.hash)&&en(T,E,L),`${S} did not approve`)}k(!o.anchor&&wr(e,r,o),"a change is not conclusively certified");let h=new Map(l.nodes.map(({group:v,keys:B})=>[v,B])),{member:p,
holder:b,keepsCredentials:_}=l,x=o.leaf.view>>40n>0n;return e.withChange({member:p,holder:b,keepsCredentials:_,nodes:h,beganAtHeight:r.height,followsARecovery:x})}function _s(e,{changes:t,charter:n},o){
let r=t.reduce(il,e),s=o<r.foundingGroups.length;if(!n)return k(s,`group ${o} is not in the roster, and has no charter`),r;k(n.group===o&&!s,"the charter is not for the file's group, or that group nee\
ds none"),k(n.nodes.length===r.seats&&n.signatures.length===r.seats,"the charter does not have a node and a signature for each member");let i=hn("charter",r.exchange,n.signed);for(let l=0;l<=r.epoch;l++){
let c=(u,h)=>en(r.holder(h,l).authorityKey,i,u);if(n.signatures.every(c))return r.withCharter(o,n.nodes,l)}k(!1,"the charter is not signed by all the members")}var of=(e,t)=>t===0?e:of(t,e%t);function pd(e,t,n){let o=e%n,r=Number(t%BigInt(n));if(r===0)return o;let s=n-1,i=Math.floor(e/n),l=Math.floor(i/s)%s+1;for(;of(l,s)!==1;)l++;return(o+1+(i%s+(r-1)*l)%s)%
n}function dd(e,t,n,o){let[r,s]=[e.leaf,t.leaf],i=[e,t].filter(c=>c.phase===br).length;k(r.partition===s.partition,"the votes are about different partitions"),k(r.view>>40n===s.view>>40n,"a recovery l\
ies between the votes");let l=n[0];return l?(k(i===2,"only attestations can be linked"),Po(n),k(rl(s,n.at(-1))&&l.height===r.height+1n,"the link does not join the two votes"),k(!de(l.parent,r.batchHash),
"the two batches are on one chain"),"fork"):(k(r.height===s.height&&!de(r.batchHash,s.batchHash),"the votes do not conflict"),i===2?"fork":(k(r.view===s.view,"the votes are of different views"),i===0?
"double-vote":(k(e.entries.length===1&&e.entries[0].signer===pd(r.partition,r.view,o),"such votes conflict only for the view's leader"),"two-proposals")))}function rf(e,t){let{setting:n,group:o,first:r,
second:s,link:i}=Ke.whole(e,p=>({setting:bs(p),group:p.u16(),first:On(p,!1),second:On(p,!1),link:p.list(0,_r,mr)})),l=r.entries.map(p=>p.signer);k(l.length>0&&l.length===s.entries.length&&l.every((p,b)=>p===
s.entries[b].signer&&p>(l[b-1]??-1)),"the two proofs do not list the same signers in order");let c=dd(r,s,i,t.seats),u=_s(t,n,o),h=l.map((p,b)=>{let _=xr(u,o,r,r.entries[b],u.tenures(o,p)),x=xr(u,o,s,
s.entries[b],_)[0];return{member:p,name:x.owner,retired:x.isRetired}});return{valid:!0,kind:"evidence",conclusive:h.every(p=>!p.retired),partitionId:r.leaf.partition,offence:c,group:o,height:String(r.
leaf.height),culprits:h}}var md=1e4;function gd(e){let t=e.position,n=e.name(),o=e.u32(),r=e.u32(),s=e.u32();k(r!==0&&o+s<=md,"a placement is out of range");let i=e.list(1,s,()=>e.u16());return{topic:n,firstIndex:o,firstPartition:r,
partitionCount:s,groups:i,encoded:e.since(t)}}function ys(e){return{setting:bs(e),placement:gd(e),path:ps(e),checkpoint:gr(e),certified:yr(e,!0)}}function xs(e,t,n){let{setting:o,placement:r,path:s,checkpoint:i,
certified:l}=t,c=_s(e,o,n.group);k(s.size===BigInt(i.placements)&&de(Ft(s,It(r.encoded)),i.placementsRoot),"the topic is not one that the checkpoint states");let u=l.headers[0];k(u.partition===0&&u.sliceCount===
0&&de(u.slicesRoot,i.hash),"the topic's checkpoint is not one of the governance log");let h=vr(c,l),p=n.partition-r.firstPartition;k(0<=p&&p<r.partitionCount,"the partition is not in the topic"),k(r.groups[p%
r.groups.length]===n.group,"another group hosts the partition");let b={topic:r.topic,partition:r.firstIndex+p,group:n.group};return{roster:c,conclusive:h,place:b}}function ws(e,t,n){let{epoch:o}=n,{name:r}=e.
holder(t.member,o),s=hn("credential",e.exchange,t.encodedApp);return k(e.issuers(t.member,o).some(i=>en(i,s,t.authorship.credential)),`the credential of ${t.app} is not from ${r}`),r}function sf(e){let t=0;return n=>e.subarray(t,t+=n)}var bd=16777216;function ll(e){let t=new Ke(e(4)).u32();return k(t<=33554432,"a part is too large"),new Ke(e(t)).take(t)}function lf(e){let t=e.list(1,_r,gs);return k(t.reduce((n,o)=>n+o.length,0)<=bd,
"a range is too large"),{batches:t,certificate:On(e,!0)}}function af(e,t){let n=Ke.whole(ll(e),ys),o=Ke.whole(ll(e),lf),r=o.batches[0].header,{roster:s,place:i,conclusive:l}=xs(t,n,r);if(r.height===1n){
let p=pt(ht.chainStart,s.exchange,Jt(r.partition));k(de(r.parent,p)&&r.firstOffset===0n,"the first batch does not follow the chain's start")}let c,u,h=0n;for(;;){let p=o.batches.map(_=>_.header);k(p.every(
_=>_.group===r.group),"the batches are not of one group"),Po(c?[c,...p]:p),ms(p),c=p.at(-1),u=wr(s,c,o.certificate);for(let{header:_,slices:x}of o.batches)for(let v of x)ws(s,v,_),ds(v,s.exchange)||(h+=
BigInt(v.count));let b=ll(e);if(b.length===0)break;o=Ke.whole(b,lf)}return k(e(1).length===0,"there are bytes left over"),{valid:!0,kind:"export",conclusive:u&&l,partitionId:r.partition,...i,firstOffset:String(
r.firstOffset),nextOffset:String(ol(c)),firstHeight:String(r.height),lastHeight:String(c.height),chainHash:ut(c.hash),unsigned:String(h)}}function cf(e,t){let n=Ke.whole(e,B=>({provenance:ys(B),record:B.bytes(),inSlice:An(B),slice:Xc(B),recordsBefore:B.u32(),inBatch:An(B),certified:yr(B,!0)})),{record:o,inSlice:r,slice:s,recordsBefore:i,
inBatch:l,certified:c}=n,u=c.headers[0],h=It(o);k(o.length<=tl,"the record is too large"),k(r.size===s.count&&de(Ft(r,h),s.recordsRoot),"the record is not the one that was published"),k(l.size===u.sliceCount&&
de(Ft(l,nl(s,i)),u.slicesRoot)&&s.partition===u.partition,"the publisher's slice is not in the batch");let{roster:p,place:b,conclusive:_}=xs(t,n.provenance,u),x=vr(p,c)&&_,v=ws(p,s,u);return k(ds(s,p.
exchange),"the publisher's signature is wrong"),{verdict:{valid:!0,kind:"receipt",conclusive:x,partitionId:u.partition,...b,publisher:{member:v,app:s.app},offset:String(u.firstOffset+BigInt(i+r.index)),
timeMillis:String(u.timeMillis),chainHash:ut(u.hash),instance:String(s.instance),expiresAtMillis:String(s.expiresAtMillis),sequence:String(s.firstSequence+BigInt(r.index)),recordHash:ut(h)},contents:{
record:o,signers:ef(p,u.group,c.certificate)}}}var Es=class e{constructor(t,n,o,r,s=[],i){this.name=t;this.exchange=n;this.founders=o;this.foundingGroups=r;this.changes=s;this.chartered=i}name;exchange;founders;foundingGroups;changes;chartered;get fingerprint(){
return ut(this.exchange)}get epoch(){return this.changes.length}get seats(){return this.founders.length}get faults(){return Math.floor((this.seats-1)/3)}get quorum(){return Math.floor((this.seats+this.
faults)/2)+1}withChange(t){return new e(this.name,this.exchange,this.founders,this.foundingGroups,[...this.changes,t])}withCharter(t,n,o){let r={group:t,nodes:n,signedIn:o};return new e(this.name,this.
exchange,this.founders,this.foundingGroups,this.changes,r)}holder(t,n=this.epoch){let r=this.changes.findLast((s,i)=>i<n&&s.member===t)?.holder??this.founders[t];return k(r!==void 0,`there is no membe\
r ${t}`),r}issuers(t,n){return this.changes.slice(0,n).filter(o=>o.member===t).reduce((o,r)=>[r.holder.authorityKey,...r.keepsCredentials?o:[]],[this.holder(t,0).authorityKey])}allows(t,n){let o=this.
changes.findLastIndex(r=>r.beganAtHeight<=n)+1;return t===o||t<o&&this.changes[t].followsARecovery}keysOf(t,n){return this.changes.findLast(r=>r.member===n&&r.nodes.has(t))?.nodes.get(t)??this.foundingGroups[t]?.[n]}tenures(t,n){
let r=(t===this.chartered?.group?this.chartered.nodes:this.foundingGroups[t])?.[n];k(r!==void 0,`the roster has no node of member ${n} in group ${t}`);let s=this.holder(n,t===this.chartered?.group?this.
chartered.signedIn:0).name,i=[{key:r.signing,owner:s,first:0,last:this.epoch,isRetired:!1}];return this.changes.forEach((l,c)=>{let u=l.member===n?l.nodes.get(t)?.signing:void 0;u&&!de(u,i[0].key)&&(Object.
assign(i[0],{last:c,isRetired:!0}),i.unshift({key:u,owner:l.holder.name,first:c+1,last:this.epoch,isRetired:!1}))}),i}everyHolder(){return[...this.founders,...this.changes.map(t=>t.holder)]}everyKey(){
let t=[...this.foundingGroups.flat(),...this.changes.flatMap(n=>[...n.nodes.values()])];return[...this.everyHolder().map(n=>n.authorityKey),...t.map(n=>n.signing)].map(ut)}};function eo(e,t){return k(typeof e=="object"&&e!==null,`there is no "${t}"`),e[t]}function uf(e,t){let n=eo(e,t);return k(typeof n=="string",`"${t}" is not a text`),n}function Ss(e,t){let n=eo(e,t);return k(
Array.isArray(n),`"${t}" is not a list`),n}function Er(e,t,n){let o=eo(e,t);return k(typeof o=="string"&&/^[0-9a-f]*$/i.test(o)&&o.length%2===0,`"${t}" is not hex`),k(n===void 0||o.length===2*n,`"${t}\
" does not have ${n} bytes`),Ao(o)}function _d(e){let t=uf(e,"name");return k(us(t),"a member's name is not a name"),{name:t,authorityKey:Er(e,"authorityKey",32)}}function yd(e){return Ss(e,"nodes").map(
t=>({signing:Er(t,"signingKey",32),agreement:Er(t,"agreementKey",32)}))}function xd(e,t,n,o){return pt(ht.roster,dr(e),Jt(t.length),...t.map(r=>Xt(dr(r.name),r.authorityKey)),Jt(n.length),...n.map(r=>Xt(
...r.flatMap(s=>[s.signing,s.agreement]))),...o===void 0?[]:[Jt(o)])}function wd(e){return e.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g,(t,n)=>n??"")}var ff=e=>new Set(e).size===e.length;function Sr(e){
let t;try{t=JSON.parse(wd(e))}catch{throw new Nt("it is not JSON")}let n=uf(t,"name");k(us(n),"the exchange's name is not a name"),k([void 0,1].includes(eo(t,"version")),"it is of an unknown version");
let o=Ss(t,"members").map(_d),r=Ss(t,"groups").map(yd);k(4<=o.length&&o.length<=Jn,"it does not have 4 to 31 members"),k(ff(o.map(h=>h.name)),"two members have one name"),k(r.length>0&&r.length<=2**16,
"it has no groups, or too many"),k(r.every(h=>h.length===o.length),"a group does not have one node for each member");let s=eo(t,"diskGib");k(s===void 0||Number.isInteger(s)&&8<=s&&s<=2**24,"its disk i\
s not a size");let i=new Es(n,xd(n,o,r,s),o,r);k(ff(i.everyKey()),"a key appears twice"),k(de(i.exchange,Er(t,"exchange",32)),"its fingerprint is not that of its contents");let c=(eo(t,"changes")===void 0?
[]:Ss(t,"changes")).map(h=>Ke.whole(Er(h,"proof"),sl)),u=c.reduce(il,i);return k(eo(t,"epoch")===c.length&&u.epoch===c.length,"its changes do not lead to its epoch"),u}var vd=22;function Ed(e){let t="";for(let n=0;n<vd&&!t.endsWith(`
`);n++)t+=String.fromCharCode(...e(1));return t}function Sd(e,t){let n=Ed(e),o=()=>{let r=e(33554432);return k(n.length+r.length<=33554432,"it is too large"),r};switch(n){case`tallystick-receipt-1
`:return cf(o(),t);case`tallystick-export-1
`:return{verdict:af(e,t)};case`tallystick-evidence-1
`:return{verdict:rf(o(),t)};default:throw new Nt("it is not a Tallystick receipt, export or piece of evidence")}}function Ts(e,t){try{return Sd(typeof e=="function"?e:sf(e),t)}catch(n){if(n instanceof
Nt)return{verdict:{valid:!1,reason:n.message}};throw n}}var Td=5e3;async function to(e){let t=await fetch(e,{signal:AbortSignal.timeout(Td)}).catch(()=>{throw new Error("The node does not answer.")});if(!t.ok)throw new Error(await t.text());return t}function al(e,t){
let n=!1,o=async()=>{n||(document.hidden||await t(),setTimeout(o,e))};return o(),()=>n=!0}function Ln(e,t,n){let[o,r]=Le({});return Xe(()=>{let s=!0,i=al(t,async()=>{let l=await to(e).then(async c=>({
value:await c.json()})).catch(c=>({error:c.message}));s&&r({path:e,...l})});return()=>{s=!1,i()}},[e,t,n]),o.path===e?o:{}}function cl(e,t){return e.find(n=>n.firstPartition<=t&&t<n.firstPartition+n.partitions)}
function Do(e,t){let n=cl(e,t);return n?`${n.name} / ${t-n.firstPartition}`:t===0?"The governance log":`Partition ${t}`}var Bd=new Intl.NumberFormat("en",{maximumFractionDigits:0}),Rd=new Intl.NumberFormat("en",{notation:"compact",maximumSignificantDigits:3}),Je=e=>Bd.format(e),fl=e=>Rd.format(e),kt=(e,t,n=t+"s")=>`${Je(
e)} ${e===1?t:n}`;function hf(e,t){let[n,o]=t.findLast(([,r])=>e>=r)??t[0];return`${Number((e/o).toFixed(1)).toLocaleString("en")} ${n}`}function tn(e){return hf(e,["B","KiB","MiB","GiB","TiB"].map((t,n)=>[
t,1024**n]))}function nn(e){return hf(e,Object.entries({ms:1,s:1e3,min:6e4,h:36e5,d:864e5}))}function pn(e){let t=new Date(Number(e));return isNaN(t.getTime())?`${e} ms after 1970`:t.toISOString().replace(
"T"," ").replace("Z"," UTC")}var kd=["#4c9aff","#2fc6a4","#e9b949","#a98bfa","#f083c2","#93cf55","#f4915a"];function Cn(e){return kd[e]??`hsl(${30+e*113%290} 55% ${e%2?45:72}%)`}var Md=Symbol.for("pv"),Ad=0;function d(e,t,n,o,r,s){t||(t={});var i,l,c=t;if("ref"in c&&typeof e!="function")for(l in c={},t)l=="ref"?i=t[l]:c[l]=t[l];var u={type:e,props:c,key:n,ref:i,__k:null,__:null,__b:0,__e:null,__c:null,constructor:Md,
__v:--Ad,__i:-1,__u:0};return(r||s)&&(u.__source=r,u.__self=s),pe.vnode&&pe.vnode(u),u}var Od=4096,Ld=/[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;function Ye(e){return e.replace(Ld,t=>t===`
`?"\u27E8LF\u27E9":`\u27E8U+${Cd(t)}\u27E9`)}var Cd=e=>e.codePointAt(0).toString(16).toUpperCase().padStart(4,"0");function pf(e,t){try{return Ye(new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(
e,{stream:t}))}catch{return"hex "+Array.from(e,n=>n.toString(16).padStart(2,"0")).join(" ")}}function Pd(e,t){let n=new DataView(e.buffer,e.byteOffset,e.length),o=0,r=c=>e.subarray(o,o+=c),s=()=>n.getUint16(
(o+=2)-2),i=()=>{let c=n.getUint8(o++);if(c>1)throw new RangeError;return c===1},l=()=>i()?r(n.getUint32((o+=4)-4)):void 0;try{if(i())return;i()&&r(8);let c=l(),u=s();for(let p=0;p<u;p++)r(s()),l();let h=l();
return o===t?{key:c,headers:u,value:h}:void 0}catch{return}}function Bs(e){let t=e.start.subarray(0,Od),{length:n,isCommand:o}=e,r=o?void 0:[,"LZ4","zstd"][t[0]??0];if(r)return d("span",{class:"faint",
children:`${tn(n)}, compressed with ${r}`});let s=t.length<n,i=o?void 0:Pd(t,n),l=i?i.value:t;return d(We,{children:[i?.key&&d("bdi",{class:"payload key",children:pf(i.key,!1)}),l?d("bdi",{class:"payl\
oad",children:pf(l,s)}):d("span",{class:"faint",children:"no value"}),s&&d("span",{class:"faint",children:[" \u2026 ",tn(n)," in all"]}),!!i?.headers&&d("span",{class:"faint",children:[" and ",kt(i.headers,
"header")]})]})}var Dd=1500,Hd=3e4,Nd=e=>Uint8Array.from(atob(e),t=>t.charCodeAt(0));function Id({batch:e}){return d("div",{class:"signers",children:e.members.map((t,n)=>e.signers.includes(n)?d("span",{class:"signer \
signed",style:{borderColor:Cn(n)},children:t}):d("span",{class:"signer",title:"Not in this node's certificate, which needs only a quorum",children:t}))})}function Fd({batch:e,isGovernance:t}){let n=e.
records-e.messages.length;return d("li",{children:[d("div",{class:"with-legend",children:[d("span",{children:[d("b",{children:["Height ",Je(e.height)]})," ",d("code",{title:e.hash,children:e.hash.slice(
0,12)})," ",d("span",{class:"faint",children:["after ",d("code",{title:e.parent,children:e.parent.slice(0,12)})," \xB7 ",pn(e.timeMillis)," \xB7"," ",e.records?kt(e.records,"message"):"a checkpoint","\
, ",tn(e.bytes),e.certifiedAtHeight>e.height&&` \xB7 signed at ${Je(e.certifiedAtHeight)}`]})]}),d(Id,{batch:e})]}),e.messages.map(({offset:o,publisher:r,length:s,start:i})=>d("div",{class:"message",children:[
d("span",{class:"faint",children:[o," \xB7 ",r]}),d("span",{children:i===null?tn(s):d(Bs,{start:Nd(i),length:s,isCommand:t})})]})),n>0&&d("div",{class:"message faint",children:["and ",Je(n)," more"]})]})}
function df(e){let{live:t,topics:n,partition:o}=e,r=e.upTo&&Number(e.upTo),s=`console/chain?partition=${o}${r?`&upTo=${r}`:""}`,{value:i,error:l}=Ln(s,r?Hd:Dd),c=t.members[t.leadership.leaders[t.leadership.
partitions.indexOf(o)]??-1],u=cl(n,o),h=u?.groups[(o-u.firstPartition)%u.groups.length]??t.group,p=i?.batches.at(-1)?.height??0,b=`#/partition/${o}`;return h!==t.group?d("p",{class:"notice",children:[
"Group ",h," holds this partition. Use a console of that group."]}):d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[d("span",{children:[Do(n,o)," ",d("span",{class:"faint",children:[
"ID ",o,c&&`, led by ${c.name}`]})]}),i&&d("span",{class:"legend",children:[r?d("a",{href:b,children:"Follow the newest"}):i.height>0&&d("a",{href:`${b}/${i.height}`,children:"Pause"}),p>i.trimmedHeight+
1&&d("a",{href:`${b}/${p-1}`,children:"Older"})]})]}),l&&d("p",{class:"notice warn",children:l}),i?.height===0&&d("p",{class:"faint",children:"Nothing has been published here yet."}),d("ol",{class:"ch\
ain",children:i?.batches.map(_=>d(Fd,{batch:_,isGovernance:o===0},_.height))}),!!i?.trimmedHeight&&d("p",{class:"faint",children:["Batches up to height ",Je(i.trimmedHeight)," have expired."]}),i?.batches.
some(_=>_.messages[0]?.start===null)&&d("p",{class:"faint",children:["To see what messages contain, set ",d("code",{children:'"console": "messages"'})," in this node's configuration."]})]})}var $d={fork:"attested two batches that cannot both be in the log","double-vote":"voted for two different batches in one place","two-proposals":"as leader, backed two different batches in one place"};
function qd({of:e}){return d("dl",{children:Object.entries(e).map(([t,n])=>d(We,{children:[d("dt",{children:t}),d("dd",{children:n})]}))})}function Ud(e,{record:t,signers:n}){return{Message:d(Bs,{start:t,
length:t.length,isCommand:!1}),Topic:e.topic,"Published by":`${e.publisher.member}/${e.publisher.app}, as its message ${e.sequence}`,"Logged at":`offset ${e.offset} of partition ${e.partition}, in gro\
up ${e.group}`,Time:pn(e.timeMillis),"Signed by":n.join(", "),"Chain hash":d("code",{children:e.chainHash})}}function zd(e){return{Topic:e.topic,Messages:`${Je(BigInt(e.nextOffset)-BigInt(e.firstOffset))}\
, from offset ${e.firstOffset}`,Batches:`heights ${e.firstHeight} to ${e.lastHeight} of partition ${e.partition}, in group ${e.group}`,"Chain hash":d("code",{children:e.chainHash})}}function Vd(e){return{
Names:e.culprits.map(({name:t,retired:n})=>t+(n?" (by a retired key)":"")).join(", "),Offence:$d[e.offence],Where:`height ${e.height} of the partition with ID ${e.partitionId}, in group ${e.group}`}}function Rs({
file:e,examination:t}){let{verdict:n,contents:o}=t,r=l=>d("h3",{children:[l," ",d("bdi",{class:"faint",children:Ye(e)})]});if(!n.valid)return d("article",{class:"verdict bad",children:[r("\u2717 Not valid"),
d("p",{children:["It is damaged, forged or of another exchange, and proves nothing: ",n.reason,"."]})]});let s=n.kind==="receipt"?Ud(n,o):n.kind==="export"?zd(n):Vd(n),i=n.kind==="export"&&n.unsigned!==
"0";return d("article",{class:`verdict ${n.conclusive&&!i?"good":"warn"}`,children:[r(`\u2713 Valid ${n.kind}${n.conclusive?"":", but not conclusive"}`),!n.conclusive&&d("p",{children:"It rests on ret\
ired keys. Anybody who has obtained them since could have made it."}),i&&d("p",{children:[n.unsigned," of its messages are in the log without a right signature by their app."]}),d(qd,{of:s})]})}var jd=1e4,mf=Promise.resolve();function Wd({id:e,charge:t,roster:n}){let[o,r]=Le(),[s,i]=Le(),l=`console/evidence/${encodeURIComponent(e)}`;return Xe(()=>{mf=mf.then(()=>to(l)).then(async c=>r(Ts(new Uint8Array(
await c.arrayBuffer()),n))).catch(c=>i(c.message))},[l,n]),d("section",{class:"card",children:[d("h2",{class:"with-legend charge",children:[Ye(t),d("a",{href:l,download:e,children:"Save"})]}),o&&d(Rs,
{file:"checked in this browser",examination:o}),s&&!o&&d("p",{class:"notice warn",children:["It was not checked. ",s]})]})}function gf({cases:e,roster:t}){let{value:n,error:o}=Ln("console/evidence",jd,
e);return d("div",{class:"narrow",children:[o&&d("p",{class:"notice warn",children:o}),n?.length===0&&d("p",{class:"notice good",children:"This node holds no evidence against any member."}),d("p",{class:"\
faint",children:["A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An honest member never does. To check one offline: ",d("code",{children:"\
tally verify FILE --roster roster.json"})]}),t&&n?.map(r=>d(Wd,{...r,roster:t},r.id))]})}var Gd=400,Kd=3e5;function bf(e,t){if(!e)return{...t,changedAt:new Map};let{partitions:n,leaders:o}=e.leadership;o.forEach((s,i)=>{t.leadership.partitions[i]===n[i]&&t.leadership.leaders[i]!==s&&e.changedAt.
set(n[i],performance.now())});let r=e.seconds.filter(s=>s.atMillis>t.nowMillis-Kd);return{...t,seconds:[...r,...t.seconds],changedAt:e.changedAt}}function _f(){let[e,t]=Le({});return Xe(()=>{let n,o=async r=>(await to(
`console/overview?since=${r}`)).json();return al(Gd,async()=>{try{let r=await o(n?.seconds.at(-1)?.atMillis??0);n=n&&(n.self!==r.self||n.fingerprint!==r.fingerprint)?bf(void 0,await o(0)):bf(n,r),t({live:n})}catch(r){
t({live:n,error:r.message})}})},[]),e}function yf(){return d("svg",{class:"logo",viewBox:"0 0 28 20","aria-hidden":"true",children:[d("path",{d:"M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z",fill:"#e9b949"}),d("path",{d:"M1 18\
h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z",fill:"#b98a22"})]})}var Yd=3e3,Zd=80,Qd=49,Xd="#ff4d5e",Jd="#39445a";function ul({leadership:e}){let t=new Set(e.leaderless);return e.partitions.map((n,o)=>({partition:n,leader:e.leaders[o],isLeaderless:t.has(n)}))}function xf(e){
let t=e.members.map(()=>[]);for(let n of ul(e))t[n.partition%t.length].push(n);return t}function e0(e,t,n){let o=24;for(;o>3&&Math.floor(t/o)*Math.floor(n/o)<e;)o--;let r=Math.max(1,Math.floor(t/o));return{
side:o,columns:r,rows:Math.max(1,Math.ceil(e/r))}}function t0(e,t,n,o,r){let s=performance.now(),i=o-(o>12?2:o>3?1:0),l=!1;return t.forEach(({partition:c,leader:u,isLeaderless:h},p)=>{let b=x=>{e.fillStyle=
x,e.fillRect(p%r*o,Math.floor(p/r)*o,i,i)};b(h?Xd:n.members[u].isHeard?Cn(u):Jd);let _=1-(s-(n.changedAt.get(c)??-1/0))/Yd;_>0&&!h&&(b(`rgb(255 255 255 / ${_})`),l=!0)}),l}function ks(e){let{cells:t,live:n}=e,
o=Kn(null),[r,s]=Le(0),[i,l]=Le(),{side:c,columns:u,rows:h}=e0(e.most,r,e.height??Qd);Xe(()=>{let x=new ResizeObserver(([v])=>s(Math.floor(v.contentRect.width)));return x.observe(o.current.parentElement),
()=>x.disconnect()},[]),Xe(()=>{if(r===0)return;let x=o.current;Object.assign(x,{width:r*devicePixelRatio,height:h*c*devicePixelRatio}),Object.assign(x.style,{width:`${r}px`,height:`${h*c}px`});let v=x.
getContext("2d");v.scale(devicePixelRatio,devicePixelRatio);let B,L=()=>{t0(v,t,n,c,u)&&(B=window.setTimeout(L,Zd))};return L(),()=>clearTimeout(B)},[n,t.length,t[0]?.partition,r]);let p=(x,v)=>x<u*c?
t[Math.floor(v/c)*u+Math.floor(x/c)]:void 0,b=i&&p(i.x,i.y),_=x=>{let v=p(x.offsetX,x.offsetY);v&&(location.hash=`#/partition/${v.partition}`)};return d("div",{class:"band",children:[d("canvas",{ref:o,
role:"img","aria-label":`The leaders of ${t.length} partitions`,onMouseMove:x=>l({x:x.offsetX,y:x.offsetY}),onMouseLeave:()=>l(void 0),onClick:_}),b&&d("div",{class:"tip",style:{left:`${Math.min(i.x,r-
240)}px`,top:`${i.y+18}px`},children:[d("b",{children:Do(e.topics,b.partition)}),d("br",{}),b.isLeaderless?"waits for":"led by"," ",n.members[b.leader].name]})]})}var n0="uplot",o0="u-hz",r0="u-vt",s0="u-title",i0="u-wrap",l0="u-under",a0="u-over",c0="u-axis",ro="u-off",f0="u-select",u0="u-cursor-x",h0="u-cursor-y",p0="u-cursor-pt",d0="u-legend",m0="u-live",g0="\
u-inline",b0="u-series",_0="u-marker",wf="u-label",y0="u-value",Br="width",Rr="height";var vf="bottom",Ho="left",hl="right",Ml="#000",Ef=Ml+"0",pl="mousemove",Sf="mousedown",dl="mouseup",Tf="mouseenter",Bf="mouseleave",Rf="dblclick",x0="resize",w0="scroll",kf="change",Cs="dppxchange",Al="\
--",zo=typeof window<"u",yl=zo?document:null,Io=zo?window:null,v0=zo?navigator:null,ue,Ms;function xl(){let e=devicePixelRatio;ue!=e&&(ue=e,Ms&&vl(kf,Ms,xl),Ms=matchMedia(`(min-resolution: ${ue-.001}d\
ppx) and (max-resolution: ${ue+.001}dppx)`),so(kf,Ms,xl),Io.dispatchEvent(new CustomEvent(Cs)))}function _t(e,t){if(t!=null){let n=e.classList;!n.contains(t)&&n.add(t)}}function wl(e,t){let n=e.classList;
n.contains(t)&&n.remove(t)}function Se(e,t,n){e.style[t]=n+"px"}function $t(e,t,n,o){let r=yl.createElement(e);return t!=null&&_t(r,t),n?.insertBefore(r,o),r}function Mt(e,t){return $t("div",e,t)}var Mf=new WeakMap;
function on(e,t,n,o,r){let s="translate("+t+"px,"+n+"px)",i=Mf.get(e);s!=i&&(e.style.transform=s,Mf.set(e,s),t<0||n<0||t>o||n>r?_t(e,ro):wl(e,ro))}var Af=new WeakMap;function Of(e,t,n){let o=t+n,r=Af.
get(e);o!=r&&(Af.set(e,o),e.style.background=t,e.style.borderColor=n)}var Lf=new WeakMap;function Cf(e,t,n,o){let r=t+""+n,s=Lf.get(e);r!=s&&(Lf.set(e,r),e.style.height=n+"px",e.style.width=t+"px",e.style.
marginLeft=o?-t/2+"px":0,e.style.marginTop=o?-n/2+"px":0)}var Ol={passive:!0},E0={...Ol,capture:!0};function so(e,t,n,o){t.addEventListener(e,n,o?E0:Ol)}function vl(e,t,n,o){t.removeEventListener(e,n,
Ol)}zo&&xl();function qt(e,t,n,o){let r;n=n||0,o=o||t.length-1;let s=o<=2147483647;for(;o-n>1;)r=s?n+o>>1:yt((n+o)/2),t[r]<e?n=r:o=r;return e-t[n]<=t[o]-e?n:o}function lu(e){return(n,o,r)=>{let s=-1,i=-1;
for(let l=o;l<=r;l++)if(e(n[l])){s=l;break}for(let l=r;l>=o;l--)if(e(n[l])){i=l;break}return[s,i]}}var au=e=>e!=null,cu=e=>e!=null&&e>0,Hs=lu(au),S0=lu(cu);function T0(e,t,n,o=0,r=!1){let s=r?S0:Hs,i=r?
cu:au;[t,n]=s(e,t,n);let l=e[t],c=e[t];if(t>-1)if(o==1)l=e[t],c=e[n];else if(o==-1)l=e[n],c=e[t];else for(let u=t;u<=n;u++){let h=e[u];i(h)&&(h<l?l=h:h>c&&(c=h))}return[l??_e,c??-_e]}function Ns(e,t,n,o){
let r=Hf(e),s=Hf(t);e==t&&(r==-1?(e*=n,t/=n):(e/=n,t*=n));let i=n==10?dn:fu,l=r==1?yt:At,c=s==1?At:yt,u=l(i(Ie(e))),h=c(i(Ie(t))),p=Fo(n,u),b=Fo(n,h);return n==10&&(u<0&&(p=ye(p,-u)),h<0&&(b=ye(b,-h))),
o||n==2?(e=p*r,t=b*s):(e=du(e,p),t=Is(t,b)),[e,t]}function Ll(e,t,n,o){let r=Ns(e,t,n,o);return e==0&&(r[0]=0),t==0&&(r[1]=0),r}var Cl=.1,Pf={mode:3,pad:Cl},Mr={pad:0,soft:null,mode:0},B0={min:Mr,max:Mr};
function Ps(e,t,n,o){return Fs(n)?Df(e,t,n):(Mr.pad=n,Mr.soft=o?0:null,Mr.mode=o?3:0,Df(e,t,B0))}function ce(e,t){return e??t}function R0(e,t,n){for(t=ce(t,0),n=ce(n,e.length-1);t<=n;){if(e[t]!=null)return!0;
t++}return!1}function Df(e,t,n){let o=n.min,r=n.max,s=ce(o.pad,0),i=ce(r.pad,0),l=ce(o.hard,-_e),c=ce(r.hard,_e),u=ce(o.soft,_e),h=ce(r.soft,-_e),p=ce(o.mode,0),b=ce(r.mode,0),_=t-e,x=dn(_),v=it(Ie(e),
Ie(t)),B=dn(v),L=Ie(B-x);(_<1e-24||L>10)&&(_=0,(e==0||t==0)&&(_=1e-24,p==2&&u!=_e&&(s=0),b==2&&h!=-_e&&(i=0)));let E=_||v||1e3,S=dn(E),T=Fo(10,yt(S)),P=E*(_==0?e==0?.1:1:s),C=ye(du(e-P,T/10),24),K=e>=
u&&(p==1||p==3&&C<=u||p==2&&C>=u)?u:_e,I=it(l,C<K&&e>=K?K:Ut(K,C)),F=E*(_==0?t==0?.1:1:i),q=ye(Is(t+F,T/10),24),M=t<=h&&(b==1||b==3&&q>=h||b==2&&q<=h)?h:-_e,U=Ut(c,q>M&&t<=M?M:it(M,q));return I==U&&I==
0&&(U=100),[I,U]}var k0=new Intl.NumberFormat(zo?v0.language:"en-US"),Pl=e=>k0.format(e),xt=Math,Ls=xt.PI,Ie=xt.abs,yt=xt.floor,Ne=xt.round,At=xt.ceil,Ut=xt.min,it=xt.max,Fo=xt.pow,Hf=xt.sign,dn=xt.log10,
fu=xt.log2,M0=(e,t=1)=>xt.sinh(e)*t,ml=(e,t=1)=>xt.asinh(e/t),_e=1/0;function Nf(e){return(dn((e^e>>31)-(e>>31))|0)+1}function El(e,t,n){return Ut(it(e,t),n)}function uu(e){return typeof e=="function"}
function se(e){return uu(e)?e:()=>e}var A0=()=>{},hu=e=>e,pu=(e,t)=>t,O0=e=>null,If=e=>!0,Ff=(e,t)=>e==t,L0=/\.\d*?(?=9{6,}|0{6,})/gm,io=e=>{if(gu(e)||Dn.has(e))return e;let t=`${e}`,n=t.match(L0);if(n==
null)return e;let o=n[0].length-1;if(t.indexOf("e-")!=-1){let[r,s]=t.split("e");return+`${io(r)}e${s}`}return ye(e,o)};function no(e,t){return io(ye(io(e/t))*t)}function Is(e,t){return io(At(io(e/t))*
t)}function du(e,t){return io(yt(io(e/t))*t)}function ye(e,t=0){if(gu(e))return e;let n=10**t,o=e*n*(1+Number.EPSILON);return Ne(o)/n}var Dn=new Map;function mu(e){return((""+e).split(".")[1]||"").length}
function Or(e,t,n,o){let r=[],s=o.map(mu);for(let i=t;i<n;i++){let l=Ie(i),c=ye(Fo(e,i),l);for(let u=0;u<o.length;u++){let h=e==10?+`${o[u]}e${i}`:o[u]*c,p=(i>=0?0:l)+(i>=s[u]?0:s[u]),b=e==10?h:ye(h,p);
r.push(b),Dn.set(b,p)}}return r}var Ar={},Dl=[],$o=[null,null],Pn=Array.isArray,gu=Number.isInteger,C0=e=>e===void 0;function $f(e){return typeof e=="string"}function Fs(e){let t=!1;if(e!=null){let n=e.
constructor;t=n==null||n==Object}return t}function P0(e){return e!=null&&typeof e=="object"}var D0=Object.getPrototypeOf(Uint8Array),bu="__proto__";function qo(e,t=Fs){let n;if(Pn(e)){let o=e.find(r=>r!=
null);if(Pn(o)||t(o)){n=Array(e.length);for(let r=0;r<e.length;r++)n[r]=qo(e[r],t)}else n=e.slice()}else if(e instanceof D0)n=e.slice();else if(t(e)){n={};for(let o in e)o!=bu&&(n[o]=qo(e[o],t))}else n=
e;return n}function Pe(e){let t=arguments;for(let n=1;n<t.length;n++){let o=t[n];for(let r in o)r!=bu&&(Fs(e[r])?Pe(e[r],qo(o[r])):e[r]=qo(o[r]))}return e}var H0=0,N0=1,I0=2;function F0(e,t,n){for(let o=0,
r,s=-1;o<t.length;o++){let i=t[o];if(i>s){for(r=i-1;r>=0&&e[r]==null;)e[r--]=null;for(r=i+1;r<n&&e[r]==null;)e[s=r++]=null}}}function $0(e,t){if(z0(e)){let i=e[0].slice();for(let l=1;l<e.length;l++)i.
push(...e[l].slice(1));return V0(i[0])||(i=U0(i)),i}let n=new Set;for(let i=0;i<e.length;i++){let c=e[i][0],u=c.length;for(let h=0;h<u;h++)n.add(c[h])}let o=[Array.from(n).sort((i,l)=>i-l)],r=o[0].length,
s=new Map;for(let i=0;i<r;i++)s.set(o[0][i],i);for(let i=0;i<e.length;i++){let l=e[i],c=l[0];for(let u=1;u<l.length;u++){let h=l[u],p=Array(r).fill(void 0),b=t?t[i][u]:N0,_=[];for(let x=0;x<h.length;x++){
let v=h[x],B=s.get(c[x]);v===null?b!=H0&&(p[B]=v,b==I0&&_.push(B)):p[B]=v}F0(p,_,r),o.push(p)}}return o}var q0=typeof queueMicrotask>"u"?e=>Promise.resolve().then(e):queueMicrotask;function U0(e){let t=e[0],
n=t.length,o=Array(n);for(let s=0;s<o.length;s++)o[s]=s;o.sort((s,i)=>t[s]-t[i]);let r=[];for(let s=0;s<e.length;s++){let i=e[s],l=Array(n);for(let c=0;c<n;c++)l[c]=i[o[c]];r.push(l)}return r}function z0(e){
let t=e[0][0],n=t.length;for(let o=1;o<e.length;o++){let r=e[o][0];if(r.length!=n)return!1;if(r!=t){for(let s=0;s<n;s++)if(r[s]!=t[s])return!1}}return!0}function V0(e,t=100){let n=e.length;if(n<=1)return!0;
let o=0,r=n-1;for(;o<=r&&e[o]==null;)o++;for(;r>=o&&e[r]==null;)r--;if(r<=o)return!0;let s=it(1,yt((r-o+1)/t));for(let i=e[o],l=o+s;l<=r;l+=s){let c=e[l];if(c!=null){if(c<=i)return!1;i=c}}return!0}var _u=[
"January","February","March","April","May","June","July","August","September","October","November","December"],yu=["Sunday","Monday","Tuesday","Wednesday","Thursday","Friday","Saturday"];function xu(e){
return e.slice(0,3)}var j0=yu.map(xu),W0=_u.map(xu),G0={MMMM:_u,MMM:W0,WWWW:yu,WWW:j0};function Tr(e){return(e<10?"0":"")+e}function K0(e){return(e<10?"00":e<100?"0":"")+e}var Y0={YYYY:e=>e.getFullYear(),
YY:e=>(e.getFullYear()+"").slice(2),MMMM:(e,t)=>t.MMMM[e.getMonth()],MMM:(e,t)=>t.MMM[e.getMonth()],MM:e=>Tr(e.getMonth()+1),M:e=>e.getMonth()+1,DD:e=>Tr(e.getDate()),D:e=>e.getDate(),WWWW:(e,t)=>t.WWWW[e.
getDay()],WWW:(e,t)=>t.WWW[e.getDay()],HH:e=>Tr(e.getHours()),H:e=>e.getHours(),h:e=>{let t=e.getHours();return t==0?12:t>12?t-12:t},AA:e=>e.getHours()>=12?"PM":"AM",aa:e=>e.getHours()>=12?"pm":"am",a:e=>e.
getHours()>=12?"p":"a",mm:e=>Tr(e.getMinutes()),m:e=>e.getMinutes(),ss:e=>Tr(e.getSeconds()),s:e=>e.getSeconds(),fff:e=>K0(e.getMilliseconds())};function Hl(e,t){t=t||G0;let n=[],o=/\{([a-z]+)\}|[^{]+/gi,
r;for(;r=o.exec(e);)n.push(r[0][0]=="{"?Y0[r[1]]:r[0]);return s=>{let i="";for(let l=0;l<n.length;l++)i+=typeof n[l]=="string"?n[l]:n[l](s,t);return i}}var Z0=new Intl.DateTimeFormat().resolvedOptions().
timeZone;function Q0(e,t){let n;return t=="UTC"||t=="Etc/UTC"?n=new Date(+e+e.getTimezoneOffset()*6e4):t==Z0?n=e:(n=new Date(e.toLocaleString("en-US",{timeZone:t})),n.setMilliseconds(e.getMilliseconds())),
n}var wu=e=>e%1==0,Ds=[1,2,2.5,5],X0=Or(10,-32,0,Ds),vu=Or(10,0,32,Ds),J0=vu.filter(wu),oo=X0.concat(vu),Nl=`
`,Eu="{YYYY}",qf=Nl+Eu,Su="{M}/{D}",kr=Nl+Su,As=kr+"/{YY}",Tu="{aa}",em="{h}:{mm}",No=em+Tu,Uf=Nl+No,zf=":{ss}",he=null;function Bu(e){let t=e*1e3,n=t*60,o=n*60,r=o*24,s=r*30,i=r*365,c=(e==1?Or(10,0,3,
Ds).filter(wu):Or(10,-3,0,Ds)).concat([t,t*5,t*10,t*15,t*30,n,n*5,n*10,n*15,n*30,o,o*2,o*3,o*4,o*6,o*8,o*12,r,r*2,r*3,r*4,r*5,r*6,r*7,r*8,r*9,r*10,r*15,s,s*2,s*3,s*4,s*6,i,i*2,i*5,i*10,i*25,i*50,i*100]),
u=[[i,Eu,he,he,he,he,he,he,1],[r*28,"{MMM}",qf,he,he,he,he,he,1],[r,Su,qf,he,he,he,he,he,1],[o,"{h}"+Tu,As,he,kr,he,he,he,1],[n,No,As,he,kr,he,he,he,1],[t,zf,As+" "+No,he,kr+" "+No,he,Uf,he,1],[e,zf+"\
.{fff}",As+" "+No,he,kr+" "+No,he,Uf,he,1]];function h(p){return(b,_,x,v,B,L)=>{let E=[],S=B>=i,T=B>=s&&B<i,P=p(x),C=ye(P*e,3),K=gl(P.getFullYear(),S?0:P.getMonth(),T||S?1:P.getDate()),I=ye(K*e,3);if(T||
S){let F=T?B/s:0,q=S?B/i:0,M=C==I?C:ye(gl(K.getFullYear()+q,K.getMonth()+F,1)*e,3),U=new Date(Ne(M/e)),D=U.getFullYear(),A=U.getMonth();for(let H=0;M<=v;H++){let j=gl(D+q*H,A+F*H,1),$=j-p(ye(j*e,3));M=
ye((+j+$)*e,3),M<=v&&E.push(M)}}else{let F=B>=r?r:B,q=yt(x)-yt(C),M=I+q+Is(C-I,F);E.push(M);let U=p(M),D=U.getHours()+U.getMinutes()/n+U.getSeconds()/o,A=B/o,H=b.axes[_]._space,j=L/H;for(;M=ye(M+B,e==
1?0:3),!(M>v);)if(A>1){let $=yt(ye(D+A,6))%24,ee=p(M).getHours()-$;ee>1&&(ee=-1),M-=ee*o,D=(D+A)%24;let re=E[E.length-1];ye((M-re)/B,3)*j>=.7&&E.push(M)}else E.push(M)}return E}}return[c,u,h]}var[tm,nm,
om]=Bu(1),[rm,sm,im]=Bu(.001);Or(2,-53,53,[1]);function Vf(e,t){return e.map(n=>n.map((o,r)=>r==0||r==8||o==null?o:t(r==1||n[8]==0?o:n[1]+o)))}function jf(e,t){return(n,o,r,s,i)=>{let l=t.find(x=>i>=x[0])||
t[t.length-1],c,u,h,p,b,_;return o.map(x=>{let v=e(x),B=v.getFullYear(),L=v.getMonth(),E=v.getDate(),S=v.getHours(),T=v.getMinutes(),P=v.getSeconds(),C=B!=c&&l[2]||L!=u&&l[3]||E!=h&&l[4]||S!=p&&l[5]||
T!=b&&l[6]||P!=_&&l[7]||l[1];return c=B,u=L,h=E,p=S,b=T,_=P,C(v)})}}function lm(e,t){let n=Hl(t);return(o,r,s,i,l)=>r.map(c=>n(e(c)))}function gl(e,t,n){return new Date(e,t,n)}function Wf(e,t){return t(
e)}var am="{YYYY}-{MM}-{DD} {h}:{mm}{aa}";function Gf(e,t){return(n,o,r,s)=>s==null?Al:t(e(o))}function cm(e,t){let n=e.series[t];return n.width?n.stroke(e,t):n.points.width?n.points.stroke(e,t):null}
function fm(e,t){return e.series[t].fill(e,t)}var um={show:!0,live:!0,isolate:!1,mount:A0,markers:{show:!0,width:2,stroke:cm,fill:fm,dash:"solid"},idx:null,idxs:null,values:[]};function hm(e,t){let n=e.
cursor.points,o=Mt(),r=n.size(e,t);Se(o,Br,r),Se(o,Rr,r);let s=r/-2;Se(o,"marginLeft",s),Se(o,"marginTop",s);let i=n.width(e,t,r);return i&&Se(o,"borderWidth",i),o}function pm(e,t){let n=e.series[t].points;
return n._fill||n._stroke}function dm(e,t){let n=e.series[t].points;return n._stroke||n._fill}function mm(e,t){return e.series[t].points.size}var bl=[0,0];function gm(e,t,n){return bl[0]=t,bl[1]=n,bl}
function Os(e,t,n,o=!0){return r=>{r.button==0&&(!o||r.target==t)&&n(r)}}function _l(e,t,n,o=!0){return r=>{(!o||r.target==t)&&n(r)}}var bm={show:!0,x:!0,y:!0,lock:!1,move:gm,points:{one:!1,show:hm,size:mm,
width:0,stroke:dm,fill:pm},bind:{mousedown:Os,mouseup:Os,click:Os,dblclick:Os,mousemove:_l,mouseleave:_l,mouseenter:_l},drag:{setScale:!0,x:!0,y:!1,dist:0,uni:null,click:(e,t)=>{t.stopPropagation(),t.
stopImmediatePropagation()},_x:!1,_y:!1},focus:{dist:(e,t,n,o,r)=>o-r,prox:-1,bias:0},hover:{skip:[void 0],prox:null,bias:0},left:-10,top:-10,idx:null,dataIdx:null,idxs:null,event:null},Ru={show:!0,stroke:"\
rgba(0,0,0,0.07)",width:2},Il=Pe({},Ru,{filter:pu}),ku=Pe({},Il,{size:10}),Mu=Pe({},Ru,{show:!1}),Fl='12px system-ui, -apple-system, "Segoe UI", Roboto, "Helvetica Neue", Arial, "Noto Sans", sans-seri\
f, "Apple Color Emoji", "Segoe UI Emoji", "Segoe UI Symbol", "Noto Color Emoji"',Au="bold "+Fl,Ou=1.5,Kf={show:!0,scale:"x",stroke:Ml,space:50,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Au,
side:2,grid:Il,ticks:ku,border:Mu,font:Fl,lineGap:Ou,rotate:0},_m="Value",ym="Time",Yf={show:!0,scale:"x",auto:!1,sorted:1,min:_e,max:-_e,idxs:[]};function xm(e,t,n,o,r){return t.map(s=>s==null?"":Pl(
s))}function wm(e,t,n,o,r,s,i){let l=[],c=Dn.get(r)||0;n=i?n:ye(Is(n,r),c);for(let u=n;u<=o;u=ye(u+r,c))l.push(Object.is(u,-0)?0:u);return l}function Sl(e,t,n,o,r,s,i){let l=[],c=e.scales[e.axes[t].scale].
log,u=c==10?dn:fu,h=yt(u(n));r=Fo(c,h),c==10&&(r=oo[qt(r,oo)]);let p=n,b=r*c;c==10&&(b=oo[qt(b,oo)]);do l.push(p),p=p+r,c==10&&!Dn.has(p)&&(p=ye(p,Dn.get(r))),p>=b&&(r=p,b=r*c,c==10&&(b=oo[qt(b,oo)]));while(p<=
o);return l}function vm(e,t,n,o,r,s,i){let c=e.scales[e.axes[t].scale].asinh,u=o>c?Sl(e,t,it(c,n),o,r):[c],h=o>=0&&n<=0?[0]:[];return(n<-c?Sl(e,t,it(c,-o),-n,r):[c]).reverse().map(b=>-b).concat(h,u)}var Lu=/./,
Em=/[12357]/,Sm=/[125]/,Zf=/1/,Tl=(e,t,n,o)=>e.map((r,s)=>t==4&&r==0||s%o==0&&n.test(r.toExponential()[r<0?1:0])?r:null);function Tm(e,t,n,o,r){let s=e.axes[n],i=s.scale,l=e.scales[i],c=e.valToPos,u=s.
_space,h=c(10,i),p=c(9,i)-h>=u?Lu:c(7,i)-h>=u?Em:c(5,i)-h>=u?Sm:Zf;if(p==Zf){let b=Ie(c(1,i)-h);if(b<u)return Tl(t.slice().reverse(),l.distr,p,At(u/b)).reverse()}return Tl(t,l.distr,p,1)}function Bm(e,t,n,o,r){
let s=e.axes[n],i=s.scale,l=s._space,c=e.valToPos,u=Ie(c(1,i)-c(2,i));return u<l?Tl(t.slice().reverse(),3,Lu,At(l/u)).reverse():t}function Rm(e,t,n,o){return o==null?Al:t==null?"":Pl(t)}var Qf={show:!0,
scale:"y",stroke:Ml,space:30,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Au,side:3,grid:Il,ticks:ku,border:Mu,font:Fl,lineGap:Ou,rotate:0};function km(e,t){let n=3+(e||1)*2;return ye(n*t,
3)}function Mm(e,t){let{scale:n,idxs:o}=e.series[0],r=e._data[0],s=e.valToPos(r[o[0]],n,!0),i=e.valToPos(r[o[1]],n,!0),l=Ie(i-s),c=e.series[t],u=l/(c.points.space*ue);return o[1]-o[0]<=u}var Xf={scale:null,
auto:!0,sorted:0,min:_e,max:-_e},Cu=(e,t,n,o,r)=>r,Jf={show:!0,auto:!0,sorted:0,gaps:Cu,alpha:1,facets:[Pe({},Xf,{scale:"x"}),Pe({},Xf,{scale:"y"})]},eu={scale:"y",auto:!0,sorted:0,show:!0,spanGaps:!1,
gaps:Cu,alpha:1,points:{show:Mm,filter:null},values:null,min:_e,max:-_e,idxs:[],path:null,clip:null};function Am(e,t,n,o,r){return n/10}var Pu={time:!0,auto:!0,distr:1,log:10,asinh:1,min:null,max:null,
dir:1,ori:0},Om=Pe({},Pu,{time:!1,ori:1}),tu={};function Du(e,t){let n=tu[e];return n||(n={key:e,plots:[],sub(o){n.plots.push(o)},unsub(o){n.plots=n.plots.filter(r=>r!=o)},pub(o,r,s,i,l,c,u){for(let h=0;h<
n.plots.length;h++)n.plots[h]!=r&&n.plots[h].pub(o,r,s,i,l,c,u)}},e!=null&&(tu[e]=n)),n}var Uo=1,Bl=2;function lo(e,t,n){let o=e.mode,r=e.series[t],s=o==2?e._data[t]:e._data,i=e.scales,l=e.bbox,c=s[0],
u=o==2?s[1]:s[t],h=o==2?i[r.facets[0].scale]:i[e.series[0].scale],p=o==2?i[r.facets[1].scale]:i[r.scale],b=l.left,_=l.top,x=l.width,v=l.height,B=e.valToPosH,L=e.valToPosV;return h.ori==0?n(r,c,u,h,p,B,
L,b,_,x,v,qs,Vo,zs,Nu,Fu):n(r,c,u,h,p,L,B,_,b,v,x,Us,jo,Ul,Iu,$u)}function $l(e,t){let n=0,o=0,r=ce(e.bands,Dl);for(let s=0;s<r.length;s++){let i=r[s];i.series[0]==t?n=i.dir:i.series[1]==t&&(i.dir==1?
o|=1:o|=2)}return[n,o==1?-1:o==2?1:o==3?2:0]}function Lm(e,t,n,o,r){let s=e.mode,i=e.series[t],l=s==2?i.facets[1].scale:i.scale,c=e.scales[l];return r==-1?c.min:r==1?c.max:c.distr==3?c.dir==1?c.min:c.
max:0}function mn(e,t,n,o,r,s){return lo(e,t,(i,l,c,u,h,p,b,_,x,v,B)=>{let L=i.pxRound,E=u.dir*(u.ori==0?1:-1),S=u.ori==0?Vo:jo,T,P;E==1?(T=n,P=o):(T=o,P=n);let C=L(p(l[T],u,v,_)),K=L(b(c[T],h,B,x)),I=L(
p(l[P],u,v,_)),F=L(b(s==1?h.max:h.min,h,B,x)),q=new Path2D(r);return S(q,I,F),S(q,C,F),S(q,C,K),q})}function $s(e,t,n,o,r,s){let i=null;if(e.length>0){i=new Path2D;let l=t==0?zs:Ul,c=n;for(let p=0;p<e.
length;p++){let b=e[p];if(b[1]>b[0]){let _=b[0]-c;_>0&&l(i,c,o,_,o+s),c=b[1]}}let u=n+r-c,h=10;u>0&&l(i,c,o-h/2,u,o+s+h)}return i}function Cm(e,t,n){let o=e[e.length-1];o&&o[0]==t?o[1]=n:e.push([t,n])}
function ql(e,t,n,o,r,s,i){let l=[],c=e.length;for(let u=r==1?n:o;u>=n&&u<=o;u+=r)if(t[u]===null){let p=u,b=u;if(r==1)for(;++u<=o&&t[u]===null;)b=u;else for(;--u>=n&&t[u]===null;)b=u;let _=s(e[p]),x=b==
p?_:s(e[b]),v=p-r;_=i<=0&&v>=0&&v<c?s(e[v]):_;let L=b+r;x=i>=0&&L>=0&&L<c?s(e[L]):x,x>=_&&l.push([_,x])}return l}function nu(e){return e==0?hu:e==1?Ne:t=>no(t,e)}function Hu(e){let t=e==0?qs:Us,n=e==0?
(r,s,i,l,c,u)=>{r.arcTo(s,i,l,c,u)}:(r,s,i,l,c,u)=>{r.arcTo(i,s,c,l,u)},o=e==0?(r,s,i,l,c)=>{r.rect(s,i,l,c)}:(r,s,i,l,c)=>{r.rect(i,s,c,l)};return(r,s,i,l,c,u=0,h=0)=>{u==0&&h==0?o(r,s,i,l,c):(u=Ut(u,
l/2,c/2),h=Ut(h,l/2,c/2),t(r,s+u,i),n(r,s+l,i,s+l,i+c,u),n(r,s+l,i+c,s,i+c,h),n(r,s,i+c,s,i,h),n(r,s,i,s+l,i,u),r.closePath())}}var qs=(e,t,n)=>{e.moveTo(t,n)},Us=(e,t,n)=>{e.moveTo(n,t)},Vo=(e,t,n)=>{
e.lineTo(t,n)},jo=(e,t,n)=>{e.lineTo(n,t)},zs=Hu(0),Ul=Hu(1),Nu=(e,t,n,o,r,s)=>{e.arc(t,n,o,r,s)},Iu=(e,t,n,o,r,s)=>{e.arc(n,t,o,r,s)},Fu=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(t,n,o,r,s,i)},$u=(e,t,n,o,r,s,i)=>{
e.bezierCurveTo(n,t,r,o,i,s)};function qu(e){return(t,n,o,r,s)=>lo(t,n,(i,l,c,u,h,p,b,_,x,v,B)=>{let{pxRound:L,points:E}=i,S,T;u.ori==0?(S=qs,T=Nu):(S=Us,T=Iu);let P=ye(E.width*ue,3),C=(E.size-E.width)/
2*ue,K=ye(C*2,3),I=new Path2D,F=new Path2D,{left:q,top:M,width:U,height:D}=t.bbox;zs(F,q-K,M-K,U+K*2,D+K*2);let A=H=>{if(c[H]!=null){let j=L(p(l[H],u,v,_)),$=L(b(c[H],h,B,x));S(I,j+C,$),T(I,j,$,C,0,Ls*
2)}};if(s)s.forEach(A);else for(let H=o;H<=r;H++)A(H);return{stroke:P>0?I:null,fill:I,clip:F,flags:Uo|Bl}})}function Uu(e){return(t,n,o,r,s,i)=>{o!=r&&(s!=o&&i!=o&&e(t,n,o),s!=r&&i!=r&&e(t,n,r),e(t,n,
i))}}var Pm=Uu(Vo),Dm=Uu(jo);function zu(e){let t=ce(e?.alignGaps,0);return(n,o,r,s)=>lo(n,o,(i,l,c,u,h,p,b,_,x,v,B)=>{[r,s]=Hs(c,r,s);let L=i.pxRound,E=D=>L(p(D,u,v,_)),S=D=>L(b(D,h,B,x)),T,P;u.ori==
0?(T=Vo,P=Pm):(T=jo,P=Dm);let C=u.dir*(u.ori==0?1:-1),K={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:Uo},I=K.stroke,F=!1;if(s-r>=v*4){let D=Y=>n.posToVal(Y,u.key,!0),A=null,H=null,
j,$,ie,ne=E(l[C==1?r:s]),ee=E(l[r]),re=E(l[s]),X=D(C==1?ee+1:re-1);for(let Y=C==1?r:s;Y>=r&&Y<=s;Y+=C){let ge=l[Y],be=(C==1?ge<X:ge>X)?ne:E(ge),le=c[Y];be==ne?le!=null?($=le,A==null?(T(I,be,S($)),j=A=
H=$):$<A?A=$:$>H&&(H=$)):le===null&&(F=!0):(A!=null&&P(I,ne,S(A),S(H),S(j),S($)),le!=null?($=le,T(I,be,S($)),A=H=j=$):(A=H=null,le===null&&(F=!0)),ne=be,X=D(ne+C))}A!=null&&A!=H&&ie!=ne&&P(I,ne,S(A),S(
H),S(j),S($))}else for(let D=C==1?r:s;D>=r&&D<=s;D+=C){let A=c[D];A===null?F=!0:A!=null&&T(I,E(l[D]),S(A))}let[M,U]=$l(n,o);if(i.fill!=null||M!=0){let D=K.fill=new Path2D(I),A=i.fillTo(n,o,i.min,i.max,
M),H=S(A),j=E(l[r]),$=E(l[s]);C==-1&&([$,j]=[j,$]),T(D,$,H),T(D,j,H)}if(!i.spanGaps){let D=[];F&&D.push(...ql(l,c,r,s,C,E,t)),K.gaps=D=i.gaps(n,o,r,s,D),K.clip=$s(D,u.ori,_,x,v,B)}return U!=0&&(K.band=
U==2?[mn(n,o,r,s,I,-1),mn(n,o,r,s,I,1)]:mn(n,o,r,s,I,U)),K})}function Hm(e){let t=ce(e.align,1),n=ce(e.ascDesc,!1),o=ce(e.alignGaps,0),r=ce(e.extend,!1);return(s,i,l,c)=>lo(s,i,(u,h,p,b,_,x,v,B,L,E,S)=>{
[l,c]=Hs(p,l,c);let T=u.pxRound,{left:P,width:C}=s.bbox,K=ee=>T(x(ee,b,E,B)),I=ee=>T(v(ee,_,S,L)),F=b.ori==0?Vo:jo,q={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:Uo},M=q.stroke,U=b.
dir*(b.ori==0?1:-1),D=I(p[U==1?l:c]),A=K(h[U==1?l:c]),H=A,j=A;r&&t==-1&&(j=P,F(M,j,D)),F(M,A,D);for(let ee=U==1?l:c;ee>=l&&ee<=c;ee+=U){let re=p[ee];if(re==null)continue;let X=K(h[ee]),Y=I(re);t==1?F(
M,X,D):F(M,H,Y),F(M,X,Y),D=Y,H=X}let $=H;r&&t==1&&($=P+C,F(M,$,D));let[ie,ne]=$l(s,i);if(u.fill!=null||ie!=0){let ee=q.fill=new Path2D(M),re=u.fillTo(s,i,u.min,u.max,ie),X=I(re);F(ee,$,X),F(ee,j,X)}if(!u.
spanGaps){let ee=[];ee.push(...ql(h,p,l,c,U,K,o));let re=u.width*ue/2,X=n||t==1?re:-re,Y=n||t==-1?-re:re;ee.forEach(ge=>{ge[0]+=X,ge[1]+=Y}),q.gaps=ee=u.gaps(s,i,l,c,ee),q.clip=$s(ee,b.ori,B,L,E,S)}return ne!=
0&&(q.band=ne==2?[mn(s,i,l,c,M,-1),mn(s,i,l,c,M,1)]:mn(s,i,l,c,M,ne)),q})}function ou(e,t,n,o,r,s,i=_e){if(e.length>1){let l=null;for(let c=0,u=1/0;c<e.length;c++)if(t[c]!==void 0){if(l!=null){let h=Ie(
e[c]-e[l]);h<u&&(u=h,i=Ie(n(e[c],o,r,s)-n(e[l],o,r,s)))}l=c}}return i}function Nm(e){e=e||Ar;let t=ce(e.size,[.6,_e,1]),n=e.align||0,o=e.gap||0,r=e.radius;r=r==null?[0,0]:typeof r=="number"?[r,0]:r;let s=se(
r),i=1-t[0],l=ce(t[1],_e),c=ce(t[2],1),u=ce(e.disp,Ar),h=ce(e.each,_=>{}),{fill:p,stroke:b}=u;return(_,x,v,B)=>lo(_,x,(L,E,S,T,P,C,K,I,F,q,M)=>{let U=L.pxRound,D=n,A=o*ue,H=l*ue,j=c*ue,$,ie;T.ori==0?[
$,ie]=s(_,x):[ie,$]=s(_,x);let ne=T.dir*(T.ori==0?1:-1),ee=T.ori==0?zs:Ul,re=T.ori==0?h:(W,xe,De,uo,In,Vt,Fn)=>{h(W,xe,De,In,uo,Fn,Vt)},X=ce(_.bands,Dl).find(W=>W.series[0]==x),Y=X!=null?X.dir:0,ge=L.
fillTo(_,x,L.min,L.max,Y),Fe=U(K(ge,P,M,F)),be,le,wt,lt=q,Re=U(L.width*ue),zt=!1,rn=null,vt=null,gn=null,ao=null;p!=null&&(Re==0||b!=null)&&(zt=!0,rn=p.values(_,x,v,B),vt=new Map,new Set(rn).forEach(W=>{
W!=null&&vt.set(W,new Path2D)}),Re>0&&(gn=b.values(_,x,v,B),ao=new Map,new Set(gn).forEach(W=>{W!=null&&ao.set(W,new Path2D)})));let{x0:co,size:Wo}=u;if(co!=null&&Wo!=null){D=1,E=co.values(_,x,v,B),co.
unit==2&&(E=E.map(De=>_.posToVal(I+De*q,T.key,!0)));let W=Wo.values(_,x,v,B);Wo.unit==2?le=W[0]*q:le=C(W[0],T,q,I)-C(0,T,q,I),lt=ou(E,S,C,T,q,I,lt),wt=lt-le+A}else lt=ou(E,S,C,T,q,I,lt),wt=lt*i+A,le=lt-
wt;wt<1&&(wt=0),Re>=le/2&&(Re=0),wt<5&&(U=hu);let Cr=wt>0,Hn=lt-wt-(Cr?Re:0);le=U(El(Hn,j,H)),be=(D==0?le/2:D==ne?0:le)-D*ne*((D==0?A/2:0)+(Cr?Re/2:0));let nt={stroke:null,fill:null,clip:null,band:null,
gaps:null,flags:0},fo=zt?null:new Path2D,sn=null;if(X!=null)sn=_.data[X.series[1]];else{let{y0:W,y1:xe}=u;W!=null&&xe!=null&&(S=xe.values(_,x,v,B),sn=W.values(_,x,v,B))}let Nn=$*le,te=ie*le;for(let W=ne==
1?v:B;W>=v&&W<=B;W+=ne){let xe=S[W];if(xe==null)continue;if(sn!=null){let at=sn[W]??0;if(xe-at==0)continue;Fe=K(at,P,M,F)}let De=T.distr!=2||u!=null?E[W]:W,uo=C(De,T,q,I),In=K(ce(xe,ge),P,M,F),Vt=U(uo-
be),Fn=U(it(In,Fe)),dt=U(Ut(In,Fe)),Et=Fn-dt;if(xe!=null){let at=xe<0?te:Nn,Ot=xe<0?Nn:te;zt?(Re>0&&gn[W]!=null&&ee(ao.get(gn[W]),Vt,dt+yt(Re/2),le,it(0,Et-Re),at,Ot),rn[W]!=null&&ee(vt.get(rn[W]),Vt,
dt+yt(Re/2),le,it(0,Et-Re),at,Ot)):ee(fo,Vt,dt+yt(Re/2),le,it(0,Et-Re),at,Ot),re(_,x,W,Vt-Re/2,dt,le+Re,Et)}}return Re>0?nt.stroke=zt?ao:fo:zt||(nt._fill=L.width==0?L._fill:L._stroke??L._fill,nt.width=
0),nt.fill=zt?vt:fo,nt})}function Im(e,t){let n=ce(t?.alignGaps,0);return(o,r,s,i)=>lo(o,r,(l,c,u,h,p,b,_,x,v,B,L)=>{[s,i]=Hs(u,s,i);let E=l.pxRound,S=$=>E(b($,h,B,x)),T=$=>E(_($,p,L,v)),P,C,K;h.ori==
0?(P=qs,K=Vo,C=Fu):(P=Us,K=jo,C=$u);let I=h.dir*(h.ori==0?1:-1),F=S(c[I==1?s:i]),q=F,M=[],U=[];for(let $=I==1?s:i;$>=s&&$<=i;$+=I)if(u[$]!=null){let ne=c[$],ee=S(ne);M.push(q=ee),U.push(T(u[$]))}let D={
stroke:e(M,U,P,K,C,E),fill:null,clip:null,band:null,gaps:null,flags:Uo},A=D.stroke,[H,j]=$l(o,r);if(l.fill!=null||H!=0){let $=D.fill=new Path2D(A),ie=l.fillTo(o,r,l.min,l.max,H),ne=T(ie);K($,q,ne),K($,
F,ne)}if(!l.spanGaps){let $=[];$.push(...ql(c,u,s,i,I,S,n)),D.gaps=$=l.gaps(o,r,s,i,$),D.clip=$s($,h.ori,x,v,B,L)}return j!=0&&(D.band=j==2?[mn(o,r,s,i,A,-1),mn(o,r,s,i,A,1)]:mn(o,r,s,i,A,j)),D})}function Fm(e){
return Im($m,e)}function $m(e,t,n,o,r,s){let i=e.length;if(i<2)return null;let l=new Path2D;if(n(l,e[0],t[0]),i==2)o(l,e[1],t[1]);else{let c=Array(i),u=Array(i-1),h=Array(i-1),p=Array(i-1);for(let b=0;b<
i-1;b++)h[b]=t[b+1]-t[b],p[b]=e[b+1]-e[b],u[b]=h[b]/p[b];c[0]=u[0];for(let b=1;b<i-1;b++)u[b]===0||u[b-1]===0||u[b-1]>0!=u[b]>0?c[b]=0:(c[b]=3*(p[b-1]+p[b])/((2*p[b]+p[b-1])/u[b-1]+(p[b]+2*p[b-1])/u[b]),
isFinite(c[b])||(c[b]=0));c[i-1]=u[i-2];for(let b=0;b<i-1;b++)r(l,e[b]+p[b]/3,t[b]+c[b]*p[b]/3,e[b+1]-p[b]/3,t[b+1]-c[b+1]*p[b]/3,e[b+1],t[b+1])}return l}var Rl=new Set;function ru(){for(let e of Rl)e.
syncRect(!0)}zo&&(so(x0,Io,ru),so(w0,Io,ru,!0),so(Cs,Io,()=>{et.pxRatio=ue}));var qm=zu(),Um=qu();function su(e,t,n,o){return(o?[e[0],e[1]].concat(e.slice(2)):[e[0]].concat(e.slice(1))).map((s,i)=>kl(
s,i,t,n))}function zm(e,t){return e.map((n,o)=>o==0?{}:Pe({},t,n))}function kl(e,t,n,o){return Pe({},t==0?n:o,e)}function Vu(e,t,n){return t==null?$o:[t,n]}var Vm=Vu;function jm(e,t,n){return t==null?
$o:Ps(t,n,Cl,!0)}function ju(e,t,n,o){return t==null?$o:Ns(t,n,e.scales[o].log,!1)}var Wm=ju;function Wu(e,t,n,o){return t==null?$o:Ll(t,n,e.scales[o].log,!1)}var Gm=Wu;function Km(e,t,n,o,r){let s=it(
Nf(e),Nf(t)),i=t-e,l=qt(r/o*i,n);do{let c=n[l],u=o*c/i;if(u>=r&&s+(c<5?Dn.get(c):0)<=17)return[c,u]}while(++l<n.length);return[0,0]}function iu(e){let t,n;return e=e.replace(/(\d+)px/,(o,r)=>(t=Ne((n=
+r)*ue))+"px"),[e,t,n]}function Ym(e){e.show&&[e.font,e.labelFont].forEach(t=>{let n=ye(t[2]*ue,1);t[0]=t[0].replace(/[0-9.]+px/,n+"px"),t[1]=n})}function et(e,t,n){let o={mode:ce(e.mode,1)},r=o.mode;
function s(a,f,m,g){let y=f.valToPct(a);return g+m*(f.dir==-1?1-y:y)}function i(a,f,m,g){let y=f.valToPct(a);return g+m*(f.dir==-1?y:1-y)}function l(a,f,m,g){return f.ori==0?s(a,f,m,g):i(a,f,m,g)}o.valToPosH=
s,o.valToPosV=i;let c=!1;o.status=0;let u=o.root=Mt(n0);if(e.id!=null&&(u.id=e.id),_t(u,e.class),e.title){let a=Mt(s0,u);a.textContent=e.title}let h=$t("canvas"),p=o.ctx=h.getContext("2d"),b=Mt(i0,u);
so("click",b,a=>{a.target===x&&(we!=Eo||Te!=So)&&Qe.click(o,a)},!0);let _=o.under=Mt(l0,b);b.appendChild(h);let x=o.over=Mt(a0,b);e=qo(e);let v=+ce(e.pxAlign,1),B=nu(v);(e.plugins||[]).forEach(a=>{a.opts&&
(e=a.opts(o,e)||e)});let L=e.ms||.001,E=o.series=r==1?su(e.series||[],Yf,eu,!1):zm(e.series||[null],Jf),S=o.axes=su(e.axes||[],Kf,Qf,!0),T=o.scales={},P=o.bands=e.bands||[];P.forEach(a=>{a.fill=se(a.fill||
null),a.dir=ce(a.dir,-1)});let C=r==2?E[1].facets[0].scale:E[0].scale,K={axes:wh,series:gh},I=(e.drawOrder||["axes","series"]).map(a=>K[a]);function F(a){let f=a.distr==3?m=>dn(m>0?m:a.clamp(o,m,a.min,
a.max,a.key)):a.distr==4?m=>ml(m,a.asinh):a.distr==100?m=>a.fwd(m):m=>m;return m=>{let g=f(m),{_min:y,_max:w}=a,R=w-y;return(g-y)/R}}function q(a){let f=T[a];if(f==null){let m=(e.scales||Ar)[a]||Ar;if(m.
from!=null){q(m.from);let g=Pe({},T[m.from],m,{key:a});g.valToPct=F(g),T[a]=g}else{f=T[a]=Pe({},a==C?Pu:Om,m),f.key=a;let g=f.time,y=f.range,w=Pn(y);if((a!=C||r==2&&!g)&&(w&&(y[0]==null||y[1]==null)&&
(y={min:y[0]==null?Pf:{mode:1,hard:y[0],soft:y[0]},max:y[1]==null?Pf:{mode:1,hard:y[1],soft:y[1]}},w=!1),!w&&Fs(y))){let R=y;y=(O,N,z)=>N==null?$o:Ps(N,z,R)}f.range=se(y||(g?Vm:a==C?f.distr==3?Wm:f.distr==
4?Gm:Vu:f.distr==3?ju:f.distr==4?Wu:jm)),f.auto=se(w?!1:f.auto),f.clamp=se(f.clamp||Am),f._min=f._max=null,f.valToPct=F(f)}}}q("x"),q("y"),r==1&&E.forEach(a=>{q(a.scale)}),S.forEach(a=>{q(a.scale)});for(let a in e.
scales)q(a);let M=T[C],U=M.distr,D,A;M.ori==0?(_t(u,o0),D=s,A=i):(_t(u,r0),D=i,A=s);let H={};for(let a in T){let f=T[a];(f.min!=null||f.max!=null)&&(H[a]={min:f.min,max:f.max},f.min=f.max=null)}let j=e.
tzDate||(a=>new Date(Ne(a/L))),$=e.fmtDate||Hl,ie=L==1?om(j):im(j),ne=jf(j,Vf(L==1?nm:sm,$)),ee=Gf(j,Wf(am,$)),re=[],X=o.legend=Pe({},um,e.legend),Y=o.cursor=Pe({},bm,{drag:{y:r==2}},e.cursor),ge=X.show,
Fe=Y.show,be=X.markers;X.idxs=re,be.width=se(be.width),be.dash=se(be.dash),be.stroke=se(be.stroke),be.fill=se(be.fill);let le,wt,lt,Re=[],zt=[],rn,vt=!1,gn={};if(X.live){let a=E[1]?E[1].values:null;vt=
a!=null,rn=vt?a(o,1,0):{_:0};for(let f in rn)gn[f]=Al}if(ge)if(le=$t("table",d0,u),lt=$t("tbody",null,le),X.mount(o,le),vt){wt=$t("thead",null,le,lt);let a=$t("tr",null,wt);$t("th",null,a);for(var ao in rn)
$t("th",wf,a).textContent=ao}else _t(le,g0),X.live&&_t(le,m0);let co={show:!0},Wo={show:!1};function Cr(a,f){if(f==0&&(vt||!X.live||r==2))return $o;let m=[],g=$t("tr",b0,lt,lt.childNodes[f]);_t(g,a.class),
a.show||_t(g,ro);let y=$t("th",null,g);if(be.show){let O=Mt(_0,y);if(f>0){let N=be.width(o,f);N&&(O.style.border=N+"px "+be.dash(o,f)+" "+be.stroke(o,f)),O.style.background=be.fill(o,f)}}let w=Mt(wf,y);
a.label instanceof HTMLElement?w.appendChild(a.label):w.textContent=a.label,f>0&&(be.show||(w.style.color=a.width>0?be.stroke(o,f):be.fill(o,f)),nt("click",y,O=>{if(Y._lock)return;qn(O);let N=E.indexOf(
a);if((O.ctrlKey||O.metaKey)!=X.isolate){let z=E.some((V,G)=>G>0&&G!=N&&V.show);E.forEach((V,G)=>{G>0&&Wt(G,z?G==N?co:Wo:co,!0,Ae.setSeries)})}else Wt(N,{show:!a.show},!0,Ae.setSeries)},!1),po&&nt(Tf,
y,O=>{Y._lock||(qn(O),Wt(E.indexOf(a),Bo,!0,Ae.setSeries))},!1));for(var R in rn){let O=$t("td",y0,g);O.textContent="--",m.push(O)}return[g,m]}let Hn=new Map;function nt(a,f,m,g=!0){let y=Hn.get(f)||{},
w=Y.bind[a](o,f,m,g);w&&(so(a,f,y[a]=w),Hn.set(f,y))}function fo(a,f,m){let g=Hn.get(f)||{};for(let y in g)(a==null||y==a)&&(vl(y,f,g[y]),delete g[y]);a==null&&Hn.delete(f)}let sn=0,Nn=0,te=0,W=0,xe=0,
De=0,uo=xe,In=De,Vt=te,Fn=W,dt=0,Et=0,at=0,Ot=0;o.bbox={};let js=!1,Pr=!1,ho=!1,$n=!1,Dr=!1,St=!1;function Ws(a,f,m){(m||a!=o.width||f!=o.height)&&Wl(a,f),yo(!1),ho=!0,Pr=!0,xo()}function Wl(a,f){o.width=
sn=te=a,o.height=Nn=W=f,xe=De=0,ch(),fh();let m=o.bbox;dt=m.left=no(xe*ue,.5),Et=m.top=no(De*ue,.5),at=m.width=no(te*ue,.5),Ot=m.height=no(W*ue,.5)}let ih=3;function lh(){let a=!1,f=0;for(;!a;){f++;let m=yh(
f),g=xh(f);a=f==ih||m&&g,a||(Wl(o.width,o.height),Pr=!0)}}function ah({width:a,height:f}){Ws(a,f)}o.setSize=ah;function ch(){let a=!1,f=!1,m=!1,g=!1;S.forEach((y,w)=>{if(y.show&&y._show){let{side:R,_size:O}=y,
N=R%2,z=y.label!=null?y.labelSize:0,V=O+z;V>0&&(N?(te-=V,R==3?(xe+=V,g=!0):m=!0):(W-=V,R==0?(De+=V,a=!0):f=!0))}}),Un[0]=a,Un[1]=m,Un[2]=f,Un[3]=g,te-=bn[1]+bn[3],xe+=bn[3],W-=bn[2]+bn[0],De+=bn[0]}function fh(){
let a=xe+te,f=De+W,m=xe,g=De;function y(w,R){switch(w){case 1:return a+=R,a-R;case 2:return f+=R,f-R;case 3:return m-=R,m+R;case 0:return g-=R,g+R}}S.forEach((w,R)=>{if(w.show&&w._show){let O=w.side;w.
_pos=y(O,w._size),w.label!=null&&(w._lpos=y(O,w.labelSize))}})}if(Y.dataIdx==null){let a=Y.hover,f=a.skip=new Set(a.skip??[]);f.add(void 0);let m=a.prox=se(a.prox),g=a.bias??=0;Y.dataIdx=(y,w,R,O)=>{if(w==
0)return R;let N=R,z=m(y,w,R,O)??_e,V=z>=0&&z<_e,G=M.ori==0?te:W,J=Y.left,fe=t[0],ae=t[w];if(f.has(ae[R])){N=null;let oe=null,Q=null,Z;if(g==0||g==-1)for(Z=R;oe==null&&Z-- >0;)f.has(ae[Z])||(oe=Z);if(g==
0||g==1)for(Z=R;Q==null&&Z++<ae.length;)f.has(ae[Z])||(Q=Z);if(oe!=null||Q!=null)if(V){let Ee=oe==null?-1/0:D(fe[oe],M,G,0),ke=Q==null?1/0:D(fe[Q],M,G,0),je=J-Ee,me=ke-J;je<=me?je<=z&&(N=oe):me<=z&&(N=
Q)}else N=Q==null?oe:oe==null?Q:R-oe<=Q-R?oe:Q}else V&&Ie(J-D(fe[R],M,G,0))>z&&(N=null);return N}}let qn=a=>{Y.event=a};Y.idxs=re,Y._lock=!1;let tt=Y.points;tt.show=se(tt.show),tt.size=se(tt.size),tt.
stroke=se(tt.stroke),tt.width=se(tt.width),tt.fill=se(tt.fill);let jt=o.focus=Pe({},e.focus||{alpha:.3},Y.focus),po=jt.prox>=0,mo=po&&tt.one,Tt=[],go=[],bo=[];function Gl(a,f){let m=tt.show(o,f);if(m instanceof
HTMLElement)return _t(m,p0),_t(m,a.class),on(m,-10,-10,te,W),x.insertBefore(m,Tt[f]),m}function Kl(a,f){if(r==1||f>0){let m=r==1&&T[a.scale].time,g=a.value;a.value=m?$f(g)?Gf(j,Wf(g,$)):g||ee:g||Rm,a.
label=a.label||(m?ym:_m)}if(mo||f>0){a.width=a.width==null?1:a.width,a.paths=a.paths||qm||O0,a.fillTo=se(a.fillTo||Lm),a.pxAlign=+ce(a.pxAlign,v),a.pxRound=nu(a.pxAlign),a.stroke=se(a.stroke||null),a.
fill=se(a.fill||null),a._stroke=a._fill=a._paths=a._focus=null;let m=km(it(1,a.width),1),g=a.points=Pe({},{size:m,width:it(1,m*.2),stroke:a.stroke,space:m*2,paths:Um,_stroke:null,_fill:null},a.points);
g.show=se(g.show),g.filter=se(g.filter),g.fill=se(g.fill),g.stroke=se(g.stroke),g.paths=se(g.paths),g.pxAlign=a.pxAlign}if(ge){let m=Cr(a,f);Re.splice(f,0,m[0]),zt.splice(f,0,m[1]),X.values.push(null)}
if(Fe){re.splice(f,0,null);let m=null;mo?f==0&&(m=Gl(a,f)):f>0&&(m=Gl(a,f)),Tt.splice(f,0,m),go.splice(f,0,0),bo.splice(f,0,0)}Ve("addSeries",f)}function uh(a,f){f=f??E.length,a=r==1?kl(a,f,Yf,eu):kl(
a,f,{},Jf),E.splice(f,0,a),Kl(E[f],f)}o.addSeries=uh;function hh(a){if(E.splice(a,1),ge){X.values.splice(a,1),zt.splice(a,1);let f=Re.splice(a,1)[0];fo(null,f.firstChild),f.remove()}Fe&&(re.splice(a,1),
Tt.splice(a,1)[0].remove(),go.splice(a,1),bo.splice(a,1)),Ve("delSeries",a)}o.delSeries=hh;let Un=[!1,!1,!1,!1];function ph(a,f){if(a._show=a.show,a.show){let m=a.side%2,g=T[a.scale];g==null&&(a.scale=
m?E[1].scale:C,g=T[a.scale]);let y=g.time;a.size=se(a.size),a.space=se(a.space),a.rotate=se(a.rotate),Pn(a.incrs)&&a.incrs.forEach(R=>{!Dn.has(R)&&Dn.set(R,mu(R))}),a.incrs=se(a.incrs||(g.distr==2?J0:
y?L==1?tm:rm:oo)),a.splits=se(a.splits||(y&&g.distr==1?ie:g.distr==3?Sl:g.distr==4?vm:wm)),a.stroke=se(a.stroke),a.grid.stroke=se(a.grid.stroke),a.ticks.stroke=se(a.ticks.stroke),a.border.stroke=se(a.
border.stroke);let w=a.values;a.values=Pn(w)&&!Pn(w[0])?se(w):y?Pn(w)?jf(j,Vf(w,$)):$f(w)?lm(j,w):w||ne:w||xm,a.filter=se(a.filter||(g.distr>=3&&g.log==10?Tm:g.distr==3&&g.log==2?Bm:pu)),a.font=iu(a.font),
a.labelFont=iu(a.labelFont),a._size=a.size(o,null,f,0),a._space=a._rotate=a._incrs=a._found=a._splits=a._values=null,a._size>0&&(Un[f]=!0,a._el=Mt(c0,b))}}function Go(a,f,m,g){let[y,w,R,O]=m,N=f%2,z=0;
return N==0&&(O||w)&&(z=f==0&&!y||f==2&&!R?Ne(Kf.size/3):0),N==1&&(y||R)&&(z=f==1&&!w||f==3&&!O?Ne(Qf.size/2):0),z}let Yl=o.padding=(e.padding||[Go,Go,Go,Go]).map(a=>se(ce(a,Go))),bn=o._padding=Yl.map(
(a,f)=>a(o,f,Un,0)),Ze,$e=null,qe=null,Hr=r==1?E[0].idxs:null,Lt=null,Ko=!1;function Zl(a,f){if(t=a??[],o.data=o._data=t,r==2){Ze=0;for(let m=1;m<E.length;m++)Ze+=t[m][0].length}else{t.length==0&&(o.data=
o._data=t=[[]]),Lt=t[0],Ze=Lt.length;let m=t;if(U==2){m=t.slice();let g=m[0]=Array(Ze);for(let y=0;y<Ze;y++)g[y]=y}o._data=t=m}if(yo(!0),Ve("setData"),U==2&&(ho=!0),f!==!1){let m=M;m.auto(o,Ko)?Gs():yn(
C,m.min,m.max),$n=$n||Y.left>=0,St=!0,xo()}}o.setData=Zl;function Gs(){Ko=!0;let a,f;r==1&&(Ze>0?($e=Hr[0]=0,qe=Hr[1]=Ze-1,a=t[0][$e],f=t[0][qe],U==2?(a=$e,f=qe):a==f&&(U==3?[a,f]=Ns(a,a,M.log,!1):U==
4?[a,f]=Ll(a,a,M.log,!1):M.time?f=a+Ne(86400/L):[a,f]=Ps(a,f,Cl,!0))):($e=Hr[0]=a=null,qe=Hr[1]=f=null)),yn(C,a,f)}let Nr,_o,Ks,Ys,Zs,Qs,Xs,Js,ei,ct;function Ql(a,f,m,g,y,w){a??=Ef,m??=Dl,g??="butt",y??=
Ef,w??="round",a!=Nr&&(p.strokeStyle=Nr=a),y!=_o&&(p.fillStyle=_o=y),f!=Ks&&(p.lineWidth=Ks=f),w!=Zs&&(p.lineJoin=Zs=w),g!=Qs&&(p.lineCap=Qs=g),m!=Ys&&p.setLineDash(Ys=m)}function Xl(a,f,m,g){f!=_o&&(p.
fillStyle=_o=f),a!=Xs&&(p.font=Xs=a),m!=Js&&(p.textAlign=Js=m),g!=ei&&(p.textBaseline=ei=g)}function ti(a,f,m,g,y=0){if(g.length>0&&a.auto(o,Ko)&&(f==null||f.min==null)){let w=ce($e,0),R=ce(qe,g.length-
1),O=m.min==null?T0(g,w,R,y,a.distr==3):[m.min,m.max];a.min=Ut(a.min,m.min=O[0]),a.max=it(a.max,m.max=O[1])}}let Jl={min:null,max:null};function dh(){for(let g in T){let y=T[g];H[g]==null&&(y.min==null||
H[C]!=null&&y.auto(o,Ko))&&(H[g]=Jl)}for(let g in T){let y=T[g];H[g]==null&&y.from!=null&&H[y.from]!=null&&(H[g]=Jl)}H[C]!=null&&yo(!0);let a={};for(let g in H){let y=H[g];if(y!=null){let w=a[g]=qo(T[g],
P0);if(y.min!=null)Pe(w,y);else if(g!=C||r==2)if(Ze==0&&w.from==null){let R=w.range(o,null,null,g);w.min=R[0],w.max=R[1]}else w.min=_e,w.max=-_e}}if(Ze>0){E.forEach((g,y)=>{if(r==1){let w=g.scale,R=H[w];
if(R==null)return;let O=a[w];if(y==0){let N=O.range(o,O.min,O.max,w);O.min=N[0],O.max=N[1],$e=qt(O.min,t[0]),qe=qt(O.max,t[0]),qe-$e>1&&(t[0][$e]<O.min&&$e++,t[0][qe]>O.max&&qe--),g.min=Lt[$e],g.max=Lt[qe]}else
g.show&&g.auto&&ti(O,R,g,t[y],g.sorted);g.idxs[0]=$e,g.idxs[1]=qe}else if(y>0&&g.show&&g.auto){let[w,R]=g.facets,O=w.scale,N=R.scale,[z,V]=t[y],G=a[O],J=a[N];G!=null&&ti(G,H[O],w,z,w.sorted),J!=null&&
ti(J,H[N],R,V,R.sorted),g.min=R.min,g.max=R.max}});for(let g in a){let y=a[g],w=H[g];if(y.from==null&&(w==null||w.min==null)){let R=y.range(o,y.min==_e?null:y.min,y.max==-_e?null:y.max,g);y.min=R[0],y.
max=R[1]}}}for(let g in a){let y=a[g];if(y.from!=null){let w=a[y.from];if(w.min==null)y.min=y.max=null;else{let R=y.range(o,w.min,w.max,g);y.min=R[0],y.max=R[1]}}}let f={},m=!1;for(let g in a){let y=a[g],
w=T[g];if(w.min!=y.min||w.max!=y.max){w.min=y.min,w.max=y.max;let R=w.distr;w._min=R==3?dn(w.min):R==4?ml(w.min,w.asinh):R==100?w.fwd(w.min):w.min,w._max=R==3?dn(w.max):R==4?ml(w.max,w.asinh):R==100?w.
fwd(w.max):w.max,f[g]=m=!0}}if(m){E.forEach((g,y)=>{r==2?y>0&&f.y&&(g._paths=null):f[g.scale]&&(g._paths=null)});for(let g in f)ho=!0,Ve("setScale",g);Fe&&Y.left>=0&&($n=St=!0)}for(let g in H)H[g]=null}
function mh(a){let f=El($e-1,0,Ze-1),m=El(qe+1,0,Ze-1);for(;a[f]==null&&f>0;)f--;for(;a[m]==null&&m<Ze-1;)m++;return[f,m]}function gh(){if(Ze>0){let a=E.some(f=>f._focus)&&ct!=jt.alpha;a&&(p.globalAlpha=
ct=jt.alpha),E.forEach((f,m)=>{if(m>0&&f.show&&(ea(m,!1),ea(m,!0),f._paths==null)){let g=ct;ct!=f.alpha&&(p.globalAlpha=ct=f.alpha);let y=r==2?[0,t[m][0].length-1]:mh(t[m]);f._paths=f.paths(o,m,y[0],y[1]),
ct!=g&&(p.globalAlpha=ct=g)}}),E.forEach((f,m)=>{if(m>0&&f.show){let g=ct;ct!=f.alpha&&(p.globalAlpha=ct=f.alpha),f._paths!=null&&ta(m,!1);{let y=f._paths!=null?f._paths.gaps:null,w=f.points.show(o,m,
$e,qe,y),R=f.points.filter(o,m,w,y);(w||R)&&(f.points._paths=f.points.paths(o,m,$e,qe,R),ta(m,!0))}ct!=g&&(p.globalAlpha=ct=g),Ve("drawSeries",m)}}),a&&(p.globalAlpha=ct=1)}}function ea(a,f){let m=f?E[a].
points:E[a];m._stroke=m.stroke(o,a),m._fill=m.fill(o,a)}function ta(a,f){let m=f?E[a].points:E[a],{stroke:g,fill:y,clip:w,flags:R,_stroke:O=m._stroke,_fill:N=m._fill,_width:z=m.width}=m._paths;z=ye(z*
ue,3);let V=null,G=z%2/2;f&&N==null&&(N=z>0?"#fff":O);let J=m.pxAlign==1&&G>0;if(J&&p.translate(G,G),!f){let fe=dt-z/2,ae=Et-z/2,oe=at+z,Q=Ot+z;V=new Path2D,V.rect(fe,ae,oe,Q)}f?ni(O,z,m.dash,m.cap,N,
g,y,R,w):bh(a,O,z,m.dash,m.cap,N,g,y,R,V,w),J&&p.translate(-G,-G)}function bh(a,f,m,g,y,w,R,O,N,z,V){let G=!1;N!=0&&P.forEach((J,fe)=>{if(J.series[0]==a){let ae=E[J.series[1]],oe=t[J.series[1]],Q=(ae.
_paths||Ar).band;Pn(Q)&&(Q=J.dir==1?Q[0]:Q[1]);let Z,Ee=null;ae.show&&Q&&R0(oe,$e,qe)?(Ee=J.fill(o,fe)||w,Z=ae._paths.clip):Q=null,ni(f,m,g,y,Ee,R,O,N,z,V,Z,Q),G=!0}}),G||ni(f,m,g,y,w,R,O,N,z,V)}let na=Uo|
Bl;function ni(a,f,m,g,y,w,R,O,N,z,V,G){Ql(a,f,m,g,y),(N||z||G)&&(p.save(),N&&p.clip(N),z&&p.clip(z)),G?(O&na)==na?(p.clip(G),V&&p.clip(V),Fr(y,R),Ir(a,w,f)):O&Bl?(Fr(y,R),p.clip(G),Ir(a,w,f)):O&Uo&&(p.
save(),p.clip(G),V&&p.clip(V),Fr(y,R),p.restore(),Ir(a,w,f)):(Fr(y,R),Ir(a,w,f)),(N||z||G)&&p.restore()}function Ir(a,f,m){m>0&&(f instanceof Map?f.forEach((g,y)=>{p.strokeStyle=Nr=y,p.stroke(g)}):f!=
null&&a&&p.stroke(f))}function Fr(a,f){f instanceof Map?f.forEach((m,g)=>{p.fillStyle=_o=g,p.fill(m)}):f!=null&&a&&p.fill(f)}function _h(a,f,m,g){let y=S[a],w;if(g<=0)w=[0,0];else{let R=y._space=y.space(
o,a,f,m,g),O=y._incrs=y.incrs(o,a,f,m,g,R);w=Km(f,m,O,g,R)}return y._found=w}function oi(a,f,m,g,y,w,R,O,N,z){let V=R%2/2;v==1&&p.translate(V,V),Ql(O,R,N,z,O),p.beginPath();let G,J,fe,ae,oe=y+(g==0||g==
3?-w:w);m==0?(J=y,ae=oe):(G=y,fe=oe);for(let Q=0;Q<a.length;Q++)f[Q]!=null&&(m==0?G=fe=a[Q]:J=ae=a[Q],p.moveTo(G,J),p.lineTo(fe,ae));p.stroke(),v==1&&p.translate(-V,-V)}function yh(a){let f=!0;return S.
forEach((m,g)=>{if(!m.show)return;let y=T[m.scale];if(y.min==null){m._show&&(f=!1,m._show=!1,yo(!1));return}else m._show||(f=!1,m._show=!0,yo(!1));let w=m.side,R=w%2,{min:O,max:N}=y,[z,V]=_h(g,O,N,R==
0?te:W);if(V==0)return;let G=y.distr==2,J=m._splits=m.splits(o,g,O,N,z,V,G),fe=y.distr==2?J.map(Z=>Lt[Z]):J,ae=y.distr==2?Lt[J[1]]-Lt[J[0]]:z,oe=m._values=m.values(o,m.filter(o,fe,g,V,ae),g,V,ae);m._rotate=
w==2?m.rotate(o,oe,g,V):0;let Q=m._size;m._size=At(m.size(o,oe,g,a)),Q!=null&&m._size!=Q&&(f=!1)}),f}function xh(a){let f=!0;return Yl.forEach((m,g)=>{let y=m(o,g,Un,a);y!=bn[g]&&(f=!1),bn[g]=y}),f}function wh(){
for(let a=0;a<S.length;a++){let f=S[a];if(!f.show||!f._show)continue;let m=f.side,g=m%2,y,w,R=f.stroke(o,a),O=m==0||m==3?-1:1,[N,z]=f._found;if(f.label!=null){let rt=f.labelGap*O,bt=Ne((f._lpos+rt)*ue);
Xl(f.labelFont[0],R,"center",m==2?"top":vf),p.save(),g==1?(y=w=0,p.translate(bt,Ne(Et+Ot/2)),p.rotate((m==3?-Ls:Ls)/2)):(y=Ne(dt+at/2),w=bt);let jn=uu(f.label)?f.label(o,a,N,z):f.label;p.fillText(jn,y,
w),p.restore()}if(z==0)continue;let V=T[f.scale],G=g==0?at:Ot,J=g==0?dt:Et,fe=f._splits,ae=V.distr==2?fe.map(rt=>Lt[rt]):fe,oe=V.distr==2?Lt[fe[1]]-Lt[fe[0]]:N,Q=f.ticks,Z=f.border,Ee=Q.show?Q.size:0,
ke=Ne(Ee*ue),je=Ne((f.alignTo==2?f._size-Ee-f.gap:f.gap)*ue),me=f._rotate*-Ls/180,Me=B(f._pos*ue),mt=(ke+je)*O,ot=Me+mt;w=g==0?ot:0,y=g==1?ot:0;let Bt=f.font[0],Ct=f.align==1?Ho:f.align==2?hl:me>0?Ho:
me<0?hl:g==0?"center":m==3?hl:Ho,Kt=me||g==1?"middle":m==2?"top":vf;Xl(Bt,R,Ct,Kt);let gt=f.font[1]*f.lineGap,Rt=fe.map(rt=>B(l(rt,V,G,J))),Pt=f._values;for(let rt=0;rt<Pt.length;rt++){let bt=Pt[rt];if(bt!=
null){g==0?y=Rt[rt]:w=Rt[rt],bt=""+bt;let jn=bt.indexOf(`
`)==-1?[bt]:bt.split(/\n/gm);for(let st=0;st<jn.length;st++){let wa=jn[st];me?(p.save(),p.translate(y,w+st*gt),p.rotate(me),p.fillText(wa,0,0),p.restore()):p.fillText(wa,y,w+st*gt)}}}Q.show&&oi(Rt,Q.filter(
o,ae,a,z,oe),g,m,Me,ke,ye(Q.width*ue,3),Q.stroke(o,a),Q.dash,Q.cap);let Yt=f.grid;Yt.show&&oi(Rt,Yt.filter(o,ae,a,z,oe),g,g==0?2:1,g==0?Et:dt,g==0?Ot:at,ye(Yt.width*ue,3),Yt.stroke(o,a),Yt.dash,Yt.cap),
Z.show&&oi([Me],[1],g==0?1:0,g==0?1:2,g==1?Et:dt,g==1?Ot:at,ye(Z.width*ue,3),Z.stroke(o,a),Z.dash,Z.cap)}Ve("drawAxes")}function yo(a){E.forEach((f,m)=>{m>0&&(f._paths=null,a&&(r==1?(f.min=null,f.max=
null):f.facets.forEach(g=>{g.min=null,g.max=null})))})}let $r=!1,ri=!1,Yo=[];function vh(){ri=!1;for(let a=0;a<Yo.length;a++)Ve(...Yo[a]);Yo.length=0}function xo(){$r||(q0(oa),$r=!0)}function Eh(a,f=!1){
$r=!0,ri=f,a(o),oa(),f&&Yo.length>0&&queueMicrotask(vh)}o.batch=Eh;function oa(){if(js&&(dh(),js=!1),ho&&(lh(),ho=!1),Pr){if(Se(_,Ho,xe),Se(_,"top",De),Se(_,Br,te),Se(_,Rr,W),Se(x,Ho,xe),Se(x,"top",De),
Se(x,Br,te),Se(x,Rr,W),Se(b,Br,sn),Se(b,Rr,Nn),h.width=Ne(sn*ue),h.height=Ne(Nn*ue),S.forEach(({_el:a,_show:f,_size:m,_pos:g,side:y})=>{if(a!=null)if(f){let w=y===3||y===0?m:0,R=y%2==1;Se(a,R?"left":"\
top",g-w),Se(a,R?"width":"height",m),Se(a,R?"top":"left",R?De:xe),Se(a,R?"height":"width",R?W:te),wl(a,ro)}else _t(a,ro)}),Nr=_o=Ks=Zs=Qs=Xs=Js=ei=Ys=null,ct=1,Xo(!0),xe!=uo||De!=In||te!=Vt||W!=Fn){yo(
!1);let a=te/Vt,f=W/Fn;if(Fe&&!$n&&Y.left>=0){Y.left*=a,Y.top*=f,wo&&on(wo,Ne(Y.left),0,te,W),vo&&on(vo,0,Ne(Y.top),te,W);for(let m=0;m<Tt.length;m++){let g=Tt[m];g!=null&&(go[m]*=a,bo[m]*=f,on(g,At(go[m]),
At(bo[m]),te,W))}}if(ve.show&&!Dr&&ve.left>=0&&ve.width>0){ve.left*=a,ve.width*=a,ve.top*=f,ve.height*=f;for(let m in fi)Se(To,m,ve[m])}uo=xe,In=De,Vt=te,Fn=W}Ve("setSize"),Pr=!1}sn>0&&Nn>0&&(p.clearRect(
0,0,h.width,h.height),Ve("drawClear"),I.forEach(a=>a()),Ve("draw")),ve.show&&Dr&&(qr(ve),Dr=!1),Fe&&$n&&(Vn(null,!0,!1),$n=!1),X.show&&X.live&&St&&(ai(),St=!1),c||(c=!0,o.status=1,Ve("ready")),Ko=!1,$r=
!1}o.redraw=(a,f)=>{ho=f||!1,a!==!1?yn(C,M.min,M.max):xo()};function si(a,f){let m=T[a];if(m.from==null){if(Ze==0){let g=m.range(o,f.min,f.max,a);f.min=g[0],f.max=g[1]}if(f.min>f.max){let g=f.min;f.min=
f.max,f.max=g}if(Ze>1&&f.min!=null&&f.max!=null&&f.max-f.min<1e-16)return;a==C&&m.distr==2&&Ze>0&&(f.min=qt(f.min,t[0]),f.max=qt(f.max,t[0]),f.min==f.max&&f.max++),H[a]=f,js=!0,xo()}}o.setScale=si;let ii,
li,wo,vo,ra,sa,Eo,So,ia,la,we,Te,_n=!1,Qe=Y.drag,Ue=Qe.x,ze=Qe.y;Fe&&(Y.x&&(ii=Mt(u0,x)),Y.y&&(li=Mt(h0,x)),M.ori==0?(wo=ii,vo=li):(wo=li,vo=ii),we=Y.left,Te=Y.top);let ve=o.select=Pe({show:!0,over:!0,
left:0,width:0,top:0,height:0},e.select),To=ve.show?Mt(f0,ve.over?x:_):null;function qr(a,f){if(ve.show){for(let m in a)ve[m]=a[m],m in fi&&Se(To,m,a[m]);f!==!1&&Ve("setSelect")}}o.setSelect=qr;function Sh(a){
if(E[a].show)ge&&wl(Re[a],ro);else if(ge&&_t(Re[a],ro),Fe){let m=mo?Tt[0]:Tt[a];m!=null&&on(m,-10,-10,te,W)}}function yn(a,f,m){si(a,{min:f,max:m})}function Wt(a,f,m,g){f.focus!=null&&Mh(a),f.show!=null&&
E.forEach((y,w)=>{w>0&&(a==w||a==null)&&(y.show=f.show,Sh(w),r==2?(yn(y.facets[0].scale,null,null),yn(y.facets[1].scale,null,null)):yn(y.scale,null,null),xo())}),m!==!1&&Ve("setSeries",a,f),g&&Jo("set\
Series",o,a,f)}o.setSeries=Wt;function Th(a,f){Pe(P[a],f)}function Bh(a,f){a.fill=se(a.fill||null),a.dir=ce(a.dir,-1),f=f??P.length,P.splice(f,0,a)}function Rh(a){a==null?P.length=0:P.splice(a,1)}o.addBand=
Bh,o.setBand=Th,o.delBand=Rh;function kh(a,f){E[a].alpha=f,Fe&&Tt[a]!=null&&(Tt[a].style.opacity=f),ge&&Re[a]&&(Re[a].style.opacity=f)}let ln,xn,zn,Bo={focus:!0};function Mh(a){if(a!=zn){let f=a==null,
m=jt.alpha!=1;E.forEach((g,y)=>{if(r==1||y>0){let w=f||y==0||y==a;g._focus=f?null:w,m&&kh(y,w?1:jt.alpha)}}),zn=a,m&&xo()}}ge&&po&&nt(Bf,le,a=>{Y._lock||(qn(a),zn!=null&&Wt(null,Bo,!0,Ae.setSeries))});
function Gt(a,f,m){let g=T[f];m&&(a=a/ue-(g.ori==1?De:xe));let y=te;g.ori==1&&(y=W,a=y-a),g.dir==-1&&(a=y-a);let w=g._min,R=g._max,O=a/y,N=w+(R-w)*O,z=g.distr;return z==3?Fo(10,N):z==4?M0(N,g.asinh):z==
100?g.bwd(N):N}function Ah(a,f){let m=Gt(a,C,f);return qt(m,t[0],$e,qe)}o.valToIdx=a=>qt(a,t[0]),o.posToIdx=Ah,o.posToVal=Gt,o.valToPos=(a,f,m)=>T[f].ori==0?s(a,T[f],m?at:te,m?dt:0):i(a,T[f],m?Ot:W,m?
Et:0),o.setCursor=(a,f,m)=>{we=a.left,Te=a.top,Vn(null,f,m)};function aa(a,f){Se(To,Ho,ve.left=a),Se(To,Br,ve.width=f)}function ca(a,f){Se(To,"top",ve.top=a),Se(To,Rr,ve.height=f)}let Zo=M.ori==0?aa:ca,
Qo=M.ori==1?aa:ca;function Oh(){if(ge&&X.live)for(let a=r==2?1:0;a<E.length;a++){if(a==0&&vt)continue;let f=X.values[a],m=0;for(let g in f)zt[a][m++].firstChild.nodeValue=f[g]}}function ai(a,f){if(a!=
null&&(a.idxs?a.idxs.forEach((m,g)=>{re[g]=m}):C0(a.idx)||re.fill(a.idx),X.idx=re[0]),ge&&X.live){for(let m=0;m<E.length;m++)(m>0||r==1&&!vt)&&Lh(m,re[m]);Oh()}St=!1,f!==!1&&Ve("setLegend")}o.setLegend=
ai;function Lh(a,f){let m=E[a],g=a==0&&U==2?Lt:t[a],y;vt?y=m.values(o,a,f)??gn:(y=m.value(o,f==null?null:g[f],a,f),y=y==null?gn:{_:y}),X.values[a]=y}function Vn(a,f,m){ia=we,la=Te,[we,Te]=Y.move(o,we,
Te),Y.left=we,Y.top=Te,Fe&&(wo&&on(wo,Ne(we),0,te,W),vo&&on(vo,0,Ne(Te),te,W));let g,y=$e>qe;ln=_e,xn=null;let w=M.ori==0?te:W,R=M.ori==1?te:W;if(we<0||Ze==0||y){g=Y.idx=null;for(let O=0;O<E.length;O++){
let N=Tt[O];N!=null&&on(N,-10,-10,te,W)}po&&Wt(null,Bo,!0,a==null&&Ae.setSeries),X.live&&(re.fill(g),St=!0)}else{let O,N,z;r==1&&(O=M.ori==0?we:Te,N=Gt(O,C),g=Y.idx=qt(N,t[0],$e,qe),z=D(t[0][g],M,w,0));
let V=-10,G=-10,J=0,fe=0,ae=!0,oe="",Q="";for(let Z=r==2?1:0;Z<E.length;Z++){let Ee=E[Z],ke=re[Z],je=ke==null?null:r==1?t[Z][ke]:t[Z][1][ke],me=Y.dataIdx(o,Z,g,N),Me=me==null?null:r==1?t[Z][me]:t[Z][1][me];
if(St=St||Me!=je||me!=ke,re[Z]=me,Z>0&&Ee.show){let mt=me==null?-10:me==g?z:D(r==1?t[0][me]:t[Z][0][me],M,w,0),ot=Me==null?-10:A(Me,r==1?T[Ee.scale]:T[Ee.facets[1].scale],R,0);if(po&&Me!=null){let Bt=M.
ori==1?we:Te,Ct=Ie(jt.dist(o,Z,me,ot,Bt));if(Ct<ln){let Kt=jt.bias;if(Kt!=0){let gt=Gt(Bt,Ee.scale),Rt=Me>=0?1:-1,Pt=gt>=0?1:-1;Pt==Rt&&(Pt==1?Kt==1?Me>=gt:Me<=gt:Kt==1?Me<=gt:Me>=gt)&&(ln=Ct,xn=Z)}else
ln=Ct,xn=Z}}if(St||mo){let Bt,Ct;M.ori==0?(Bt=mt,Ct=ot):(Bt=ot,Ct=mt);let Kt,gt,Rt,Pt,Yt,rt,bt=!0,jn=tt.bbox;if(jn!=null){bt=!1;let st=jn(o,Z);Rt=st.left,Pt=st.top,Kt=st.width,gt=st.height}else Rt=Bt,
Pt=Ct,Kt=gt=tt.size(o,Z);if(rt=tt.fill(o,Z),Yt=tt.stroke(o,Z),mo)Z==xn&&ln<=jt.prox&&(V=Rt,G=Pt,J=Kt,fe=gt,ae=bt,oe=rt,Q=Yt);else{let st=Tt[Z];st!=null&&(go[Z]=Rt,bo[Z]=Pt,Cf(st,Kt,gt,bt),Of(st,rt,Yt),
on(st,At(Rt),At(Pt),te,W))}}}}if(mo){let Z=jt.prox,Ee=zn==null?ln<=Z:ln>Z||xn!=zn;if(St||Ee){let ke=Tt[0];ke!=null&&(go[0]=V,bo[0]=G,Cf(ke,J,fe,ae),Of(ke,oe,Q),on(ke,At(V),At(G),te,W))}}}if(ve.show&&_n)
if(a!=null){let[O,N]=Ae.scales,[z,V]=Ae.match,[G,J]=a.cursor.sync.scales,fe=a.cursor.drag;if(Ue=fe._x,ze=fe._y,Ue||ze){let{left:ae,top:oe,width:Q,height:Z}=a.select,Ee=a.scales[G].ori,ke=a.posToVal,je,
me,Me,mt,ot,Bt=O!=null&&z(O,G),Ct=N!=null&&V(N,J);Bt&&Ue?(Ee==0?(je=ae,me=Q):(je=oe,me=Z),Me=T[O],mt=D(ke(je,G),Me,w,0),ot=D(ke(je+me,G),Me,w,0),Zo(Ut(mt,ot),Ie(ot-mt))):Zo(0,w),Ct&&ze?(Ee==1?(je=ae,me=
Q):(je=oe,me=Z),Me=T[N],mt=A(ke(je,J),Me,R,0),ot=A(ke(je+me,J),Me,R,0),Qo(Ut(mt,ot),Ie(ot-mt))):Qo(0,R)}else ui()}else{let O=Ie(ia-ra),N=Ie(la-sa);if(M.ori==1){let J=O;O=N,N=J}Ue=Qe.x&&O>=Qe.dist,ze=Qe.
y&&N>=Qe.dist;let z=Qe.uni;z!=null?Ue&&ze&&(Ue=O>=z,ze=N>=z,!Ue&&!ze&&(N>O?ze=!0:Ue=!0)):Qe.x&&Qe.y&&(Ue||ze)&&(Ue=ze=!0);let V,G;Ue&&(M.ori==0?(V=Eo,G=we):(V=So,G=Te),Zo(Ut(V,G),Ie(G-V)),ze||Qo(0,R)),
ze&&(M.ori==1?(V=Eo,G=we):(V=So,G=Te),Qo(Ut(V,G),Ie(G-V)),Ue||Zo(0,w)),!Ue&&!ze&&(Zo(0,0),Qo(0,0))}if(Qe._x=Ue,Qe._y=ze,a==null){if(m){if(xa!=null){let[O,N]=Ae.scales;Ae.values[0]=O!=null?Gt(M.ori==0?
we:Te,O):null,Ae.values[1]=N!=null?Gt(M.ori==1?we:Te,N):null}Jo(pl,o,we,Te,te,W,g)}if(po){let O=m&&Ae.setSeries,N=jt.prox;zn==null?ln<=N&&Wt(xn,Bo,!0,O):ln>N?Wt(null,Bo,!0,O):xn!=zn&&Wt(xn,Bo,!0,O)}}St&&
(X.idx=g,ai()),f!==!1&&Ve("setCursor")}let wn=null;Object.defineProperty(o,"rect",{get(){return wn==null&&Xo(!1),wn}});function Xo(a=!1){a?wn=null:(wn=x.getBoundingClientRect(),Ve("syncRect",wn))}function fa(a,f,m,g,y,w,R){
Y._lock||_n&&a!=null&&a.movementX==0&&a.movementY==0||(ci(a,f,m,g,y,w,R,!1,a!=null),a!=null?Vn(null,!0,!0):Vn(f,!0,!1))}function ci(a,f,m,g,y,w,R,O,N){if(wn==null&&Xo(!1),qn(a),a!=null)m=a.clientX-wn.
left,g=a.clientY-wn.top;else{if(m<0||g<0){we=-10,Te=-10;return}let[z,V]=Ae.scales,G=f.cursor.sync,[J,fe]=G.values,[ae,oe]=G.scales,[Q,Z]=Ae.match,Ee=f.axes[0].side%2==1,ke=M.ori==0?te:W,je=M.ori==1?te:
W,me=Ee?w:y,Me=Ee?y:w,mt=Ee?g:m,ot=Ee?m:g;if(ae!=null?m=Q(z,ae)?l(J,T[z],ke,0):-10:m=ke*(mt/me),oe!=null?g=Z(V,oe)?l(fe,T[V],je,0):-10:g=je*(ot/Me),M.ori==1){let Bt=m;m=g,g=Bt}}N&&(f==null||f.cursor.event.
type==pl)&&((m<=1||m>=te-1)&&(m=no(m,te)),(g<=1||g>=W-1)&&(g=no(g,W))),O?(ra=m,sa=g,[Eo,So]=Y.move(o,m,g)):(we=m,Te=g)}let fi={width:0,height:0,left:0,top:0};function ui(){qr(fi,!1)}let ua,ha,pa,da;function ma(a,f,m,g,y,w,R){
_n=!0,Ue=ze=Qe._x=Qe._y=!1,ci(a,f,m,g,y,w,R,!0,!1),a!=null&&(nt(dl,yl,ga,!1),Jo(Sf,o,Eo,So,te,W,null));let{left:O,top:N,width:z,height:V}=ve;ua=O,ha=N,pa=z,da=V}function ga(a,f,m,g,y,w,R){_n=Qe._x=Qe.
_y=!1,ci(a,f,m,g,y,w,R,!1,!0);let{left:O,top:N,width:z,height:V}=ve,G=z>0||V>0,J=ua!=O||ha!=N||pa!=z||da!=V;if(G&&J&&qr(ve),Qe.setScale&&G&&J){let fe=O,ae=z,oe=N,Q=V;if(M.ori==1&&(fe=N,ae=V,oe=O,Q=z),
Ue&&yn(C,Gt(fe,C),Gt(fe+ae,C)),ze)for(let Z in T){let Ee=T[Z];Z!=C&&Ee.from==null&&Ee.min!=_e&&yn(Z,Gt(oe+Q,Z),Gt(oe,Z))}ui()}else Y.lock&&(Y._lock=!Y._lock,Vn(f,!0,a!=null));a!=null&&(fo(dl,yl),Jo(dl,
o,we,Te,te,W,null))}function Ch(a,f,m,g,y,w,R){if(Y._lock)return;qn(a);let O=_n;if(_n){let N=!0,z=!0,V=10,G,J;M.ori==0?(G=Ue,J=ze):(G=ze,J=Ue),G&&J&&(N=we<=V||we>=te-V,z=Te<=V||Te>=W-V),G&&N&&(we=we<Eo?
0:te),J&&z&&(Te=Te<So?0:W),Vn(null,!0,!0),_n=!1}we=-10,Te=-10,re.fill(null),Vn(null,!0,!0),O&&(_n=O)}function ba(a,f,m,g,y,w,R){Y._lock||(qn(a),Gs(),ui(),a!=null&&Jo(Rf,o,we,Te,te,W,null))}function _a(){
S.forEach(Ym),Ws(o.width,o.height,!0)}so(Cs,Io,_a);let Ro={};Ro.mousedown=ma,Ro.mousemove=fa,Ro.mouseup=ga,Ro.dblclick=ba,Ro.setSeries=(a,f,m,g)=>{let y=Ae.match[2];m=y(o,f,m),m!=-1&&Wt(m,g,!0,!1)},Fe&&
(nt(Sf,x,ma),nt(pl,x,fa),nt(Tf,x,a=>{qn(a),Xo(!1)}),nt(Bf,x,Ch),nt(Rf,x,ba),Rl.add(o),o.syncRect=Xo);let Ur=o.hooks=e.hooks||{};function Ve(a,f,m){ri?Yo.push([a,f,m]):a in Ur&&Ur[a].forEach(g=>{g.call(
null,o,f,m)})}(e.plugins||[]).forEach(a=>{for(let f in a.hooks)Ur[f]=(Ur[f]||[]).concat(a.hooks[f])});let ya=(a,f,m)=>m,Ae=Pe({key:null,setSeries:!1,filters:{pub:If,sub:If},scales:[C,E[1]?E[1].scale:null],
match:[Ff,Ff,ya],values:[null,null]},Y.sync);Ae.match.length==2&&Ae.match.push(ya),Y.sync=Ae;let xa=Ae.key,hi=Du(xa);function Jo(a,f,m,g,y,w,R){Ae.filters.pub(a,f,m,g,y,w,R)&&hi.pub(a,f,m,g,y,w,R)}hi.
sub(o);function Ph(a,f,m,g,y,w,R){Ae.filters.sub(a,f,m,g,y,w,R)&&Ro[a](null,f,m,g,y,w,R)}o.pub=Ph;function Dh(){hi.unsub(o),Rl.delete(o),Hn.clear(),vl(Cs,Io,_a),u.remove(),le?.remove(),Ve("destroy")}o.
destroy=Dh;function pi(){Ve("init",e,t),Zl(t||e.data,!1),H[C]?si(C,H[C]):Gs(),Dr=ve.show&&(ve.width>0||ve.height>0),$n=St=!0,Ws(e.width,e.height)}return E.forEach(Kl),S.forEach(ph),n?n instanceof HTMLElement?
(n.appendChild(u),pi()):n(o,pi):pi(),o}et.assign=Pe;et.fmtNum=Pl;et.rangeNum=Ps;et.rangeLog=Ns;et.rangeAsinh=Ll;et.orient=lo;et.pxRatio=ue;et.join=$0;et.fmtDate=Hl,et.tzDate=Q0;et.sync=Du;{et.addGap=Cm,
et.clipGaps=$s;let e=et.paths={points:qu};e.linear=zu,e.stepped=Hm,e.bars=Nm,e.spline=Fm}var Gu=132,Zm=60;function Qm({lines:e,format:t},n){let o={stroke:"#8b98ab",font:"11px system-ui",grid:{stroke:"#212a38",width:1},ticks:{show:!1}},r=s=>new Date(s*1e3).toISOString().slice(11,19);return{
width:0,height:Gu,padding:[8,24,0,0],legend:{show:!1},cursor:{y:!1,drag:{x:!1},sync:{key:"overview"}},scales:{x:{range:(s,i,l)=>[Math.min(i,l-Zm),l]},y:{range:(s,i,l)=>[0,Math.max(4,(l??0)*1.1)]}},axes:[
{...o,size:22,space:90,values:(s,i)=>i.map(r)},{...o,size:52,space:26,values:(s,i)=>i.map(t)}],series:[{},...e.map(({colour:s},i)=>({stroke:s,width:1.5,fill:i===0?s+"24":void 0,points:{show:!1,size:3,
fill:s,filter:Xm}}))],hooks:{setCursor:[s=>n(s.cursor.idx??null)]}}}function Xm(e,t){let n=e.data[t];return Array.from(n.keys()).filter(o=>n[o]!=null&&n[o-1]==null&&n[o+1]==null)}function Vs(e){let{title:t,
seconds:n,lines:o,format:r}=e,s=Kn(null),i=Kn(null),[l,c]=Le(null);Xe(()=>{let h=i.current=new et(Qm(e,c),[[]],s.current),p=new ResizeObserver(([b])=>h.setSize({width:b.contentRect.width,height:Gu}));
return p.observe(s.current),()=>{p.disconnect(),h.destroy()}},[]),Xe(()=>{let h=n.map(p=>p.atMillis/1e3);i.current.setData([h,...o.map(({field:p})=>n.map(b=>b[p]))])},[n.at(-1)?.atMillis]);let u=n.at(
l??-1);return d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[t,d("span",{class:"legend",children:o.map(({name:h,colour:p,field:b})=>d("span",{children:[d("i",{class:"swatch",
style:{background:p}})," ",o.length>1&&h," ",(o.length===1||l!==null)&&d("b",{children:u?.[b]==null?"\u2013":r(u[b])})]}))})]}),d("div",{class:"plot",ref:s})]})}function Jm(e,t,n){return e.isProvenLiar?[e.isHeard?"proven to have lied":"has lied, and is silent","bad"]:e.isHeard?e.offences>0?[kt(e.offences,"bad message"),"warn"]:e.isVoting?n.halt?["heard, but h\
alted","warn"]:t&&n.problem?["not ready","warn"]:e.isShunned?["may not lead","warn"]:["healthy","good"]:["does not vote","warn"]:["silent","bad"]}function Lr(e){return d("div",{class:"card figure",children:[
d("h2",{children:e.name}),d("strong",{class:e.tone,children:e.value}),d("span",{class:"faint",children:e.note})]})}function eg({live:e}){let{members:t,quorum:n,counters:o,leadership:r}=e,s=t.filter(b=>b.
isVoting).length,i=s-n,l=(b,_)=>b.reduce((x,v)=>x+_(v),0),c=e.seconds.slice(-3),u=c.findLast(b=>b.batchP99Millis!==null),h=Math.round(l(e.seconds.slice(-10),b=>b.leaderChanges)),p=r.leaderless.length;
return d("div",{class:"figures",children:[d(Lr,{name:"Members voting",value:`${s} of ${t.length}`,note:i<0?`publishing needs ${n}`:`a quorum is ${n}, so ${i||"none"} to spare`,tone:i<0||e.halt?"bad":s<
t.length?"warn":"good"}),d(Lr,{name:"Messages a second",value:Je(l(c,b=>b.messages)/(c.length||1)),note:`certified in ${kt(r.partitions.length,"partition")}`}),d(Lr,{name:"Time to certify, p99",value:u?
nn(u.batchP99Millis):"\u2013",note:u?`median ${nn(u.batchMedianMillis)}`:e.halt?"nothing is certified":"no traffic"}),d(Lr,{name:"Leader changes in 10 s",value:Je(h),note:p?`${Je(p)} waiting for a lea\
der`:"none waiting for a leader",tone:p?"bad":h?"warn":""}),d(Lr,{name:"Clients of this node",value:Je(o["clients.connections"]??0),note:`${tn(o["disk.free-bytes"]??0)} of disk free`,tone:o["disk.refu\
sing"]?"bad":""})]})}function tg({live:e,topics:t}){let n=xf(e),o=e.members.map(()=>0);for(let r of e.leadership.leaders)o[r]++;return d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[
"Members, and who leads each partition",d("span",{class:"legend",children:[d("span",{children:"One square a partition, beside its usual leader, in the colour of its present one"}),d("span",{children:[
d("i",{class:"swatch changed"})," just changed"]}),d("span",{children:[d("i",{class:"swatch leaderless"})," waits for a leader"]}),d("span",{children:[d("i",{class:"swatch asleep"})," idle, leader sil\
ent"]})]})]}),e.members.map((r,s)=>{let[i,l]=Jm(r,s===e.self,e);return d("div",{class:"member","data-member":r.name,children:[d("div",{title:r.address,children:[d("i",{class:"swatch",style:{background:Cn(
s)}})," ",d("b",{children:r.name}),s===e.self&&d("span",{class:"faint",children:" this node"}),d("div",{children:[d("span",{class:`pill ${l}`,children:i})," ",d("span",{class:"faint",children:["leads ",
Je(o[s])]})]})]}),d(ks,{cells:n[s],most:Math.max(...n.map(c=>c.length)),live:e,topics:t})]})})]})}function Ku({live:e,topics:t}){let{seconds:n}=e;return d(We,{children:[d(eg,{live:e}),d("div",{class:"\
plots",children:[d(Vs,{title:"Messages certified a second",seconds:n,format:fl,lines:[{name:"messages",colour:"#2fc6a4",field:"messages"}]}),d(Vs,{title:"Time to certify",seconds:n,format:nn,lines:[{name:"\
p99",colour:"#a98bfa",field:"batchP99Millis"},{name:"median",colour:"#4c9aff",field:"batchMedianMillis"},{name:"own clients' mean",colour:"#f083c2",field:"clientMeanMillis"}]}),d(Vs,{title:"Leader cha\
nges a second",seconds:n,format:fl,lines:[{name:"changes",colour:"#e9b949",field:"leaderChanges"}]})]}),d(tg,{live:e,topics:t})]})}var ng={OPEN:"warn",APPROVED:"warn",ENACTED:"good",REJECTED:"bad",FAILED:"bad",EXPIRED:""};function og({proposal:e,live:t}){let{state:n,approvals:o,rejections:r}=e,s=t.members.map(i=>i.name).filter(i=>![
...o,...r].includes(i));return d("article",{class:"card proposal",children:[d("h2",{class:"with-legend",children:[d("span",{children:["Proposal ",e.number," ",d("span",{class:`pill ${ng[n]}`,children:n.
toLowerCase()})]}),d("span",{class:"faint",children:["by ",e.proposer,", ",pn(e.proposedAtMillis)]})]}),e.reason&&d("blockquote",{children:d("bdi",{children:Ye(e.reason)})}),d("table",{children:d("tbo\
dy",{children:e.differences.map(({what:i,before:l,after:c})=>d("tr",{children:[d("td",{children:Ye(i)}),d("td",{children:[d("span",{class:"faint",children:[Ye(l??"(none)")," \u2192"]})," ",Ye(c??"(non\
e)")]})]}))})}),e.objection&&d("p",{class:"bad",children:["It was not carried out: ",Ye(e.objection)]}),d("p",{class:"signers",children:[o.map(i=>d("span",{class:"pill good",children:["\u2713 ",i]})),
r.map(i=>d("span",{class:"pill bad",children:["\u2717 ",i]})),n==="OPEN"&&s.map(i=>d("span",{class:"pill",children:i}))]}),n==="OPEN"&&d("p",{class:"faint",children:["It has ",o.length," of the ",t.quorum,
" approvals that it needs, and expires in"," ",nn(Math.max(0,e.expiresAtMillis-t.nowMillis)),". Members vote with"," ",d("code",{children:"tally proposal"}),"."]}),n==="APPROVED"&&d("p",{class:"warn",
children:["The roster has not changed yet, and the old keys still count. It changes with"," ",d("code",{children:["tally roster enact ",e.number]}),", which must come before ",pn(e.expiresAtMillis),"."]})]})}
function Yu({live:e,proposals:t,total:n}){return d("div",{class:"narrow",children:[d("p",{class:"faint",children:["The ",d("a",{href:"#/partition/0",children:"governance log"})," holds ",kt(n,"proposa\
l"),".",n>t.length&&" These are the open and the newest ones."]}),t.map(o=>d(og,{proposal:o,live:e},o.number))]})}var rg=2e3,sg=20,Vl=["admission","intake","propose","prepare","commit","certify","acknowledge"],Zu=[...Vl,"total","deliver","peer-inbox","peer-send","sync"],zl=e=>e===void 0?"":nn(e/1e3),Qu=e=>e.sort(
(t,n)=>t-n)[e.length>>1],ig={"Usual median":e=>Qu(e.map(t=>t.p50Micros)),"Usual p99":e=>Qu(e.map(t=>t.p99Micros)),Longest:e=>e.length>0?Math.max(...e.map(t=>t.maxMicros)):void 0};function lg({slice:e,
live:t,topics:n}){let o=Math.max(...Object.values(e.stageMicros)),r=(s,i)=>`${t.members[s].name} (${i})`;return d("tr",{children:[d("td",{children:pn(e.atMillis).slice(11,19)}),d("td",{children:d("a",
{href:`#/partition/${e.partition}`,children:Do(n,e.partition)})}),d("td",{children:[r(e.firstLeader,e.firstView),e.view!==e.firstView&&`, then ${r(e.leader,e.view)}`]}),d("td",{class:"number",children:[
zl(e.totalMicros),!e.isAcknowledged&&" so far"]}),Vl.map(s=>d("td",{class:e.stageMicros[s]===o?"number longest":"number faint","data-stage":s,children:zl(e.stageMicros[s])}))]})}function Xu({live:e,topics:t}){
let{value:n=[],error:o}=Ln("stages",rg),r=n.flatMap(i=>i.slowest).sort((i,l)=>l.totalMicros-i.totalMicros),s=i=>i.map(l=>d("th",{class:"number",children:l}));return d(We,{children:[o&&d("p",{class:"no\
tice warn",children:o}),d("section",{class:"card stages",children:[d("h2",{children:"Each stage in the last five minutes"}),d("table",{children:[d("tr",{children:[d("th",{}),s(Zu)]}),Object.entries(ig).
map(([i,l])=>d("tr",{children:[d("td",{children:i}),Zu.map(c=>d("td",{class:"number",children:zl(l(n.flatMap(u=>u.stages[c]??[])))}))]}))]})]}),d("section",{class:"card stages slowest",children:[d("h2",
{children:"The slowest slices in the sample"}),r.length===0&&d("p",{class:"faint",children:"No app has published through this node in the last five minutes."}),d("table",{children:[d("tr",{children:[d(
"th",{children:"Ended (UTC)"}),d("th",{children:"Partition"}),d("th",{children:"Leader (view)"}),s(["total",...Vl])]}),r.slice(0,sg).map(i=>d(lg,{slice:i,live:e,topics:t}))]})]})]})}var jl=200,Ju=2**60;function ag({retentionMillis:e,retentionBytes:t}){let n=e<Ju?[nn(e)]:[],o=t<Ju?[tn(t)]:[];return[...n,...o].join(" or ")||"for ever"}function eh({topics:e}){return d("table",{children:[
d("thead",{children:d("tr",{children:[d("th",{children:"Topic"}),d("th",{class:"number",children:"Partitions"}),d("th",{children:"Groups"}),d("th",{children:"Kept"}),d("th",{children:"Owner"}),d("th",
{children:"Publishers"}),d("th",{children:"Readers"})]})}),d("tbody",{children:e.map(t=>d("tr",{children:[d("td",{children:[d("a",{href:`#/topics/${t.name}`,children:t.name})," ",!t.mayRead&&d("span",
{class:"pill",children:"closed to this console"})]}),d("td",{class:"number",children:Je(t.partitions)}),d("td",{children:t.groups.join(", ")}),d("td",{children:ag(t)}),d("td",{children:t.owner}),d("td",
{children:t.publishers}),d("td",{children:t.readers})]},t.name))})]})}function th({topics:e}){let[t,n]=Le(""),o=e.filter(r=>r.name.toLowerCase().includes(t.toLowerCase()));return d("section",{class:"c\
ard",children:[d("h2",{class:"with-legend",children:[kt(e.length,"topic"),d("input",{type:"search",placeholder:"Find a topic",onInput:r=>n(r.currentTarget.value)})]}),d(eh,{topics:o.slice(0,jl)}),o.length>
jl&&d("p",{class:"faint",children:["And ",Je(o.length-jl)," more. Search to find them."]}),e.length===0&&d("p",{class:"faint",children:["To make one: ",d("code",{children:"./tally topic create NAME --\
partitions 12"})]})]})}function nh({live:e,topics:t,name:n}){let o=t.find(l=>l.name===n);if(!o)return d("p",{class:"notice",children:"This node knows no such topic."});let r=o.firstPartition,s=ul(e).filter(
({partition:l})=>r<=l&&l<r+o.partitions),i=l=>{l.preventDefault();let c=new FormData(l.currentTarget).get("index");location.hash=`#/partition/${r+Number(c)}`};return d(We,{children:[d("section",{class:"\
card",children:d(eh,{topics:[o]})}),d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[kt(s.length,"partition")," in this group, by leader",d("span",{class:"legend",children:e.members.
map((l,c)=>d("span",{children:[d("i",{class:"swatch",style:{background:Cn(c)}})," ",l.name]}))})]}),d(ks,{cells:s,most:s.length,height:400,live:e,topics:t}),d("form",{onSubmit:i,children:d("label",{children:[
"Click one to see its chain, or give its number:"," ",d("input",{name:"index",type:"number",min:0,max:o.partitions-1,required:!0})]})})]})]})}var cg=50,fg=64<<20;async function ug(e,t){let n={proofs:[],problems:[]};if(e.length>cg||e.reduce((o,r)=>o+r.size,0)>fg)return n.problems.push("Nothing was checked. This page takes 50 files and 64 MiB\
 at once. For more, use tally verify."),n;for(let o of e)try{let r=new Uint8Array(await o.arrayBuffer());t?n.roster={roster:Sr(new TextDecoder().decode(r)),origin:Ye(o.name)}:oh(o)?n.problems.push(`${Ye(
o.name)} was ignored. To use it as the roster, choose it below.`):n.proofs.push({name:o.name,bytes:r})}catch(r){let s=r instanceof Nt?`is not a roster: ${r.message}`:"cannot be read";n.problems.push(`${Ye(
o.name)} ${s}.`)}return n}var oh=e=>/\.json$/i.test(e.name);function rh(e,t){let[n,o]=Le({proofs:[],problems:[]}),r=Kn(e),s=async(i,l=!r.current&&i.length===1&&oh(i[0]))=>{let c=await ug(i,l);r.current||=
c.roster!==void 0,o(u=>({...c,roster:c.roster??u.roster,proofs:l?u.proofs:c.proofs}))};return Xe(()=>{window.ondragover=i=>i.preventDefault(),window.ondrop=i=>{i.preventDefault(),t?.(),s([...i.dataTransfer?.
files??[]])}},[]),[n,s]}function hg({roster:e,origin:t}){let[n,o]=Le(""),r=n.replace(/\s/g,"").toLowerCase(),s=Array.from({length:e.seats},(i,l)=>e.holder(l).name);return d("section",{class:"card",children:[
d("h2",{children:["The roster of ",d("bdi",{children:Ye(e.name)})," ",d("span",{class:"faint",children:["epoch ",e.epoch,", from ",d("bdi",{children:t})]})]}),d("p",{class:"fingerprint",children:e.fingerprint.
match(/.{8}/g).map(i=>d("span",{children:i}))}),d("p",{class:"faint",children:s.join(" \xB7 ")}),d("label",{children:["Anybody can make up a roster, so compare this fingerprint with one that you trust\
.",d("input",{type:"text",spellcheck:!1,onInput:i=>o(i.currentTarget.value)})]}),r===e.fingerprint&&d("p",{class:"good",children:"\u2713 That is this roster's fingerprint."}),r&&r!==e.fingerprint&&d("\
p",{class:"bad",children:"\u2717 That is not this roster's fingerprint."})]})}function sh(e){let{proofs:t,problems:n}=e.drops,o=e.drops.roster??e.usual,r=o?.roster,s=Bi(()=>r?t.map(l=>Ts(l.bytes,r)):[],
[t,r]),i=(l,c)=>{e.add([...l.files],c),l.value=""};return d("div",{class:"narrow",children:[d("label",{class:"dropzone",children:[d("strong",{children:["Drop a receipt, an export or evidence here",o?"":
", and the exchange's roster.json by itself"]}),d("span",{class:"faint",children:"or click to choose. It is checked in this browser, and sent nowhere."}),d("input",{type:"file",multiple:!0,onChange:l=>i(
l.currentTarget)})]}),n.map(l=>d("p",{class:"notice bad",children:l})),!o&&t.length>0&&d("p",{class:"notice warn",children:"Now drop the roster, by itself. Nothing is checked without it."}),s.map((l,c)=>d(
Rs,{file:t[c].name,examination:l})),o&&d(hg,{...o}),d("label",{class:"faint",children:["Choose a roster that you trust: ",d("input",{type:"file",onChange:l=>i(l.currentTarget,!0)})]}),e.children]})}var pg=["overview","stages","topics","governance","evidence","verify"],dg=5e3;function mg(){let[e,t]=Le(location.hash);return Xe(()=>{window.onhashchange=()=>t(location.hash),t(location.hash)},[]),e.slice(
2).split("/")}function gg(e){let[t,n]=Le();return Xe(()=>{let o,r=()=>to("roster.json").then(async s=>n({roster:Sr(await s.text()),origin:"this node"})).catch(()=>o=window.setTimeout(r,2e3));return r(),
()=>clearTimeout(o)},[e.fingerprint,e.epoch]),t}function bg({live:e,error:t}){let[n,o="",r]=mg(),s=n||"overview",i=Ln("console/governance",dg,e.governanceHeight),{topics:l=[],proposals:c=[],proposalCount:u=0}=i.
value??{},h=gg(e),[p,b]=rh(!0,()=>location.hash="#/verify"),_={governance:c.filter(v=>v.state==="OPEN"||v.state==="APPROVED").length,evidence:e.cases},x=s==="partition"?"topics":s;return d(We,{children:[
d("header",{children:[d(yf,{}),d("h1",{children:d("bdi",{children:Ye(e.exchange)})}),d("nav",{children:pg.map(v=>d("a",{href:`#/${v}`,"aria-current":v===x?"page":void 0,children:[v,!!_[v]&&d("span",{class:`\
badge ${v}`,children:_[v]})]}))}),d("span",{class:"whose faint",children:["as seen by ",d("b",{children:e.members[e.self].name}),e.groups>1&&` in group ${e.group}`," \xB7 roster"," ",d("a",{href:"#/ve\
rify",title:e.fingerprint,children:d("code",{children:[e.fingerprint.slice(0,16),"\u2026"]})})]})]}),d("main",{class:t&&s!=="verify"?"stale":"",children:[t&&d("p",{class:"notice bad",children:[t," Wha\
t you see is the last that it said."]}),!t&&e.halt&&d("p",{class:"notice bad",children:["This group is halted. ",e.halt]}),!t&&!e.halt&&e.problem&&d("p",{class:"notice warn",children:["This node is no\
t ready. ",e.problem]}),!t&&i.error&&d("p",{class:"notice warn",children:["Cannot read the governance log. ",i.error]}),s==="overview"&&d(Ku,{live:e,topics:l}),s==="stages"&&d(Xu,{live:e,topics:l}),s===
"topics"&&!o&&d(th,{topics:l}),s==="topics"&&o&&d(nh,{live:e,topics:l,name:o}),s==="partition"&&d(df,{live:e,topics:l,partition:Number(o),upTo:r}),s==="governance"&&d(Yu,{live:e,proposals:c,total:u}),
s==="evidence"&&d(gf,{cases:e.cases,roster:h?.roster}),s==="verify"&&d(sh,{drops:p,add:b,usual:h,children:d("p",{class:"faint",children:["This node served the code that does the checking. To rely on n\
o node, keep the"," ",d("a",{href:"verifier.html",download:!0,children:"verifier as one file"})," ","and the"," ",d("a",{href:"roster.json",download:!0,children:"roster"}),", and compare both with ano\
ther member's."]})})]})]})}function _g(){let{live:e,error:t}=_f();return e?d(bg,{live:e,error:t}):d("main",{children:t&&d("p",{class:"notice bad",children:t})})}Pa(d(_g,{}),document.body.appendChild(document.
createElement("div")));})();
