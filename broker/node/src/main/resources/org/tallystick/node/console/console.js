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
"use strict";(()=>{var pe,Tc,$h,vn,mi,Yr,Bc,jr,Rc,bi,gi,Uh,tr=Symbol.for("pv"),Zr={},Qr=[],qh=/^m(i|n|o|s|text|space)$/,_i=Array.isArray,kc=Qr.slice,Gn=Object.assign;function Wn(e){e&&e.parentNode&&e.remove()}function Wr(e,t,n,o,r){var s={type:e,props:t,key:n,ref:o,__k:null,__:null,__b:0,__e:null,__c:null,constructor:tr,__v:r||++Tc,__i:-1,__u:0};return!r&&pe.vnode&&pe.vnode(s),s}function We(e){return e.children}function Gr(e,t){this.props=e,this.context=t,this.__g=0}function En(e,t){if(t==null)return e.__&&En(e.__,e.__i+1);for(var n;t<e.__k.length;t++)if((n=e.__k[t])&&n.__e)return n.
__e;return typeof e.type!="function"||e.props.__P?null:En(e)}function zh(e){var t,n=e.__v,o=n.__e,r=[],s=[],i=e.__P;i&&((t=Gn({constructor:tr},n)).__v=n.__v+1,pe.vnode&&pe.vnode(t),yi(i,t,n,e.__n,i.namespaceURI,
32&n.__u?[o]:null,r,o||En(n),32&n.__u,s),t.__v=n.__v,t.__.__k[t.__i]=t,Pc(r,t,s),n.__=n.__e=null,t.__e!=o&&Mc(t))}function Mc(e){if((e=e.__)&&e.__c&&!e.props.__P)return e.__e=null,e.__k.some(function(t){
return t&&(e.__e=t.__e)}),Mc(e)}function Ec(e){(8&e.__g||(e.__g|=8,vn.push(e),Yr++))&&mi==pe.debounceRendering||((mi=pe.debounceRendering)||queueMicrotask)(Ac)}function Ac(){try{for(var e,t=1;vn.length;)
vn.length>t&&vn.sort(Bc),e=vn.shift(),t=vn.length,8&e.__g&&zh(e)}finally{(Yr=vn.length)&&(mi||queueMicrotask)(Ac)}}function Oc(e,t,n,o,r,s,i,l,a,u,h){var p,b,_,w,E,B,A=o.__k||Qr,S=t.length;for(a=Vh(n,
t,A,a,S),p=0;p<S;p++)(_=n.__k[p])!=null&&(b=~_.__i&&A[_.__i]||Zr,_.__i=p,B=yi(e,_,b,r,s,i,l,a,u,h),w=_.__e,(b.ref!=_.ref||8&b.__u)&&(b.ref&&wi(b.ref,null,_,b),_.ref&&h.push(_.ref,_.__c||w,_)),E=E||w,4&
_.__u?(a=Lc(_,a,e,!b.__v),b.__e&&(b.__e=null)):typeof _.type=="function"&&B!==void 0?a=B:w&&(a=w.nextSibling),_.__u&=-21);return n.__e=E,a}function Vh(e,t,n,o,r){var s,i,l,a,u,h,p,b,_,w=n.length,E=w,B=0,
A=0,S=e.__k=Array(r);for(s=0;s<r;s++)(i=t[s])!=null&&typeof i!="boolean"&&typeof i!="function"?(typeof i!="object"||i.constructor===String?i=S[s]=Wr(null,i):_i(i)?i=S[s]=Wr(We,{children:i}):i.constructor===
tr&&i.__b?i=S[s]=Wr(i.type,i.props,i.key,i.ref,i.__v):S[s]=i,a=s+B,i.__=e,i.__b=e.__b+1,l=null,~(u=i.__i=jh(i,n,a,E))&&(E--,(l=n[u])&&(l.__u|=2)),l&&l.__v?(i.__u|=16,u==a-1?B--:u==a+1?B++:u!=a&&(u>a?B--:
B++,A=1)):(~u||(r>w?B--:r<w&&B++),typeof i.type!="function"&&(i.__u|=4))):S[s]=null;if(A){for(h=[],p=[],s=0;s<r;s++)if((i=S[s])&&16&i.__u){for(B=0,b=h.length;B<b;)h[_=B+b>>1]<i.__i?B=_+1:b=_;h[B]=i.__i,
p[s]=B+1}for(B=h.length;s--;)p[s]&&(p[s]==B?B--:S[s].__u|=4)}if(E)for(s=0;s<w;s++)!(l=n[s])||2&l.__u||(l.__e==o&&(o=En(l)),xi(l,l));return o}function Lc(e,t,n,o){var r,s,i,l;if(typeof e.type=="functio\
n"){if(e.props.__P)return t;if(r=e.__k)for(s=0;s<r.length;s++)r[s]&&(r[s].__=e,t=Lc(r[s],t,n,!1));return t}for(t&&!t.parentNode&&(t=En(e))&&!t.parentNode&&(t=null),i=e.__e,l=t;l&&l.nodeType==8;)l=l.nextSibling;
for(i!=l&&(!o&&n.moveBefore&&i.parentNode?n.moveBefore(i,t):n.insertBefore(i,t||null)),t=i;(t=t&&t.nextSibling)&&t.nodeType==8&&!t.data.startsWith("$s"););return t}function jh(e,t,n,o){var r,s=e.key,i=e.type,l=t[n],a=l&&!(2&l.__u);if(l===null&&s==null||a&&s==l.key&&i==l.type)return n;if(o>(a?1:0)){for(r=n-1;r>=0;r--)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r;
for(r=n+1;r<t.length;r++)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r}return-1}function Sc(e,t,n){n==null&&(n=""),t[0]=="-"?e.setProperty(t,n):e[t]=n}function Vr(e,t,n,o,r){var s,i;if(t=="sty\
le")if(typeof n=="string")e.style.cssText=n;else{if(typeof o=="string"&&(e.style.cssText=o=""),o)for(t in o)n&&t in n||Sc(e.style,t);if(n)for(t in n)o&&n[t]==o[t]||Sc(e.style,t,n[t])}else if(t[0]=="o"&&
t[1]=="n")typeof n!="function"&&(n=null),typeof o!="function"&&(o=null),(e.__e||(e.__e={}))[t]=n,n&&o||(i=gi[t]||(gi[t]=Wh(t)),(e.__a||(e.__a={}))[t]=bi,s=t!=(t=t.replace(Rc,"$1")),(t=t.slice(2))[0]<"\
a"&&(t=t.toLowerCase()),n?e.addEventListener(t,i,s):e.removeEventListener(t,i,s));else{if(r=="http://www.w3.org/2000/svg")t=t.replace(/xlink(H|:h)/,"h").replace(/sName$/,"s");else if(t!="width"&&t!="h\
eight"&&t!="href"&&t!="list"&&t!="form"&&t!="tabIndex"&&t!="download"&&t!="rowSpan"&&t!="colSpan"&&t!="role"&&t!="popover"&&t in e)try{return void(e[t]=n??"")}catch{}if(typeof n=="function")return;n==
null||n===!1&&t[4]!="-"?e.removeAttribute(t):e.setAttribute(t,t=="popover"&&n==1?"":n)}}function Wh(e){return function(t){var n=this.__e;if(n){if(n=n[e],t[jr]==null)t[jr]=bi++;else if(t[jr]<this.__a[e])
return;return n(pe.event?pe.event(t):t)}}}function yi(e,t,n,o,r,s,i,l,a,u){var h,p,b,_,w,E,B,A,S,v,T,P,C,K,I,F,U,M,q=t.type;if(t.constructor!==tr)return null;128&n.__u&&(a=32&n.__u,h=n.__c.__z)&&(t.__u|=
a,p=s=[],h.nodeType==8?l=Kr(h,s):s.push(h),l=s[0]||l),(h=pe.__b)&&h(t);e:if(typeof q=="function"){b=i.length;try{if(A=t.props,S=(h=q.prototype)&&h.render,v=(h=q.contextType)&&o[h.__c],T=h?v?v.props.value:
h.__:o,(_=n.__c)?(t.__c=_,2&_.__g&&(_.__g|=1)):(S?t.__c=_=new q(A,T):(t.__c=_=new Gr(A,T),_.constructor=q,_.render=Kh),v&&v.sub(_),_.state||(_.state={}),_.__n=o,_.__g|=8,_.__h=[],_.__k=[]),S&&(_.__s||
(_.__s=_.state),q.getDerivedStateFromProps&&(_.__s==_.state&&(_.__s=Gn({},_.__s)),Gn(_.__s,q.getDerivedStateFromProps(A,_.__s)))),w=_.props,E=_.state,_.__v=t,n.__c){if(A!==w&&S&&!q.getDerivedStateFromProps&&
_.componentWillReceiveProps&&_.componentWillReceiveProps(A,T),t.__v==n.__v&&!(8&_.__g)||!(4&_.__g)&&_.shouldComponentUpdate&&_.shouldComponentUpdate(A,_.__s,T)===!1){t.__v!=n.__v&&(_.props=A,_.state=_.
__s,_.__g&=-9),t.__e=n.__e,t.__k=n.__k,t.__k.some(function(D){D&&(D.__=t)}),Qr.push.apply(_.__h,_.__k),_.__k=[],_.__h.length&&i.push(_),l=En(n);break e}_.componentWillUpdate&&_.componentWillUpdate(A,_.
__s,T),S&&_.componentDidUpdate&&_.__h.push(function(){_.componentDidUpdate(w,E,B)})}else S&&!q.getDerivedStateFromProps&&_.componentWillMount&&_.componentWillMount(),S&&_.componentDidMount&&_.__h.push(
_.componentDidMount);_.context=T,_.props=A,_.__P=e,_.__g&=-5,P=pe.__r,C=S?25:0;do _.__g&=-9,P&&P(t),h=_.render(_.props,_.state=_.__s,_.context);while(8&_.__g&&++C<25);S&&(Qr.push.apply(_.__h,_.__k),_.
__k=[]),_.state=_.__s,_.getChildContext&&(o=Gn({},o,_.getChildContext())),S&&n.__c&&_.getSnapshotBeforeUpdate&&(B=_.getSnapshotBeforeUpdate(w,E)),K=h&&h.type===We&&h.key==null?h.props.children:h,A.__P&&
(h=l,r=(e=A.__P).namespaceURI,a=s=null,n.props&&n.props.__P!=e&&(n.__k.some(function(D){D&&xi(D,D)}),n.__k=null),l=n.__k?En(n,0):null),l=Oc(e,_i(K)?K:[K],t,n,o,r,s,i,l,a,u),A.__P&&(t.__e=null,l=h),t.__u&=
-161,p&&p.some(Wn),_.__h.length&&i.push(_),1&_.__g&&(_.__g&=-4)}catch(D){if(i.length=b,t.__v=null,a||s)if(D&&D.then){if(t.__u|=128|a,s){for(~(U=s.indexOf(l||void 0))||(U=s.length);(M=s[U-1])&&M.nodeType==
8;)U--;for(;U<s.length;U++)if(M=s[U])if(s[U]=null,I){if(M==F)break}else{if(M.nodeType!=8)break;M.data.startsWith("$s")&&(F=Kr(I=M))}}if(!I){for(;l&&l.nodeType==8&&l.nextSibling;)l=l.nextSibling;I=l}(h=
Kr(I=t.__c.__z||(t.__c.__z=I)))?(t.__e=I,l=h):t.__e=l,l=l&&l.nextSibling}else s&&s.some(Wn);else t.__e=n.__e;t.__k||(t.__k=n.__k||[]),D&&D.then||Cc(t),pe.__e(D,t,n)}}else l=t.__e=Gh(n.__e,t,n,o,r,s,i,
a,u,e);return(h=pe.diffed)&&h(t),l}function Kr(e,t){if(e&&e.nodeType==8&&e.data.startsWith("$s"))for(var n=1;e=e.nextSibling;){if(e.nodeType==8){if(e.data.startsWith("$s"))n++;else if(e.data.startsWith(
"/$s")&&!--n)return e}t&&t.push(e)}}function Cc(e){e&&(e.__c&&(e.__c.__g|=4),e.__k&&e.__k.some(Cc))}function Pc(e,t,n){for(var o=0;o<n.length;)wi(n[o++],n[o++],n[o++]);pe.__c&&pe.__c(t,e),e.some(function(r){
try{e=r.__h,r.__h=[],e.some(function(s){s.call(r)})}catch(s){pe.__e(s,r.__v)}})}function Gh(e,t,n,o,r,s,i,l,a,u){var h,p,b,_,w,E,B,A,S=n.props||Zr,v=t.props,T=t.type;if(T=="svg"?r="http://www.w3.org/2\
000/svg":T=="math"?r="http://www.w3.org/1998/Math/MathML":r||(r="http://www.w3.org/1999/xhtml"),s){for(h=0;h<s.length;h++)if((w=s[h])&&(T?w.localName==T:w.nodeType==3)){e=w,s[h]=null;break}}if(!e){if(A=
u.ownerDocument||document,!T)return A.createTextNode(v);e=A.createElementNS(r,T,v.is?v:u),l&&(pe.__m&&pe.__m(t,s),l=!1),s=null}if(T){if(u=T=="template"&&e.content||e,s=T=="textarea"&&v.defaultValue!=null?
null:s&&kc.call(u.childNodes),!l&&s)for(S={},h=0;h<e.attributes.length;h++)S[(w=e.attributes[h]).name]=w.value;for(h in S)w=S[h],h=="dangerouslySetInnerHTML"?b=w:h=="children"||h in v||h=="value"&&"de\
faultValue"in v||h=="checked"&&"defaultChecked"in v||Vr(e,h,null,w,r);for(h in v)w=v[h],h=="children"?_=w:h=="dangerouslySetInnerHTML"?p=w:h=="value"?E=w:h=="checked"?B=w:l&&typeof w!="function"||S[h]===
w||Vr(e,h,w,S[h],r);p?(l||b&&(p.__html==b.__html||p.__html==e.innerHTML)||(e.innerHTML=p.__html),t.__k=[]):(b&&(e.textContent=""),(T=="foreignObject"||r=="http://www.w3.org/1998/Math/MathML"&&qh.test(
T))&&(r="http://www.w3.org/1999/xhtml"),Oc(u,_i(_)?_:[_],t,n,o,r,s,i,s?s[0]:n.__k&&En(n,0),l,a),s&&s.some(Wn)),l&&T!="textarea"||(h="value",T=="progress"&&E==null?e.removeAttribute(h):E==null||E===e[h]&&
(T!="progress"||E)||Vr(e,h,E,S[h],r),h="checked",B!=null&&B!=e[h]&&Vr(e,h,B,S[h],r))}else S===v||l&&e.data==v||(e.data=v);return e}function wi(e,t,n,o){try{typeof e=="function"?t?t.__x=e(t)||1:o&&(o=o.
__c||o.__e)&&(t=o.__x)&&(o.__x=null,typeof t=="function"?t():e(null)):e.current=t}catch(r){pe.__e(r,n)}}function xi(e,t,n){var o,r,s,i;if(pe.unmount&&pe.unmount(e),!(o=e.ref)||o.current&&o.current!=e.
__e||wi(o,null,t,e),o=e.__c){if(o.componentWillUnmount)try{o.componentWillUnmount()}catch(l){pe.__e(l,t)}o.__P=o.__n=null}if(o=e.__k)for(i=0;i<o.length;i++)o[i]&&xi(o[i],t,typeof e.type!="function"||n&&
!e.props.__P);!n&&(o=e.__c)&&(o=o.__z)&&(r=Kr(o,s=[]))&&(o==e.__e&&s.some(Wn),Wn(r),Wn(o)),n||Wn(e.__e),e.__e=e.__c=e.__=null}function Kh(e,t,n){return this.constructor(e,n)}function Dc(e,t){var n,o,r,
s;pe.__&&pe.__(e,t),t.nodeType==9&&(t=t.documentElement),o=(n=e&&32&e.__u)?null:t.__k,t.__k=Wr(We,{children:[e]}),r=[],s=[],yi(t,t.__k,o||Zr,Zr,t.namespaceURI,o?null:t.firstChild?kc.call(t.childNodes):
null,r,o?o.__e:t.firstChild,n,s),Pc(r,t.__k,s),t.__k.props.children=null}pe={__e:function(e,t,n,o){for(var r,s,i;t=t.__;)if((r=t.__c)&&!(1&r.__g)){r.__g|=4;try{if((i=(s=r.constructor)&&s.getDerivedStateFromError)&&r.setState(s.getDerivedStateFromError(e)),r.componentDidCatch&&
(r.componentDidCatch(e,o||{}),i=1),i&&8&r.__g)return void(r.__g|=2)}catch(l){e=l}}throw Yr=0,e}},Tc=0,$h=function(e){return e!=null&&e.constructor===tr},Gr.prototype.setState=function(e,t){var n=this.
__s;n&&n!=this.state||(n=this.__s=Gn({},this.state)),typeof e=="function"&&(e=e(Gn({},n),this.props)),e&&(Gn(n,e),this.__v&&(t&&this.__k.push(t),Ec(this)))},Gr.prototype.forceUpdate=function(e){this.__v&&
(this.__g|=4,e&&this.__h.push(e),Ec(this))},Gr.prototype.render=We,vn=[],Yr=0,Bc=function(e,t){return e.__v.__b-t.__v.__b},jr=Symbol(),Rc=/(PointerCapture)$|Capture$/i,bi=0,gi={},Uh=0;var or,He,vi,Hc,Ei=Object.is,Xr=0,jc=[],Si=[],Oe=pe,Nc=Oe.__b,Ic=Oe.__r,Fc=Oe.diffed,$c=Oe.__c,Uc=Oe.unmount,qc=Oe.__;function Bi(e,t){Oe.__h&&Oe.__h(He,e,Xr||t),Xr=0;var n=He.__H||(He.__H={__:[],__h:[]});
return e>=n.__.length&&n.__.push({}),n.__[e]}function Le(e){return Xr=1,Yh(Gc,e)}function Yh(e,t,n){var o=Bi(or++,2);if(o.t=e,!o.__c&&(o.__=[n?n(t):Gc(void 0,t),function(s){var i=(o.__N||o.__)[0],l=o.
t(i,s);Ei(i,l)||(o.__N=[l,o.__[1]],o.__c.setState({}))}],o.__c=He,!He.__f)){He.__f=!0;var r=He.shouldComponentUpdate;He.shouldComponentUpdate=function(s,i,l){var a=this.__H;if(!a)return!0;var u=!1,h=this.
props!=s;if(a.__.some(function(b){b.__N&&(u=!0,Ei(b.__[0],b.__N[0])||(h=!0))}),r){var p=r.call(this,s,i,l);return u?p||h:p}return!u||h}}return o.__}function Xe(e,t){var n=Bi(or++,3);!Oe.__s&&Wc(n.__H,
t)&&(n.__P=!0,n.__=e,n.u=t,He.__H.__h.push(n))}function Kn(e){return Xr=5,Ri(function(){return{current:e}},[])}function Ri(e,t){var n=Bi(or++,7);return Wc(n.__H,t)&&(n.__=e(),n.__H=t),n.__}function Zh(){var e;do{for(;e=Si.shift();)try{nr(e)}catch(n){Oe.__e(n,{__:(e=e.__P)&&e.__v})}for(;e=jc.shift();){var t=e.__H;if(e.__P&&t)try{t.__h.some(nr),t.__h.some(Ti),t.__h=[]}catch(n){t.__h=[],Oe.
__e(n,e.__v)}}}while(Si.length)}Oe.__b=function(e){He=null,Nc&&Nc(e)},Oe.__=function(e,t){e&&t.__k&&t.__k.__m&&(e.__m=t.__k.__m),qc&&qc(e,t)},Oe.__r=function(e){Ic&&Ic(e),or=0;var t=(He=e.__c).__H;t&&
(vi==He?He.__h=[]:(t.__h.some(nr),t.__h.some(Ti),or=0),t.__h=[],t.__.some(function(n){n.__N&&(n.__=n.__N),n.u=n.__N=void 0})),vi=He},Oe.diffed=function(e){Fc&&Fc(e);var t=e.__c;t&&t.__H&&(t.__H.__h.length&&
Vc(jc.push(t)),t.__H.__.some(function(n){n.u&&(n.__H=n.u)})),vi=He=null},Oe.__c=function(e,t){t.some(function(n){try{n.__h.some(nr),n.__h=n.__h.filter(function(o){return!o.__||Ti(o)})}catch(o){n.__h=[
function(){throw o}]}}),$c&&$c(e,t)},Oe.unmount=function(e){Uc&&Uc(e);var t,n,o=e.__c;o&&o.__H&&(o.__H.__.some(function(r){try{if(r.__P&&r.__c){if(n===void 0){for(n=e.__;n&&(!n.__c||!n.__c.__P);)n=n.__;
n=n&&n.__c}r.__P=n,Vc(Si.push(r))}else nr(r)}catch(s){t=s}}),o.__H=void 0,t&&Oe.__e(t,o.__v))};var zc=typeof requestAnimationFrame=="function";function Qh(e){var t,n=function(){clearTimeout(o),zc&&cancelAnimationFrame(
t),setTimeout(e)},o=setTimeout(n,35);zc&&(t=requestAnimationFrame(n))}function Vc(e){e!=1&&Hc==Oe.requestAnimationFrame||((Hc=Oe.requestAnimationFrame)||Qh)(Zh)}function nr(e){var t=He,n=e.__c;typeof n==
"function"&&(e.__c=void 0,n()),He=t}function Ti(e){var t=He;e.__c=e.__(),He=t}function Wc(e,t){return!e||e.length!=t.length||t.some(function(n,o){return!Ei(n,e[o])})}function Gc(e,t){return typeof t==
"function"?t(e):t}var Jr=BigInt(4294967295),Kc=BigInt(32);function Xh(e,t=!1){return t?{h:Number(e&Jr),l:Number(e>>Kc&Jr)}:{h:Number(e>>Kc&Jr)|0,l:Number(e&Jr)|0}}function Yc(e,t=!1){let n=e.length,o=new Uint32Array(n),
r=new Uint32Array(n);for(let s=0;s<n;s++){let{h:i,l}=Xh(e[s],t);[o[s],r[s]]=[i,l]}return[o,r]}var Jh=e=>e/2**32|0,ep=e=>e>>>0;function Zc(e,t,n,o){let r=Jh(n),s=ep(n);e.setUint32(t,o?s:r,o),e.setUint32(t+4,o?r:s,o)}var ki=(e,t,n)=>e>>>n,Mi=(e,t,n)=>e<<32-n|t>>>n,Yn=(e,t,n)=>e>>>n|t<<32-n,Zn=(e,t,n)=>e<<
32-n|t>>>n,rr=(e,t,n)=>e<<64-n|t>>>n-32,sr=(e,t,n)=>e>>>n-32|t<<64-n;function Qt(e,t,n,o){let r=(t>>>0)+(o>>>0);return{h:e+n+(r/2**32|0)|0,l:r|0}}var Qc=(e,t,n)=>(e>>>0)+(t>>>0)+(n>>>0),Xc=(e,t,n,o)=>t+n+o+(e/2**32|0)|0,Jc=(e,t,n,o)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0),ea=(e,t,n,o,r)=>t+
n+o+r+(e/2**32|0)|0,ta=(e,t,n,o,r)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0)+(r>>>0),na=(e,t,n,o,r,s)=>t+n+o+r+s+(e/2**32|0)|0;function es(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var Ai=e=>e?`"${e}" `:"";function ir(e,t=""){if(typeof e!=
"number")throw new TypeError(Ai(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(e)||e<0)throw new RangeError(Ai(t)+"expected integer >= 0, got "+e);return e}function Xt(e,t,n=""){if(es(e)&&(t===void 0||e.length===t))return e;t!==void 0&&ir(t,"length");let o=es(e),r=t!==void 0?` of length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=Ai(n)+"expect\
ed Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}var np=(e,t)=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError((t==="object"?"":`"${t}" `)+"expected object, got type="+typeof e)},oa=(e,t)=>{np(e,t);let n=Object.getPrototypeOf(
e);if(n!==Object.prototype&&n!==null)throw new TypeError(`"${t}" expected plain object`);if(Object.hasOwn(e,"__proto__"))throw new TypeError(`"${t}.__proto__" is not allowed`)};function Oi(e,t=!0){if(e.
destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function sa(e,t){Xt(e,void 0,"output");let n=t.outputLen;if(!(e.length>=n))throw new RangeError(
'"output" expected length >= '+n)}function ko(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function ts(e){return new DataView(e.buffer,e.byteOffset,e.byteLength)}function Ht(e,t){return e<<32-t|e>>>t}var ia=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",op=Array.from({length:256},(e,t)=>t.toString(16).padStart(2,"0"));function Mo(e){if(Xt(e),ia)return e.toHex();
let t="";for(let n=0;n<e.length;n++)t+=op[e[n]];return t}function ra(e){return e>=48&&e<=57?e-48:e>=65&&e<=70?e-55:e>=97&&e<=102?e-87:void 0}function Ao(e){if(typeof e!="string")throw new TypeError("h\
ex string expected, got "+typeof e);if(ia)try{return Uint8Array.fromHex(e)}catch(r){throw r instanceof SyntaxError?new RangeError(r.message):r}let t=e.length,n=t/2;if(t%2)throw new RangeError("hex str\
ing expected, got unpadded hex of length "+t);let o=new Uint8Array(n);for(let r=0,s=0;r<n;r++,s+=2){let i=ra(e.charCodeAt(s)),l=ra(e.charCodeAt(s+1));if(i===void 0||l===void 0){let a=e[s]+e[s+1];throw new RangeError(
'hex string expected, got non-hex character "'+a+'" at index '+s)}o[r]=i*16+l}return o}function la(e){if(typeof e!="string")throw new TypeError("string expected");let t=new TextEncoder().encode(e);try{return new Uint8Array(t)}finally{ko(t)}}function lr(...e){let t=0;for(let o=0;o<e.length;o++){let r=e[o];Xt(r),t+=r.length}let n=new Uint8Array(t);for(let o=0,r=0;o<e.length;o++){let s=e[o];n.set(s,r),r+=s.length}return n}function rp(e,t,n="opts"){return oa(e,"defaults"),t!==void 0&&oa(t,n),Object.assign(Object.create(null),e,t)}function Li(e,t={}){if(typeof e!="function")throw new TypeError('"hashCons" expected functi\
on, got type='+typeof e);t=rp({},t,"info");let n=(r,s)=>e(s).update(r).digest(),o=e(void 0);return n.outputLen=o.outputLen,n.blockLen=o.blockLen,n.canXOF=o.canXOF,n.create=r=>e(r),Object.assign(n,t),Object.
freeze(n)}function ca(e=32){ir(e,"bytesLength");let t=typeof globalThis=="object"?globalThis.crypto:null;if(typeof t?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be define\
d");if(e>65536)throw new RangeError(`"bytesLength" expected <= 65536, got ${e}`);return t.getRandomValues(new Uint8Array(e))}var Ci=e=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,e])});function aa(e,t,n){return e&t^~e&n}function fa(e,t,n){return e&t^e&n^t&n}var cr=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(t,n,o,r){
this.blockLen=t,this.outputLen=n,this.padOffset=o,this.isLE=r,this.buffer=new Uint8Array(t),this.view=ts(this.buffer)}update(t){Oi(this),Xt(t);let{view:n,buffer:o,blockLen:r}=this,s=t.length,i=!1;for(let l=0;l<
s;){let a=Math.min(r-this.pos,s-l);if(a===r){let u=ts(t);for(;r<=s-l;l+=r)this.process(u,l);i=!0;continue}o.set(l===0&&a===s?t:t.subarray(l,l+a),this.pos),this.pos+=a,l+=a,this.pos===r&&(this.process(
n,0),this.pos=0,i=!0)}return this.length+=t.length,i&&this.roundClean(),this}digestInto(t){Oi(this),sa(t,this),this.finished=!0;let{buffer:n,view:o,blockLen:r,isLE:s}=this,{pos:i}=this;n[i++]=128,n.fill(
0,i),this.padOffset>r-i&&(this.process(o,0),n.fill(0)),Zc(o,r-8,this.length*8,s),this.process(o,0),this.roundClean();let l=t===n?o:ts(t),a=this.outputLen,u=a/4,h=this.get();if(a%4||u>h.length)throw new Error(
"invalid outputLen");for(let p=0;p<u;p++)l.setUint32(4*p,h[p],s)}digest(){let{buffer:t,outputLen:n}=this;this.digestInto(t);let o=t.slice(0,n);return this.destroy(),o}_cloneIntoMeta(t){let{buffer:n,length:o,
finished:r,destroyed:s,pos:i}=this;return t.destroyed=s,t.finished=r,t.length=o,t.pos=i,i&&t.buffer.set(n),t}clone(){return this._cloneInto()}},ua=Uint32Array.from([1779033703,3144134277,1013904242,2773480762,
1359893119,2600822924,528734635,1541459225]);var ha=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var sp=Uint32Array.from([1116352408,1899447441,3049323471,3921009573,961987163,1508970993,2453635748,2870763221,3624381080,310598401,607225278,1426881987,1925078388,2162078206,2614888103,3248222580,3835390401,
4022224774,264347078,604807628,770255983,1249150122,1555081692,1996064986,2554220882,2821834349,2952996808,3210313671,3336571891,3584528711,113926993,338241895,666307205,773529912,1294757372,1396182291,
1695183700,1986661051,2177026350,2456956037,2730485921,2820302411,3259730800,3345764771,3516065817,3600352804,4094571909,275423344,430227734,506948616,659060556,883997877,958139571,1322822218,1537002063,
1747873779,1955562222,2024104815,2227730452,2361852424,2428436474,2756734187,3204031479,3329325298]),Sn=new Uint32Array(64),Pi=class extends cr{A=0;B=0;C=0;D=0;E=0;F=0;G=0;H=0;constructor(t,n){super(64,
t,8,!1),this.A=n[0]|0,this.B=n[1]|0,this.C=n[2]|0,this.D=n[3]|0,this.E=n[4]|0,this.F=n[5]|0,this.G=n[6]|0,this.H=n[7]|0}get(){let{A:t,B:n,C:o,D:r,E:s,F:i,G:l,H:a}=this;return[t,n,o,r,s,i,l,a]}set(t,n,o,r,s,i,l,a){
this.A=t|0,this.B=n|0,this.C=o|0,this.D=r|0,this.E=s|0,this.F=i|0,this.G=l|0,this.H=a|0}_cloneInto(t){return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let p=0;p<
16;p++,n+=4)Sn[p]=t.getUint32(n,!1);for(let p=16;p<64;p++){let b=Sn[p-15],_=Sn[p-2],w=Ht(b,7)^Ht(b,18)^b>>>3,E=Ht(_,17)^Ht(_,19)^_>>>10;Sn[p]=E+Sn[p-7]+w+Sn[p-16]|0}let{A:o,B:r,C:s,D:i,E:l,F:a,G:u,H:h}=this;
for(let p=0;p<64;p++){let b=Ht(l,6)^Ht(l,11)^Ht(l,25),_=h+b+aa(l,a,u)+sp[p]+Sn[p]|0,E=(Ht(o,2)^Ht(o,13)^Ht(o,22))+fa(o,r,s)|0;h=u,u=a,a=l,l=i+_|0,i=s,s=r,r=o,o=_+E|0}o=o+this.A|0,r=r+this.B|0,s=s+this.
C|0,i=i+this.D|0,l=l+this.E|0,a=a+this.F|0,u=u+this.G|0,h=h+this.H|0,this.set(o,r,s,i,l,a,u,h)}roundClean(){ko(Sn)}destroy(){this.destroyed=!0,this.set(0,0,0,0,0,0,0,0),ko(this.buffer)}},Di=class extends Pi{constructor(){
super(32,ua)}};var pa=Yc(["0x428a2f98d728ae22","0x7137449123ef65cd","0xb5c0fbcfec4d3b2f","0xe9b5dba58189dbbc","0x3956c25bf348b538","0x59f111f1b605d019","0x923f82a4af194f9b","0xab1c5ed5da6d8118","0xd807aa98a3030242",
"0x12835b0145706fbe","0x243185be4ee4b28c","0x550c7dc3d5ffb4e2","0x72be5d74f27b896f","0x80deb1fe3b1696b1","0x9bdc06a725c71235","0xc19bf174cf692694","0xe49b69c19ef14ad2","0xefbe4786384f25e3","0x0fc19dc6\
8b8cd5b5","0x240ca1cc77ac9c65","0x2de92c6f592b0275","0x4a7484aa6ea6e483","0x5cb0a9dcbd41fbd4","0x76f988da831153b5","0x983e5152ee66dfab","0xa831c66d2db43210","0xb00327c898fb213f","0xbf597fc7beef0ee4","\
0xc6e00bf33da88fc2","0xd5a79147930aa725","0x06ca6351e003826f","0x142929670a0e6e70","0x27b70a8546d22ffc","0x2e1b21385c26c926","0x4d2c6dfc5ac42aed","0x53380d139d95b3df","0x650a73548baf63de","0x766a0abb3\
c77b2a8","0x81c2c92e47edaee6","0x92722c851482353b","0xa2bfe8a14cf10364","0xa81a664bbc423001","0xc24b8b70d0f89791","0xc76c51a30654be30","0xd192e819d6ef5218","0xd69906245565a910","0xf40e35855771202a","0\
x106aa07032bbd1b8","0x19a4c116b8d2d0c8","0x1e376c085141ab53","0x2748774cdf8eeb99","0x34b0bcb5e19b48a8","0x391c0cb3c5c95a63","0x4ed8aa4ae3418acb","0x5b9cca4f7763e373","0x682e6ff3d6b2b8a3","0x748f82ee5d\
efb2fc","0x78a5636f43172f60","0x84c87814a1f0ab72","0x8cc702081a6439ec","0x90befffa23631e28","0xa4506cebde82bde9","0xbef9a3f7b2c67915","0xc67178f2e372532b","0xca273eceea26619c","0xd186b8c721c0c207","0x\
eada7dd6cde0eb1e","0xf57d4f7fee6ed178","0x06f067aa72176fba","0x0a637dc5a2c898a6","0x113f9804bef90dae","0x1b710b35131c471b","0x28db77f523047d84","0x32caab7b40c72493","0x3c9ebe0a15c9bebc","0x431d67c49c1\
00d4c","0x4cc5d4becb3e42b6","0x597f299cfc657e2a","0x5fcb6fab3ad6faec","0x6c44198c4a475817"].map(e=>BigInt(e))),ip=pa[0],lp=pa[1],Tn=new Uint32Array(80),Bn=new Uint32Array(80),Hi=class extends cr{Ah=0;Al=0;Bh=0;Bl=0;Ch=0;Cl=0;Dh=0;Dl=0;Eh=0;El=0;Fh=0;Fl=0;Gh=0;Gl=0;Hh=0;Hl=0;constructor(t,n){
super(128,t,16,!1),this.Ah=n[0]|0,this.Al=n[1]|0,this.Bh=n[2]|0,this.Bl=n[3]|0,this.Ch=n[4]|0,this.Cl=n[5]|0,this.Dh=n[6]|0,this.Dl=n[7]|0,this.Eh=n[8]|0,this.El=n[9]|0,this.Fh=n[10]|0,this.Fl=n[11]|0,
this.Gh=n[12]|0,this.Gl=n[13]|0,this.Hh=n[14]|0,this.Hl=n[15]|0}get(){let{Ah:t,Al:n,Bh:o,Bl:r,Ch:s,Cl:i,Dh:l,Dl:a,Eh:u,El:h,Fh:p,Fl:b,Gh:_,Gl:w,Hh:E,Hl:B}=this;return[t,n,o,r,s,i,l,a,u,h,p,b,_,w,E,B]}set(t,n,o,r,s,i,l,a,u,h,p,b,_,w,E,B){
this.Ah=t|0,this.Al=n|0,this.Bh=o|0,this.Bl=r|0,this.Ch=s|0,this.Cl=i|0,this.Dh=l|0,this.Dl=a|0,this.Eh=u|0,this.El=h|0,this.Fh=p|0,this.Fl=b|0,this.Gh=_|0,this.Gl=w|0,this.Hh=E|0,this.Hl=B|0}_cloneInto(t){
return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let v=0;v<16;v++,n+=4)Tn[v]=t.getUint32(n),Bn[v]=t.getUint32(n+=4);for(let v=16;v<80;v++){let T=Tn[v-15]|0,P=Bn[v-
15]|0,C=Yn(T,P,1)^Yn(T,P,8)^ki(T,P,7),K=Zn(T,P,1)^Zn(T,P,8)^Mi(T,P,7),I=Tn[v-2]|0,F=Bn[v-2]|0,U=Yn(I,F,19)^rr(I,F,61)^ki(I,F,6),M=Zn(I,F,19)^sr(I,F,61)^Mi(I,F,6),q=Jc(K,M,Bn[v-7],Bn[v-16]),D=ea(q,C,U,
Tn[v-7],Tn[v-16]);Tn[v]=D|0,Bn[v]=q|0}let{Ah:o,Al:r,Bh:s,Bl:i,Ch:l,Cl:a,Dh:u,Dl:h,Eh:p,El:b,Fh:_,Fl:w,Gh:E,Gl:B,Hh:A,Hl:S}=this;for(let v=0;v<80;v++){let T=Yn(p,b,14)^Yn(p,b,18)^rr(p,b,41),P=Zn(p,b,14)^
Zn(p,b,18)^sr(p,b,41),C=p&_^~p&E,K=b&w^~b&B,I=ta(S,P,K,lp[v],Bn[v]),F=na(I,A,T,C,ip[v],Tn[v]),U=I|0,M=Yn(o,r,28)^rr(o,r,34)^rr(o,r,39),q=Zn(o,r,28)^sr(o,r,34)^sr(o,r,39),D=o&s^o&l^s&l,O=r&i^r&a^i&a;A=
E|0,S=B|0,E=_|0,B=w|0,_=p|0,w=b|0,{h:p,l:b}=Qt(u|0,h|0,F|0,U|0),u=l|0,h=a|0,l=s|0,a=i|0,s=o|0,i=r|0;let H=Qc(U,q,O);o=Xc(H,F,M,D),r=H|0}({h:o,l:r}=Qt(this.Ah|0,this.Al|0,o|0,r|0)),{h:s,l:i}=Qt(this.Bh|
0,this.Bl|0,s|0,i|0),{h:l,l:a}=Qt(this.Ch|0,this.Cl|0,l|0,a|0),{h:u,l:h}=Qt(this.Dh|0,this.Dl|0,u|0,h|0),{h:p,l:b}=Qt(this.Eh|0,this.El|0,p|0,b|0),{h:_,l:w}=Qt(this.Fh|0,this.Fl|0,_|0,w|0),{h:E,l:B}=Qt(
this.Gh|0,this.Gl|0,E|0,B|0),{h:A,l:S}=Qt(this.Hh|0,this.Hl|0,A|0,S|0),this.set(o,r,s,i,l,a,u,h,p,b,_,w,E,B,A,S)}roundClean(){ko(Tn,Bn)}destroy(){this.destroyed=!0,ko(this.buffer),this.set(0,0,0,0,0,0,
0,0,0,0,0,0,0,0,0,0)}},Ni=class extends Hi{constructor(){super(64,ha)}};var da=Li(()=>new Di,Ci(1));var ar=Li(()=>new Ni,Ci(3));function os(e,t,n=()=>{}){if(!Array.isArray(e))throw new TypeError(`"${t}" expected array, got type=${typeof e}`);for(let o=0;o<e.length;o++)n(e[o],`${t}[${o}]`);return e}var ft=(e,t,n)=>Xt(e,t,n),Ii=ir;function Rn(e,t="object"){if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(t==="object"?"expected valid options object":`"${t}" expected object, got type=${typeof e}`);return e}function Qn(e,t){
if(typeof e!="function")throw new TypeError(`"${t}" is invalid: expected function, got ${typeof e}`);return e}var ga=Mo,Fi=(...e)=>lr(...e),ba=e=>Ao(e),fr=es,$i=e=>ca(e),ns=BigInt(0),ma=BigInt(1),cp=e=>e?
`"${e}" `:"";function cn(e,t=""){if(typeof e!="boolean")throw new TypeError(cp(t)+"expected boolean, got type="+typeof e);return e}function ap(e){if(typeof e=="bigint"){if(!kn(e))throw new RangeError(
"positive bigint expected, got "+e)}else Ii(e);return e}function Oo(e,t=""){if(typeof e!="number"){let n=t&&`"${t}" `;throw new TypeError(n+"expected number, got type="+typeof e)}if(!Number.isSafeInteger(
e)){let n=t&&`"${t}" `;throw new RangeError(n+"expected safe integer, got "+e)}}function _a(e){if(typeof e!="string")throw new TypeError("hex string expected, got "+typeof e);return e===""?ns:BigInt("0x"+e)}function rs(e){return _a(Mo(e))}function an(e){return _a(Mo(ur(Xt(e)).reverse()))}
function Ui(e,t){if(ir(t),t===0)throw new Error("zero output length is invalid");e=ap(e);let n=t*2,o=e.toString(16);if(o.length>n)throw new RangeError("number is too large");return Ao(o.padStart(n,"0"))}
function ya(e,t){return Ui(e,t).reverse()}function ur(e){return Uint8Array.from(ft(e))}function kn(e){return typeof e=="bigint"&&ns<=e}function qi(e,t,n){return kn(e)&&kn(t)&&kn(n)&&t<=e&&e<n}function zi(e,t,n,o){if(!qi(t,n,o))throw new RangeError("expected valid "+e+": "+n+" <= n < "+o+
", got "+t)}function Vi(e){if(e<ns)throw new Error("expected non-negative bigint, got "+e);return e===ns?0:e.toString(2).length}var wa=e=>(Oo(e,"n"),(ma<<BigInt(e))-ma);function Mn(e,t={},n={},o="object"){Rn(e,o),Rn(t,"fields"),Rn(n,"optFields");function r(i,l,a){let u=o==="object"?`param "${String(i)}"`:`"${o}.${String(i)}"`,h=e[i];if(!Object.hasOwn(e,i)&&(a?h!==void 0:
l!=="function"))throw new TypeError(`${u} is invalid: expected own property`);if(a&&h===void 0)return;let p=typeof h;if(p!==l||h===null)throw new TypeError(`${u} is invalid: expected ${l}, got ${p}`)}
let s=(i,l)=>Object.entries(i).forEach(([a,u])=>r(a,u,l));s(t,!1),s(n,!0)}var Ge=BigInt(0),Be=BigInt(1),Xn=BigInt(2),Ea=BigInt(3),ji=BigInt(4),Sa=BigInt(5),fp=BigInt(7),Ta=BigInt(8),up=BigInt(9),hp=BigInt(15),Ba=BigInt(16),pp=BigInt("0x10000000000000000");function Ce(e,t){if(t<=
Ge)throw new Error("mod: expected positive modulus, got "+t);let n=e%t;return n>=Ge?n:t+n}function dp(e,t,n){if(n<=Be)throw new Error("pow: expected modulus > 1, got "+n);if(typeof t!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof t);if(t<Ge)throw new Error("invalid exponent, negatives unsupported");if(t===Ge)return Be;if(t===Be)return e;let o=e%n;if(o<Ge&&(o+=n),t<pp){let l=Be;for(;t>
Ge;)t&Be&&(l=l*o%n),o=o*o%n,t>>=Be;return l}let r=[];for(;t>Ge;)r.push(Number(t&hp)),t>>=ji;let s=new Array(16);s[0]=Be,s[1]=o;for(let l=2;l<16;l++)s[l]=s[l-1]*o%n;let i=s[r[r.length-1]];for(let l=r.length-
2;l>=0;l--){i=i*i%n,i=i*i%n,i=i*i%n,i=i*i%n;let a=r[l];a!==0&&(i=i*s[a]%n)}return i}function Nt(e,t,n){if(n<=Be)throw new Error("pow2: expected modulus > 1, got "+n);if(t<Ge)throw new Error("pow2: exp\
ected non-negative exponent, got "+t);let o=e;for(;t-- >Ge;)o*=o,o%=n;return o}function xa(e,t){if(e===Ge)throw new Error("invert: expected non-zero number");if(t<=Be)throw new Error("invert: expected\
 modulus > 1, got "+t);let n=Ce(e,t),o=t,r=Ge,s=Be;for(;n!==Ge;){let l=o/n,a=o-n*l,u=r-s*l;o=n,n=a,r=s,s=u}if(o!==Be)throw new Error("invert: does not exist");return Ce(r,t)}function Wi(e,t,n){let o=e;if(!o.eql(o.sqr(t),n))throw new Error("Cannot find square root")}function Gi(e,t){if((e&Be)===Ge)throw new Error(t+": expected odd modulus, got "+e)}function Ra(e,t){let n=e,
o=(n.ORDER+Be)/ji,r=n.pow(t,o);return Wi(n,r,t),r}function mp(e,t){let n=e,o=(n.ORDER-Sa)/Ta,r=n.mul(t,Xn),s=n.pow(r,o),i=n.mul(t,s),l=n.mul(n.mul(i,Xn),s),a=n.mul(i,n.sub(l,n.ONE));return Wi(n,a,t),a}
function gp(e){let t=ls(e),n=ka(e),o=n(t,t.neg(t.ONE)),r=n(t,o),s=n(t,t.neg(o)),i=(e+fp)/Ba;return((l,a)=>{let u=l,h=u.pow(a,i),p=u.mul(h,o),b=u.mul(h,r),_=u.mul(h,s),w=u.eql(u.sqr(p),a),E=u.eql(u.sqr(
b),a);h=u.cmov(h,p,w),p=u.cmov(_,b,E);let B=u.eql(u.sqr(p),a),A=u.cmov(h,p,B);return Wi(u,A,a),A})}function ka(e){if(e<Ea)throw new Error("sqrt is not defined for small field");Gi(e,"tonelliShanks");let t=e-
Be,n=0;for(;t%Xn===Ge;)t/=Xn,n++;let o=Xn,r=ls(e);for(;hr(r,o)===1;)if(o++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(n===1)return Ra;let s=r.pow(o,t),i=(t+Be)/Xn;return function(a,u){
let h=a;if(h.is0(u))return u;if(hr(h,u)!==1)throw new Error("Cannot find square root");let p=n,b=h.mul(h.ONE,s),_=h.pow(u,t),w=h.pow(u,i);for(;!h.eql(_,h.ONE);){if(h.is0(_))throw new Error("Cannot fin\
d square root: probably non-prime P");let E=1,B=h.sqr(_);for(;!h.eql(B,h.ONE);)if(E++,B=h.sqr(B),E===p)throw new Error("Cannot find square root");let A=Be<<BigInt(p-E-1),S=h.pow(b,A);p=E,b=h.sqr(S),_=
h.mul(_,b),w=h.mul(w,S)}return w}}function bp(e){return Gi(e,"Fp.sqrt"),e%ji===Ea?Ra:e%Ta===Sa?mp:e%Ba===up?gp(e):ka(e)}var Ma=(e,t)=>(Ce(e,t)&Be)===Be,_p=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Lo(e){if(Rn(e,"field"),typeof e.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof e.
ORDER);Oo(e.BYTES,"BYTES"),Oo(e.BITS,"BITS");for(let t of _p)Qn(e[t],"field."+t);if(e.BYTES<1||e.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(e.ORDER<=Be)throw new Error("invali\
d field: expected ORDER > 1, got "+e.ORDER);return e}function is(e,t,n=!1){Lo(e),os(t,"nums"),cn(n,"passZero");let o=e,r=new Array(t.length).fill(n?o.ZERO:void 0),s=t.reduce((l,a,u)=>o.is0(a)?l:(r[u]=l,o.mul(l,a)),o.ONE),i=o.inv(s);return t.reduceRight(
(l,a,u)=>o.is0(a)?l:(r[u]=o.mul(l,r[u]),o.mul(l,a)),i),r}function hr(e,t){Lo(e);let n=e;Gi(n.ORDER,"FpLegendre");let o=(n.ORDER-Be)/Xn,r=n.pow(t,o),s=n.eql(r,n.ONE),i=n.eql(r,n.ZERO),l=n.eql(r,n.neg(n.ONE));if(!s&&!i&&!l)throw new Error("invalid Legendre sy\
mbol result");return s?1:i?0:-1}function yp(e,t){if(t!==void 0&&Ii(t),e<=Ge)throw new Error("invalid n length: expected positive n, got "+e);if(t!==void 0&&t<1)throw new Error("invalid n length: expected positive bit length, got "+t);
let n=Vi(e);if(t!==void 0&&t<n)throw new Error(`invalid n length: expected nBitLength (${t}) >= bitLen(n) (${n})`);let o=t!==void 0?t:n,r=Math.ceil(o/8);return{nBitLength:o,nByteLength:r}}var va=new WeakMap,
ss=class{ORDER;BITS;BYTES;isLE;ZERO=Ge;ONE=Be;_lengths;_mod;constructor(t,n={}){if(t<=Be)throw new Error("invalid field: expected ORDER > 1, got "+t);let o;this.isLE=!1,n!=null&&typeof n=="object"&&(typeof n.
BITS=="number"&&(o=n.BITS),typeof n.sqrt=="function"&&Object.defineProperty(this,"sqrt",{value:n.sqrt,enumerable:!0}),typeof n.isLE=="boolean"&&(this.isLE=n.isLE),n.allowedLengths&&(this._lengths=Object.
freeze(n.allowedLengths.slice())),typeof n.modFromBytes=="boolean"&&(this._mod=n.modFromBytes));let{nBitLength:r,nByteLength:s}=yp(t,o);if(s>2048)throw new Error("invalid field: expected ORDER of <= 2\
048 bytes");this.ORDER=t,this.BITS=r,this.BYTES=s,Object.freeze(this)}create(t){return Ce(t,this.ORDER)}isValid(t){if(typeof t!="bigint")throw new TypeError("invalid field element: expected bigint, go\
t "+typeof t);return Ge<=t&&t<this.ORDER}is0(t){return t===Ge}isValidNot0(t){return!this.is0(t)&&this.isValid(t)}isOdd(t){return(t&Be)===Be}neg(t){return Ce(-t,this.ORDER)}eql(t,n){return t===n}sqr(t){
return Ce(t*t,this.ORDER)}add(t,n){return Ce(t+n,this.ORDER)}sub(t,n){return Ce(t-n,this.ORDER)}mul(t,n){return Ce(t*n,this.ORDER)}pow(t,n){return dp(t,n,this.ORDER)}div(t,n){return Ce(t*xa(n,this.ORDER),
this.ORDER)}sqrN(t){return t*t}addN(t,n){return t+n}subN(t,n){return t-n}mulN(t,n){return t*n}inv(t){return xa(t,this.ORDER)}sqrt(t){let n=va.get(this);return n||va.set(this,n=bp(this.ORDER)),n(this,t)}toBytes(t){
return this.isLE?ya(t,this.BYTES):Ui(t,this.BYTES)}fromBytes(t,n=!1){ft(t);let{_lengths:o,BYTES:r,isLE:s,ORDER:i,_mod:l}=this;if(o){if(t.length<1||!o.includes(t.length)||t.length>r)throw new Error("Fi\
eld.fromBytes: expected "+o+" bytes, got "+t.length);let u=new Uint8Array(r);u.set(t,s?0:u.length-t.length),t=u}if(t.length!==r)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+t.length);
let a=s?an(t):rs(t);if(l&&(a=Ce(a,i)),!n&&!this.isValid(a))throw new Error("invalid field element: outside of range 0..ORDER");return a}invertBatch(t){return is(this,t,!0)}cmov(t,n,o){return cn(o,"con\
dition"),o?n:t}};function ls(e,t={}){return Object.freeze(ss.prototype),new ss(e,t)}var Zi=BigInt(0),pr=BigInt(1),wp=BigInt(4),Ki=16,Aa=128,xp=5,Oa=2**31;function dr(e){let t=e;if(typeof t!="function")throw new TypeError('"Point" expected constructor, got type='+typeof e);Qn(t.fromAffine,
"Point.fromAffine"),Qn(t.fromBytes,"Point.fromBytes"),Qn(t.fromHex,"Point.fromHex"),Rn(t.BASE,"Point.BASE"),Rn(t.ZERO,"Point.ZERO"),Lo(t.Fp),Lo(t.Fn)}function Ca(e,t){dr(e),Pa(t,e);let n=is(e.Fp,t.map(
o=>o.Z));return t.map((o,r)=>e.fromAffine(o.toAffine(n[r])))}function vp(e,t,n=1){if(!Number.isSafeInteger(e)||e<n||e>t)throw new Error("invalid window size, expected ["+n+".."+t+"], got W="+e)}function Ep(e,t){
let n=e*(4*t+128);if(n>Oa)throw new Error("invalid window size: table would need ~"+Math.ceil(n/2**20)+" MiB, max "+Oa/2**20+" MiB")}function Sp(e,t){if(e!==void 0){Qn(e,"randomBytes");try{let n=e(t);
if(!fr(n)||n.length!==t)return}catch{return}return e}}function Pa(e,t){os(e,"points"),e.forEach((n,o)=>{if(!(n instanceof t))throw new Error("invalid point at index "+o)})}function Tp(e,t,n){if(!Array.
isArray(e))throw new Error("array of scalars expected");e.forEach((o,r)=>{if(!(n===void 0?t.isValid(o):kn(o)&&o<n))throw new Error("invalid scalar at index "+r)})}var Da=new WeakMap;function Yi(e){return Da.
get(e)||1}function Bp(e,t){let n=e.double(),o=[e];for(let r=1;r<t;r++)o.push(o[r-1].add(n));return o}function Rp(e,t){let n=2**t,o=n/2,r=BigInt(n-1),s=[];for(;e>Zi;){let i=0;e&pr&&(i=Number(e&r),i>=o&&
(i-=n),e-=BigInt(i)),s.push(i),e>>=pr}return s}function kp(e,t,n){let o=2**t,r=o/2,s=BigInt(o-1),i=BigInt(t),l=[];for(let a=0;a<n;a++){let u=Number(e&s);e>>=i,u>r&&(u-=o,e+=pr),l.push(u)}if(e!==Zi)throw new Error(
"invalid wnaf");return l}function Mp(e,t,n){let o=0;for(let s of n)o=Math.max(o,s.length);let r=e;for(let s=o-1;s>=0;s--){s!==o-1&&(r=r.double());for(let i=0;i<n.length;i++){let l=n[i][s];if(l){let a=t[i][Math.
abs(l)-1>>1];r=r.add(l<0?a.negate():a)}}}return r}var cs=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(t,n){dr(t),this.randomBytes=Sp(n,Ki),this.Point=
t,this.BASE=t.BASE,this.ZERO=t.ZERO,this.bits=t.Fn.BITS}buildWnafTable(t,n,o){let r=Math.ceil(o/n)+1,s=2**(n-1),i=[],l=t;for(let a=0;a<r;a++){let u=l;for(let h=0;h<s;h++)i.push(u),u=u.add(l);l=i[i.length-
1].double()}return{W:n,bits:o,windows:r,comp:i}}wnafCachedCT(t,n){let{W:o,windows:r,comp:s}=t,i=2**(o-1),l=kp(n,o,r),a=this.ZERO,u=this.BASE;for(let h=0;h<r;h++){let p=l[h],b=h*i,_=Math.abs(p)-1,w=s[b];
for(let B=1;B<i;B++)w=B===_?s[b+B]:w;let E=w.negate();p===0?u=u.add(s[b]):a=a.add(p<0?E:w)}return{p:a,f:u}}getWnafPrecomputes(t,n,o,r){let s=this.wnafPrecomputes.get(n),i=s?.find(l=>l.W===t&&l.bits===
o);return i||(i=this.buildWnafTable(n,t,o),typeof r=="function"&&(i={...i,comp:r(i.comp)}),s||(s=[],this.wnafPrecomputes.set(n,s)),s.push(i)),i}assertPoint(t){if(!(t instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof t)}validateMulInput(t,n){if(this.assertPoint(t),!qi(n,pr,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(t,n,o,r){let s=Yi(t);return s===
1?this.fixedWindowCT(t,n,o):this.wnafCachedCT(this.getWnafPrecomputes(s,t,o,r),n)}mulCT(t,n,o){return this.validateMulInput(t,n),this.runCT(t,n,this.bits,o)}mulCTBlinded(t,n,o){if(this.validateMulInput(
t,n),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let r=this.Point.Fn.BITS+Aa,s=this.randomBytes(Ki);if(!fr(s)||s.length!==Ki)throw new Error("randomBytes r\
eturned invalid byte array");s[0]=s[0]&63|128;let i=n+rs(s)*this.Point.Fn.ORDER;return this.runCT(t,i,r,o)}fixedWindowCT(t,n,o){let r=xp,s=1<<r,i=wa(r),l=new Array(s);l[0]=this.ZERO;for(let h=1;h<s;h++)
l[h]=l[h-1].add(t);let a=Math.ceil(o/r),u=this.ZERO;for(let h=a-1;h>=0;h--){if(h!==a-1)for(let _=0;_<r;_++)u=u.double();let p=Number(n>>BigInt(h*r)&i),b=l[0];for(let _=1;_<s;_++)b=_===p?l[_]:b;u=u.add(
b)}return{p:u,f:u}}shouldBlind(t,n){return this.randomBytes===void 0?!1:n===pr?!0:t!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(t,n,o,r){return this.shouldBlind(t,o)?this.mulCTBlinded(t,n,r):this.mulCT(t,n,r)}mulUnsafe(t,n,o){if(this.assertPoint(t),!kn(n))throw new Error("invalid scalar");
let r=Yi(t);if(r===1||n>=this.Point.Fn.ORDER)return Ap(this.Point,[t],[n],!0);let s=this.getWnafPrecomputes(r,t,this.bits,o);return this.wnafCachedCT(s,n).p}setWindowSize(t,n){this.assertPoint(t),vp(n,
this.bits);let o=Math.ceil((this.bits+Aa)/n)+1;Ep(o*2**(n-1),this.Point.Fp.BYTES),Da.set(t,n),this.wnafPrecomputes.delete(t)}hasWindowSize(t){return Yi(t)!==1}};function Ap(e,t,n,o=!1){if(dr(e),Pa(t,e),
cn(o,"allowOversized"),Tp(n,e.Fn,o?e.Fn.ORDER**wp:void 0),t.length!==n.length)throw new Error("arrays of points and scalars must have equal length");let r=t.map(i=>Bp(i,4)),s=n.map(i=>Rp(i,4));return Mp(
e.ZERO,r,s)}function La(e,t,n){if(t){if(t.ORDER!==e)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Lo(t),t}else return ls(e,{isLE:n})}function Ha(e,t,n={},o){if(e!=="weierstrass"&&e!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(o===void 0&&(o=e==="edwards"),!t||typeof t!="object")throw new Error(`expected valid ${e} CURVE object`);Mn(n);for(let a of[
"p","n","h"]){let u=t[a];if(!(kn(u)&&u!==Zi))throw new Error(`CURVE.${a} must be positive bigint`)}let r=La(t.p,n.Fp,o),s=La(t.n,n.Fn,o),l=["Gx","Gy","a",e==="weierstrass"?"b":"d"];for(let a of l)if(!r.
isValid(t[a]))throw new Error(`CURVE.${a} must be valid field element of CURVE.Fp`);return t=Object.freeze(Object.assign({},t)),{CURVE:t,Fp:r,Fn:s}}function Na(e,t){return function(o){let r=e(o);return{
secretKey:r,publicKey:t(r)}}}var as=BigInt(0),fs=BigInt(1),us=BigInt(2),Op=BigInt(4),Ia=BigInt(8);function Lp(e,t,n,o){let r=e.sqr(n),s=e.sqr(o),i=e.add(e.mul(t.a,r),s),l=e.add(e.ONE,e.mul(t.d,e.mul(r,s)));return e.eql(i,l)}function Fa(e,t={}){
Mn(t,{},{},"extraOpts");let n=t,o=Ha("edwards",e,n,n.FpFnLE),{Fp:r,Fn:s}=o,i=o.CURVE,{h:l}=i;if(hr(r,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
if(hr(r,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Mn(n,{},{uvRatio:"function",randomBytes:"function"});let a=n.randomBytes===void 0?$i:n.randomBytes,
u=us<<BigInt(r.BYTES*8)-fs;function h(S){if(!r.isOdd)throw new Error("Field does not have .isOdd()");return r.isOdd(S)}let p=n.uvRatio===void 0?(S,v)=>{try{return{isValid:!0,value:r.sqrt(r.div(S,v))}}catch{
return{isValid:!1,value:as}}}:n.uvRatio;if(!Lp(r,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let b=r.eql(i.a,r.neg(r.ONE))?S=>r.neg(S):r.eql(i.a,r.ONE)?S=>S:S=>r.mul(i.a,S);function _(S,v,T=!1){
let P=T?fs:as;return zi("coordinate "+S,v,P,u),v}function w(S){if(!(S instanceof E))throw new Error("EdwardsPoint expected")}class E{static BASE=new E(i.Gx,i.Gy,r.ONE,r.mul(i.Gx,i.Gy));static ZERO=new E(
r.ZERO,r.ONE,r.ONE,r.ZERO);static Fp=r;static Fn=s;X;Y;Z;T;constructor(v,T,P,C){this.X=_("x",v),this.Y=_("y",T),this.Z=_("z",P,!0),this.T=_("t",C),Object.freeze(this)}static CURVE(){return i}static fromAffine(v){
if(v instanceof E)throw new Error("extended point not allowed");let{x:T,y:P}=v||{};return _("x",T),_("y",P),new E(T,P,r.ONE,r.mul(T,P))}static fromBytes(v,T=!1){let P=r.BYTES,{a:C,d:K}=i;v=ur(ft(v,P,"\
point")),cn(T,"zip215");let I=ur(v),F=v[P-1];I[P-1]=F&-129;let U=an(I),M=T?u:r.ORDER;zi("point.y",U,as,M);let q=r.sqr(U),D=r.sub(q,r.ONE),O=r.sub(r.mulN(K,q),C),{isValid:H,value:j}=p(D,O);if(!H)throw new Error(
"bad point: invalid y coordinate");let $=h(j),ie=(F&128)!==0;if(!T&&r.is0(j)&&ie)throw new Error("bad point: x=0 and x_0=1");return ie!==$&&(j=r.neg(j)),E.fromAffine({x:j,y:U})}static fromHex(v,T=!1){
return E.fromBytes(ba(v),T)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(v=6,T=!0){return A.setWindowSize(this,v),T||this.multiply(us),this}assertValidity(){let v=this,
{a:T,d:P}=i;if(v.is0())throw new Error("bad point: ZERO");let{X:C,Y:K,Z:I,T:F}=v,U=r.sqr(C),M=r.sqr(K),q=r.sqr(I),D=r.sqr(q),O=r.mul(U,T),H=r.mul(r.add(O,M),q),j=r.add(D,r.mul(P,r.mul(U,M)));if(!r.eql(
H,j))throw new Error("bad point: equation left != right (1)");let $=r.mul(C,K),ie=r.mul(I,F);if(!r.eql($,ie))throw new Error("bad point: equation left != right (2)")}equals(v){w(v);let{X:T,Y:P,Z:C}=this,
{X:K,Y:I,Z:F}=v,U=r.mul(T,F),M=r.mul(K,C),q=r.mul(P,F),D=r.mul(I,C);return r.eql(U,M)&&r.eql(q,D)}is0(){return this.equals(E.ZERO)}negate(){return new E(r.neg(this.X),this.Y,this.Z,r.neg(this.T))}double(){
let{X:v,Y:T,Z:P}=this,C=r.sqr(v),K=r.sqr(T),I=r.mul(r.sqr(P),us),F=b(C),U=r.addN(v,T),M=r.sub(r.subN(r.sqr(U),C),K),q=r.addN(F,K),D=r.subN(q,I),O=r.subN(F,K),H=r.mul(M,D),j=r.mul(q,O),$=r.mul(M,O),ie=r.
mul(D,q);return new E(H,j,ie,$)}add(v){w(v);let{d:T}=i,{X:P,Y:C,Z:K,T:I}=this,{X:F,Y:U,Z:M,T:q}=v,D=r.mul(P,F),O=r.mul(C,U),H=r.mul(r.mulN(I,T),q),j=r.mul(K,M),$=r.sub(r.subN(r.mulN(r.addN(P,C),r.addN(
F,U)),D),O),ie=r.subN(j,H),ne=r.addN(j,H),ee=r.sub(O,b(D)),re=r.mul($,ie),X=r.mul(ne,ee),Y=r.mul($,ee),ge=r.mul(ie,ne);return new E(re,X,ge,Y)}subtract(v){return w(v),this.add(v.negate())}multiply(v){
if(!s.isValidNot0(v))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:T,f:P}=A.mulSecret(this,v,l,B);return B([T,P])[0]}multiplyUnsafe(v){if(!s.isValid(v))throw new RangeError(
"invalid scalar: expected 0 <= sc < curve.n");return v===as?E.ZERO:this.is0()||v===fs?this:A.mulUnsafe(this,v,B)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return A.mulUnsafe(this,
i.n).is0()}toAffine(v){let T=this,P=v;if(P!=null&&typeof P!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof P);let{X:C,Y:K,Z:I}=T,F=T.is0();P==null&&(P=F?r.create(Ia):r.inv(
I));let U=r.mul(C,P),M=r.mul(K,P),q=r.mul(I,P);if(F)return{x:r.ZERO,y:r.ONE};if(!r.eql(q,r.ONE))throw new Error("invZ was invalid");return{x:U,y:M}}clearCofactor(){return l===fs?this:l===us?this.double():
l===Op?this.double().double():l===Ia?this.double().double().double():this.multiplyUnsafe(l)}toBytes(){let{x:v,y:T}=this.toAffine(),P=r.toBytes(T);return P[P.length-1]|=h(v)?128:0,P}toHex(){return ga(this.
toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let B=S=>Ca(E,S),A=new cs(E,a);return A.bits>=6&&E.BASE.precompute(6),Object.freeze(E.prototype),Object.freeze(E),E}function $a(e,t,n={}){if(dr(e),typeof t!="function")throw new Error('"hash" function param is required');let o=t,r=n;Mn(r,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let{prehash:s}=r,{BASE:i,Fp:l,Fn:a}=e,u=o.outputLen,h=2*l.BYTES;if(u!==void 0&&(Oo(u,"hash.outp\
utLen"),u!==h))throw new Error(`hash.outputLen must be ${h}, got ${u}`);let p=r.randomBytes===void 0?$i:r.randomBytes,b=r.toMontgomery,_=r.toMontgomerySecret,w=r.adjustScalarBytes===void 0?O=>O:r.adjustScalarBytes,
E=r.domain===void 0?(O,H,j)=>{if(cn(j,"phflag"),H.length||j)throw new Error("Contexts/pre-hash are not supported");return O}:r.domain;function B(O){return a.create(an(O))}function A(O){let H=F.secretKey;
ft(O,F.secretKey,"secretKey");let j=ft(o(O),2*H,"hashedSecretKey"),$=w(j.slice(0,H)),ie=j.slice(H,2*H),ne=B($);return{head:$,prefix:ie,scalar:ne}}function S(O){let{head:H,prefix:j,scalar:$}=A(O),ie=i.
multiply($),ne=ie.toBytes();return{head:H,prefix:j,scalar:$,point:ie,pointBytes:ne}}function v(O){return S(O).pointBytes}function T(O=Uint8Array.of(),...H){let j=Fi(...H);return B(o(E(j,ft(O,void 0,"c\
ontext"),!!s)))}function P(O,H,j={}){Mn(j,{},{},"options"),O=ur(ft(O,void 0,"message")),s&&(O=s(O));let{prefix:$,scalar:ie,pointBytes:ne}=S(H),ee=T(j.context,$,O),re=i.multiply(ee).toBytes(),X=T(j.context,
re,ne,O),Y=a.create(ee+X*ie);if(!a.isValid(Y))throw new Error("sign failed: invalid s");let ge=Fi(re,a.toBytes(Y));return ft(ge,F.signature,"result")}let C={zip215:r.zip215};function K(O,H,j,$=C){Mn($);
let{context:ie}=$,ne=$.zip215===void 0?!!C.zip215:$.zip215,ee=F.signature;O=ft(O,ee,"signature"),H=ft(H,void 0,"message"),j=ft(j,F.publicKey,"publicKey"),ne!==void 0&&cn(ne,"zip215"),s&&(H=s(H));let re=ee/
2,X=O.subarray(0,re),Y=an(O.subarray(re,ee)),ge,Fe,be;try{ge=e.fromBytes(j,ne),Fe=e.fromBytes(X,ne),be=i.multiplyUnsafe(Y)}catch{return!1}if(!ne&&ge.isSmallOrder())return!1;let le=T(ie,X,j,H);return Fe.
add(ge.multiplyUnsafe(le)).subtract(be).clearCofactor().is0()}let I=l.BYTES,F={secretKey:I,publicKey:I,signature:2*I,seed:I};function U(O){return O=O===void 0?p(F.seed):O,ft(O,F.seed,"seed")}function M(O){
return fr(O)&&O.length===F.secretKey}function q(O,H){try{return!!e.fromBytes(O,H===void 0?C.zip215:H)}catch{return!1}}let D={getExtendedPublicKey:S,randomSecretKey:U,isValidSecretKey:M,isValidPublicKey:q,
toMontgomery(O){if(b===void 0)throw new Error("Montgomery conversion is not supported for this curve");return b(e.fromBytes(O))},toMontgomerySecret(O){if(_===void 0)throw new Error("Montgomery convers\
ion is not supported for this curve");return _(O)}};return Object.freeze(F),Object.freeze(D),Object.freeze({keygen:Na(U,v),getPublicKey:v,sign:P,verify:K,utils:D,Point:e,lengths:F})}var Qi=BigInt(1),Ua=BigInt(2);var Cp=BigInt(5),Pp=BigInt(8),Xi=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Dp={p:Xi,n:BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Pp,
a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6d\
c5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Hp(e){let t=BigInt(10),n=BigInt(20),o=BigInt(40),r=BigInt(80),s=Xi,l=e*e%
s*e%s,a=Nt(l,Ua,s)*l%s,u=Nt(a,Qi,s)*e%s,h=Nt(u,Cp,s)*u%s,p=Nt(h,t,s)*h%s,b=Nt(p,n,s)*p%s,_=Nt(b,o,s)*b%s,w=Nt(_,r,s)*_%s,E=Nt(w,r,s)*_%s,B=Nt(E,t,s)*h%s;return{pow_p_5_8:Nt(B,Ua,s)*e%s,b2:l}}function Va(e){
return e[0]&=248,e[31]&=127,e[31]|=64,e}var qa=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Np(e,t){let n=Xi,o=Ce(t*t*t,n),r=Ce(o*o*t,n),s=Hp(e*r).pow_p_5_8,
i=Ce(e*o*s,n),l=Ce(t*i*i,n),a=i,u=Ce(i*qa,n),h=l===e,p=l===Ce(-e,n),b=l===Ce(-e*qa,n);return h&&(i=a),(p||b)&&(i=u),Ma(i,n)&&(i=Ce(-i,n)),{isValid:h||p,value:i}}var Ji=Fa(Dp,{uvRatio:Np}),za=Ji.Fp;function Ip(e){
let{y:t}=e;return za.toBytes(za.div(Qi+t,Qi-t))}function Fp(e){let t=Ji.Fp.BYTES;return Xt(e,t),Va(ar(e.subarray(0,t))).subarray(0,t)}function $p(e){return $a(Ji,ar,Object.assign({adjustScalarBytes:Va,toMontgomery:Ip,toMontgomerySecret:Fp,zip215:!0},e))}var ja=$p({});var _t=class extends Error{},Co=class extends _t{constructor(t){super(`it is of a version that this release cannot read, or is damaged: ${t}`)}};function R(e,t){if(!e)throw new _t(t)}var ut=Mo,Jt=lr;function de(e,t){
return e.length===t.length&&e.every((n,o)=>n===t[o])}function hs(e){return/^[A-Za-z0-9._-]{1,249}$/.test(e)&&e!=="."&&e!==".."}var fn=e=>Uint8Array.of(e),un=e=>Uint8Array.of(e>>>8,e),en=e=>Uint8Array.
of(e>>>24,e>>>16,e>>>8,e);function mr(e){let t=la(e);return Jt(un(t.length),t)}var Up=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Ke=class e{constructor(t){this.input=t;this.view=new DataView(t.buffer,
t.byteOffset,t.length)}input;position=0;view;static whole(t,n){let o=new e(t);try{let r=n(o);return R(o.isAtEnd(),"there are bytes left over"),r}catch(r){throw r instanceof _t&&!(r instanceof Co)?new Co(
r.message):r}}isAtEnd(){return this.position===this.input.length}since(t){return this.input.subarray(t,this.position)}skip(t){return R(t<=this.input.length-this.position,"it ends too soon"),this.position+=
t,this.position-t}take(t){return this.since(this.skip(t))}u8(){return this.view.getUint8(this.skip(1))}u16(){return this.view.getUint16(this.skip(2))}u32(){let t=this.view.getUint32(this.skip(4));return R(
t<2**31,"a u32 is out of range"),t}u64(t=62n){let n=this.view.getBigUint64(this.skip(8));return R(n<1n<<t,"a u64 is out of range"),n}bool(){let t=this.u8();return R(t<=1,"a bool is neither 0 nor 1"),t===
1}hash(){return this.take(32)}key(){return this.take(32)}sig(){return this.take(64)}bytes(){return this.take(this.u32())}text(){let t=this.take(this.u16());try{return Up.decode(t)}catch{throw new _t("\
a text is not UTF-8")}}name(){let t=this.text();return R(hs(t),"a name has characters or a length that names may not have"),t}times(t,n){let o=[];for(;o.length<t;)o.push(n(this));return o}list(t,n,o){
let r=this.u32();return R(t<=r&&r<=n,`a list has ${r} items, and may have ${t} to ${n}`),this.times(r,o)}option(t){return this.bool()?t(this):void 0}};var el=ja.Point,Wa=el.Fn.ORDER,qp=256,zp=16384,Vp=16,Po=new Map;function jp(e){try{let t=el.fromBytes(e,!1);return!t.is0()&&t.isTorsionFree()?t:void 0}catch{return}}function Wp(e){let t=ut(e),n=Po.get(
t)??{point:jp(e),uses:0};return Po.delete(t),Po.set(t,n),Po.size>qp&&Po.delete(Po.keys().next().value),++n.uses===Vp&&n.point?.precompute(6),n.point}var ps=new Set;function tn(e,t,n){if(e.length!==32||
n.length!==64)return!1;let o=ar(Jt(n.subarray(0,32),e,t)),r=ut(Jt(o,n.subarray(32)));return ps.has(r)?!0:Gp(e,an(o)%Wa,n)?(ps.size===zp&&ps.clear(),ps.add(r),!0):!1}function Gp(e,t,n){let o=n.subarray(
0,32),r=an(n.subarray(32)),s=Wp(e);if(!s||r>=Wa)return!1;let i=el.BASE.multiplyUnsafe(r).subtract(s.multiplyUnsafe(t));return!i.is0()&&de(i.toBytes(),o)}function hn(e,t,...n){return Jt(mr("tallystick/\
1/ed25519/"+e),t,...n)}var ht={leaf:0,node:1,header:2,slice:3,chainStart:4,roster:5,checkpoint:8,motion:10};function pt(e,...t){let n=da.create().update(fn(e));for(let o of t)n.update(o);return n.digest()}var It=(...e)=>pt(
ht.leaf,...e);function tl(e){let t=e;for(;t.length>1;){let n=[];for(let o=0;o<t.length;o+=2){let r=t[o+1];n.push(r?pt(ht.node,t[o],r):t[o])}t=n}return t[0]}function Ga(e,t,n){R(t<n,"a path's index is \
outside its tree");let o=[];for(let r=t,s=n-1n;s>0n;r>>=1n,s>>=1n){let i=(r&1n)===1n;(i||r<s)&&o.push({sibling:e.hash(),isOnLeft:i})}return o}function An(e){let t=e.u16(),n=e.u16();return{index:t,size:n,
steps:Ga(e,BigInt(t),BigInt(n))}}function ds(e){let t=e.u64(),n=e.u64();return{index:t,size:n,steps:Ga(e,t,n)}}function Ft(e,t){return e.steps.reduce((n,{sibling:o,isOnLeft:r})=>r?pt(ht.node,o,n):pt(ht.
node,n,o),t)}var nl=1114112,Kp=4096,Yp=4096,Zp=1e3,Qp=31,Xp=4,Jp=16,ed=2097152;function Qa(e){let t=e.position,n=e.u8(),o=e.name(),r=e.key();e.key();let s=e.since(t),i=e.u64(63n),l=e.u64();R(i<1n<<62n||l>1n,"a nam\
ed ID's instance is out of range");let a=e.u32();return e.u64(),e.u64(),{member:n,app:o,signingKey:r,encodedApp:s,instance:i,expiresAtMillis:l,partition:a,firstSequence:e.u64()}}function Xa(e){let t=e.
position;return{path:An(e),signature:e.sig(),credential:e.sig(),encoded:e.since(t)}}function Ja(e){let t=e.position;return{...Qa(e),count:e.u16(),recordsRoot:e.hash(),encodedHeader:e.since(t),authorship:Xa(
e)}}function td(e){let t=e.position,n=Qa(e),o=e.since(t),r=Xa(e),s=e.bytes();R(s.length<=nl+4,"a slice is too large");let i=[],l=new Ke(s);do R(i.length<Kp,"a slice has too many records"),i.push(l.bytes());while(!l.
isAtEnd());let a=tl(i.map(h=>It(h))),u=Jt(o,un(i.length),a);return{...n,count:i.length,recordsRoot:a,encodedHeader:u,authorship:r,records:i}}function ol(e,t){return It(en(t),pt(ht.slice,e.encodedHeader,
e.authorship.encoded))}function ms(e,t){let{path:n,signature:o}=e.authorship,r=hn("request",t,un(n.size),Ft(n,It(e.encodedHeader)));return tn(e.signingKey,r,o)}var Ka=2;function nd(e){let t=e.u32(),n=t>>>
24;return R(n!==1,"level 1 must be written as 0"),R(n<=Ka,`a batch is of format level ${n}, and this release reads levels up to ${Ka}`),t&16777215}function gr(e){let t=e.position;return{group:e.u16(),
epoch:nd(e),partition:e.u32(),height:e.u64(),firstOffset:e.u64(),recordCount:e.u32(),sliceCount:e.u16(),timeMillis:e.u64(),governanceHeight:e.u64(),slicesRoot:e.hash(),parent:e.hash(),hash:pt(ht.header,
e.since(t))}}var rl=e=>e.firstOffset+BigInt(e.recordCount);function Do(e){e.slice(1).forEach((t,n)=>{let o=e[n];R(de(t.parent,o.hash)&&t.partition===o.partition&&t.height===o.height+1n&&t.firstOffset===
rl(o)&&t.timeMillis>=o.timeMillis&&t.governanceHeight>=o.governanceHeight,`the batch at height ${t.height} does not follow the one before it`)})}function gs(e){R(e.slice(1).every((t,n)=>t.epoch>=e[n].
epoch),"the epoch falls along the chain")}function Ya(e){e.u32();let t=e.u64();e.times(3,()=>e.u64()),e.hash(),e.u64();let n=e.hash();return e.u32(),e.hash(),{height:t,historyRoot:n}}function Za(e){let t=(e.
u64()+59999n)/60000n,n=Math.min(Number(t),2**31-1);e.u64();let o=e.u16(),r=e.u16();R(r<=Jp,"a checkpoint lists too many credentials");let i=e.times(r,()=>(e.u32(),o===1?e.u32():n)).every(a=>a===n);R(o===
(i?0:1),"a checkpoint's set of credentials has the wrong form");let l=e.bytes();R(l.length<=64&&l.at(-1)!==0,"a checkpoint's filter is too long, or ends in a zero")}function od(e){e.u8(),e.list(0,Xp,()=>{
e.u64(),e.hash(),Za(e)}),Za(e)}function rd(e){let t=1n<<60n,n=1n<<61n,o=(i,l,a)=>R(i<=l&&l<=a,"a checkpoint's retention is out of range"),r=e.u64(),s=e.u64();o(1000n,r,t),s<n?o(1024n,s,t):(o(1024n,s-n,
t-1n),o(1000n,e.u64(),r))}function br(e){let t=e.position,n=Ya(e);Ya(e),rd(e);let o=e.u32(),r=e.hash();R(e.u32()<=Zp,"a checkpoint's recovery is out of range"),e.u64(),e.u64();let s=e.bytes();return R(
s.length<=32768&&s.at(-1)!==0,"a checkpoint's set of rows is too long, or ends in a zero"),e.list(0,Qp,od),{...n,placements:o,placementsRoot:r,hash:pt(ht.checkpoint,e.since(t))}}function bs(e){let t=e.
position,n=gr(e);R(n.sliceCount<=Yp,"a batch has too many slices");let o=0,r=[],s=e.times(n.sliceCount,()=>{let l=td(e);return R(e.position-t<=ed,"a batch is too large"),R(l.partition===n.partition,"a\
 slice is in a batch of another partition"),r.push(ol(l,o)),o+=l.count,l}),i=s.length>0?tl(r):br(e).hash;return R(o===n.recordCount&&de(i,n.slicesRoot),`the batch at height ${n.height} does not hold w\
hat its header says`),{header:n,slices:s,length:e.position-t}}var _r=2,ef=3,sd=1024,Jn=31,yr=256;function id(e){let t=e.position;return{partition:e.u32(),view:e.u64(),height:e.u64(),batchHash:e.hash(),encoded:e.since(t)}}function ld(e){let t=e.take(e.u8());return R(
t.at(-1)!==0,"a set of leaves ends in a zero byte"),{leftOut:t,signer:e.u8(),path:An(e),signature:e.sig()}}function On(e,t){let n=e.u8();return R(n<=(t?ef:_r),"a proof is of an unknown phase"),{phase:Math.
min(n,_r),leaf:id(e),path:An(e),entries:e.list(0,Jn,ld),anchor:n===ef?cd(e):void 0}}function wr(e,t){return{headers:e.list(1,yr,gr),certificate:On(e,t)}}function cd(e){return{path:ds(e),checkpoint:br(
e),...wr(e,!1)}}function xr(e,t,n,o,r){let{index:s,size:i}=n.path;R(i<=sd,"a bundle has too many leaves"),R(((o.leftOut[s>>3]??0)>>(s&7)&1)===0,`member ${o.signer} did not vote for it`);let l=Ft(n.path,
It(un(s),n.leaf.encoded)),a=It(fn(n.phase),l,un(i),fn(o.leftOut.length),o.leftOut),u=[un(t),fn(o.signer),un(o.path.size),Ft(o.path,a)],h=r.filter(({key:p,first:b})=>tn(p,hn("envelope",e.exchange,en(b),
...u),o.signature));return R(h.length>0,`the signature of ${e.holder(o.signer).name} is wrong`),h}function tf(e,t,n){return n.entries.map(o=>{let[r]=xr(e,t,n,o,e.tenures(t,o.signer));return r.owner})}
function sl(e,t){return e.partition===t.partition&&e.height===t.height&&de(e.batchHash,t.hash)}function vr(e,t,n){R(n.phase===_r,"the votes in a certificate are not attestations"),R(sl(n.leaf,t),`the \
certificate is not for the batch at height ${t.height}`),R(e.allows(t.epoch,t.governanceHeight),"a batch is of another epoch than the roster says"),R(t.partition!==0||t.group===0,"a governance batch i\
s not of group 0");let o=new Set(n.entries.map(a=>a.signer));R(o.size===n.entries.length,"a member signs a certificate twice"),R(o.size>=e.quorum,`a certificate has ${o.size} signatures, and needs ${e.
quorum}`);let r=n.entries.filter(a=>{let u=e.tenures(t.group,a.signer).filter(h=>h.last>=t.epoch);return xr(e,t.group,n,a,u).some(h=>!h.isRetired)}),{anchor:s,leaf:i}=n,l=s!==void 0&&ad(e,t,i,s);return r.
length>e.faults||l}function Er(e,{headers:t,certificate:n}){return Do(t),gs(t),R(t.every(o=>o.group===t[0].group),"the headers are not of one group"),vr(e,t.at(-1),n)}function ad(e,t,n,o){let{checkpoint:r,
path:s}=o,i=o.headers[0];return R(i.sliceCount===0&&de(i.slicesRoot,r.hash),"an anchor is not its header's checkpoint"),R(i.partition===t.partition&&i.group===t.group,"an anchor is of another log"),R(
o.certificate.leaf.view>=n.view,"an anchor is of an earlier view than what it anchors"),R(s.index===t.height-1n&&s.size===r.height&&de(Ft(s,t.hash),r.historyRoot),"an anchor's history does not hold th\
e batch"),Er(e,o)}var nf=1e3,fd=1e3,ud=131072,hd=/^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;function of(e){let t={signing:e.key(),agreement:e.key()};return e.times(2,()=>{let n=e.position;e.text();
let o=e.position-n-2;R(1<=o&&o<=255&&e.u16()!==0,"an address is malformed")}),t}function pd(e){let t=e.position,n=e.u16();R(n!==0,"a charter is for group 0");let o=e.list(4,Jn,of);return{group:n,nodes:o,
signed:e.since(t),signatures:e.list(0,Jn,()=>e.sig())}}function il(e){return{epoch:e.u32(),batch:bs(e),certificate:On(e,!0)}}function _s(e){return{changes:e.list(0,nf,il),charter:e.option(pd)}}function dd(e){
let t=e.position;e.take(9);let n=e.u64();return R(hd.test(e.text()),"a motion's reason is too long, or has hidden characters"),R(e.u32()===1&&e.u8()===32,"a motion is not for one change of a seat"),{expiresAtMillis:n,
epoch:e.u32(),member:e.u8(),holder:{name:e.name(),authorityKey:e.key()},keepsCredentials:e.bool(),nodes:e.list(0,fd,()=>({group:e.u16(),keys:of(e)})),hash:pt(ht.motion,e.since(t))}}function md(e){R(e.
u8()===4,"an approval is not a vote");let t=e.hash(),n=e.u8();return R(e.u8()===1,"a vote does not approve"),{motion:t,member:n,signature:e.sig()}}function gd(e){return R(e.u8()===32,"the record is no\
t an enactment"),{motion:dd(e),approvals:e.list(0,Jn,md)}}function bd(e,t){let n=new Set(e.everyKey()),o=i=>{R(!n.has(ut(i)),"a change brings back a key that has been used"),n.add(ut(i))},r=e.holder(t.
member),s=t.holder.name!==r.name;if(s){let i=e.everyHolder().some(l=>l.name===t.holder.name);R(!i&&!t.keepsCredentials,"a new member takes over a name or credentials")}(s||!de(t.holder.authorityKey,r.
authorityKey))&&o(t.holder.authorityKey),t.nodes.forEach(({group:i,keys:l},a)=>{R(i>(t.nodes[a-1]?.group??-1),"a change's nodes are out of order");let u=e.keysOf(i,t.member);(!u||!de(u.signing,l.signing)||
!de(u.agreement,l.agreement))&&o(l.signing)})}function ll(e,{epoch:t,batch:n,certificate:o}){if(t<=e.epoch)return e;R(t===e.epoch+1&&t<=nf,`the change to epoch ${e.epoch+1} is missing`);let{header:r,slices:s}=n;
R(r.partition===0&&r.epoch===e.epoch,"a change is not from the present governance log"),R(r.recordCount===1,"a change is not alone in its batch");let i=s[0].records[0];R(i.length<=ud,"an enactment is \
too large");let{motion:l,approvals:a}=Ke.whole(i,gd);R(l.epoch===t,"a change is for another epoch than its proof"),R(r.timeMillis<=l.expiresAtMillis,"a change was enacted after it had expired"),bd(e,l);
let u=new Set(a.map(E=>E.member));R(u.size===a.length&&u.size>=e.quorum,"a change has no quorum of approvals");for(let{motion:E,member:B,signature:A}of a){let S=hn("vote",e.exchange,E,fn(B),fn(1)),{name:v,
authorityKey:T}=e.holder(B);R(de(E,l.hash)&&tn(T,S,A),`${v} did not approve`)}R(!o.anchor&&vr(e,r,o),"a change is not conclusively certified");let h=new Map(l.nodes.map(({group:E,keys:B})=>[E,B])),{member:p,
holder:b,keepsCredentials:_}=l,w=o.leaf.view>>40n>0n;return e.withChange({member:p,holder:b,keepsCredentials:_,nodes:h,beganAtHeight:r.height,followsARecovery:w})}function ys(e,{changes:t,charter:n},o){
let r=(t[0]?.epoch??0)-1;R(r<=e.epoch,`it takes a roster of epoch ${r} or later to check, and this one is of epoch ${e.epoch}`);let s=t.reduce(ll,e),i=o<s.foundingGroups.length;if(!n)return R(i,`group\
 ${o} is not in the roster, and has no charter`),s;R(n.group===o&&!i,"the charter is not for the file's group, or that group needs none"),R(n.nodes.length===s.seats&&n.signatures.length===s.seats,"the\
 charter does not have a node and a signature for each member");let l=hn("charter",s.exchange,n.signed);for(let a=0;a<=s.epoch;a++){let u=(h,p)=>tn(s.holder(p,a).authorityKey,l,h);if(n.signatures.every(
u))return s.withCharter(o,n.nodes,a)}R(!1,"the charter is not signed by all the members")}var rf=(e,t)=>t===0?e:rf(t,e%t);function _d(e,t,n){let o=e%n,r=Number(t%BigInt(n));if(r===0)return o;let s=n-1,i=Math.floor(e/n),l=Math.floor(i/s)%s+1;for(;rf(l,s)!==1;)l++;return(o+1+(i%s+(r-1)*l)%s)%
n}function yd(e,t,n,o){let[r,s]=[e.leaf,t.leaf],i=[e,t].filter(a=>a.phase===_r).length;R(r.partition===s.partition,"the votes are about different partitions"),R(r.view>>40n===s.view>>40n,"a recovery l\
ies between the votes");let l=n[0];return l?(R(i===2,"only attestations can be linked"),Do(n),R(sl(s,n.at(-1))&&l.height===r.height+1n,"the link does not join the two votes"),R(!de(l.parent,r.batchHash),
"the two batches are on one chain"),"fork"):(R(r.height===s.height&&!de(r.batchHash,s.batchHash),"the votes do not conflict"),i===2?"fork":(R(r.view===s.view,"the votes are of different views"),i===0?
"double-vote":(R(e.entries.length===1&&e.entries[0].signer===_d(r.partition,r.view,o),"such votes conflict only for the view's leader"),"two-proposals")))}function sf(e,t){let{setting:n,group:o,first:r,
second:s,link:i}=Ke.whole(e,p=>({setting:_s(p),group:p.u16(),first:On(p,!1),second:On(p,!1),link:p.list(0,yr,gr)})),l=r.entries.map(p=>p.signer);R(l.length>0&&l.length===s.entries.length&&l.every((p,b)=>p===
s.entries[b].signer&&p>(l[b-1]??-1)),"the two proofs do not list the same signers in order");let a=yd(r,s,i,t.seats),u=ys(t,n,o),h=l.map((p,b)=>{let _=xr(u,o,r,r.entries[b],u.tenures(o,p)),w=xr(u,o,s,
s.entries[b],_)[0];return{member:p,name:w.owner,retired:w.isRetired}});return{valid:!0,kind:"evidence",conclusive:h.every(p=>!p.retired),partitionId:r.leaf.partition,offence:a,group:o,height:String(r.
leaf.height),culprits:h}}var wd=1e4;function xd(e){let t=e.position,n=e.name(),o=e.u32(),r=e.u32(),s=e.u32();R(r!==0&&o+s<=wd,"a placement is out of range");let i=e.list(1,s,()=>e.u16());return{topic:n,firstIndex:o,firstPartition:r,
partitionCount:s,groups:i,encoded:e.since(t)}}function ws(e){return{setting:_s(e),placement:xd(e),path:ds(e),checkpoint:br(e),certified:wr(e,!0)}}function xs(e,t,n){let{setting:o,placement:r,path:s,checkpoint:i,
certified:l}=t,a=ys(e,o,n.group);R(s.size===BigInt(i.placements)&&de(Ft(s,It(r.encoded)),i.placementsRoot),"the topic is not one that the checkpoint states");let u=l.headers[0];R(u.partition===0&&u.sliceCount===
0&&de(u.slicesRoot,i.hash),"the topic's checkpoint is not one of the governance log");let h=Er(a,l),p=n.partition-r.firstPartition;R(0<=p&&p<r.partitionCount,"the partition is not in the topic"),R(r.groups[p%
r.groups.length]===n.group,"another group hosts the partition");let b={topic:r.topic,partition:r.firstIndex+p,group:n.group};return{roster:a,conclusive:h,place:b}}function vs(e,t,n){let{epoch:o}=n,{name:r}=e.
holder(t.member,o),s=hn("credential",e.exchange,t.encodedApp);return R(e.issuers(t.member,o).some(i=>tn(i,s,t.authorship.credential)),`the credential of ${t.app} is not from ${r}`),r}function lf(e){let t=0;return n=>e.subarray(t,t+=n)}var vd=16777216;function cl(e){let t=new Ke(e(4)).u32();return R(t<=33554432,"a part is too large"),new Ke(e(t)).take(t)}function cf(e){let t=e.list(1,yr,bs);return R(t.reduce((n,o)=>n+o.length,0)<=vd,
"a range is too large"),{batches:t,certificate:On(e,!0)}}function af(e,t){let n=Ke.whole(cl(e),ws),o=Ke.whole(cl(e),cf),r=o.batches[0].header,{roster:s,place:i,conclusive:l}=xs(t,n,r);if(r.height===1n){
let p=pt(ht.chainStart,s.exchange,en(r.partition));R(de(r.parent,p)&&r.firstOffset===0n,"the first batch does not follow the chain's start")}let a,u,h=0n;for(;;){let p=o.batches.map(_=>_.header);R(p.every(
_=>_.group===r.group),"the batches are not of one group"),Do(a?[a,...p]:p),gs(p),a=p.at(-1),u=vr(s,a,o.certificate);for(let{header:_,slices:w}of o.batches)for(let E of w)vs(s,E,_),ms(E,s.exchange)||(h+=
BigInt(E.count));let b=cl(e);if(b.length===0)break;o=Ke.whole(b,cf)}return R(e(1).length===0,"there are bytes left over"),{valid:!0,kind:"export",conclusive:u&&l,partitionId:r.partition,...i,firstOffset:String(
r.firstOffset),nextOffset:String(rl(a)),firstHeight:String(r.height),lastHeight:String(a.height),chainHash:ut(a.hash),unsigned:String(h)}}function ff(e,t){let n=Ke.whole(e,v=>({provenance:ws(v),record:v.bytes(),inSlice:An(v),slice:Ja(v),recordsBefore:v.u32(),inBatch:An(v),certified:wr(v,!0)})),{record:o,inSlice:r,slice:s,recordsBefore:i,
inBatch:l,certified:a}=n,u=a.headers[0],h=It(o);R(o.length<=nl,"the record is too large"),R(r.size===s.count&&de(Ft(r,h),s.recordsRoot),"the record is not the one that was published"),R(l.size===u.sliceCount&&
de(Ft(l,ol(s,i)),u.slicesRoot)&&s.partition===u.partition,"the publisher's slice is not in the batch");let{roster:p,place:b,conclusive:_}=xs(t,n.provenance,u),w=Er(p,a)&&_,E=vs(p,s,u),B={valid:!0,kind:"\
receipt",conclusive:w,partitionId:u.partition,...b,publisher:{member:E,app:s.app},offset:String(u.firstOffset+BigInt(i+r.index)),timeMillis:String(u.timeMillis),chainHash:ut(u.hash),instance:String(s.
instance),expiresAtMillis:String(s.expiresAtMillis),sequence:String(s.firstSequence+BigInt(r.index)),recordHash:ut(h)},A={record:o,signers:tf(p,u.group,a.certificate)};return ms(s,p.exchange)?{verdict:B,
contents:A}:{verdict:{...B,valid:!1,kind:"unsigned-receipt",reason:"the message is logged, but the publisher's signature is wrong"},contents:A}}var Ss=class e{constructor(t,n,o,r,s=[],i){this.name=t;this.exchange=n;this.founders=o;this.foundingGroups=r;this.changes=s;this.chartered=i}name;exchange;founders;foundingGroups;changes;chartered;get fingerprint(){
return ut(this.exchange)}get epoch(){return this.changes.length}get seats(){return this.founders.length}get faults(){return Math.floor((this.seats-1)/3)}get quorum(){return Math.floor((this.seats+this.
faults)/2)+1}withChange(t){return new e(this.name,this.exchange,this.founders,this.foundingGroups,[...this.changes,t])}withCharter(t,n,o){let r={group:t,nodes:n,signedIn:o};return new e(this.name,this.
exchange,this.founders,this.foundingGroups,this.changes,r)}holder(t,n=this.epoch){let r=this.changes.findLast((s,i)=>i<n&&s.member===t)?.holder??this.founders[t];return R(r!==void 0,`there is no membe\
r ${t}`),r}issuers(t,n){return this.changes.slice(0,n).filter(o=>o.member===t).reduce((o,r)=>[r.holder.authorityKey,...r.keepsCredentials?o:[]],[this.holder(t,0).authorityKey])}allows(t,n){let o=this.
changes.findLastIndex(r=>r.beganAtHeight<=n)+1;return t===o||t<o&&this.changes[t].followsARecovery}keysOf(t,n){return this.changes.findLast(r=>r.member===n&&r.nodes.has(t))?.nodes.get(t)??this.foundingGroups[t]?.[n]}tenures(t,n){
let r=(t===this.chartered?.group?this.chartered.nodes:this.foundingGroups[t])?.[n];R(r!==void 0,`the roster has no node of member ${n} in group ${t}`);let s=this.holder(n,t===this.chartered?.group?this.
chartered.signedIn:0).name,i=[{key:r.signing,owner:s,first:0,last:this.epoch,isRetired:!1}];return this.changes.forEach((l,a)=>{let u=l.member===n?l.nodes.get(t)?.signing:void 0;u&&!de(u,i[0].key)&&(Object.
assign(i[0],{last:a,isRetired:!0}),i.unshift({key:u,owner:l.holder.name,first:a+1,last:this.epoch,isRetired:!1}))}),i}everyHolder(){return[...this.founders,...this.changes.map(t=>t.holder)]}everyKey(){
let t=[...this.foundingGroups.flat(),...this.changes.flatMap(n=>[...n.nodes.values()])];return[...this.everyHolder().map(n=>n.authorityKey),...t.map(n=>n.signing)].map(ut)}};function eo(e,t){return R(typeof e=="object"&&e!==null,`there is no "${t}"`),e[t]}function hf(e,t){let n=eo(e,t);return R(typeof n=="string",`"${t}" is not a text`),n}function Ts(e,t){let n=eo(e,t);return R(
Array.isArray(n),`"${t}" is not a list`),n}function Sr(e,t,n){let o=eo(e,t);return R(typeof o=="string"&&/^[0-9a-f]*$/i.test(o)&&o.length%2===0,`"${t}" is not hex`),R(n===void 0||o.length===2*n,`"${t}\
" does not have ${n} bytes`),Ao(o)}function Ed(e){let t=hf(e,"name");return R(hs(t),"a member's name is not a name"),{name:t,authorityKey:Sr(e,"authorityKey",32)}}function Sd(e){return Ts(e,"nodes").map(
t=>({signing:Sr(t,"signingKey",32),agreement:Sr(t,"agreementKey",32)}))}function Td(e,t,n,o){return pt(ht.roster,mr(e),en(t.length),...t.map(r=>Jt(mr(r.name),r.authorityKey)),en(n.length),...n.map(r=>Jt(
...r.flatMap(s=>[s.signing,s.agreement]))),...o===void 0?[]:[en(o)])}function Bd(e){return e.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g,(t,n)=>n??"")}var uf=e=>new Set(e).size===e.length;function Tr(e){
let t;try{t=JSON.parse(Bd(e))}catch{throw new _t("it is not JSON")}let n=hf(t,"name");R(hs(n),"the exchange's name is not a name"),R([void 0,1].includes(eo(t,"version")),"it is of an unknown version");
let o=Ts(t,"members").map(Ed),r=Ts(t,"groups").map(Sd);R(4<=o.length&&o.length<=Jn,"it does not have 4 to 31 members"),R(uf(o.map(h=>h.name)),"two members have one name"),R(r.length>0&&r.length<=2**16,
"it has no groups, or too many"),R(r.every(h=>h.length===o.length),"a group does not have one node for each member");let s=eo(t,"diskGib");R(s===void 0||Number.isInteger(s)&&8<=s&&s<=2**24,"its disk i\
s not a size");let i=new Ss(n,Td(n,o,r,s),o,r);R(uf(i.everyKey()),"a key appears twice"),R(de(i.exchange,Sr(t,"exchange",32)),"its fingerprint is not that of its contents");let a=(eo(t,"changes")===void 0?
[]:Ts(t,"changes")).map(h=>Ke.whole(Sr(h,"proof"),il)),u=a.reduce(ll,i);return R(eo(t,"epoch")===a.length&&u.epoch===a.length,"its changes do not lead to its epoch"),u}var Rd=22;function kd(e){let t="";for(let n=0;n<Rd&&!t.endsWith(`
`);n++)t+=String.fromCharCode(...e(1));return t}function Md(e,t){let n=kd(e),o=()=>{let r=e(33554432);return R(n.length+r.length<=33554432,"it is too large"),r};switch(n){case`tallystick-receipt-1
`:return ff(o(),t);case`tallystick-export-1
`:return{verdict:af(e,t)};case`tallystick-evidence-1
`:return{verdict:sf(o(),t)};default:throw/^tallystick-(receipt|export|evidence)-[0-9]+\n?$/.test(n)?new Co(n.trim()):new _t("it is not a Tallystick receipt, export or piece of evidence")}}function Bs(e,t){
try{return Md(typeof e=="function"?e:lf(e),t)}catch(n){if(n instanceof _t)return{verdict:{valid:!1,reason:n.message}};throw n}}var Ad=5e3;async function to(e){let t=await fetch(e,{signal:AbortSignal.timeout(Ad)}).catch(()=>{throw new Error("The node does not answer.")});if(!t.ok)throw new Error(await t.text());return t}function al(e,t){
let n=!1,o=async()=>{n||(document.hidden||await t(),setTimeout(o,e))};return o(),()=>n=!0}function Ln(e,t,n){let[o,r]=Le({});return Xe(()=>{let s=!0,i=al(t,async()=>{let l=await to(e).then(async a=>({
value:await a.json()})).catch(a=>({error:a.message}));s&&r({path:e,...l})});return()=>{s=!1,i()}},[e,t,n]),o.path===e?o:{}}function fl(e,t){return e.find(n=>n.firstPartition<=t&&t<n.firstPartition+n.partitions)}
function Ho(e,t){let n=fl(e,t);return n?`${n.name} / ${t-n.firstPartition}`:t===0?"The governance log":`Partition ${t}`}var Od=new Intl.NumberFormat("en",{maximumFractionDigits:0}),Ld=new Intl.NumberFormat("en",{notation:"compact",maximumSignificantDigits:3}),Je=e=>Od.format(e),ul=e=>Ld.format(e),Mt=(e,t,n=t+"s")=>`${Je(
e)} ${e===1?t:n}`;function pf(e,t){let[n,o]=t.findLast(([,r])=>e>=r)??t[0];return`${Number((e/o).toFixed(1)).toLocaleString("en")} ${n}`}function nn(e){return pf(e,["B","KiB","MiB","GiB","TiB"].map((t,n)=>[
t,1024**n]))}function $t(e){return pf(e,Object.entries({ms:1,s:1e3,min:6e4,h:36e5,d:864e5}))}function pn(e){let t=new Date(Number(e));return isNaN(t.getTime())?`${e} ms after 1970`:t.toISOString().replace(
"T"," ").replace("Z"," UTC")}var Cd=["#4c9aff","#2fc6a4","#e9b949","#a98bfa","#f083c2","#93cf55","#f4915a"];function Cn(e){return Cd[e]??`hsl(${30+e*113%290} 55% ${e%2?45:72}%)`}var Pd=Symbol.for("pv"),Dd=0;function d(e,t,n,o,r,s){t||(t={});var i,l,a=t;if("ref"in a&&typeof e!="function")for(l in a={},t)l=="ref"?i=t[l]:a[l]=t[l];var u={type:e,props:a,key:n,ref:i,__k:null,__:null,__b:0,__e:null,__c:null,constructor:Pd,
__v:--Dd,__i:-1,__u:0};return(r||s)&&(u.__source=r,u.__self=s),pe.vnode&&pe.vnode(u),u}var Hd=4096,Nd=/[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;function Ye(e){return e.replace(Nd,t=>t===`
`?"\u27E8LF\u27E9":`\u27E8U+${Id(t)}\u27E9`)}var Id=e=>e.codePointAt(0).toString(16).toUpperCase().padStart(4,"0");function df(e,t){try{return Ye(new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(
e,{stream:t}))}catch{return"hex "+Array.from(e,n=>n.toString(16).padStart(2,"0")).join(" ")}}function Fd(e,t){let n=new DataView(e.buffer,e.byteOffset,e.length),o=0,r=a=>e.subarray(o,o+=a),s=()=>n.getUint16(
(o+=2)-2),i=()=>{let a=n.getUint8(o++);if(a>1)throw new RangeError;return a===1},l=()=>i()?r(n.getUint32((o+=4)-4)):void 0;try{if(i())return;i()&&r(8);let a=l(),u=s();for(let p=0;p<u;p++)r(s()),l();let h=l();
return o===t?{key:a,headers:u,value:h}:void 0}catch{return}}function Rs(e){let t=e.start.subarray(0,Hd),{length:n,isCommand:o}=e,r=o?void 0:[,"LZ4","zstd"][t[0]??0];if(r)return d("span",{class:"faint",
children:`${nn(n)}, compressed with ${r}`});let s=t.length<n,i=o?void 0:Fd(t,n),l=i?i.value:t;return d(We,{children:[i?.key&&d("bdi",{class:"payload key",children:df(i.key,!1)}),l?d("bdi",{class:"payl\
oad",children:df(l,s)}):d("span",{class:"faint",children:"no value"}),s&&d("span",{class:"faint",children:[" \u2026 ",nn(n)," in all"]}),!!i?.headers&&d("span",{class:"faint",children:[" and ",Mt(i.headers,
"header")]})]})}var $d=1500,Ud=3e4,qd=e=>Uint8Array.from(atob(e),t=>t.charCodeAt(0));function zd({batch:e}){return d("div",{class:"signers",children:e.members.map((t,n)=>e.signers.includes(n)?d("span",{class:"signer \
signed",style:{borderColor:Cn(n)},children:t}):d("span",{class:"signer",title:"Not in this node's certificate, which needs only a quorum",children:t}))})}function Vd({batch:e,isGovernance:t}){let n=e.
records-e.messages.length;return d("li",{children:[d("div",{class:"with-legend",children:[d("span",{children:[d("b",{children:["Height ",Je(e.height)]})," ",d("code",{title:e.hash,children:e.hash.slice(
0,12)})," ",d("span",{class:"faint",children:["after ",d("code",{title:e.parent,children:e.parent.slice(0,12)})," \xB7 ",pn(e.timeMillis)," \xB7"," ",e.records?Mt(e.records,"message"):"a checkpoint","\
, ",nn(e.bytes),e.certifiedAtHeight>e.height&&` \xB7 signed at ${Je(e.certifiedAtHeight)}`]})]}),d(zd,{batch:e})]}),e.messages.map(({offset:o,publisher:r,length:s,start:i})=>d("div",{class:"message",children:[
d("span",{class:"faint",children:[o," \xB7 ",r]}),d("span",{children:i===null?nn(s):d(Rs,{start:qd(i),length:s,isCommand:t})})]})),n>0&&d("div",{class:"message faint",children:["and ",Je(n)," more"]})]})}
function mf(e){let{live:t,topics:n,partition:o}=e,r=e.upTo&&Number(e.upTo),s=`console/chain?partition=${o}${r?`&upTo=${r}`:""}`,{value:i,error:l}=Ln(s,r?Ud:$d),a=t.members[t.leadership.leaders[t.leadership.
partitions.indexOf(o)]??-1],u=fl(n,o),h=u?.groups[(o-u.firstPartition)%u.groups.length]??t.group,p=i?.batches.at(-1)?.height??0,b=`#/partition/${o}`;return h!==t.group?d("p",{class:"notice",children:[
"Group ",h," holds this partition. Use a console of that group."]}):d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[d("span",{children:[Ho(n,o)," ",d("span",{class:"faint",children:[
"ID ",o,a&&`, led by ${a.name}`]})]}),i&&d("span",{class:"legend",children:[r?d("a",{href:b,children:"Follow the newest"}):i.height>0&&d("a",{href:`${b}/${i.height}`,children:"Pause"}),p>i.trimmedHeight+
1&&d("a",{href:`${b}/${p-1}`,children:"Older"})]})]}),l&&d("p",{class:"notice warn",children:l}),i?.height===0&&d("p",{class:"faint",children:"Nothing has been published here yet."}),d("ol",{class:"ch\
ain",children:i?.batches.map(_=>d(Vd,{batch:_,isGovernance:o===0},_.height))}),!!i?.trimmedHeight&&d("p",{class:"faint",children:["Batches up to height ",Je(i.trimmedHeight)," have expired."]}),i?.batches.
some(_=>_.messages[0]?.start===null)&&d("p",{class:"faint",children:["To see what messages contain, set ",d("code",{children:'"console": "messages"'})," in this node's configuration."]})]})}var jd={fork:"attested two batches that cannot both be in the log","double-vote":"voted for two different batches in one place","two-proposals":"as leader, backed two different batches in one place"},
gf="It rests on retired keys. Anybody who has obtained them since could have made it.";function bf({of:e}){return d("dl",{children:Object.entries(e).map(([t,n])=>d(We,{children:[d("dt",{children:t}),d(
"dd",{children:n})]}))})}function _f(e,{record:t,signers:n}){return{Message:d(Rs,{start:t,length:t.length,isCommand:!1}),Topic:e.topic,"Published by":`${e.publisher.member}/${e.publisher.app}, as its \
message ${e.sequence}`,"Logged at":`offset ${e.offset} of partition ${e.partition}, in group ${e.group}`,Time:pn(e.timeMillis),"Signed by":n.join(", "),"Chain hash":d("code",{children:e.chainHash})}}function Wd(e){
return{Topic:e.topic,Messages:`${Je(BigInt(e.nextOffset)-BigInt(e.firstOffset))}, from offset ${e.firstOffset}`,Batches:`heights ${e.firstHeight} to ${e.lastHeight} of partition ${e.partition}, in gro\
up ${e.group}`,"Chain hash":d("code",{children:e.chainHash})}}function Gd(e){return{Names:e.culprits.map(({name:t,retired:n})=>t+(n?" (by a retired key)":"")).join(", "),Offence:jd[e.offence],Where:`h\
eight ${e.height} of the partition with ID ${e.partitionId}, in group ${e.group}`}}function ks({file:e,examination:t}){let{verdict:n,contents:o}=t,r=l=>d("h3",{children:[l," ",d("bdi",{class:"faint",children:Ye(
e)})]});if(n.kind==="unsigned-receipt")return d("article",{class:"verdict warn",children:[r("Logged, but not signed"),d("p",{children:"Its sender put a wrong signature on it. That this app published i\
t is the quorum's word only."}),!n.conclusive&&d("p",{children:gf}),d(bf,{of:_f(n,o)})]});if(!n.valid)return d("article",{class:"verdict bad",children:[r("\u2717 Not valid"),d("p",{children:["It prove\
s nothing under this roster: ",n.reason,"."]})]});let s=n.kind==="receipt"?_f(n,o):n.kind==="export"?Wd(n):Gd(n),i=n.kind==="export"&&n.unsigned!=="0";return d("article",{class:`verdict ${n.conclusive&&
!i?"good":"warn"}`,children:[r(`\u2713 Valid ${n.kind}${n.conclusive?"":", but not conclusive"}`),!n.conclusive&&d("p",{children:gf}),i&&d("p",{children:[n.unsigned," of its messages are in the log wi\
thout a right signature by their app."]}),d(bf,{of:s})]})}var Kd=1e4,yf=Promise.resolve();function Yd({id:e,charge:t,roster:n}){let[o,r]=Le(),[s,i]=Le(),l=`console/evidence/${encodeURIComponent(e)}`;return Xe(()=>{yf=yf.then(()=>to(l)).then(async a=>r(Bs(new Uint8Array(
await a.arrayBuffer()),n))).catch(a=>i(a.message))},[l,n]),d("section",{class:"card",children:[d("h2",{class:"with-legend charge",children:[Ye(t),d("a",{href:l,download:e,children:"Save"})]}),o&&d(ks,
{file:"checked in this browser",examination:o}),s&&!o&&d("p",{class:"notice warn",children:["It was not checked. ",s]})]})}function wf({cases:e,roster:t}){let{value:n,error:o}=Ln("console/evidence",Kd,
e);return d("div",{class:"narrow",children:[o&&d("p",{class:"notice warn",children:o}),n?.length===0&&d("p",{class:"notice good",children:"This node holds no evidence against any member."}),d("p",{class:"\
faint",children:["A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An honest member never does. To check one offline: ",d("code",{children:"\
tally verify FILE --roster roster.json"})]}),t&&n?.map(r=>d(Yd,{...r,roster:t},r.id))]})}var Zd=400,Qd=3e5;function xf(e,t){if(!e)return{...t,changedAt:new Map};let{partitions:n,leaders:o}=e.leadership;o.forEach((s,i)=>{t.leadership.partitions[i]===n[i]&&t.leadership.leaders[i]!==s&&e.changedAt.
set(n[i],performance.now())});let r=e.seconds.filter(s=>s.atMillis>t.nowMillis-Qd);return{...t,seconds:[...r,...t.seconds],changedAt:e.changedAt}}function vf(){let[e,t]=Le({});return Xe(()=>{let n,o=async r=>(await to(
`console/overview?since=${r}`)).json();return al(Zd,async()=>{try{let r=await o(n?.seconds.at(-1)?.atMillis??0);n=n&&(n.self!==r.self||n.fingerprint!==r.fingerprint)?xf(void 0,await o(0)):xf(n,r),t({live:n})}catch(r){
t({live:n,error:r.message})}})},[]),e}function Ef(){return d("svg",{class:"logo",viewBox:"0 0 28 20","aria-hidden":"true",children:[d("path",{d:"M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z",fill:"#e9b949"}),d("path",{d:"M1 18\
h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z",fill:"#b98a22"})]})}var Xd=3e3,Jd=80,e0=49,t0="#ff4d5e",n0="#39445a";function hl({leadership:e}){let t=new Set(e.leaderless);return e.partitions.map((n,o)=>({partition:n,leader:e.leaders[o],isLeaderless:t.has(n)}))}function Sf(e){
let t=e.members.map(()=>[]);for(let n of hl(e))t[n.partition%t.length].push(n);return t}function o0(e,t,n){let o=24;for(;o>3&&Math.floor(t/o)*Math.floor(n/o)<e;)o--;let r=Math.max(1,Math.floor(t/o));return{
side:o,columns:r,rows:Math.max(1,Math.ceil(e/r))}}function r0(e,t,n,o,r){let s=performance.now(),i=o-(o>12?2:o>3?1:0),l=!1;return t.forEach(({partition:a,leader:u,isLeaderless:h},p)=>{let b=w=>{e.fillStyle=
w,e.fillRect(p%r*o,Math.floor(p/r)*o,i,i)};b(h?t0:n.members[u].isHeard?Cn(u):n0);let _=1-(s-(n.changedAt.get(a)??-1/0))/Xd;_>0&&!h&&(b(`rgb(255 255 255 / ${_})`),l=!0)}),l}function Ms(e){let{cells:t,live:n}=e,
o=Kn(null),[r,s]=Le(0),[i,l]=Le(),{side:a,columns:u,rows:h}=o0(e.most,r,e.height??e0);Xe(()=>{let w=new ResizeObserver(([E])=>s(Math.floor(E.contentRect.width)));return w.observe(o.current.parentElement),
()=>w.disconnect()},[]),Xe(()=>{if(r===0)return;let w=o.current;Object.assign(w,{width:r*devicePixelRatio,height:h*a*devicePixelRatio}),Object.assign(w.style,{width:`${r}px`,height:`${h*a}px`});let E=w.
getContext("2d");E.scale(devicePixelRatio,devicePixelRatio);let B,A=()=>{r0(E,t,n,a,u)&&(B=window.setTimeout(A,Jd))};return A(),()=>clearTimeout(B)},[n,t.length,t[0]?.partition,r]);let p=(w,E)=>w<u*a?
t[Math.floor(E/a)*u+Math.floor(w/a)]:void 0,b=i&&p(i.x,i.y),_=w=>{let E=p(w.offsetX,w.offsetY);E&&(location.hash=`#/partition/${E.partition}`)};return d("div",{class:"band",children:[d("canvas",{ref:o,
role:"img","aria-label":`The leaders of ${t.length} partitions`,onMouseMove:w=>l({x:w.offsetX,y:w.offsetY}),onMouseLeave:()=>l(void 0),onClick:_}),b&&d("div",{class:"tip",style:{left:`${Math.min(i.x,r-
240)}px`,top:`${i.y+18}px`},children:[d("b",{children:Ho(e.topics,b.partition)}),d("br",{}),b.isLeaderless?"waits for":"led by"," ",n.members[b.leader].name]})]})}var s0="uplot",i0="u-hz",l0="u-vt",c0="u-title",a0="u-wrap",f0="u-under",u0="u-over",h0="u-axis",ro="u-off",p0="u-select",d0="u-cursor-x",m0="u-cursor-y",g0="u-cursor-pt",b0="u-legend",_0="u-live",y0="\
u-inline",w0="u-series",x0="u-marker",Tf="u-label",v0="u-value",Rr="width",kr="height";var Bf="bottom",No="left",pl="right",Al="#000",Rf=Al+"0",dl="mousemove",kf="mousedown",ml="mouseup",Mf="mouseenter",Af="mouseleave",Of="dblclick",E0="resize",S0="scroll",Lf="change",Ps="dppxchange",Ol="\
--",Vo=typeof window<"u",wl=Vo?document:null,Fo=Vo?window:null,T0=Vo?navigator:null,ue,As;function xl(){let e=devicePixelRatio;ue!=e&&(ue=e,As&&El(Lf,As,xl),As=matchMedia(`(min-resolution: ${ue-.001}d\
ppx) and (max-resolution: ${ue+.001}dppx)`),so(Lf,As,xl),Fo.dispatchEvent(new CustomEvent(Ps)))}function yt(e,t){if(t!=null){let n=e.classList;!n.contains(t)&&n.add(t)}}function vl(e,t){let n=e.classList;
n.contains(t)&&n.remove(t)}function Se(e,t,n){e.style[t]=n+"px"}function Ut(e,t,n,o){let r=wl.createElement(e);return t!=null&&yt(r,t),n?.insertBefore(r,o),r}function At(e,t){return Ut("div",e,t)}var Cf=new WeakMap;
function on(e,t,n,o,r){let s="translate("+t+"px,"+n+"px)",i=Cf.get(e);s!=i&&(e.style.transform=s,Cf.set(e,s),t<0||n<0||t>o||n>r?yt(e,ro):vl(e,ro))}var Pf=new WeakMap;function Df(e,t,n){let o=t+n,r=Pf.
get(e);o!=r&&(Pf.set(e,o),e.style.background=t,e.style.borderColor=n)}var Hf=new WeakMap;function Nf(e,t,n,o){let r=t+""+n,s=Hf.get(e);r!=s&&(Hf.set(e,r),e.style.height=n+"px",e.style.width=t+"px",e.style.
marginLeft=o?-t/2+"px":0,e.style.marginTop=o?-n/2+"px":0)}var Ll={passive:!0},B0={...Ll,capture:!0};function so(e,t,n,o){t.addEventListener(e,n,o?B0:Ll)}function El(e,t,n,o){t.removeEventListener(e,n,
Ll)}Vo&&xl();function qt(e,t,n,o){let r;n=n||0,o=o||t.length-1;let s=o<=2147483647;for(;o-n>1;)r=s?n+o>>1:wt((n+o)/2),t[r]<e?n=r:o=r;return e-t[n]<=t[o]-e?n:o}function uu(e){return(n,o,r)=>{let s=-1,i=-1;
for(let l=o;l<=r;l++)if(e(n[l])){s=l;break}for(let l=r;l>=o;l--)if(e(n[l])){i=l;break}return[s,i]}}var hu=e=>e!=null,pu=e=>e!=null&&e>0,Ns=uu(hu),R0=uu(pu);function k0(e,t,n,o=0,r=!1){let s=r?R0:Ns,i=r?
pu:hu;[t,n]=s(e,t,n);let l=e[t],a=e[t];if(t>-1)if(o==1)l=e[t],a=e[n];else if(o==-1)l=e[n],a=e[t];else for(let u=t;u<=n;u++){let h=e[u];i(h)&&(h<l?l=h:h>a&&(a=h))}return[l??_e,a??-_e]}function Is(e,t,n,o){
let r=$f(e),s=$f(t);e==t&&(r==-1?(e*=n,t/=n):(e/=n,t*=n));let i=n==10?dn:du,l=r==1?wt:Ot,a=s==1?Ot:wt,u=l(i(Ie(e))),h=a(i(Ie(t))),p=$o(n,u),b=$o(n,h);return n==10&&(u<0&&(p=ye(p,-u)),h<0&&(b=ye(b,-h))),
o||n==2?(e=p*r,t=b*s):(e=_u(e,p),t=Fs(t,b)),[e,t]}function Cl(e,t,n,o){let r=Is(e,t,n,o);return e==0&&(r[0]=0),t==0&&(r[1]=0),r}var Pl=.1,If={mode:3,pad:Pl},Ar={pad:0,soft:null,mode:0},M0={min:Ar,max:Ar};
function Ds(e,t,n,o){return $s(n)?Ff(e,t,n):(Ar.pad=n,Ar.soft=o?0:null,Ar.mode=o?3:0,Ff(e,t,M0))}function ae(e,t){return e??t}function A0(e,t,n){for(t=ae(t,0),n=ae(n,e.length-1);t<=n;){if(e[t]!=null)return!0;
t++}return!1}function Ff(e,t,n){let o=n.min,r=n.max,s=ae(o.pad,0),i=ae(r.pad,0),l=ae(o.hard,-_e),a=ae(r.hard,_e),u=ae(o.soft,_e),h=ae(r.soft,-_e),p=ae(o.mode,0),b=ae(r.mode,0),_=t-e,w=dn(_),E=it(Ie(e),
Ie(t)),B=dn(E),A=Ie(B-w);(_<1e-24||A>10)&&(_=0,(e==0||t==0)&&(_=1e-24,p==2&&u!=_e&&(s=0),b==2&&h!=-_e&&(i=0)));let S=_||E||1e3,v=dn(S),T=$o(10,wt(v)),P=S*(_==0?e==0?.1:1:s),C=ye(_u(e-P,T/10),24),K=e>=
u&&(p==1||p==3&&C<=u||p==2&&C>=u)?u:_e,I=it(l,C<K&&e>=K?K:zt(K,C)),F=S*(_==0?t==0?.1:1:i),U=ye(Fs(t+F,T/10),24),M=t<=h&&(b==1||b==3&&U>=h||b==2&&U<=h)?h:-_e,q=zt(a,U>M&&t<=M?M:it(M,U));return I==q&&I==
0&&(q=100),[I,q]}var O0=new Intl.NumberFormat(Vo?T0.language:"en-US"),Dl=e=>O0.format(e),xt=Math,Cs=xt.PI,Ie=xt.abs,wt=xt.floor,Ne=xt.round,Ot=xt.ceil,zt=xt.min,it=xt.max,$o=xt.pow,$f=xt.sign,dn=xt.log10,
du=xt.log2,L0=(e,t=1)=>xt.sinh(e)*t,gl=(e,t=1)=>xt.asinh(e/t),_e=1/0;function Uf(e){return(dn((e^e>>31)-(e>>31))|0)+1}function Sl(e,t,n){return zt(it(e,t),n)}function mu(e){return typeof e=="function"}
function se(e){return mu(e)?e:()=>e}var C0=()=>{},gu=e=>e,bu=(e,t)=>t,P0=e=>null,qf=e=>!0,zf=(e,t)=>e==t,D0=/\.\d*?(?=9{6,}|0{6,})/gm,io=e=>{if(wu(e)||Dn.has(e))return e;let t=`${e}`,n=t.match(D0);if(n==
null)return e;let o=n[0].length-1;if(t.indexOf("e-")!=-1){let[r,s]=t.split("e");return+`${io(r)}e${s}`}return ye(e,o)};function no(e,t){return io(ye(io(e/t))*t)}function Fs(e,t){return io(Ot(io(e/t))*
t)}function _u(e,t){return io(wt(io(e/t))*t)}function ye(e,t=0){if(wu(e))return e;let n=10**t,o=e*n*(1+Number.EPSILON);return Ne(o)/n}var Dn=new Map;function yu(e){return((""+e).split(".")[1]||"").length}
function Lr(e,t,n,o){let r=[],s=o.map(yu);for(let i=t;i<n;i++){let l=Ie(i),a=ye($o(e,i),l);for(let u=0;u<o.length;u++){let h=e==10?+`${o[u]}e${i}`:o[u]*a,p=(i>=0?0:l)+(i>=s[u]?0:s[u]),b=e==10?h:ye(h,p);
r.push(b),Dn.set(b,p)}}return r}var Or={},Hl=[],Uo=[null,null],Pn=Array.isArray,wu=Number.isInteger,H0=e=>e===void 0;function Vf(e){return typeof e=="string"}function $s(e){let t=!1;if(e!=null){let n=e.
constructor;t=n==null||n==Object}return t}function N0(e){return e!=null&&typeof e=="object"}var I0=Object.getPrototypeOf(Uint8Array),xu="__proto__";function qo(e,t=$s){let n;if(Pn(e)){let o=e.find(r=>r!=
null);if(Pn(o)||t(o)){n=Array(e.length);for(let r=0;r<e.length;r++)n[r]=qo(e[r],t)}else n=e.slice()}else if(e instanceof I0)n=e.slice();else if(t(e)){n={};for(let o in e)o!=xu&&(n[o]=qo(e[o],t))}else n=
e;return n}function Pe(e){let t=arguments;for(let n=1;n<t.length;n++){let o=t[n];for(let r in o)r!=xu&&($s(e[r])?Pe(e[r],qo(o[r])):e[r]=qo(o[r]))}return e}var F0=0,$0=1,U0=2;function q0(e,t,n){for(let o=0,
r,s=-1;o<t.length;o++){let i=t[o];if(i>s){for(r=i-1;r>=0&&e[r]==null;)e[r--]=null;for(r=i+1;r<n&&e[r]==null;)e[s=r++]=null}}}function z0(e,t){if(W0(e)){let i=e[0].slice();for(let l=1;l<e.length;l++)i.
push(...e[l].slice(1));return G0(i[0])||(i=j0(i)),i}let n=new Set;for(let i=0;i<e.length;i++){let a=e[i][0],u=a.length;for(let h=0;h<u;h++)n.add(a[h])}let o=[Array.from(n).sort((i,l)=>i-l)],r=o[0].length,
s=new Map;for(let i=0;i<r;i++)s.set(o[0][i],i);for(let i=0;i<e.length;i++){let l=e[i],a=l[0];for(let u=1;u<l.length;u++){let h=l[u],p=Array(r).fill(void 0),b=t?t[i][u]:$0,_=[];for(let w=0;w<h.length;w++){
let E=h[w],B=s.get(a[w]);E===null?b!=F0&&(p[B]=E,b==U0&&_.push(B)):p[B]=E}q0(p,_,r),o.push(p)}}return o}var V0=typeof queueMicrotask>"u"?e=>Promise.resolve().then(e):queueMicrotask;function j0(e){let t=e[0],
n=t.length,o=Array(n);for(let s=0;s<o.length;s++)o[s]=s;o.sort((s,i)=>t[s]-t[i]);let r=[];for(let s=0;s<e.length;s++){let i=e[s],l=Array(n);for(let a=0;a<n;a++)l[a]=i[o[a]];r.push(l)}return r}function W0(e){
let t=e[0][0],n=t.length;for(let o=1;o<e.length;o++){let r=e[o][0];if(r.length!=n)return!1;if(r!=t){for(let s=0;s<n;s++)if(r[s]!=t[s])return!1}}return!0}function G0(e,t=100){let n=e.length;if(n<=1)return!0;
let o=0,r=n-1;for(;o<=r&&e[o]==null;)o++;for(;r>=o&&e[r]==null;)r--;if(r<=o)return!0;let s=it(1,wt((r-o+1)/t));for(let i=e[o],l=o+s;l<=r;l+=s){let a=e[l];if(a!=null){if(a<=i)return!1;i=a}}return!0}var vu=[
"January","February","March","April","May","June","July","August","September","October","November","December"],Eu=["Sunday","Monday","Tuesday","Wednesday","Thursday","Friday","Saturday"];function Su(e){
return e.slice(0,3)}var K0=Eu.map(Su),Y0=vu.map(Su),Z0={MMMM:vu,MMM:Y0,WWWW:Eu,WWW:K0};function Br(e){return(e<10?"0":"")+e}function Q0(e){return(e<10?"00":e<100?"0":"")+e}var X0={YYYY:e=>e.getFullYear(),
YY:e=>(e.getFullYear()+"").slice(2),MMMM:(e,t)=>t.MMMM[e.getMonth()],MMM:(e,t)=>t.MMM[e.getMonth()],MM:e=>Br(e.getMonth()+1),M:e=>e.getMonth()+1,DD:e=>Br(e.getDate()),D:e=>e.getDate(),WWWW:(e,t)=>t.WWWW[e.
getDay()],WWW:(e,t)=>t.WWW[e.getDay()],HH:e=>Br(e.getHours()),H:e=>e.getHours(),h:e=>{let t=e.getHours();return t==0?12:t>12?t-12:t},AA:e=>e.getHours()>=12?"PM":"AM",aa:e=>e.getHours()>=12?"pm":"am",a:e=>e.
getHours()>=12?"p":"a",mm:e=>Br(e.getMinutes()),m:e=>e.getMinutes(),ss:e=>Br(e.getSeconds()),s:e=>e.getSeconds(),fff:e=>Q0(e.getMilliseconds())};function Nl(e,t){t=t||Z0;let n=[],o=/\{([a-z]+)\}|[^{]+/gi,
r;for(;r=o.exec(e);)n.push(r[0][0]=="{"?X0[r[1]]:r[0]);return s=>{let i="";for(let l=0;l<n.length;l++)i+=typeof n[l]=="string"?n[l]:n[l](s,t);return i}}var J0=new Intl.DateTimeFormat().resolvedOptions().
timeZone;function em(e,t){let n;return t=="UTC"||t=="Etc/UTC"?n=new Date(+e+e.getTimezoneOffset()*6e4):t==J0?n=e:(n=new Date(e.toLocaleString("en-US",{timeZone:t})),n.setMilliseconds(e.getMilliseconds())),
n}var Tu=e=>e%1==0,Hs=[1,2,2.5,5],tm=Lr(10,-32,0,Hs),Bu=Lr(10,0,32,Hs),nm=Bu.filter(Tu),oo=tm.concat(Bu),Il=`
`,Ru="{YYYY}",jf=Il+Ru,ku="{M}/{D}",Mr=Il+ku,Os=Mr+"/{YY}",Mu="{aa}",om="{h}:{mm}",Io=om+Mu,Wf=Il+Io,Gf=":{ss}",he=null;function Au(e){let t=e*1e3,n=t*60,o=n*60,r=o*24,s=r*30,i=r*365,a=(e==1?Lr(10,0,3,
Hs).filter(Tu):Lr(10,-3,0,Hs)).concat([t,t*5,t*10,t*15,t*30,n,n*5,n*10,n*15,n*30,o,o*2,o*3,o*4,o*6,o*8,o*12,r,r*2,r*3,r*4,r*5,r*6,r*7,r*8,r*9,r*10,r*15,s,s*2,s*3,s*4,s*6,i,i*2,i*5,i*10,i*25,i*50,i*100]),
u=[[i,Ru,he,he,he,he,he,he,1],[r*28,"{MMM}",jf,he,he,he,he,he,1],[r,ku,jf,he,he,he,he,he,1],[o,"{h}"+Mu,Os,he,Mr,he,he,he,1],[n,Io,Os,he,Mr,he,he,he,1],[t,Gf,Os+" "+Io,he,Mr+" "+Io,he,Wf,he,1],[e,Gf+"\
.{fff}",Os+" "+Io,he,Mr+" "+Io,he,Wf,he,1]];function h(p){return(b,_,w,E,B,A)=>{let S=[],v=B>=i,T=B>=s&&B<i,P=p(w),C=ye(P*e,3),K=bl(P.getFullYear(),v?0:P.getMonth(),T||v?1:P.getDate()),I=ye(K*e,3);if(T||
v){let F=T?B/s:0,U=v?B/i:0,M=C==I?C:ye(bl(K.getFullYear()+U,K.getMonth()+F,1)*e,3),q=new Date(Ne(M/e)),D=q.getFullYear(),O=q.getMonth();for(let H=0;M<=E;H++){let j=bl(D+U*H,O+F*H,1),$=j-p(ye(j*e,3));M=
ye((+j+$)*e,3),M<=E&&S.push(M)}}else{let F=B>=r?r:B,U=wt(w)-wt(C),M=I+U+Fs(C-I,F);S.push(M);let q=p(M),D=q.getHours()+q.getMinutes()/n+q.getSeconds()/o,O=B/o,H=b.axes[_]._space,j=A/H;for(;M=ye(M+B,e==
1?0:3),!(M>E);)if(O>1){let $=wt(ye(D+O,6))%24,ee=p(M).getHours()-$;ee>1&&(ee=-1),M-=ee*o,D=(D+O)%24;let re=S[S.length-1];ye((M-re)/B,3)*j>=.7&&S.push(M)}else S.push(M)}return S}}return[a,u,h]}var[rm,sm,
im]=Au(1),[lm,cm,am]=Au(.001);Lr(2,-53,53,[1]);function Kf(e,t){return e.map(n=>n.map((o,r)=>r==0||r==8||o==null?o:t(r==1||n[8]==0?o:n[1]+o)))}function Yf(e,t){return(n,o,r,s,i)=>{let l=t.find(w=>i>=w[0])||
t[t.length-1],a,u,h,p,b,_;return o.map(w=>{let E=e(w),B=E.getFullYear(),A=E.getMonth(),S=E.getDate(),v=E.getHours(),T=E.getMinutes(),P=E.getSeconds(),C=B!=a&&l[2]||A!=u&&l[3]||S!=h&&l[4]||v!=p&&l[5]||
T!=b&&l[6]||P!=_&&l[7]||l[1];return a=B,u=A,h=S,p=v,b=T,_=P,C(E)})}}function fm(e,t){let n=Nl(t);return(o,r,s,i,l)=>r.map(a=>n(e(a)))}function bl(e,t,n){return new Date(e,t,n)}function Zf(e,t){return t(
e)}var um="{YYYY}-{MM}-{DD} {h}:{mm}{aa}";function Qf(e,t){return(n,o,r,s)=>s==null?Ol:t(e(o))}function hm(e,t){let n=e.series[t];return n.width?n.stroke(e,t):n.points.width?n.points.stroke(e,t):null}
function pm(e,t){return e.series[t].fill(e,t)}var dm={show:!0,live:!0,isolate:!1,mount:C0,markers:{show:!0,width:2,stroke:hm,fill:pm,dash:"solid"},idx:null,idxs:null,values:[]};function mm(e,t){let n=e.
cursor.points,o=At(),r=n.size(e,t);Se(o,Rr,r),Se(o,kr,r);let s=r/-2;Se(o,"marginLeft",s),Se(o,"marginTop",s);let i=n.width(e,t,r);return i&&Se(o,"borderWidth",i),o}function gm(e,t){let n=e.series[t].points;
return n._fill||n._stroke}function bm(e,t){let n=e.series[t].points;return n._stroke||n._fill}function _m(e,t){return e.series[t].points.size}var _l=[0,0];function ym(e,t,n){return _l[0]=t,_l[1]=n,_l}
function Ls(e,t,n,o=!0){return r=>{r.button==0&&(!o||r.target==t)&&n(r)}}function yl(e,t,n,o=!0){return r=>{(!o||r.target==t)&&n(r)}}var wm={show:!0,x:!0,y:!0,lock:!1,move:ym,points:{one:!1,show:mm,size:_m,
width:0,stroke:bm,fill:gm},bind:{mousedown:Ls,mouseup:Ls,click:Ls,dblclick:Ls,mousemove:yl,mouseleave:yl,mouseenter:yl},drag:{setScale:!0,x:!0,y:!1,dist:0,uni:null,click:(e,t)=>{t.stopPropagation(),t.
stopImmediatePropagation()},_x:!1,_y:!1},focus:{dist:(e,t,n,o,r)=>o-r,prox:-1,bias:0},hover:{skip:[void 0],prox:null,bias:0},left:-10,top:-10,idx:null,dataIdx:null,idxs:null,event:null},Ou={show:!0,stroke:"\
rgba(0,0,0,0.07)",width:2},Fl=Pe({},Ou,{filter:bu}),Lu=Pe({},Fl,{size:10}),Cu=Pe({},Ou,{show:!1}),$l='12px system-ui, -apple-system, "Segoe UI", Roboto, "Helvetica Neue", Arial, "Noto Sans", sans-seri\
f, "Apple Color Emoji", "Segoe UI Emoji", "Segoe UI Symbol", "Noto Color Emoji"',Pu="bold "+$l,Du=1.5,Xf={show:!0,scale:"x",stroke:Al,space:50,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Pu,
side:2,grid:Fl,ticks:Lu,border:Cu,font:$l,lineGap:Du,rotate:0},xm="Value",vm="Time",Jf={show:!0,scale:"x",auto:!1,sorted:1,min:_e,max:-_e,idxs:[]};function Em(e,t,n,o,r){return t.map(s=>s==null?"":Dl(
s))}function Sm(e,t,n,o,r,s,i){let l=[],a=Dn.get(r)||0;n=i?n:ye(Fs(n,r),a);for(let u=n;u<=o;u=ye(u+r,a))l.push(Object.is(u,-0)?0:u);return l}function Tl(e,t,n,o,r,s,i){let l=[],a=e.scales[e.axes[t].scale].
log,u=a==10?dn:du,h=wt(u(n));r=$o(a,h),a==10&&(r=oo[qt(r,oo)]);let p=n,b=r*a;a==10&&(b=oo[qt(b,oo)]);do l.push(p),p=p+r,a==10&&!Dn.has(p)&&(p=ye(p,Dn.get(r))),p>=b&&(r=p,b=r*a,a==10&&(b=oo[qt(b,oo)]));while(p<=
o);return l}function Tm(e,t,n,o,r,s,i){let a=e.scales[e.axes[t].scale].asinh,u=o>a?Tl(e,t,it(a,n),o,r):[a],h=o>=0&&n<=0?[0]:[];return(n<-a?Tl(e,t,it(a,-o),-n,r):[a]).reverse().map(b=>-b).concat(h,u)}var Hu=/./,
Bm=/[12357]/,Rm=/[125]/,eu=/1/,Bl=(e,t,n,o)=>e.map((r,s)=>t==4&&r==0||s%o==0&&n.test(r.toExponential()[r<0?1:0])?r:null);function km(e,t,n,o,r){let s=e.axes[n],i=s.scale,l=e.scales[i],a=e.valToPos,u=s.
_space,h=a(10,i),p=a(9,i)-h>=u?Hu:a(7,i)-h>=u?Bm:a(5,i)-h>=u?Rm:eu;if(p==eu){let b=Ie(a(1,i)-h);if(b<u)return Bl(t.slice().reverse(),l.distr,p,Ot(u/b)).reverse()}return Bl(t,l.distr,p,1)}function Mm(e,t,n,o,r){
let s=e.axes[n],i=s.scale,l=s._space,a=e.valToPos,u=Ie(a(1,i)-a(2,i));return u<l?Bl(t.slice().reverse(),3,Hu,Ot(l/u)).reverse():t}function Am(e,t,n,o){return o==null?Ol:t==null?"":Dl(t)}var tu={show:!0,
scale:"y",stroke:Al,space:30,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Pu,side:3,grid:Fl,ticks:Lu,border:Cu,font:$l,lineGap:Du,rotate:0};function Om(e,t){let n=3+(e||1)*2;return ye(n*t,
3)}function Lm(e,t){let{scale:n,idxs:o}=e.series[0],r=e._data[0],s=e.valToPos(r[o[0]],n,!0),i=e.valToPos(r[o[1]],n,!0),l=Ie(i-s),a=e.series[t],u=l/(a.points.space*ue);return o[1]-o[0]<=u}var nu={scale:null,
auto:!0,sorted:0,min:_e,max:-_e},Nu=(e,t,n,o,r)=>r,ou={show:!0,auto:!0,sorted:0,gaps:Nu,alpha:1,facets:[Pe({},nu,{scale:"x"}),Pe({},nu,{scale:"y"})]},ru={scale:"y",auto:!0,sorted:0,show:!0,spanGaps:!1,
gaps:Nu,alpha:1,points:{show:Lm,filter:null},values:null,min:_e,max:-_e,idxs:[],path:null,clip:null};function Cm(e,t,n,o,r){return n/10}var Iu={time:!0,auto:!0,distr:1,log:10,asinh:1,min:null,max:null,
dir:1,ori:0},Pm=Pe({},Iu,{time:!1,ori:1}),su={};function Fu(e,t){let n=su[e];return n||(n={key:e,plots:[],sub(o){n.plots.push(o)},unsub(o){n.plots=n.plots.filter(r=>r!=o)},pub(o,r,s,i,l,a,u){for(let h=0;h<
n.plots.length;h++)n.plots[h]!=r&&n.plots[h].pub(o,r,s,i,l,a,u)}},e!=null&&(su[e]=n)),n}var zo=1,Rl=2;function lo(e,t,n){let o=e.mode,r=e.series[t],s=o==2?e._data[t]:e._data,i=e.scales,l=e.bbox,a=s[0],
u=o==2?s[1]:s[t],h=o==2?i[r.facets[0].scale]:i[e.series[0].scale],p=o==2?i[r.facets[1].scale]:i[r.scale],b=l.left,_=l.top,w=l.width,E=l.height,B=e.valToPosH,A=e.valToPosV;return h.ori==0?n(r,a,u,h,p,B,
A,b,_,w,E,qs,jo,Vs,Uu,zu):n(r,a,u,h,p,A,B,_,b,E,w,zs,Wo,zl,qu,Vu)}function Ul(e,t){let n=0,o=0,r=ae(e.bands,Hl);for(let s=0;s<r.length;s++){let i=r[s];i.series[0]==t?n=i.dir:i.series[1]==t&&(i.dir==1?
o|=1:o|=2)}return[n,o==1?-1:o==2?1:o==3?2:0]}function Dm(e,t,n,o,r){let s=e.mode,i=e.series[t],l=s==2?i.facets[1].scale:i.scale,a=e.scales[l];return r==-1?a.min:r==1?a.max:a.distr==3?a.dir==1?a.min:a.
max:0}function mn(e,t,n,o,r,s){return lo(e,t,(i,l,a,u,h,p,b,_,w,E,B)=>{let A=i.pxRound,S=u.dir*(u.ori==0?1:-1),v=u.ori==0?jo:Wo,T,P;S==1?(T=n,P=o):(T=o,P=n);let C=A(p(l[T],u,E,_)),K=A(b(a[T],h,B,w)),I=A(
p(l[P],u,E,_)),F=A(b(s==1?h.max:h.min,h,B,w)),U=new Path2D(r);return v(U,I,F),v(U,C,F),v(U,C,K),U})}function Us(e,t,n,o,r,s){let i=null;if(e.length>0){i=new Path2D;let l=t==0?Vs:zl,a=n;for(let p=0;p<e.
length;p++){let b=e[p];if(b[1]>b[0]){let _=b[0]-a;_>0&&l(i,a,o,_,o+s),a=b[1]}}let u=n+r-a,h=10;u>0&&l(i,a,o-h/2,u,o+s+h)}return i}function Hm(e,t,n){let o=e[e.length-1];o&&o[0]==t?o[1]=n:e.push([t,n])}
function ql(e,t,n,o,r,s,i){let l=[],a=e.length;for(let u=r==1?n:o;u>=n&&u<=o;u+=r)if(t[u]===null){let p=u,b=u;if(r==1)for(;++u<=o&&t[u]===null;)b=u;else for(;--u>=n&&t[u]===null;)b=u;let _=s(e[p]),w=b==
p?_:s(e[b]),E=p-r;_=i<=0&&E>=0&&E<a?s(e[E]):_;let A=b+r;w=i>=0&&A>=0&&A<a?s(e[A]):w,w>=_&&l.push([_,w])}return l}function iu(e){return e==0?gu:e==1?Ne:t=>no(t,e)}function $u(e){let t=e==0?qs:zs,n=e==0?
(r,s,i,l,a,u)=>{r.arcTo(s,i,l,a,u)}:(r,s,i,l,a,u)=>{r.arcTo(i,s,a,l,u)},o=e==0?(r,s,i,l,a)=>{r.rect(s,i,l,a)}:(r,s,i,l,a)=>{r.rect(i,s,a,l)};return(r,s,i,l,a,u=0,h=0)=>{u==0&&h==0?o(r,s,i,l,a):(u=zt(u,
l/2,a/2),h=zt(h,l/2,a/2),t(r,s+u,i),n(r,s+l,i,s+l,i+a,u),n(r,s+l,i+a,s,i+a,h),n(r,s,i+a,s,i,h),n(r,s,i,s+l,i,u),r.closePath())}}var qs=(e,t,n)=>{e.moveTo(t,n)},zs=(e,t,n)=>{e.moveTo(n,t)},jo=(e,t,n)=>{
e.lineTo(t,n)},Wo=(e,t,n)=>{e.lineTo(n,t)},Vs=$u(0),zl=$u(1),Uu=(e,t,n,o,r,s)=>{e.arc(t,n,o,r,s)},qu=(e,t,n,o,r,s)=>{e.arc(n,t,o,r,s)},zu=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(t,n,o,r,s,i)},Vu=(e,t,n,o,r,s,i)=>{
e.bezierCurveTo(n,t,r,o,i,s)};function ju(e){return(t,n,o,r,s)=>lo(t,n,(i,l,a,u,h,p,b,_,w,E,B)=>{let{pxRound:A,points:S}=i,v,T;u.ori==0?(v=qs,T=Uu):(v=zs,T=qu);let P=ye(S.width*ue,3),C=(S.size-S.width)/
2*ue,K=ye(C*2,3),I=new Path2D,F=new Path2D,{left:U,top:M,width:q,height:D}=t.bbox;Vs(F,U-K,M-K,q+K*2,D+K*2);let O=H=>{if(a[H]!=null){let j=A(p(l[H],u,E,_)),$=A(b(a[H],h,B,w));v(I,j+C,$),T(I,j,$,C,0,Cs*
2)}};if(s)s.forEach(O);else for(let H=o;H<=r;H++)O(H);return{stroke:P>0?I:null,fill:I,clip:F,flags:zo|Rl}})}function Wu(e){return(t,n,o,r,s,i)=>{o!=r&&(s!=o&&i!=o&&e(t,n,o),s!=r&&i!=r&&e(t,n,r),e(t,n,
i))}}var Nm=Wu(jo),Im=Wu(Wo);function Gu(e){let t=ae(e?.alignGaps,0);return(n,o,r,s)=>lo(n,o,(i,l,a,u,h,p,b,_,w,E,B)=>{[r,s]=Ns(a,r,s);let A=i.pxRound,S=D=>A(p(D,u,E,_)),v=D=>A(b(D,h,B,w)),T,P;u.ori==
0?(T=jo,P=Nm):(T=Wo,P=Im);let C=u.dir*(u.ori==0?1:-1),K={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:zo},I=K.stroke,F=!1;if(s-r>=E*4){let D=Y=>n.posToVal(Y,u.key,!0),O=null,H=null,
j,$,ie,ne=S(l[C==1?r:s]),ee=S(l[r]),re=S(l[s]),X=D(C==1?ee+1:re-1);for(let Y=C==1?r:s;Y>=r&&Y<=s;Y+=C){let ge=l[Y],be=(C==1?ge<X:ge>X)?ne:S(ge),le=a[Y];be==ne?le!=null?($=le,O==null?(T(I,be,v($)),j=O=
H=$):$<O?O=$:$>H&&(H=$)):le===null&&(F=!0):(O!=null&&P(I,ne,v(O),v(H),v(j),v($)),le!=null?($=le,T(I,be,v($)),O=H=j=$):(O=H=null,le===null&&(F=!0)),ne=be,X=D(ne+C))}O!=null&&O!=H&&ie!=ne&&P(I,ne,v(O),v(
H),v(j),v($))}else for(let D=C==1?r:s;D>=r&&D<=s;D+=C){let O=a[D];O===null?F=!0:O!=null&&T(I,S(l[D]),v(O))}let[M,q]=Ul(n,o);if(i.fill!=null||M!=0){let D=K.fill=new Path2D(I),O=i.fillTo(n,o,i.min,i.max,
M),H=v(O),j=S(l[r]),$=S(l[s]);C==-1&&([$,j]=[j,$]),T(D,$,H),T(D,j,H)}if(!i.spanGaps){let D=[];F&&D.push(...ql(l,a,r,s,C,S,t)),K.gaps=D=i.gaps(n,o,r,s,D),K.clip=Us(D,u.ori,_,w,E,B)}return q!=0&&(K.band=
q==2?[mn(n,o,r,s,I,-1),mn(n,o,r,s,I,1)]:mn(n,o,r,s,I,q)),K})}function Fm(e){let t=ae(e.align,1),n=ae(e.ascDesc,!1),o=ae(e.alignGaps,0),r=ae(e.extend,!1);return(s,i,l,a)=>lo(s,i,(u,h,p,b,_,w,E,B,A,S,v)=>{
[l,a]=Ns(p,l,a);let T=u.pxRound,{left:P,width:C}=s.bbox,K=ee=>T(w(ee,b,S,B)),I=ee=>T(E(ee,_,v,A)),F=b.ori==0?jo:Wo,U={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:zo},M=U.stroke,q=b.
dir*(b.ori==0?1:-1),D=I(p[q==1?l:a]),O=K(h[q==1?l:a]),H=O,j=O;r&&t==-1&&(j=P,F(M,j,D)),F(M,O,D);for(let ee=q==1?l:a;ee>=l&&ee<=a;ee+=q){let re=p[ee];if(re==null)continue;let X=K(h[ee]),Y=I(re);t==1?F(
M,X,D):F(M,H,Y),F(M,X,Y),D=Y,H=X}let $=H;r&&t==1&&($=P+C,F(M,$,D));let[ie,ne]=Ul(s,i);if(u.fill!=null||ie!=0){let ee=U.fill=new Path2D(M),re=u.fillTo(s,i,u.min,u.max,ie),X=I(re);F(ee,$,X),F(ee,j,X)}if(!u.
spanGaps){let ee=[];ee.push(...ql(h,p,l,a,q,K,o));let re=u.width*ue/2,X=n||t==1?re:-re,Y=n||t==-1?-re:re;ee.forEach(ge=>{ge[0]+=X,ge[1]+=Y}),U.gaps=ee=u.gaps(s,i,l,a,ee),U.clip=Us(ee,b.ori,B,A,S,v)}return ne!=
0&&(U.band=ne==2?[mn(s,i,l,a,M,-1),mn(s,i,l,a,M,1)]:mn(s,i,l,a,M,ne)),U})}function lu(e,t,n,o,r,s,i=_e){if(e.length>1){let l=null;for(let a=0,u=1/0;a<e.length;a++)if(t[a]!==void 0){if(l!=null){let h=Ie(
e[a]-e[l]);h<u&&(u=h,i=Ie(n(e[a],o,r,s)-n(e[l],o,r,s)))}l=a}}return i}function $m(e){e=e||Or;let t=ae(e.size,[.6,_e,1]),n=e.align||0,o=e.gap||0,r=e.radius;r=r==null?[0,0]:typeof r=="number"?[r,0]:r;let s=se(
r),i=1-t[0],l=ae(t[1],_e),a=ae(t[2],1),u=ae(e.disp,Or),h=ae(e.each,_=>{}),{fill:p,stroke:b}=u;return(_,w,E,B)=>lo(_,w,(A,S,v,T,P,C,K,I,F,U,M)=>{let q=A.pxRound,D=n,O=o*ue,H=l*ue,j=a*ue,$,ie;T.ori==0?[
$,ie]=s(_,w):[ie,$]=s(_,w);let ne=T.dir*(T.ori==0?1:-1),ee=T.ori==0?Vs:zl,re=T.ori==0?h:(W,we,De,uo,In,jt,Fn)=>{h(W,we,De,In,uo,Fn,jt)},X=ae(_.bands,Hl).find(W=>W.series[0]==w),Y=X!=null?X.dir:0,ge=A.
fillTo(_,w,A.min,A.max,Y),Fe=q(K(ge,P,M,F)),be,le,vt,lt=U,Re=q(A.width*ue),Vt=!1,rn=null,Et=null,gn=null,co=null;p!=null&&(Re==0||b!=null)&&(Vt=!0,rn=p.values(_,w,E,B),Et=new Map,new Set(rn).forEach(W=>{
W!=null&&Et.set(W,new Path2D)}),Re>0&&(gn=b.values(_,w,E,B),co=new Map,new Set(gn).forEach(W=>{W!=null&&co.set(W,new Path2D)})));let{x0:ao,size:Go}=u;if(ao!=null&&Go!=null){D=1,S=ao.values(_,w,E,B),ao.
unit==2&&(S=S.map(De=>_.posToVal(I+De*U,T.key,!0)));let W=Go.values(_,w,E,B);Go.unit==2?le=W[0]*U:le=C(W[0],T,U,I)-C(0,T,U,I),lt=lu(S,v,C,T,U,I,lt),vt=lt-le+O}else lt=lu(S,v,C,T,U,I,lt),vt=lt*i+O,le=lt-
vt;vt<1&&(vt=0),Re>=le/2&&(Re=0),vt<5&&(q=gu);let Pr=vt>0,Hn=lt-vt-(Pr?Re:0);le=q(Sl(Hn,j,H)),be=(D==0?le/2:D==ne?0:le)-D*ne*((D==0?O/2:0)+(Pr?Re/2:0));let nt={stroke:null,fill:null,clip:null,band:null,
gaps:null,flags:0},fo=Vt?null:new Path2D,sn=null;if(X!=null)sn=_.data[X.series[1]];else{let{y0:W,y1:we}=u;W!=null&&we!=null&&(v=we.values(_,w,E,B),sn=W.values(_,w,E,B))}let Nn=$*le,te=ie*le;for(let W=ne==
1?E:B;W>=E&&W<=B;W+=ne){let we=v[W];if(we==null)continue;if(sn!=null){let ct=sn[W]??0;if(we-ct==0)continue;Fe=K(ct,P,M,F)}let De=T.distr!=2||u!=null?S[W]:W,uo=C(De,T,U,I),In=K(ae(we,ge),P,M,F),jt=q(uo-
be),Fn=q(it(In,Fe)),dt=q(zt(In,Fe)),St=Fn-dt;if(we!=null){let ct=we<0?te:Nn,Lt=we<0?Nn:te;Vt?(Re>0&&gn[W]!=null&&ee(co.get(gn[W]),jt,dt+wt(Re/2),le,it(0,St-Re),ct,Lt),rn[W]!=null&&ee(Et.get(rn[W]),jt,
dt+wt(Re/2),le,it(0,St-Re),ct,Lt)):ee(fo,jt,dt+wt(Re/2),le,it(0,St-Re),ct,Lt),re(_,w,W,jt-Re/2,dt,le+Re,St)}}return Re>0?nt.stroke=Vt?co:fo:Vt||(nt._fill=A.width==0?A._fill:A._stroke??A._fill,nt.width=
0),nt.fill=Vt?Et:fo,nt})}function Um(e,t){let n=ae(t?.alignGaps,0);return(o,r,s,i)=>lo(o,r,(l,a,u,h,p,b,_,w,E,B,A)=>{[s,i]=Ns(u,s,i);let S=l.pxRound,v=$=>S(b($,h,B,w)),T=$=>S(_($,p,A,E)),P,C,K;h.ori==
0?(P=qs,K=jo,C=zu):(P=zs,K=Wo,C=Vu);let I=h.dir*(h.ori==0?1:-1),F=v(a[I==1?s:i]),U=F,M=[],q=[];for(let $=I==1?s:i;$>=s&&$<=i;$+=I)if(u[$]!=null){let ne=a[$],ee=v(ne);M.push(U=ee),q.push(T(u[$]))}let D={
stroke:e(M,q,P,K,C,S),fill:null,clip:null,band:null,gaps:null,flags:zo},O=D.stroke,[H,j]=Ul(o,r);if(l.fill!=null||H!=0){let $=D.fill=new Path2D(O),ie=l.fillTo(o,r,l.min,l.max,H),ne=T(ie);K($,U,ne),K($,
F,ne)}if(!l.spanGaps){let $=[];$.push(...ql(a,u,s,i,I,v,n)),D.gaps=$=l.gaps(o,r,s,i,$),D.clip=Us($,h.ori,w,E,B,A)}return j!=0&&(D.band=j==2?[mn(o,r,s,i,O,-1),mn(o,r,s,i,O,1)]:mn(o,r,s,i,O,j)),D})}function qm(e){
return Um(zm,e)}function zm(e,t,n,o,r,s){let i=e.length;if(i<2)return null;let l=new Path2D;if(n(l,e[0],t[0]),i==2)o(l,e[1],t[1]);else{let a=Array(i),u=Array(i-1),h=Array(i-1),p=Array(i-1);for(let b=0;b<
i-1;b++)h[b]=t[b+1]-t[b],p[b]=e[b+1]-e[b],u[b]=h[b]/p[b];a[0]=u[0];for(let b=1;b<i-1;b++)u[b]===0||u[b-1]===0||u[b-1]>0!=u[b]>0?a[b]=0:(a[b]=3*(p[b-1]+p[b])/((2*p[b]+p[b-1])/u[b-1]+(p[b]+2*p[b-1])/u[b]),
isFinite(a[b])||(a[b]=0));a[i-1]=u[i-2];for(let b=0;b<i-1;b++)r(l,e[b]+p[b]/3,t[b]+a[b]*p[b]/3,e[b+1]-p[b]/3,t[b+1]-a[b+1]*p[b]/3,e[b+1],t[b+1])}return l}var kl=new Set;function cu(){for(let e of kl)e.
syncRect(!0)}Vo&&(so(E0,Fo,cu),so(S0,Fo,cu,!0),so(Ps,Fo,()=>{et.pxRatio=ue}));var Vm=Gu(),jm=ju();function au(e,t,n,o){return(o?[e[0],e[1]].concat(e.slice(2)):[e[0]].concat(e.slice(1))).map((s,i)=>Ml(
s,i,t,n))}function Wm(e,t){return e.map((n,o)=>o==0?{}:Pe({},t,n))}function Ml(e,t,n,o){return Pe({},t==0?n:o,e)}function Ku(e,t,n){return t==null?Uo:[t,n]}var Gm=Ku;function Km(e,t,n){return t==null?
Uo:Ds(t,n,Pl,!0)}function Yu(e,t,n,o){return t==null?Uo:Is(t,n,e.scales[o].log,!1)}var Ym=Yu;function Zu(e,t,n,o){return t==null?Uo:Cl(t,n,e.scales[o].log,!1)}var Zm=Zu;function Qm(e,t,n,o,r){let s=it(
Uf(e),Uf(t)),i=t-e,l=qt(r/o*i,n);do{let a=n[l],u=o*a/i;if(u>=r&&s+(a<5?Dn.get(a):0)<=17)return[a,u]}while(++l<n.length);return[0,0]}function fu(e){let t,n;return e=e.replace(/(\d+)px/,(o,r)=>(t=Ne((n=
+r)*ue))+"px"),[e,t,n]}function Xm(e){e.show&&[e.font,e.labelFont].forEach(t=>{let n=ye(t[2]*ue,1);t[0]=t[0].replace(/[0-9.]+px/,n+"px"),t[1]=n})}function et(e,t,n){let o={mode:ae(e.mode,1)},r=o.mode;
function s(c,f,m,g){let y=f.valToPct(c);return g+m*(f.dir==-1?1-y:y)}function i(c,f,m,g){let y=f.valToPct(c);return g+m*(f.dir==-1?y:1-y)}function l(c,f,m,g){return f.ori==0?s(c,f,m,g):i(c,f,m,g)}o.valToPosH=
s,o.valToPosV=i;let a=!1;o.status=0;let u=o.root=At(s0);if(e.id!=null&&(u.id=e.id),yt(u,e.class),e.title){let c=At(c0,u);c.textContent=e.title}let h=Ut("canvas"),p=o.ctx=h.getContext("2d"),b=At(a0,u);
so("click",b,c=>{c.target===w&&(xe!=Eo||Te!=So)&&Qe.click(o,c)},!0);let _=o.under=At(f0,b);b.appendChild(h);let w=o.over=At(u0,b);e=qo(e);let E=+ae(e.pxAlign,1),B=iu(E);(e.plugins||[]).forEach(c=>{c.opts&&
(e=c.opts(o,e)||e)});let A=e.ms||.001,S=o.series=r==1?au(e.series||[],Jf,ru,!1):Wm(e.series||[null],ou),v=o.axes=au(e.axes||[],Xf,tu,!0),T=o.scales={},P=o.bands=e.bands||[];P.forEach(c=>{c.fill=se(c.fill||
null),c.dir=ae(c.dir,-1)});let C=r==2?S[1].facets[0].scale:S[0].scale,K={axes:Th,series:wh},I=(e.drawOrder||["axes","series"]).map(c=>K[c]);function F(c){let f=c.distr==3?m=>dn(m>0?m:c.clamp(o,m,c.min,
c.max,c.key)):c.distr==4?m=>gl(m,c.asinh):c.distr==100?m=>c.fwd(m):m=>m;return m=>{let g=f(m),{_min:y,_max:x}=c,k=x-y;return(g-y)/k}}function U(c){let f=T[c];if(f==null){let m=(e.scales||Or)[c]||Or;if(m.
from!=null){U(m.from);let g=Pe({},T[m.from],m,{key:c});g.valToPct=F(g),T[c]=g}else{f=T[c]=Pe({},c==C?Iu:Pm,m),f.key=c;let g=f.time,y=f.range,x=Pn(y);if((c!=C||r==2&&!g)&&(x&&(y[0]==null||y[1]==null)&&
(y={min:y[0]==null?If:{mode:1,hard:y[0],soft:y[0]},max:y[1]==null?If:{mode:1,hard:y[1],soft:y[1]}},x=!1),!x&&$s(y))){let k=y;y=(L,N,z)=>N==null?Uo:Ds(N,z,k)}f.range=se(y||(g?Gm:c==C?f.distr==3?Ym:f.distr==
4?Zm:Ku:f.distr==3?Yu:f.distr==4?Zu:Km)),f.auto=se(x?!1:f.auto),f.clamp=se(f.clamp||Cm),f._min=f._max=null,f.valToPct=F(f)}}}U("x"),U("y"),r==1&&S.forEach(c=>{U(c.scale)}),v.forEach(c=>{U(c.scale)});for(let c in e.
scales)U(c);let M=T[C],q=M.distr,D,O;M.ori==0?(yt(u,i0),D=s,O=i):(yt(u,l0),D=i,O=s);let H={};for(let c in T){let f=T[c];(f.min!=null||f.max!=null)&&(H[c]={min:f.min,max:f.max},f.min=f.max=null)}let j=e.
tzDate||(c=>new Date(Ne(c/A))),$=e.fmtDate||Nl,ie=A==1?im(j):am(j),ne=Yf(j,Kf(A==1?sm:cm,$)),ee=Qf(j,Zf(um,$)),re=[],X=o.legend=Pe({},dm,e.legend),Y=o.cursor=Pe({},wm,{drag:{y:r==2}},e.cursor),ge=X.show,
Fe=Y.show,be=X.markers;X.idxs=re,be.width=se(be.width),be.dash=se(be.dash),be.stroke=se(be.stroke),be.fill=se(be.fill);let le,vt,lt,Re=[],Vt=[],rn,Et=!1,gn={};if(X.live){let c=S[1]?S[1].values:null;Et=
c!=null,rn=Et?c(o,1,0):{_:0};for(let f in rn)gn[f]=Ol}if(ge)if(le=Ut("table",b0,u),lt=Ut("tbody",null,le),X.mount(o,le),Et){vt=Ut("thead",null,le,lt);let c=Ut("tr",null,vt);Ut("th",null,c);for(var co in rn)
Ut("th",Tf,c).textContent=co}else yt(le,y0),X.live&&yt(le,_0);let ao={show:!0},Go={show:!1};function Pr(c,f){if(f==0&&(Et||!X.live||r==2))return Uo;let m=[],g=Ut("tr",w0,lt,lt.childNodes[f]);yt(g,c.class),
c.show||yt(g,ro);let y=Ut("th",null,g);if(be.show){let L=At(x0,y);if(f>0){let N=be.width(o,f);N&&(L.style.border=N+"px "+be.dash(o,f)+" "+be.stroke(o,f)),L.style.background=be.fill(o,f)}}let x=At(Tf,y);
c.label instanceof HTMLElement?x.appendChild(c.label):x.textContent=c.label,f>0&&(be.show||(x.style.color=c.width>0?be.stroke(o,f):be.fill(o,f)),nt("click",y,L=>{if(Y._lock)return;Un(L);let N=S.indexOf(
c);if((L.ctrlKey||L.metaKey)!=X.isolate){let z=S.some((V,G)=>G>0&&G!=N&&V.show);S.forEach((V,G)=>{G>0&&Gt(G,z?G==N?ao:Go:ao,!0,Ae.setSeries)})}else Gt(N,{show:!c.show},!0,Ae.setSeries)},!1),po&&nt(Mf,
y,L=>{Y._lock||(Un(L),Gt(S.indexOf(c),Bo,!0,Ae.setSeries))},!1));for(var k in rn){let L=Ut("td",v0,g);L.textContent="--",m.push(L)}return[g,m]}let Hn=new Map;function nt(c,f,m,g=!0){let y=Hn.get(f)||{},
x=Y.bind[c](o,f,m,g);x&&(so(c,f,y[c]=x),Hn.set(f,y))}function fo(c,f,m){let g=Hn.get(f)||{};for(let y in g)(c==null||y==c)&&(El(y,f,g[y]),delete g[y]);c==null&&Hn.delete(f)}let sn=0,Nn=0,te=0,W=0,we=0,
De=0,uo=we,In=De,jt=te,Fn=W,dt=0,St=0,ct=0,Lt=0;o.bbox={};let Ws=!1,Dr=!1,ho=!1,$n=!1,Hr=!1,Tt=!1;function Gs(c,f,m){(m||c!=o.width||f!=o.height)&&Gl(c,f),yo(!1),ho=!0,Dr=!0,wo()}function Gl(c,f){o.width=
sn=te=c,o.height=Nn=W=f,we=De=0,ph(),dh();let m=o.bbox;dt=m.left=no(we*ue,.5),St=m.top=no(De*ue,.5),ct=m.width=no(te*ue,.5),Lt=m.height=no(W*ue,.5)}let fh=3;function uh(){let c=!1,f=0;for(;!c;){f++;let m=Eh(
f),g=Sh(f);c=f==fh||m&&g,c||(Gl(o.width,o.height),Dr=!0)}}function hh({width:c,height:f}){Gs(c,f)}o.setSize=hh;function ph(){let c=!1,f=!1,m=!1,g=!1;v.forEach((y,x)=>{if(y.show&&y._show){let{side:k,_size:L}=y,
N=k%2,z=y.label!=null?y.labelSize:0,V=L+z;V>0&&(N?(te-=V,k==3?(we+=V,g=!0):m=!0):(W-=V,k==0?(De+=V,c=!0):f=!0))}}),qn[0]=c,qn[1]=m,qn[2]=f,qn[3]=g,te-=bn[1]+bn[3],we+=bn[3],W-=bn[2]+bn[0],De+=bn[0]}function dh(){
let c=we+te,f=De+W,m=we,g=De;function y(x,k){switch(x){case 1:return c+=k,c-k;case 2:return f+=k,f-k;case 3:return m-=k,m+k;case 0:return g-=k,g+k}}v.forEach((x,k)=>{if(x.show&&x._show){let L=x.side;x.
_pos=y(L,x._size),x.label!=null&&(x._lpos=y(L,x.labelSize))}})}if(Y.dataIdx==null){let c=Y.hover,f=c.skip=new Set(c.skip??[]);f.add(void 0);let m=c.prox=se(c.prox),g=c.bias??=0;Y.dataIdx=(y,x,k,L)=>{if(x==
0)return k;let N=k,z=m(y,x,k,L)??_e,V=z>=0&&z<_e,G=M.ori==0?te:W,J=Y.left,fe=t[0],ce=t[x];if(f.has(ce[k])){N=null;let oe=null,Q=null,Z;if(g==0||g==-1)for(Z=k;oe==null&&Z-- >0;)f.has(ce[Z])||(oe=Z);if(g==
0||g==1)for(Z=k;Q==null&&Z++<ce.length;)f.has(ce[Z])||(Q=Z);if(oe!=null||Q!=null)if(V){let Ee=oe==null?-1/0:D(fe[oe],M,G,0),ke=Q==null?1/0:D(fe[Q],M,G,0),je=J-Ee,me=ke-J;je<=me?je<=z&&(N=oe):me<=z&&(N=
Q)}else N=Q==null?oe:oe==null?Q:k-oe<=Q-k?oe:Q}else V&&Ie(J-D(fe[k],M,G,0))>z&&(N=null);return N}}let Un=c=>{Y.event=c};Y.idxs=re,Y._lock=!1;let tt=Y.points;tt.show=se(tt.show),tt.size=se(tt.size),tt.
stroke=se(tt.stroke),tt.width=se(tt.width),tt.fill=se(tt.fill);let Wt=o.focus=Pe({},e.focus||{alpha:.3},Y.focus),po=Wt.prox>=0,mo=po&&tt.one,Bt=[],go=[],bo=[];function Kl(c,f){let m=tt.show(o,f);if(m instanceof
HTMLElement)return yt(m,g0),yt(m,c.class),on(m,-10,-10,te,W),w.insertBefore(m,Bt[f]),m}function Yl(c,f){if(r==1||f>0){let m=r==1&&T[c.scale].time,g=c.value;c.value=m?Vf(g)?Qf(j,Zf(g,$)):g||ee:g||Am,c.
label=c.label||(m?vm:xm)}if(mo||f>0){c.width=c.width==null?1:c.width,c.paths=c.paths||Vm||P0,c.fillTo=se(c.fillTo||Dm),c.pxAlign=+ae(c.pxAlign,E),c.pxRound=iu(c.pxAlign),c.stroke=se(c.stroke||null),c.
fill=se(c.fill||null),c._stroke=c._fill=c._paths=c._focus=null;let m=Om(it(1,c.width),1),g=c.points=Pe({},{size:m,width:it(1,m*.2),stroke:c.stroke,space:m*2,paths:jm,_stroke:null,_fill:null},c.points);
g.show=se(g.show),g.filter=se(g.filter),g.fill=se(g.fill),g.stroke=se(g.stroke),g.paths=se(g.paths),g.pxAlign=c.pxAlign}if(ge){let m=Pr(c,f);Re.splice(f,0,m[0]),Vt.splice(f,0,m[1]),X.values.push(null)}
if(Fe){re.splice(f,0,null);let m=null;mo?f==0&&(m=Kl(c,f)):f>0&&(m=Kl(c,f)),Bt.splice(f,0,m),go.splice(f,0,0),bo.splice(f,0,0)}Ve("addSeries",f)}function mh(c,f){f=f??S.length,c=r==1?Ml(c,f,Jf,ru):Ml(
c,f,{},ou),S.splice(f,0,c),Yl(S[f],f)}o.addSeries=mh;function gh(c){if(S.splice(c,1),ge){X.values.splice(c,1),Vt.splice(c,1);let f=Re.splice(c,1)[0];fo(null,f.firstChild),f.remove()}Fe&&(re.splice(c,1),
Bt.splice(c,1)[0].remove(),go.splice(c,1),bo.splice(c,1)),Ve("delSeries",c)}o.delSeries=gh;let qn=[!1,!1,!1,!1];function bh(c,f){if(c._show=c.show,c.show){let m=c.side%2,g=T[c.scale];g==null&&(c.scale=
m?S[1].scale:C,g=T[c.scale]);let y=g.time;c.size=se(c.size),c.space=se(c.space),c.rotate=se(c.rotate),Pn(c.incrs)&&c.incrs.forEach(k=>{!Dn.has(k)&&Dn.set(k,yu(k))}),c.incrs=se(c.incrs||(g.distr==2?nm:
y?A==1?rm:lm:oo)),c.splits=se(c.splits||(y&&g.distr==1?ie:g.distr==3?Tl:g.distr==4?Tm:Sm)),c.stroke=se(c.stroke),c.grid.stroke=se(c.grid.stroke),c.ticks.stroke=se(c.ticks.stroke),c.border.stroke=se(c.
border.stroke);let x=c.values;c.values=Pn(x)&&!Pn(x[0])?se(x):y?Pn(x)?Yf(j,Kf(x,$)):Vf(x)?fm(j,x):x||ne:x||Em,c.filter=se(c.filter||(g.distr>=3&&g.log==10?km:g.distr==3&&g.log==2?Mm:bu)),c.font=fu(c.font),
c.labelFont=fu(c.labelFont),c._size=c.size(o,null,f,0),c._space=c._rotate=c._incrs=c._found=c._splits=c._values=null,c._size>0&&(qn[f]=!0,c._el=At(h0,b))}}function Ko(c,f,m,g){let[y,x,k,L]=m,N=f%2,z=0;
return N==0&&(L||x)&&(z=f==0&&!y||f==2&&!k?Ne(Xf.size/3):0),N==1&&(y||k)&&(z=f==1&&!x||f==3&&!L?Ne(tu.size/2):0),z}let Zl=o.padding=(e.padding||[Ko,Ko,Ko,Ko]).map(c=>se(ae(c,Ko))),bn=o._padding=Zl.map(
(c,f)=>c(o,f,qn,0)),Ze,$e=null,Ue=null,Nr=r==1?S[0].idxs:null,Ct=null,Yo=!1;function Ql(c,f){if(t=c??[],o.data=o._data=t,r==2){Ze=0;for(let m=1;m<S.length;m++)Ze+=t[m][0].length}else{t.length==0&&(o.data=
o._data=t=[[]]),Ct=t[0],Ze=Ct.length;let m=t;if(q==2){m=t.slice();let g=m[0]=Array(Ze);for(let y=0;y<Ze;y++)g[y]=y}o._data=t=m}if(yo(!0),Ve("setData"),q==2&&(ho=!0),f!==!1){let m=M;m.auto(o,Yo)?Ks():yn(
C,m.min,m.max),$n=$n||Y.left>=0,Tt=!0,wo()}}o.setData=Ql;function Ks(){Yo=!0;let c,f;r==1&&(Ze>0?($e=Nr[0]=0,Ue=Nr[1]=Ze-1,c=t[0][$e],f=t[0][Ue],q==2?(c=$e,f=Ue):c==f&&(q==3?[c,f]=Is(c,c,M.log,!1):q==
4?[c,f]=Cl(c,c,M.log,!1):M.time?f=c+Ne(86400/A):[c,f]=Ds(c,f,Pl,!0))):($e=Nr[0]=c=null,Ue=Nr[1]=f=null)),yn(C,c,f)}let Ir,_o,Ys,Zs,Qs,Xs,Js,ei,ti,at;function Xl(c,f,m,g,y,x){c??=Rf,m??=Hl,g??="butt",y??=
Rf,x??="round",c!=Ir&&(p.strokeStyle=Ir=c),y!=_o&&(p.fillStyle=_o=y),f!=Ys&&(p.lineWidth=Ys=f),x!=Qs&&(p.lineJoin=Qs=x),g!=Xs&&(p.lineCap=Xs=g),m!=Zs&&p.setLineDash(Zs=m)}function Jl(c,f,m,g){f!=_o&&(p.
fillStyle=_o=f),c!=Js&&(p.font=Js=c),m!=ei&&(p.textAlign=ei=m),g!=ti&&(p.textBaseline=ti=g)}function ni(c,f,m,g,y=0){if(g.length>0&&c.auto(o,Yo)&&(f==null||f.min==null)){let x=ae($e,0),k=ae(Ue,g.length-
1),L=m.min==null?k0(g,x,k,y,c.distr==3):[m.min,m.max];c.min=zt(c.min,m.min=L[0]),c.max=it(c.max,m.max=L[1])}}let ec={min:null,max:null};function _h(){for(let g in T){let y=T[g];H[g]==null&&(y.min==null||
H[C]!=null&&y.auto(o,Yo))&&(H[g]=ec)}for(let g in T){let y=T[g];H[g]==null&&y.from!=null&&H[y.from]!=null&&(H[g]=ec)}H[C]!=null&&yo(!0);let c={};for(let g in H){let y=H[g];if(y!=null){let x=c[g]=qo(T[g],
N0);if(y.min!=null)Pe(x,y);else if(g!=C||r==2)if(Ze==0&&x.from==null){let k=x.range(o,null,null,g);x.min=k[0],x.max=k[1]}else x.min=_e,x.max=-_e}}if(Ze>0){S.forEach((g,y)=>{if(r==1){let x=g.scale,k=H[x];
if(k==null)return;let L=c[x];if(y==0){let N=L.range(o,L.min,L.max,x);L.min=N[0],L.max=N[1],$e=qt(L.min,t[0]),Ue=qt(L.max,t[0]),Ue-$e>1&&(t[0][$e]<L.min&&$e++,t[0][Ue]>L.max&&Ue--),g.min=Ct[$e],g.max=Ct[Ue]}else
g.show&&g.auto&&ni(L,k,g,t[y],g.sorted);g.idxs[0]=$e,g.idxs[1]=Ue}else if(y>0&&g.show&&g.auto){let[x,k]=g.facets,L=x.scale,N=k.scale,[z,V]=t[y],G=c[L],J=c[N];G!=null&&ni(G,H[L],x,z,x.sorted),J!=null&&
ni(J,H[N],k,V,k.sorted),g.min=k.min,g.max=k.max}});for(let g in c){let y=c[g],x=H[g];if(y.from==null&&(x==null||x.min==null)){let k=y.range(o,y.min==_e?null:y.min,y.max==-_e?null:y.max,g);y.min=k[0],y.
max=k[1]}}}for(let g in c){let y=c[g];if(y.from!=null){let x=c[y.from];if(x.min==null)y.min=y.max=null;else{let k=y.range(o,x.min,x.max,g);y.min=k[0],y.max=k[1]}}}let f={},m=!1;for(let g in c){let y=c[g],
x=T[g];if(x.min!=y.min||x.max!=y.max){x.min=y.min,x.max=y.max;let k=x.distr;x._min=k==3?dn(x.min):k==4?gl(x.min,x.asinh):k==100?x.fwd(x.min):x.min,x._max=k==3?dn(x.max):k==4?gl(x.max,x.asinh):k==100?x.
fwd(x.max):x.max,f[g]=m=!0}}if(m){S.forEach((g,y)=>{r==2?y>0&&f.y&&(g._paths=null):f[g.scale]&&(g._paths=null)});for(let g in f)ho=!0,Ve("setScale",g);Fe&&Y.left>=0&&($n=Tt=!0)}for(let g in H)H[g]=null}
function yh(c){let f=Sl($e-1,0,Ze-1),m=Sl(Ue+1,0,Ze-1);for(;c[f]==null&&f>0;)f--;for(;c[m]==null&&m<Ze-1;)m++;return[f,m]}function wh(){if(Ze>0){let c=S.some(f=>f._focus)&&at!=Wt.alpha;c&&(p.globalAlpha=
at=Wt.alpha),S.forEach((f,m)=>{if(m>0&&f.show&&(tc(m,!1),tc(m,!0),f._paths==null)){let g=at;at!=f.alpha&&(p.globalAlpha=at=f.alpha);let y=r==2?[0,t[m][0].length-1]:yh(t[m]);f._paths=f.paths(o,m,y[0],y[1]),
at!=g&&(p.globalAlpha=at=g)}}),S.forEach((f,m)=>{if(m>0&&f.show){let g=at;at!=f.alpha&&(p.globalAlpha=at=f.alpha),f._paths!=null&&nc(m,!1);{let y=f._paths!=null?f._paths.gaps:null,x=f.points.show(o,m,
$e,Ue,y),k=f.points.filter(o,m,x,y);(x||k)&&(f.points._paths=f.points.paths(o,m,$e,Ue,k),nc(m,!0))}at!=g&&(p.globalAlpha=at=g),Ve("drawSeries",m)}}),c&&(p.globalAlpha=at=1)}}function tc(c,f){let m=f?S[c].
points:S[c];m._stroke=m.stroke(o,c),m._fill=m.fill(o,c)}function nc(c,f){let m=f?S[c].points:S[c],{stroke:g,fill:y,clip:x,flags:k,_stroke:L=m._stroke,_fill:N=m._fill,_width:z=m.width}=m._paths;z=ye(z*
ue,3);let V=null,G=z%2/2;f&&N==null&&(N=z>0?"#fff":L);let J=m.pxAlign==1&&G>0;if(J&&p.translate(G,G),!f){let fe=dt-z/2,ce=St-z/2,oe=ct+z,Q=Lt+z;V=new Path2D,V.rect(fe,ce,oe,Q)}f?oi(L,z,m.dash,m.cap,N,
g,y,k,x):xh(c,L,z,m.dash,m.cap,N,g,y,k,V,x),J&&p.translate(-G,-G)}function xh(c,f,m,g,y,x,k,L,N,z,V){let G=!1;N!=0&&P.forEach((J,fe)=>{if(J.series[0]==c){let ce=S[J.series[1]],oe=t[J.series[1]],Q=(ce.
_paths||Or).band;Pn(Q)&&(Q=J.dir==1?Q[0]:Q[1]);let Z,Ee=null;ce.show&&Q&&A0(oe,$e,Ue)?(Ee=J.fill(o,fe)||x,Z=ce._paths.clip):Q=null,oi(f,m,g,y,Ee,k,L,N,z,V,Z,Q),G=!0}}),G||oi(f,m,g,y,x,k,L,N,z,V)}let oc=zo|
Rl;function oi(c,f,m,g,y,x,k,L,N,z,V,G){Xl(c,f,m,g,y),(N||z||G)&&(p.save(),N&&p.clip(N),z&&p.clip(z)),G?(L&oc)==oc?(p.clip(G),V&&p.clip(V),$r(y,k),Fr(c,x,f)):L&Rl?($r(y,k),p.clip(G),Fr(c,x,f)):L&zo&&(p.
save(),p.clip(G),V&&p.clip(V),$r(y,k),p.restore(),Fr(c,x,f)):($r(y,k),Fr(c,x,f)),(N||z||G)&&p.restore()}function Fr(c,f,m){m>0&&(f instanceof Map?f.forEach((g,y)=>{p.strokeStyle=Ir=y,p.stroke(g)}):f!=
null&&c&&p.stroke(f))}function $r(c,f){f instanceof Map?f.forEach((m,g)=>{p.fillStyle=_o=g,p.fill(m)}):f!=null&&c&&p.fill(f)}function vh(c,f,m,g){let y=v[c],x;if(g<=0)x=[0,0];else{let k=y._space=y.space(
o,c,f,m,g),L=y._incrs=y.incrs(o,c,f,m,g,k);x=Qm(f,m,L,g,k)}return y._found=x}function ri(c,f,m,g,y,x,k,L,N,z){let V=k%2/2;E==1&&p.translate(V,V),Xl(L,k,N,z,L),p.beginPath();let G,J,fe,ce,oe=y+(g==0||g==
3?-x:x);m==0?(J=y,ce=oe):(G=y,fe=oe);for(let Q=0;Q<c.length;Q++)f[Q]!=null&&(m==0?G=fe=c[Q]:J=ce=c[Q],p.moveTo(G,J),p.lineTo(fe,ce));p.stroke(),E==1&&p.translate(-V,-V)}function Eh(c){let f=!0;return v.
forEach((m,g)=>{if(!m.show)return;let y=T[m.scale];if(y.min==null){m._show&&(f=!1,m._show=!1,yo(!1));return}else m._show||(f=!1,m._show=!0,yo(!1));let x=m.side,k=x%2,{min:L,max:N}=y,[z,V]=vh(g,L,N,k==
0?te:W);if(V==0)return;let G=y.distr==2,J=m._splits=m.splits(o,g,L,N,z,V,G),fe=y.distr==2?J.map(Z=>Ct[Z]):J,ce=y.distr==2?Ct[J[1]]-Ct[J[0]]:z,oe=m._values=m.values(o,m.filter(o,fe,g,V,ce),g,V,ce);m._rotate=
x==2?m.rotate(o,oe,g,V):0;let Q=m._size;m._size=Ot(m.size(o,oe,g,c)),Q!=null&&m._size!=Q&&(f=!1)}),f}function Sh(c){let f=!0;return Zl.forEach((m,g)=>{let y=m(o,g,qn,c);y!=bn[g]&&(f=!1),bn[g]=y}),f}function Th(){
for(let c=0;c<v.length;c++){let f=v[c];if(!f.show||!f._show)continue;let m=f.side,g=m%2,y,x,k=f.stroke(o,c),L=m==0||m==3?-1:1,[N,z]=f._found;if(f.label!=null){let rt=f.labelGap*L,bt=Ne((f._lpos+rt)*ue);
Jl(f.labelFont[0],k,"center",m==2?"top":Bf),p.save(),g==1?(y=x=0,p.translate(bt,Ne(St+Lt/2)),p.rotate((m==3?-Cs:Cs)/2)):(y=Ne(dt+ct/2),x=bt);let jn=mu(f.label)?f.label(o,c,N,z):f.label;p.fillText(jn,y,
x),p.restore()}if(z==0)continue;let V=T[f.scale],G=g==0?ct:Lt,J=g==0?dt:St,fe=f._splits,ce=V.distr==2?fe.map(rt=>Ct[rt]):fe,oe=V.distr==2?Ct[fe[1]]-Ct[fe[0]]:N,Q=f.ticks,Z=f.border,Ee=Q.show?Q.size:0,
ke=Ne(Ee*ue),je=Ne((f.alignTo==2?f._size-Ee-f.gap:f.gap)*ue),me=f._rotate*-Cs/180,Me=B(f._pos*ue),mt=(ke+je)*L,ot=Me+mt;x=g==0?ot:0,y=g==1?ot:0;let Rt=f.font[0],Pt=f.align==1?No:f.align==2?pl:me>0?No:
me<0?pl:g==0?"center":m==3?pl:No,Yt=me||g==1?"middle":m==2?"top":Bf;Jl(Rt,k,Pt,Yt);let gt=f.font[1]*f.lineGap,kt=fe.map(rt=>B(l(rt,V,G,J))),Dt=f._values;for(let rt=0;rt<Dt.length;rt++){let bt=Dt[rt];if(bt!=
null){g==0?y=kt[rt]:x=kt[rt],bt=""+bt;let jn=bt.indexOf(`
`)==-1?[bt]:bt.split(/\n/gm);for(let st=0;st<jn.length;st++){let vc=jn[st];me?(p.save(),p.translate(y,x+st*gt),p.rotate(me),p.fillText(vc,0,0),p.restore()):p.fillText(vc,y,x+st*gt)}}}Q.show&&ri(kt,Q.filter(
o,ce,c,z,oe),g,m,Me,ke,ye(Q.width*ue,3),Q.stroke(o,c),Q.dash,Q.cap);let Zt=f.grid;Zt.show&&ri(kt,Zt.filter(o,ce,c,z,oe),g,g==0?2:1,g==0?St:dt,g==0?Lt:ct,ye(Zt.width*ue,3),Zt.stroke(o,c),Zt.dash,Zt.cap),
Z.show&&ri([Me],[1],g==0?1:0,g==0?1:2,g==1?St:dt,g==1?Lt:ct,ye(Z.width*ue,3),Z.stroke(o,c),Z.dash,Z.cap)}Ve("drawAxes")}function yo(c){S.forEach((f,m)=>{m>0&&(f._paths=null,c&&(r==1?(f.min=null,f.max=
null):f.facets.forEach(g=>{g.min=null,g.max=null})))})}let Ur=!1,si=!1,Zo=[];function Bh(){si=!1;for(let c=0;c<Zo.length;c++)Ve(...Zo[c]);Zo.length=0}function wo(){Ur||(V0(rc),Ur=!0)}function Rh(c,f=!1){
Ur=!0,si=f,c(o),rc(),f&&Zo.length>0&&queueMicrotask(Bh)}o.batch=Rh;function rc(){if(Ws&&(_h(),Ws=!1),ho&&(uh(),ho=!1),Dr){if(Se(_,No,we),Se(_,"top",De),Se(_,Rr,te),Se(_,kr,W),Se(w,No,we),Se(w,"top",De),
Se(w,Rr,te),Se(w,kr,W),Se(b,Rr,sn),Se(b,kr,Nn),h.width=Ne(sn*ue),h.height=Ne(Nn*ue),v.forEach(({_el:c,_show:f,_size:m,_pos:g,side:y})=>{if(c!=null)if(f){let x=y===3||y===0?m:0,k=y%2==1;Se(c,k?"left":"\
top",g-x),Se(c,k?"width":"height",m),Se(c,k?"top":"left",k?De:we),Se(c,k?"height":"width",k?W:te),vl(c,ro)}else yt(c,ro)}),Ir=_o=Ys=Qs=Xs=Js=ei=ti=Zs=null,at=1,Jo(!0),we!=uo||De!=In||te!=jt||W!=Fn){yo(
!1);let c=te/jt,f=W/Fn;if(Fe&&!$n&&Y.left>=0){Y.left*=c,Y.top*=f,xo&&on(xo,Ne(Y.left),0,te,W),vo&&on(vo,0,Ne(Y.top),te,W);for(let m=0;m<Bt.length;m++){let g=Bt[m];g!=null&&(go[m]*=c,bo[m]*=f,on(g,Ot(go[m]),
Ot(bo[m]),te,W))}}if(ve.show&&!Hr&&ve.left>=0&&ve.width>0){ve.left*=c,ve.width*=c,ve.top*=f,ve.height*=f;for(let m in ui)Se(To,m,ve[m])}uo=we,In=De,jt=te,Fn=W}Ve("setSize"),Dr=!1}sn>0&&Nn>0&&(p.clearRect(
0,0,h.width,h.height),Ve("drawClear"),I.forEach(c=>c()),Ve("draw")),ve.show&&Hr&&(qr(ve),Hr=!1),Fe&&$n&&(Vn(null,!0,!1),$n=!1),X.show&&X.live&&Tt&&(ai(),Tt=!1),a||(a=!0,o.status=1,Ve("ready")),Yo=!1,Ur=
!1}o.redraw=(c,f)=>{ho=f||!1,c!==!1?yn(C,M.min,M.max):wo()};function ii(c,f){let m=T[c];if(m.from==null){if(Ze==0){let g=m.range(o,f.min,f.max,c);f.min=g[0],f.max=g[1]}if(f.min>f.max){let g=f.min;f.min=
f.max,f.max=g}if(Ze>1&&f.min!=null&&f.max!=null&&f.max-f.min<1e-16)return;c==C&&m.distr==2&&Ze>0&&(f.min=qt(f.min,t[0]),f.max=qt(f.max,t[0]),f.min==f.max&&f.max++),H[c]=f,Ws=!0,wo()}}o.setScale=ii;let li,
ci,xo,vo,sc,ic,Eo,So,lc,cc,xe,Te,_n=!1,Qe=Y.drag,qe=Qe.x,ze=Qe.y;Fe&&(Y.x&&(li=At(d0,w)),Y.y&&(ci=At(m0,w)),M.ori==0?(xo=li,vo=ci):(xo=ci,vo=li),xe=Y.left,Te=Y.top);let ve=o.select=Pe({show:!0,over:!0,
left:0,width:0,top:0,height:0},e.select),To=ve.show?At(p0,ve.over?w:_):null;function qr(c,f){if(ve.show){for(let m in c)ve[m]=c[m],m in ui&&Se(To,m,c[m]);f!==!1&&Ve("setSelect")}}o.setSelect=qr;function kh(c){
if(S[c].show)ge&&vl(Re[c],ro);else if(ge&&yt(Re[c],ro),Fe){let m=mo?Bt[0]:Bt[c];m!=null&&on(m,-10,-10,te,W)}}function yn(c,f,m){ii(c,{min:f,max:m})}function Gt(c,f,m,g){f.focus!=null&&Ch(c),f.show!=null&&
S.forEach((y,x)=>{x>0&&(c==x||c==null)&&(y.show=f.show,kh(x),r==2?(yn(y.facets[0].scale,null,null),yn(y.facets[1].scale,null,null)):yn(y.scale,null,null),wo())}),m!==!1&&Ve("setSeries",c,f),g&&er("set\
Series",o,c,f)}o.setSeries=Gt;function Mh(c,f){Pe(P[c],f)}function Ah(c,f){c.fill=se(c.fill||null),c.dir=ae(c.dir,-1),f=f??P.length,P.splice(f,0,c)}function Oh(c){c==null?P.length=0:P.splice(c,1)}o.addBand=
Ah,o.setBand=Mh,o.delBand=Oh;function Lh(c,f){S[c].alpha=f,Fe&&Bt[c]!=null&&(Bt[c].style.opacity=f),ge&&Re[c]&&(Re[c].style.opacity=f)}let ln,wn,zn,Bo={focus:!0};function Ch(c){if(c!=zn){let f=c==null,
m=Wt.alpha!=1;S.forEach((g,y)=>{if(r==1||y>0){let x=f||y==0||y==c;g._focus=f?null:x,m&&Lh(y,x?1:Wt.alpha)}}),zn=c,m&&wo()}}ge&&po&&nt(Af,le,c=>{Y._lock||(Un(c),zn!=null&&Gt(null,Bo,!0,Ae.setSeries))});
function Kt(c,f,m){let g=T[f];m&&(c=c/ue-(g.ori==1?De:we));let y=te;g.ori==1&&(y=W,c=y-c),g.dir==-1&&(c=y-c);let x=g._min,k=g._max,L=c/y,N=x+(k-x)*L,z=g.distr;return z==3?$o(10,N):z==4?L0(N,g.asinh):z==
100?g.bwd(N):N}function Ph(c,f){let m=Kt(c,C,f);return qt(m,t[0],$e,Ue)}o.valToIdx=c=>qt(c,t[0]),o.posToIdx=Ph,o.posToVal=Kt,o.valToPos=(c,f,m)=>T[f].ori==0?s(c,T[f],m?ct:te,m?dt:0):i(c,T[f],m?Lt:W,m?
St:0),o.setCursor=(c,f,m)=>{xe=c.left,Te=c.top,Vn(null,f,m)};function ac(c,f){Se(To,No,ve.left=c),Se(To,Rr,ve.width=f)}function fc(c,f){Se(To,"top",ve.top=c),Se(To,kr,ve.height=f)}let Qo=M.ori==0?ac:fc,
Xo=M.ori==1?ac:fc;function Dh(){if(ge&&X.live)for(let c=r==2?1:0;c<S.length;c++){if(c==0&&Et)continue;let f=X.values[c],m=0;for(let g in f)Vt[c][m++].firstChild.nodeValue=f[g]}}function ai(c,f){if(c!=
null&&(c.idxs?c.idxs.forEach((m,g)=>{re[g]=m}):H0(c.idx)||re.fill(c.idx),X.idx=re[0]),ge&&X.live){for(let m=0;m<S.length;m++)(m>0||r==1&&!Et)&&Hh(m,re[m]);Dh()}Tt=!1,f!==!1&&Ve("setLegend")}o.setLegend=
ai;function Hh(c,f){let m=S[c],g=c==0&&q==2?Ct:t[c],y;Et?y=m.values(o,c,f)??gn:(y=m.value(o,f==null?null:g[f],c,f),y=y==null?gn:{_:y}),X.values[c]=y}function Vn(c,f,m){lc=xe,cc=Te,[xe,Te]=Y.move(o,xe,
Te),Y.left=xe,Y.top=Te,Fe&&(xo&&on(xo,Ne(xe),0,te,W),vo&&on(vo,0,Ne(Te),te,W));let g,y=$e>Ue;ln=_e,wn=null;let x=M.ori==0?te:W,k=M.ori==1?te:W;if(xe<0||Ze==0||y){g=Y.idx=null;for(let L=0;L<S.length;L++){
let N=Bt[L];N!=null&&on(N,-10,-10,te,W)}po&&Gt(null,Bo,!0,c==null&&Ae.setSeries),X.live&&(re.fill(g),Tt=!0)}else{let L,N,z;r==1&&(L=M.ori==0?xe:Te,N=Kt(L,C),g=Y.idx=qt(N,t[0],$e,Ue),z=D(t[0][g],M,x,0));
let V=-10,G=-10,J=0,fe=0,ce=!0,oe="",Q="";for(let Z=r==2?1:0;Z<S.length;Z++){let Ee=S[Z],ke=re[Z],je=ke==null?null:r==1?t[Z][ke]:t[Z][1][ke],me=Y.dataIdx(o,Z,g,N),Me=me==null?null:r==1?t[Z][me]:t[Z][1][me];
if(Tt=Tt||Me!=je||me!=ke,re[Z]=me,Z>0&&Ee.show){let mt=me==null?-10:me==g?z:D(r==1?t[0][me]:t[Z][0][me],M,x,0),ot=Me==null?-10:O(Me,r==1?T[Ee.scale]:T[Ee.facets[1].scale],k,0);if(po&&Me!=null){let Rt=M.
ori==1?xe:Te,Pt=Ie(Wt.dist(o,Z,me,ot,Rt));if(Pt<ln){let Yt=Wt.bias;if(Yt!=0){let gt=Kt(Rt,Ee.scale),kt=Me>=0?1:-1,Dt=gt>=0?1:-1;Dt==kt&&(Dt==1?Yt==1?Me>=gt:Me<=gt:Yt==1?Me<=gt:Me>=gt)&&(ln=Pt,wn=Z)}else
ln=Pt,wn=Z}}if(Tt||mo){let Rt,Pt;M.ori==0?(Rt=mt,Pt=ot):(Rt=ot,Pt=mt);let Yt,gt,kt,Dt,Zt,rt,bt=!0,jn=tt.bbox;if(jn!=null){bt=!1;let st=jn(o,Z);kt=st.left,Dt=st.top,Yt=st.width,gt=st.height}else kt=Rt,
Dt=Pt,Yt=gt=tt.size(o,Z);if(rt=tt.fill(o,Z),Zt=tt.stroke(o,Z),mo)Z==wn&&ln<=Wt.prox&&(V=kt,G=Dt,J=Yt,fe=gt,ce=bt,oe=rt,Q=Zt);else{let st=Bt[Z];st!=null&&(go[Z]=kt,bo[Z]=Dt,Nf(st,Yt,gt,bt),Df(st,rt,Zt),
on(st,Ot(kt),Ot(Dt),te,W))}}}}if(mo){let Z=Wt.prox,Ee=zn==null?ln<=Z:ln>Z||wn!=zn;if(Tt||Ee){let ke=Bt[0];ke!=null&&(go[0]=V,bo[0]=G,Nf(ke,J,fe,ce),Df(ke,oe,Q),on(ke,Ot(V),Ot(G),te,W))}}}if(ve.show&&_n)
if(c!=null){let[L,N]=Ae.scales,[z,V]=Ae.match,[G,J]=c.cursor.sync.scales,fe=c.cursor.drag;if(qe=fe._x,ze=fe._y,qe||ze){let{left:ce,top:oe,width:Q,height:Z}=c.select,Ee=c.scales[G].ori,ke=c.posToVal,je,
me,Me,mt,ot,Rt=L!=null&&z(L,G),Pt=N!=null&&V(N,J);Rt&&qe?(Ee==0?(je=ce,me=Q):(je=oe,me=Z),Me=T[L],mt=D(ke(je,G),Me,x,0),ot=D(ke(je+me,G),Me,x,0),Qo(zt(mt,ot),Ie(ot-mt))):Qo(0,x),Pt&&ze?(Ee==1?(je=ce,me=
Q):(je=oe,me=Z),Me=T[N],mt=O(ke(je,J),Me,k,0),ot=O(ke(je+me,J),Me,k,0),Xo(zt(mt,ot),Ie(ot-mt))):Xo(0,k)}else hi()}else{let L=Ie(lc-sc),N=Ie(cc-ic);if(M.ori==1){let J=L;L=N,N=J}qe=Qe.x&&L>=Qe.dist,ze=Qe.
y&&N>=Qe.dist;let z=Qe.uni;z!=null?qe&&ze&&(qe=L>=z,ze=N>=z,!qe&&!ze&&(N>L?ze=!0:qe=!0)):Qe.x&&Qe.y&&(qe||ze)&&(qe=ze=!0);let V,G;qe&&(M.ori==0?(V=Eo,G=xe):(V=So,G=Te),Qo(zt(V,G),Ie(G-V)),ze||Xo(0,k)),
ze&&(M.ori==1?(V=Eo,G=xe):(V=So,G=Te),Xo(zt(V,G),Ie(G-V)),qe||Qo(0,x)),!qe&&!ze&&(Qo(0,0),Xo(0,0))}if(Qe._x=qe,Qe._y=ze,c==null){if(m){if(xc!=null){let[L,N]=Ae.scales;Ae.values[0]=L!=null?Kt(M.ori==0?
xe:Te,L):null,Ae.values[1]=N!=null?Kt(M.ori==1?xe:Te,N):null}er(dl,o,xe,Te,te,W,g)}if(po){let L=m&&Ae.setSeries,N=Wt.prox;zn==null?ln<=N&&Gt(wn,Bo,!0,L):ln>N?Gt(null,Bo,!0,L):wn!=zn&&Gt(wn,Bo,!0,L)}}Tt&&
(X.idx=g,ai()),f!==!1&&Ve("setCursor")}let xn=null;Object.defineProperty(o,"rect",{get(){return xn==null&&Jo(!1),xn}});function Jo(c=!1){c?xn=null:(xn=w.getBoundingClientRect(),Ve("syncRect",xn))}function uc(c,f,m,g,y,x,k){
Y._lock||_n&&c!=null&&c.movementX==0&&c.movementY==0||(fi(c,f,m,g,y,x,k,!1,c!=null),c!=null?Vn(null,!0,!0):Vn(f,!0,!1))}function fi(c,f,m,g,y,x,k,L,N){if(xn==null&&Jo(!1),Un(c),c!=null)m=c.clientX-xn.
left,g=c.clientY-xn.top;else{if(m<0||g<0){xe=-10,Te=-10;return}let[z,V]=Ae.scales,G=f.cursor.sync,[J,fe]=G.values,[ce,oe]=G.scales,[Q,Z]=Ae.match,Ee=f.axes[0].side%2==1,ke=M.ori==0?te:W,je=M.ori==1?te:
W,me=Ee?x:y,Me=Ee?y:x,mt=Ee?g:m,ot=Ee?m:g;if(ce!=null?m=Q(z,ce)?l(J,T[z],ke,0):-10:m=ke*(mt/me),oe!=null?g=Z(V,oe)?l(fe,T[V],je,0):-10:g=je*(ot/Me),M.ori==1){let Rt=m;m=g,g=Rt}}N&&(f==null||f.cursor.event.
type==dl)&&((m<=1||m>=te-1)&&(m=no(m,te)),(g<=1||g>=W-1)&&(g=no(g,W))),L?(sc=m,ic=g,[Eo,So]=Y.move(o,m,g)):(xe=m,Te=g)}let ui={width:0,height:0,left:0,top:0};function hi(){qr(ui,!1)}let hc,pc,dc,mc;function gc(c,f,m,g,y,x,k){
_n=!0,qe=ze=Qe._x=Qe._y=!1,fi(c,f,m,g,y,x,k,!0,!1),c!=null&&(nt(ml,wl,bc,!1),er(kf,o,Eo,So,te,W,null));let{left:L,top:N,width:z,height:V}=ve;hc=L,pc=N,dc=z,mc=V}function bc(c,f,m,g,y,x,k){_n=Qe._x=Qe.
_y=!1,fi(c,f,m,g,y,x,k,!1,!0);let{left:L,top:N,width:z,height:V}=ve,G=z>0||V>0,J=hc!=L||pc!=N||dc!=z||mc!=V;if(G&&J&&qr(ve),Qe.setScale&&G&&J){let fe=L,ce=z,oe=N,Q=V;if(M.ori==1&&(fe=N,ce=V,oe=L,Q=z),
qe&&yn(C,Kt(fe,C),Kt(fe+ce,C)),ze)for(let Z in T){let Ee=T[Z];Z!=C&&Ee.from==null&&Ee.min!=_e&&yn(Z,Kt(oe+Q,Z),Kt(oe,Z))}hi()}else Y.lock&&(Y._lock=!Y._lock,Vn(f,!0,c!=null));c!=null&&(fo(ml,wl),er(ml,
o,xe,Te,te,W,null))}function Nh(c,f,m,g,y,x,k){if(Y._lock)return;Un(c);let L=_n;if(_n){let N=!0,z=!0,V=10,G,J;M.ori==0?(G=qe,J=ze):(G=ze,J=qe),G&&J&&(N=xe<=V||xe>=te-V,z=Te<=V||Te>=W-V),G&&N&&(xe=xe<Eo?
0:te),J&&z&&(Te=Te<So?0:W),Vn(null,!0,!0),_n=!1}xe=-10,Te=-10,re.fill(null),Vn(null,!0,!0),L&&(_n=L)}function _c(c,f,m,g,y,x,k){Y._lock||(Un(c),Ks(),hi(),c!=null&&er(Of,o,xe,Te,te,W,null))}function yc(){
v.forEach(Xm),Gs(o.width,o.height,!0)}so(Ps,Fo,yc);let Ro={};Ro.mousedown=gc,Ro.mousemove=uc,Ro.mouseup=bc,Ro.dblclick=_c,Ro.setSeries=(c,f,m,g)=>{let y=Ae.match[2];m=y(o,f,m),m!=-1&&Gt(m,g,!0,!1)},Fe&&
(nt(kf,w,gc),nt(dl,w,uc),nt(Mf,w,c=>{Un(c),Jo(!1)}),nt(Af,w,Nh),nt(Of,w,_c),kl.add(o),o.syncRect=Jo);let zr=o.hooks=e.hooks||{};function Ve(c,f,m){si?Zo.push([c,f,m]):c in zr&&zr[c].forEach(g=>{g.call(
null,o,f,m)})}(e.plugins||[]).forEach(c=>{for(let f in c.hooks)zr[f]=(zr[f]||[]).concat(c.hooks[f])});let wc=(c,f,m)=>m,Ae=Pe({key:null,setSeries:!1,filters:{pub:qf,sub:qf},scales:[C,S[1]?S[1].scale:null],
match:[zf,zf,wc],values:[null,null]},Y.sync);Ae.match.length==2&&Ae.match.push(wc),Y.sync=Ae;let xc=Ae.key,pi=Fu(xc);function er(c,f,m,g,y,x,k){Ae.filters.pub(c,f,m,g,y,x,k)&&pi.pub(c,f,m,g,y,x,k)}pi.
sub(o);function Ih(c,f,m,g,y,x,k){Ae.filters.sub(c,f,m,g,y,x,k)&&Ro[c](null,f,m,g,y,x,k)}o.pub=Ih;function Fh(){pi.unsub(o),kl.delete(o),Hn.clear(),El(Ps,Fo,yc),u.remove(),le?.remove(),Ve("destroy")}o.
destroy=Fh;function di(){Ve("init",e,t),Ql(t||e.data,!1),H[C]?ii(C,H[C]):Ks(),Hr=ve.show&&(ve.width>0||ve.height>0),$n=Tt=!0,Gs(e.width,e.height)}return S.forEach(Yl),v.forEach(bh),n?n instanceof HTMLElement?
(n.appendChild(u),di()):n(o,di):di(),o}et.assign=Pe;et.fmtNum=Dl;et.rangeNum=Ds;et.rangeLog=Is;et.rangeAsinh=Cl;et.orient=lo;et.pxRatio=ue;et.join=z0;et.fmtDate=Nl,et.tzDate=em;et.sync=Fu;{et.addGap=Hm,
et.clipGaps=Us;let e=et.paths={points:ju};e.linear=Gu,e.stepped=Fm,e.bars=$m,e.spline=qm}var Qu=132,Jm=60;function eg({lines:e,format:t},n){let o={stroke:"#8b98ab",font:"11px system-ui",grid:{stroke:"#212a38",width:1},ticks:{show:!1}},r=s=>new Date(s*1e3).toISOString().slice(11,19);return{
width:0,height:Qu,padding:[8,24,0,0],legend:{show:!1},cursor:{y:!1,drag:{x:!1},sync:{key:"overview"}},scales:{x:{range:(s,i,l)=>[Math.min(i,l-Jm),l]},y:{range:(s,i,l)=>[0,Math.max(4,(l??0)*1.1)]}},axes:[
{...o,size:22,space:90,values:(s,i)=>i.map(r)},{...o,size:52,space:26,values:(s,i)=>i.map(t)}],series:[{},...e.map(({colour:s},i)=>({stroke:s,width:1.5,fill:i===0?s+"24":void 0,points:{show:!1,size:3,
fill:s,filter:tg}}))],hooks:{setCursor:[s=>n(s.cursor.idx??null)]}}}function tg(e,t){let n=e.data[t];return Array.from(n.keys()).filter(o=>n[o]!=null&&n[o-1]==null&&n[o+1]==null)}function js(e){let{title:t,
seconds:n,lines:o,format:r}=e,s=Kn(null),i=Kn(null),[l,a]=Le(null);Xe(()=>{let h=i.current=new et(eg(e,a),[[]],s.current),p=new ResizeObserver(([b])=>h.setSize({width:b.contentRect.width,height:Qu}));
return p.observe(s.current),()=>{p.disconnect(),h.destroy()}},[]),Xe(()=>{let h=n.map(p=>p.atMillis/1e3);i.current.setData([h,...o.map(({field:p})=>n.map(b=>b[p]))])},[n.at(-1)?.atMillis]);let u=n.at(
l??-1);return d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[t,d("span",{class:"legend",children:o.map(({name:h,colour:p,field:b})=>d("span",{children:[d("i",{class:"swatch",
style:{background:p}})," ",o.length>1&&h," ",(o.length===1||l!==null)&&d("b",{children:u?.[b]==null?"\u2013":r(u[b])})]}))})]}),d("div",{class:"plot",ref:s})]})}function ng(e,t,n){return e.isProvenLiar?[e.isHeard?"proven to have lied":"has lied, and is silent","bad"]:e.isHeard?e.offences>0?[Mt(e.offences,"bad message"),"warn"]:e.isVoting?n.halt?["heard, but h\
alted","warn"]:t&&n.problem?["not ready","warn"]:e.isShunned?["may not lead","warn"]:["healthy","good"]:["does not vote","warn"]:["silent","bad"]}function Cr(e){return d("div",{class:"card figure",children:[
d("h2",{children:e.name}),d("strong",{class:e.tone,children:e.value}),d("span",{class:"faint",children:e.note})]})}function og({live:e}){let{members:t,quorum:n,counters:o,leadership:r}=e,s=t.filter(b=>b.
isVoting).length,i=s-n,l=(b,_)=>b.reduce((w,E)=>w+_(E),0),a=e.seconds.slice(-3),u=a.findLast(b=>b.batchP99Millis!==null),h=Math.round(l(e.seconds.slice(-10),b=>b.leaderChanges)),p=r.leaderless.length;
return d("div",{class:"figures",children:[d(Cr,{name:"Members voting",value:`${s} of ${t.length}`,note:i<0?`publishing needs ${n}`:`a quorum is ${n}, so ${i||"none"} to spare`,tone:i<0||e.halt?"bad":s<
t.length?"warn":"good"}),d(Cr,{name:"Messages a second",value:Je(l(a,b=>b.messages)/(a.length||1)),note:`certified in ${Mt(r.partitions.length,"partition")}`}),d(Cr,{name:"Time to certify, p99",value:u?
$t(u.batchP99Millis):"\u2013",note:u?`median ${$t(u.batchMedianMillis)}`:e.halt?"nothing is certified":"no traffic"}),d(Cr,{name:"Leader changes in 10 s",value:Je(h),note:p?`${Je(p)} waiting for a lea\
der`:"none waiting for a leader",tone:p?"bad":h?"warn":""}),d(Cr,{name:"Clients of this node",value:Je(o["clients.connections"]??0),note:`${nn(o["disk.free-bytes"]??0)} of disk free`,tone:o["disk.refu\
sing"]?"bad":""})]})}function rg({live:e,topics:t}){let n=Sf(e),o=e.members.map(()=>0);for(let r of e.leadership.leaders)o[r]++;return d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[
"Members, and who leads each partition",d("span",{class:"legend",children:[d("span",{children:"One square a partition, beside its usual leader, in the colour of its present one"}),d("span",{children:[
d("i",{class:"swatch changed"})," just changed"]}),d("span",{children:[d("i",{class:"swatch leaderless"})," waits for a leader"]}),d("span",{children:[d("i",{class:"swatch asleep"})," idle, leader sil\
ent"]})]})]}),e.members.map((r,s)=>{let[i,l]=ng(r,s===e.self,e);return d("div",{class:"member","data-member":r.name,children:[d("div",{title:r.address,children:[d("i",{class:"swatch",style:{background:Cn(
s)}})," ",d("b",{children:r.name}),s===e.self&&d("span",{class:"faint",children:" this node"}),d("div",{children:[d("span",{class:`pill ${l}`,children:i})," ",d("span",{class:"faint",children:["leads ",
Je(o[s])]})]})]}),d(Ms,{cells:n[s],most:Math.max(...n.map(a=>a.length)),live:e,topics:t})]})})]})}function Xu({live:e,topics:t}){let{seconds:n}=e;return d(We,{children:[d(og,{live:e}),d("div",{class:"\
plots",children:[d(js,{title:"Messages certified a second",seconds:n,format:ul,lines:[{name:"messages",colour:"#2fc6a4",field:"messages"}]}),d(js,{title:"Time to certify",seconds:n,format:$t,lines:[{name:"\
p99",colour:"#a98bfa",field:"batchP99Millis"},{name:"median",colour:"#4c9aff",field:"batchMedianMillis"},{name:"own clients' mean",colour:"#f083c2",field:"clientMeanMillis"}]}),d(js,{title:"Leader cha\
nges a second",seconds:n,format:ul,lines:[{name:"changes",colour:"#e9b949",field:"leaderChanges"}]})]}),d(rg,{live:e,topics:t})]})}var sg={OPEN:"warn",APPROVED:"warn",ENACTED:"good",REJECTED:"bad",FAILED:"bad",EXPIRED:""};function ig({proposal:e,live:t}){let{state:n,approvals:o,rejections:r}=e,s=t.members.map(i=>i.name).filter(i=>![
...o,...r].includes(i));return d("article",{class:"card proposal",children:[d("h2",{class:"with-legend",children:[d("span",{children:["Proposal ",e.number," ",d("span",{class:`pill ${sg[n]}`,children:n.
toLowerCase()})]}),d("span",{class:"faint",children:["by ",e.proposer,", ",pn(e.proposedAtMillis)]})]}),e.reason&&d("blockquote",{children:d("bdi",{children:Ye(e.reason)})}),d("table",{children:d("tbo\
dy",{children:e.differences.map(({what:i,before:l,after:a})=>d("tr",{children:[d("td",{children:Ye(i)}),d("td",{children:[d("span",{class:"faint",children:[Ye(l??"(none)")," \u2192"]})," ",Ye(a??"(non\
e)")]})]}))})}),e.objection&&d("p",{class:"bad",children:["It was not carried out: ",Ye(e.objection)]}),d("p",{class:"signers",children:[o.map(i=>d("span",{class:"pill good",children:["\u2713 ",i]})),
r.map(i=>d("span",{class:"pill bad",children:["\u2717 ",i]})),n==="OPEN"&&s.map(i=>d("span",{class:"pill",children:i}))]}),n==="OPEN"&&d("p",{class:"faint",children:["It has ",o.length," of the ",t.quorum,
" approvals that it needs, and expires in"," ",$t(Math.max(0,e.expiresAtMillis-t.nowMillis)),". Members vote with"," ",d("code",{children:"tally proposal"}),"."]}),n==="APPROVED"&&d("p",{class:"warn",
children:["The roster has not changed yet, and the old keys still count. It changes with"," ",d("code",{children:["tally roster enact ",e.number]}),", which must come before ",pn(e.expiresAtMillis),"."]})]})}
function Ju({live:e,proposals:t,total:n}){return d("div",{class:"narrow",children:[d("p",{class:"faint",children:["The ",d("a",{href:"#/partition/0",children:"governance log"})," holds ",Mt(n,"proposa\
l"),".",n>t.length&&" These are the open and the newest ones."]}),t.map(o=>d(ig,{proposal:o,live:e},o.number))]})}var lg=2e3,cg=20,jl=["admission","intake","propose","prepare","commit","certify","acknowledge"],eh=[...jl,"total","deliver","peer-inbox","peer-send","sync"],Vl=e=>e===void 0?"":$t(e/1e3),th=e=>e.sort(
(t,n)=>t-n)[e.length>>1],ag={"Usual median":e=>th(e.map(t=>t.p50Micros)),"Usual p99":e=>th(e.map(t=>t.p99Micros)),Longest:e=>e.length>0?Math.max(...e.map(t=>t.maxMicros)):void 0};function fg({slice:e,
live:t,topics:n}){let o=Math.max(...Object.values(e.stageMicros)),r=(s,i)=>`${t.members[s].name} (${i})`;return d("tr",{children:[d("td",{children:pn(e.atMillis).slice(11,19)}),d("td",{children:d("a",
{href:`#/partition/${e.partition}`,children:Ho(n,e.partition)})}),d("td",{children:[r(e.firstLeader,e.firstView),e.view!==e.firstView&&`, then ${r(e.leader,e.view)}`]}),d("td",{class:"number",children:[
Vl(e.totalMicros),!e.isAcknowledged&&" so far"]}),jl.map(s=>d("td",{class:e.stageMicros[s]===o?"number longest":"number faint","data-stage":s,children:Vl(e.stageMicros[s])}))]})}function nh({live:e,topics:t}){
let{value:n=[],error:o}=Ln("stages",lg),r=n.flatMap(i=>i.slowest).sort((i,l)=>l.totalMicros-i.totalMicros),s=i=>i.map(l=>d("th",{class:"number",children:l}));return d(We,{children:[o&&d("p",{class:"no\
tice warn",children:o}),d("section",{class:"card stages",children:[d("h2",{children:"Each stage in the last five minutes"}),d("table",{children:[d("tr",{children:[d("th",{}),s(eh)]}),Object.entries(ag).
map(([i,l])=>d("tr",{children:[d("td",{children:i}),eh.map(a=>d("td",{class:"number",children:Vl(l(n.flatMap(u=>u.stages[a]??[])))}))]}))]})]}),d("section",{class:"card stages slowest",children:[d("h2",
{children:"The slowest slices in the sample"}),r.length===0&&d("p",{class:"faint",children:"No app has published through this node in the last five minutes."}),d("table",{children:[d("tr",{children:[d(
"th",{children:"Ended (UTC)"}),d("th",{children:"Partition"}),d("th",{children:"Leader (view)"}),s(["total",...jl])]}),r.slice(0,cg).map(i=>d(fg,{slice:i,live:e,topics:t}))]})]})]})}var Wl=200,oh=2**60;function ug({retentionMillis:e,retentionBytes:t,leastMillis:n}){let o=e<oh?[$t(e)]:[],r=t<oh?[nn(t)]:[],s=n>0?`, but at least ${$t(n)}`:"";return[...o,...r].join(" or ")+s||"for ev\
er"}function rh({topics:e}){return d("table",{children:[d("thead",{children:d("tr",{children:[d("th",{children:"Topic"}),d("th",{class:"number",children:"Partitions"}),d("th",{children:"Groups"}),d("t\
h",{children:"Kept"}),d("th",{children:"Owner"}),d("th",{children:"Publishers"}),d("th",{children:"Readers"})]})}),d("tbody",{children:e.map(t=>d("tr",{children:[d("td",{children:[d("a",{href:`#/topic\
s/${t.name}`,children:t.name})," ",!t.mayRead&&d("span",{class:"pill",children:"closed to this console"})]}),d("td",{class:"number",children:Je(t.partitions)}),d("td",{children:t.groups.join(", ")}),d(
"td",{children:ug(t)}),d("td",{children:t.owner}),d("td",{children:t.publishers}),d("td",{children:t.readers})]},t.name))})]})}function sh({topics:e}){let[t,n]=Le(""),o=e.filter(r=>r.name.toLowerCase().
includes(t.toLowerCase()));return d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[Mt(e.length,"topic"),d("input",{type:"search",placeholder:"Find a topic",onInput:r=>n(r.currentTarget.
value)})]}),d(rh,{topics:o.slice(0,Wl)}),o.length>Wl&&d("p",{class:"faint",children:["And ",Je(o.length-Wl)," more. Search to find them."]}),e.length===0&&d("p",{class:"faint",children:["To make one: ",
d("code",{children:"./tally topic create NAME --partitions 12"})]})]})}function ih({live:e,topics:t,name:n}){let o=t.find(l=>l.name===n);if(!o)return d("p",{class:"notice",children:"This node knows no\
 such topic."});let r=o.firstPartition,s=hl(e).filter(({partition:l})=>r<=l&&l<r+o.partitions),i=l=>{l.preventDefault();let a=new FormData(l.currentTarget).get("index");location.hash=`#/partition/${r+
Number(a)}`};return d(We,{children:[d("section",{class:"card",children:d(rh,{topics:[o]})}),d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[Mt(s.length,"partition")," in this\
 group, by leader",d("span",{class:"legend",children:e.members.map((l,a)=>d("span",{children:[d("i",{class:"swatch",style:{background:Cn(a)}})," ",l.name]}))})]}),d(Ms,{cells:s,most:s.length,height:400,
live:e,topics:t}),d("form",{onSubmit:i,children:d("label",{children:["Click one to see its chain, or give its number:"," ",d("input",{name:"index",type:"number",min:0,max:o.partitions-1,required:!0})]})})]})]})}var hg=50,pg=64<<20;async function dg(e,t){let n={proofs:[],problems:[]};if(e.length>hg||e.reduce((o,r)=>o+r.size,0)>pg)return n.problems.push("Nothing was checked. This page takes 50 files and 64 MiB\
 at once. For more, use tally verify."),n;for(let o of e)try{let r=new Uint8Array(await o.arrayBuffer());t?n.roster={roster:Tr(new TextDecoder().decode(r)),origin:Ye(o.name)}:lh(o)?n.problems.push(`${Ye(
o.name)} was ignored. To use it as the roster, choose it below.`):n.proofs.push({name:o.name,bytes:r})}catch(r){let s=r instanceof _t?`is not a roster: ${r.message}`:"cannot be read";n.problems.push(`${Ye(
o.name)} ${s}.`)}return n}var lh=e=>/\.json$/i.test(e.name);function ch(e,t){let[n,o]=Le({proofs:[],problems:[]}),r=Kn(e),s=async(i,l=!r.current&&i.length===1&&lh(i[0]))=>{let a=await dg(i,l);r.current||=
a.roster!==void 0,o(u=>({...a,roster:a.roster??u.roster,proofs:l?u.proofs:a.proofs}))};return Xe(()=>{window.ondragover=i=>i.preventDefault(),window.ondrop=i=>{i.preventDefault(),t?.(),s([...i.dataTransfer?.
files??[]])}},[]),[n,s]}function mg({roster:e,origin:t}){let[n,o]=Le(""),r=n.replace(/\s/g,"").toLowerCase(),s=Array.from({length:e.seats},(i,l)=>e.holder(l).name);return d("section",{class:"card",children:[
d("h2",{children:["The roster of ",d("bdi",{children:Ye(e.name)})," ",d("span",{class:"faint",children:["epoch ",e.epoch,", from ",d("bdi",{children:t})]})]}),d("p",{class:"fingerprint",children:e.fingerprint.
match(/.{8}/g).map(i=>d("span",{children:i}))}),d("p",{class:"faint",children:s.join(" \xB7 ")}),d("label",{children:["Anybody can make up a roster, so compare this fingerprint with one that you trust\
.",d("input",{type:"text",spellcheck:!1,onInput:i=>o(i.currentTarget.value)})]}),r===e.fingerprint&&d("p",{class:"good",children:"\u2713 That is this roster's fingerprint."}),r&&r!==e.fingerprint&&d("\
p",{class:"bad",children:"\u2717 That is not this roster's fingerprint."})]})}function ah(e){let{proofs:t,problems:n}=e.drops,o=e.drops.roster??e.usual,r=o?.roster,s=Ri(()=>r?t.map(l=>Bs(l.bytes,r)):[],
[t,r]),i=(l,a)=>{e.add([...l.files],a),l.value=""};return d("div",{class:"narrow",children:[d("label",{class:"dropzone",children:[d("strong",{children:["Drop a receipt, an export or evidence here",o?"":
", and the exchange's roster.json by itself"]}),d("span",{class:"faint",children:"or click to choose. It is checked in this browser, and sent nowhere."}),d("input",{type:"file",multiple:!0,onChange:l=>i(
l.currentTarget)})]}),n.map(l=>d("p",{class:"notice bad",children:l})),!o&&t.length>0&&d("p",{class:"notice warn",children:"Now drop the roster, by itself. Nothing is checked without it."}),s.map((l,a)=>d(
ks,{file:t[a].name,examination:l})),o&&d(mg,{...o}),d("label",{class:"faint",children:["Choose a roster that you trust: ",d("input",{type:"file",onChange:l=>i(l.currentTarget,!0)})]}),e.children]})}var gg=["overview","stages","topics","governance","evidence","verify"],bg=5e3;function _g(){let[e,t]=Le(location.hash);return Xe(()=>{window.onhashchange=()=>t(location.hash),t(location.hash)},[]),e.slice(
2).split("/")}function yg(e){let[t,n]=Le();return Xe(()=>{let o,r=()=>to("roster.json").then(async s=>n({roster:Tr(await s.text()),origin:"this node"})).catch(()=>o=window.setTimeout(r,2e3));return r(),
()=>clearTimeout(o)},[e.fingerprint,e.epoch]),t}function wg({live:e,error:t}){let[n,o="",r]=_g(),s=n||"overview",i=Ln("console/governance",bg,e.governanceHeight),{topics:l=[],proposals:a=[],proposalCount:u=0}=i.
value??{},h=yg(e),[p,b]=ch(!0,()=>location.hash="#/verify"),_={governance:a.filter(E=>E.state==="OPEN"||E.state==="APPROVED").length,evidence:e.cases},w=s==="partition"?"topics":s;return d(We,{children:[
d("header",{children:[d(Ef,{}),d("h1",{children:d("bdi",{children:Ye(e.exchange)})}),d("nav",{children:gg.map(E=>d("a",{href:`#/${E}`,"aria-current":E===w?"page":void 0,children:[E,!!_[E]&&d("span",{class:`\
badge ${E}`,children:_[E]})]}))}),d("span",{class:"whose faint",children:["as seen by ",d("b",{children:e.members[e.self].name}),e.groups>1&&` in group ${e.group}`," \xB7 roster"," ",d("a",{href:"#/ve\
rify",title:e.fingerprint,children:d("code",{children:[e.fingerprint.slice(0,16),"\u2026"]})})]})]}),d("main",{class:t&&s!=="verify"?"stale":"",children:[t&&d("p",{class:"notice bad",children:[t," Wha\
t you see is the last that it said."]}),!t&&e.halt&&d("p",{class:"notice bad",children:["This group is halted. ",e.halt]}),!t&&!e.halt&&e.problem&&d("p",{class:"notice warn",children:["This node is no\
t ready. ",e.problem]}),!t&&i.error&&d("p",{class:"notice warn",children:["Cannot read the governance log. ",i.error]}),s==="overview"&&d(Xu,{live:e,topics:l}),s==="stages"&&d(nh,{live:e,topics:l}),s===
"topics"&&!o&&d(sh,{topics:l}),s==="topics"&&o&&d(ih,{live:e,topics:l,name:o}),s==="partition"&&d(mf,{live:e,topics:l,partition:Number(o),upTo:r}),s==="governance"&&d(Ju,{live:e,proposals:a,total:u}),
s==="evidence"&&d(wf,{cases:e.cases,roster:h?.roster}),s==="verify"&&d(ah,{drops:p,add:b,usual:h,children:d("p",{class:"faint",children:["This node served the code that does the checking. To rely on n\
o node, keep the"," ",d("a",{href:"verifier.html",download:!0,children:"verifier as one file"})," ","and the"," ",d("a",{href:"roster.json",download:!0,children:"roster"}),", and compare both with ano\
ther member's."]})})]})]})}function xg(){let{live:e,error:t}=vf();return e?d(wg,{live:e,error:t}):d("main",{children:t&&d("p",{class:"notice bad",children:t})})}Dc(d(xg,{}),document.body.appendChild(document.
createElement("div")));})();
