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
"use strict";(()=>{var de,ea,Lp,Bn,Di,cs,ta,rs,na,Hi,Ii,Mp,fr=Symbol.for("pv"),as={},fs=[],Op=/^m(i|n|o|s|text|space)$/,Ni=Array.isArray,oa=fs.slice,Qn=Object.assign;function Zn(e){e&&e.parentNode&&e.remove()}function ss(e,t,n,o,r){var s={type:e,props:t,key:n,ref:o,__k:null,__:null,__b:0,__e:null,__c:null,constructor:fr,__v:r||++ea,__i:-1,__u:0};return!r&&de.vnode&&de.vnode(s),s}function We(e){return e.children}function is(e,t){this.props=e,this.context=t,this.__g=0}function An(e,t){if(t==null)return e.__&&An(e.__,e.__i+1);for(var n;t<e.__k.length;t++)if((n=e.__k[t])&&n.__e)return n.
__e;return typeof e.type!="function"||e.props.__P?null:An(e)}function Cp(e){var t,n=e.__v,o=n.__e,r=[],s=[],i=e.__P;i&&((t=Qn({constructor:fr},n)).__v=n.__v+1,de.vnode&&de.vnode(t),Ui(i,t,n,e.__n,i.namespaceURI,
32&n.__u?[o]:null,r,o||An(n),32&n.__u,s),t.__v=n.__v,t.__.__k[t.__i]=t,aa(r,t,s),n.__=n.__e=null,t.__e!=o&&ra(t))}function ra(e){if((e=e.__)&&e.__c&&!e.props.__P)return e.__e=null,e.__k.some(function(t){
return t&&(e.__e=t.__e)}),ra(e)}function Xc(e){(8&e.__g||(e.__g|=8,Bn.push(e),cs++))&&Di==de.debounceRendering||((Di=de.debounceRendering)||queueMicrotask)(sa)}function sa(){try{for(var e,t=1;Bn.length;)
Bn.length>t&&Bn.sort(ta),e=Bn.shift(),t=Bn.length,8&e.__g&&Cp(e)}finally{(cs=Bn.length)&&(Di||queueMicrotask)(sa)}}function ia(e,t,n,o,r,s,i,l,c,f,p){var h,m,y,_,x,B,k=o.__k||fs,E=t.length;for(c=Pp(n,
t,k,c,E),h=0;h<E;h++)(y=n.__k[h])!=null&&(m=~y.__i&&k[y.__i]||as,y.__i=h,B=Ui(e,y,m,r,s,i,l,c,f,p),_=y.__e,(m.ref!=y.ref||8&m.__u)&&(m.ref&&Fi(m.ref,null,y,m),y.ref&&p.push(y.ref,y.__c||_,y)),x=x||_,4&
y.__u?(c=la(y,c,e,!m.__v),m.__e&&(m.__e=null)):typeof y.type=="function"&&B!==void 0?c=B:_&&(c=_.nextSibling),y.__u&=-21);return n.__e=x,c}function Pp(e,t,n,o,r){var s,i,l,c,f,p,h,m,y,_=n.length,x=_,B=0,
k=0,E=e.__k=Array(r);for(s=0;s<r;s++)(i=t[s])!=null&&typeof i!="boolean"&&typeof i!="function"?(typeof i!="object"||i.constructor===String?i=E[s]=ss(null,i):Ni(i)?i=E[s]=ss(We,{children:i}):i.constructor===
fr&&i.__b?i=E[s]=ss(i.type,i.props,i.key,i.ref,i.__v):E[s]=i,c=s+B,i.__=e,i.__b=e.__b+1,l=null,~(f=i.__i=Dp(i,n,c,x))&&(x--,(l=n[f])&&(l.__u|=2)),l&&l.__v?(i.__u|=16,f==c-1?B--:f==c+1?B++:f!=c&&(f>c?B--:
B++,k=1)):(~f||(r>_?B--:r<_&&B++),typeof i.type!="function"&&(i.__u|=4))):E[s]=null;if(k){for(p=[],h=[],s=0;s<r;s++)if((i=E[s])&&16&i.__u){for(B=0,m=p.length;B<m;)p[y=B+m>>1]<i.__i?B=y+1:m=y;p[B]=i.__i,
h[s]=B+1}for(B=p.length;s--;)h[s]&&(h[s]==B?B--:E[s].__u|=4)}if(x)for(s=0;s<_;s++)!(l=n[s])||2&l.__u||(l.__e==o&&(o=An(l)),$i(l,l));return o}function la(e,t,n,o){var r,s,i,l;if(typeof e.type=="functio\
n"){if(e.props.__P)return t;if(r=e.__k)for(s=0;s<r.length;s++)r[s]&&(r[s].__=e,t=la(r[s],t,n,!1));return t}for(t&&!t.parentNode&&(t=An(e))&&!t.parentNode&&(t=null),i=e.__e,l=t;l&&l.nodeType==8;)l=l.nextSibling;
for(i!=l&&(!o&&n.moveBefore&&i.parentNode?n.moveBefore(i,t):n.insertBefore(i,t||null)),t=i;(t=t&&t.nextSibling)&&t.nodeType==8&&!t.data.startsWith("$s"););return t}function Dp(e,t,n,o){var r,s=e.key,i=e.type,l=t[n],c=l&&!(2&l.__u);if(l===null&&s==null||c&&s==l.key&&i==l.type)return n;if(o>(c?1:0)){for(r=n-1;r>=0;r--)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r;
for(r=n+1;r<t.length;r++)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r}return-1}function Jc(e,t,n){n==null&&(n=""),t[0]=="-"?e.setProperty(t,n):e[t]=n}function os(e,t,n,o,r){var s,i;if(t=="sty\
le")if(typeof n=="string")e.style.cssText=n;else{if(typeof o=="string"&&(e.style.cssText=o=""),o)for(t in o)n&&t in n||Jc(e.style,t);if(n)for(t in n)o&&n[t]==o[t]||Jc(e.style,t,n[t])}else if(t[0]=="o"&&
t[1]=="n")typeof n!="function"&&(n=null),typeof o!="function"&&(o=null),(e.__e||(e.__e={}))[t]=n,n&&o||(i=Ii[t]||(Ii[t]=Ip(t)),(e.__a||(e.__a={}))[t]=Hi,s=t!=(t=t.replace(na,"$1")),(t=t.slice(2))[0]<"\
a"&&(t=t.toLowerCase()),n?e.addEventListener(t,i,s):e.removeEventListener(t,i,s));else{if(r=="http://www.w3.org/2000/svg")t=t.replace(/xlink(H|:h)/,"h").replace(/sName$/,"s");else if(t!="width"&&t!="h\
eight"&&t!="href"&&t!="list"&&t!="form"&&t!="tabIndex"&&t!="download"&&t!="rowSpan"&&t!="colSpan"&&t!="role"&&t!="popover"&&t in e)try{return void(e[t]=n??"")}catch{}if(typeof n=="function")return;n==
null||n===!1&&t[4]!="-"?e.removeAttribute(t):e.setAttribute(t,t=="popover"&&n==1?"":n)}}function Ip(e){return function(t){var n=this.__e;if(n){if(n=n[e],t[rs]==null)t[rs]=Hi++;else if(t[rs]<this.__a[e])
return;return n(de.event?de.event(t):t)}}}function Ui(e,t,n,o,r,s,i,l,c,f){var p,h,m,y,_,x,B,k,E,T,v,M,O,W,N,U,$,L,z=t.type;if(t.constructor!==fr)return null;128&n.__u&&(c=32&n.__u,p=n.__c.__z)&&(t.__u|=
c,h=s=[],p.nodeType==8?l=ls(p,s):s.push(p),l=s[0]||l),(p=de.__b)&&p(t);e:if(typeof z=="function"){m=i.length;try{if(k=t.props,E=(p=z.prototype)&&p.render,T=(p=z.contextType)&&o[p.__c],v=p?T?T.props.value:
p.__:o,(y=n.__c)?(t.__c=y,2&y.__g&&(y.__g|=1)):(E?t.__c=y=new z(k,v):(t.__c=y=new is(k,v),y.constructor=z,y.render=Np),T&&T.sub(y),y.state||(y.state={}),y.__n=o,y.__g|=8,y.__h=[],y.__k=[]),E&&(y.__s||
(y.__s=y.state),z.getDerivedStateFromProps&&(y.__s==y.state&&(y.__s=Qn({},y.__s)),Qn(y.__s,z.getDerivedStateFromProps(k,y.__s)))),_=y.props,x=y.state,y.__v=t,n.__c){if(k!==_&&E&&!z.getDerivedStateFromProps&&
y.componentWillReceiveProps&&y.componentWillReceiveProps(k,v),t.__v==n.__v&&!(8&y.__g)||!(4&y.__g)&&y.shouldComponentUpdate&&y.shouldComponentUpdate(k,y.__s,v)===!1){t.__v!=n.__v&&(y.props=k,y.state=y.
__s,y.__g&=-9),t.__e=n.__e,t.__k=n.__k,t.__k.some(function(D){D&&(D.__=t)}),fs.push.apply(y.__h,y.__k),y.__k=[],y.__h.length&&i.push(y),l=An(n);break e}y.componentWillUpdate&&y.componentWillUpdate(k,y.
__s,v),E&&y.componentDidUpdate&&y.__h.push(function(){y.componentDidUpdate(_,x,B)})}else E&&!z.getDerivedStateFromProps&&y.componentWillMount&&y.componentWillMount(),E&&y.componentDidMount&&y.__h.push(
y.componentDidMount);y.context=v,y.props=k,y.__P=e,y.__g&=-5,M=de.__r,O=E?25:0;do y.__g&=-9,M&&M(t),p=y.render(y.props,y.state=y.__s,y.context);while(8&y.__g&&++O<25);E&&(fs.push.apply(y.__h,y.__k),y.
__k=[]),y.state=y.__s,y.getChildContext&&(o=Qn({},o,y.getChildContext())),E&&n.__c&&y.getSnapshotBeforeUpdate&&(B=y.getSnapshotBeforeUpdate(_,x)),W=p&&p.type===We&&p.key==null?p.props.children:p,k.__P&&
(p=l,r=(e=k.__P).namespaceURI,c=s=null,n.props&&n.props.__P!=e&&(n.__k.some(function(D){D&&$i(D,D)}),n.__k=null),l=n.__k?An(n,0):null),l=ia(e,Ni(W)?W:[W],t,n,o,r,s,i,l,c,f),k.__P&&(t.__e=null,l=p),t.__u&=
-161,h&&h.some(Zn),y.__h.length&&i.push(y),1&y.__g&&(y.__g&=-4)}catch(D){if(i.length=m,t.__v=null,c||s)if(D&&D.then){if(t.__u|=128|c,s){for(~($=s.indexOf(l||void 0))||($=s.length);(L=s[$-1])&&L.nodeType==
8;)$--;for(;$<s.length;$++)if(L=s[$])if(s[$]=null,N){if(L==U)break}else{if(L.nodeType!=8)break;L.data.startsWith("$s")&&(U=ls(N=L))}}if(!N){for(;l&&l.nodeType==8&&l.nextSibling;)l=l.nextSibling;N=l}(p=
ls(N=t.__c.__z||(t.__c.__z=N)))?(t.__e=N,l=p):t.__e=l,l=l&&l.nextSibling}else s&&s.some(Zn);else t.__e=n.__e;t.__k||(t.__k=n.__k||[]),D&&D.then||ca(t),de.__e(D,t,n)}}else l=t.__e=Hp(n.__e,t,n,o,r,s,i,
c,f,e);return(p=de.diffed)&&p(t),l}function ls(e,t){if(e&&e.nodeType==8&&e.data.startsWith("$s"))for(var n=1;e=e.nextSibling;){if(e.nodeType==8){if(e.data.startsWith("$s"))n++;else if(e.data.startsWith(
"/$s")&&!--n)return e}t&&t.push(e)}}function ca(e){e&&(e.__c&&(e.__c.__g|=4),e.__k&&e.__k.some(ca))}function aa(e,t,n){for(var o=0;o<n.length;)Fi(n[o++],n[o++],n[o++]);de.__c&&de.__c(t,e),e.some(function(r){
try{e=r.__h,r.__h=[],e.some(function(s){s.call(r)})}catch(s){de.__e(s,r.__v)}})}function Hp(e,t,n,o,r,s,i,l,c,f){var p,h,m,y,_,x,B,k,E=n.props||as,T=t.props,v=t.type;if(v=="svg"?r="http://www.w3.org/2\
000/svg":v=="math"?r="http://www.w3.org/1998/Math/MathML":r||(r="http://www.w3.org/1999/xhtml"),s){for(p=0;p<s.length;p++)if((_=s[p])&&(v?_.localName==v:_.nodeType==3)){e=_,s[p]=null;break}}if(!e){if(k=
f.ownerDocument||document,!v)return k.createTextNode(T);e=k.createElementNS(r,v,T.is?T:f),l&&(de.__m&&de.__m(t,s),l=!1),s=null}if(v){if(f=v=="template"&&e.content||e,s=v=="textarea"&&T.defaultValue!=null?
null:s&&oa.call(f.childNodes),!l&&s)for(E={},p=0;p<e.attributes.length;p++)E[(_=e.attributes[p]).name]=_.value;for(p in E)_=E[p],p=="dangerouslySetInnerHTML"?m=_:p=="children"||p in T||p=="value"&&"de\
faultValue"in T||p=="checked"&&"defaultChecked"in T||os(e,p,null,_,r);for(p in T)_=T[p],p=="children"?y=_:p=="dangerouslySetInnerHTML"?h=_:p=="value"?x=_:p=="checked"?B=_:l&&typeof _!="function"||E[p]===
_||os(e,p,_,E[p],r);h?(l||m&&(h.__html==m.__html||h.__html==e.innerHTML)||(e.innerHTML=h.__html),t.__k=[]):(m&&(e.textContent=""),(v=="foreignObject"||r=="http://www.w3.org/1998/Math/MathML"&&Op.test(
v))&&(r="http://www.w3.org/1999/xhtml"),ia(f,Ni(y)?y:[y],t,n,o,r,s,i,s?s[0]:n.__k&&An(n,0),l,c),s&&s.some(Zn)),l&&v!="textarea"||(p="value",v=="progress"&&x==null?e.removeAttribute(p):x==null||x===e[p]&&
(v!="progress"||x)||os(e,p,x,E[p],r),p="checked",B!=null&&B!=e[p]&&os(e,p,B,E[p],r))}else E===T||l&&e.data==T||(e.data=T);return e}function Fi(e,t,n,o){try{typeof e=="function"?t?t.__x=e(t)||1:o&&(o=o.
__c||o.__e)&&(t=o.__x)&&(o.__x=null,typeof t=="function"?t():e(null)):e.current=t}catch(r){de.__e(r,n)}}function $i(e,t,n){var o,r,s,i;if(de.unmount&&de.unmount(e),!(o=e.ref)||o.current&&o.current!=e.
__e||Fi(o,null,t,e),o=e.__c){if(o.componentWillUnmount)try{o.componentWillUnmount()}catch(l){de.__e(l,t)}o.__P=o.__n=null}if(o=e.__k)for(i=0;i<o.length;i++)o[i]&&$i(o[i],t,typeof e.type!="function"||n&&
!e.props.__P);!n&&(o=e.__c)&&(o=o.__z)&&(r=ls(o,s=[]))&&(o==e.__e&&s.some(Zn),Zn(r),Zn(o)),n||Zn(e.__e),e.__e=e.__c=e.__=null}function Np(e,t,n){return this.constructor(e,n)}function fa(e,t){var n,o,r,
s;de.__&&de.__(e,t),t.nodeType==9&&(t=t.documentElement),o=(n=e&&32&e.__u)?null:t.__k,t.__k=ss(We,{children:[e]}),r=[],s=[],Ui(t,t.__k,o||as,as,t.namespaceURI,o?null:t.firstChild?oa.call(t.childNodes):
null,r,o?o.__e:t.firstChild,n,s),aa(r,t.__k,s),t.__k.props.children=null}de={__e:function(e,t,n,o){for(var r,s,i;t=t.__;)if((r=t.__c)&&!(1&r.__g)){r.__g|=4;try{if((i=(s=r.constructor)&&s.getDerivedStateFromError)&&r.setState(s.getDerivedStateFromError(e)),r.componentDidCatch&&
(r.componentDidCatch(e,o||{}),i=1),i&&8&r.__g)return void(r.__g|=2)}catch(l){e=l}}throw cs=0,e}},ea=0,Lp=function(e){return e!=null&&e.constructor===fr},is.prototype.setState=function(e,t){var n=this.
__s;n&&n!=this.state||(n=this.__s=Qn({},this.state)),typeof e=="function"&&(e=e(Qn({},n),this.props)),e&&(Qn(n,e),this.__v&&(t&&this.__k.push(t),Xc(this)))},is.prototype.forceUpdate=function(e){this.__v&&
(this.__g|=4,e&&this.__h.push(e),Xc(this))},is.prototype.render=We,Bn=[],cs=0,ta=function(e,t){return e.__v.__b-t.__v.__b},rs=Symbol(),na=/(PointerCapture)$|Capture$/i,Hi=0,Ii={},Mp=0;var hr,He,zi,ua,qi=Object.is,us=0,_a=[],Vi=[],Oe=de,ha=Oe.__b,pa=Oe.__r,da=Oe.diffed,ga=Oe.__c,ma=Oe.unmount,ya=Oe.__;function Ki(e,t){Oe.__h&&Oe.__h(He,e,us||t),us=0;var n=He.__H||(He.__H={__:[],__h:[]});
return e>=n.__.length&&n.__.push({}),n.__[e]}function Ce(e){return us=1,Up(va,e)}function Up(e,t,n){var o=Ki(hr++,2);if(o.t=e,!o.__c&&(o.__=[n?n(t):va(void 0,t),function(s){var i=(o.__N||o.__)[0],l=o.
t(i,s);qi(i,l)||(o.__N=[l,o.__[1]],o.__c.setState({}))}],o.__c=He,!He.__f)){He.__f=!0;var r=He.shouldComponentUpdate;He.shouldComponentUpdate=function(s,i,l){var c=this.__H;if(!c)return!0;var f=!1,p=this.
props!=s;if(c.__.some(function(m){m.__N&&(f=!0,qi(m.__[0],m.__N[0])||(p=!0))}),r){var h=r.call(this,s,i,l);return f?h||p:h}return!f||p}}return o.__}function et(e,t){var n=Ki(hr++,3);!Oe.__s&&xa(n.__H,
t)&&(n.__P=!0,n.__=e,n.u=t,He.__H.__h.push(n))}function Xn(e){return us=5,Wi(function(){return{current:e}},[])}function Wi(e,t){var n=Ki(hr++,7);return xa(n.__H,t)&&(n.__=e(),n.__H=t),n.__}function Fp(){var e;do{for(;e=Vi.shift();)try{ur(e)}catch(n){Oe.__e(n,{__:(e=e.__P)&&e.__v})}for(;e=_a.shift();){var t=e.__H;if(e.__P&&t)try{t.__h.some(ur),t.__h.some(ji),t.__h=[]}catch(n){t.__h=[],Oe.
__e(n,e.__v)}}}while(Vi.length)}Oe.__b=function(e){He=null,ha&&ha(e)},Oe.__=function(e,t){e&&t.__k&&t.__k.__m&&(e.__m=t.__k.__m),ya&&ya(e,t)},Oe.__r=function(e){pa&&pa(e),hr=0;var t=(He=e.__c).__H;t&&
(zi==He?He.__h=[]:(t.__h.some(ur),t.__h.some(ji),hr=0),t.__h=[],t.__.some(function(n){n.__N&&(n.__=n.__N),n.u=n.__N=void 0})),zi=He},Oe.diffed=function(e){da&&da(e);var t=e.__c;t&&t.__H&&(t.__H.__h.length&&
wa(_a.push(t)),t.__H.__.some(function(n){n.u&&(n.__H=n.u)})),zi=He=null},Oe.__c=function(e,t){t.some(function(n){try{n.__h.some(ur),n.__h=n.__h.filter(function(o){return!o.__||ji(o)})}catch(o){n.__h=[
function(){throw o}]}}),ga&&ga(e,t)},Oe.unmount=function(e){ma&&ma(e);var t,n,o=e.__c;o&&o.__H&&(o.__H.__.some(function(r){try{if(r.__P&&r.__c){if(n===void 0){for(n=e.__;n&&(!n.__c||!n.__c.__P);)n=n.__;
n=n&&n.__c}r.__P=n,wa(Vi.push(r))}else ur(r)}catch(s){t=s}}),o.__H=void 0,t&&Oe.__e(t,o.__v))};var ba=typeof requestAnimationFrame=="function";function $p(e){var t,n=function(){clearTimeout(o),ba&&cancelAnimationFrame(
t),setTimeout(e)},o=setTimeout(n,35);ba&&(t=requestAnimationFrame(n))}function wa(e){e!=1&&ua==Oe.requestAnimationFrame||((ua=Oe.requestAnimationFrame)||$p)(Fp)}function ur(e){var t=He,n=e.__c;typeof n==
"function"&&(e.__c=void 0,n()),He=t}function ji(e){var t=He;e.__c=e.__(),He=t}function xa(e,t){return!e||e.length!=t.length||t.some(function(n,o){return!qi(n,e[o])})}function va(e,t){return typeof t==
"function"?t(e):t}var hs=BigInt(4294967295),Ea=BigInt(32);function zp(e,t=!1){return t?{h:Number(e&hs),l:Number(e>>Ea&hs)}:{h:Number(e>>Ea&hs)|0,l:Number(e&hs)|0}}function Sa(e,t=!1){let n=e.length,o=new Uint32Array(n),
r=new Uint32Array(n);for(let s=0;s<n;s++){let{h:i,l}=zp(e[s],t);[o[s],r[s]]=[i,l]}return[o,r]}var qp=e=>e/2**32|0,Vp=e=>e>>>0;function Ta(e,t,n,o){let r=qp(n),s=Vp(n);e.setUint32(t,o?s:r,o),e.setUint32(t+4,o?r:s,o)}var Gi=(e,t,n)=>e>>>n,Yi=(e,t,n)=>e<<32-n|t>>>n,Jn=(e,t,n)=>e>>>n|t<<32-n,eo=(e,t,n)=>e<<
32-n|t>>>n,pr=(e,t,n)=>e<<64-n|t>>>n-32,dr=(e,t,n)=>e>>>n-32|t<<64-n;function nn(e,t,n,o){let r=(t>>>0)+(o>>>0);return{h:e+n+(r/2**32|0)|0,l:r|0}}var Ba=(e,t,n)=>(e>>>0)+(t>>>0)+(n>>>0),Aa=(e,t,n,o)=>t+n+o+(e/2**32|0)|0,Ra=(e,t,n,o)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0),ka=(e,t,n,o,r)=>t+
n+o+r+(e/2**32|0)|0,La=(e,t,n,o,r)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0)+(r>>>0),Ma=(e,t,n,o,r,s)=>t+n+o+r+s+(e/2**32|0)|0;function ps(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var Zi=e=>e?`"${e}" `:"";function gr(e,t=""){if(typeof e!=
"number")throw new TypeError(Zi(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(e)||e<0)throw new RangeError(Zi(t)+"expected integer >= 0, got "+e);return e}function on(e,t,n=""){if(ps(e)&&(t===void 0||e.length===t))return e;t!==void 0&&gr(t,"length");let o=ps(e),r=t!==void 0?` of length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=Zi(n)+"expect\
ed Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}var Kp=(e,t)=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError((t==="object"?"":`"${t}" `)+"expected object, got type="+typeof e)},Oa=(e,t)=>{Kp(e,t);let n=Object.getPrototypeOf(
e);if(n!==Object.prototype&&n!==null)throw new TypeError(`"${t}" expected plain object`);if(Object.hasOwn(e,"__proto__"))throw new TypeError(`"${t}.__proto__" is not allowed`)};function Qi(e,t=!0){if(e.
destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function Pa(e,t){on(e,void 0,"output");let n=t.outputLen;if(!(e.length>=n))throw new RangeError(
'"output" expected length >= '+n)}function Po(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function ds(e){return new DataView(e.buffer,e.byteOffset,e.byteLength)}function Ft(e,t){return e<<32-t|e>>>t}var Da=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Wp=Array.from({length:256},(e,t)=>t.toString(16).padStart(2,"0"));function Do(e){if(on(e),Da)return e.toHex();
let t="";for(let n=0;n<e.length;n++)t+=Wp[e[n]];return t}function Ca(e){return e>=48&&e<=57?e-48:e>=65&&e<=70?e-55:e>=97&&e<=102?e-87:void 0}function Io(e){if(typeof e!="string")throw new TypeError("h\
ex string expected, got "+typeof e);if(Da)try{return Uint8Array.fromHex(e)}catch(r){throw r instanceof SyntaxError?new RangeError(r.message):r}let t=e.length,n=t/2;if(t%2)throw new RangeError("hex str\
ing expected, got unpadded hex of length "+t);let o=new Uint8Array(n);for(let r=0,s=0;r<n;r++,s+=2){let i=Ca(e.charCodeAt(s)),l=Ca(e.charCodeAt(s+1));if(i===void 0||l===void 0){let c=e[s]+e[s+1];throw new RangeError(
'hex string expected, got non-hex character "'+c+'" at index '+s)}o[r]=i*16+l}return o}function Ia(e){if(typeof e!="string")throw new TypeError("string expected");let t=new TextEncoder().encode(e);try{return new Uint8Array(t)}finally{Po(t)}}function mr(...e){let t=0;for(let o=0;o<e.length;o++){let r=e[o];on(r),t+=r.length}let n=new Uint8Array(t);for(let o=0,r=0;o<e.length;o++){let s=e[o];n.set(s,r),r+=s.length}return n}function Gp(e,t,n="opts"){return Oa(e,"defaults"),t!==void 0&&Oa(t,n),Object.assign(Object.create(null),e,t)}function Xi(e,t={}){if(typeof e!="function")throw new TypeError('"hashCons" expected functi\
on, got type='+typeof e);t=Gp({},t,"info");let n=(r,s)=>e(s).update(r).digest(),o=e(void 0);return n.outputLen=o.outputLen,n.blockLen=o.blockLen,n.canXOF=o.canXOF,n.create=r=>e(r),Object.assign(n,t),Object.
freeze(n)}function Ha(e=32){gr(e,"bytesLength");let t=typeof globalThis=="object"?globalThis.crypto:null;if(typeof t?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be define\
d");if(e>65536)throw new RangeError(`"bytesLength" expected <= 65536, got ${e}`);return t.getRandomValues(new Uint8Array(e))}var Ji=e=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,e])});function Na(e,t,n){return e&t^~e&n}function Ua(e,t,n){return e&t^e&n^t&n}var yr=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(t,n,o,r){
this.blockLen=t,this.outputLen=n,this.padOffset=o,this.isLE=r,this.buffer=new Uint8Array(t),this.view=ds(this.buffer)}update(t){Qi(this),on(t);let{view:n,buffer:o,blockLen:r}=this,s=t.length,i=!1;for(let l=0;l<
s;){let c=Math.min(r-this.pos,s-l);if(c===r){let f=ds(t);for(;r<=s-l;l+=r)this.process(f,l);i=!0;continue}o.set(l===0&&c===s?t:t.subarray(l,l+c),this.pos),this.pos+=c,l+=c,this.pos===r&&(this.process(
n,0),this.pos=0,i=!0)}return this.length+=t.length,i&&this.roundClean(),this}digestInto(t){Qi(this),Pa(t,this),this.finished=!0;let{buffer:n,view:o,blockLen:r,isLE:s}=this,{pos:i}=this;n[i++]=128,n.fill(
0,i),this.padOffset>r-i&&(this.process(o,0),n.fill(0)),Ta(o,r-8,this.length*8,s),this.process(o,0),this.roundClean();let l=t===n?o:ds(t),c=this.outputLen,f=c/4,p=this.get();if(c%4||f>p.length)throw new Error(
"invalid outputLen");for(let h=0;h<f;h++)l.setUint32(4*h,p[h],s)}digest(){let{buffer:t,outputLen:n}=this;this.digestInto(t);let o=t.slice(0,n);return this.destroy(),o}_cloneIntoMeta(t){let{buffer:n,length:o,
finished:r,destroyed:s,pos:i}=this;return t.destroyed=s,t.finished=r,t.length=o,t.pos=i,i&&t.buffer.set(n),t}clone(){return this._cloneInto()}},Fa=Uint32Array.from([1779033703,3144134277,1013904242,2773480762,
1359893119,2600822924,528734635,1541459225]);var $a=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Yp=Uint32Array.from([1116352408,1899447441,3049323471,3921009573,961987163,1508970993,2453635748,2870763221,3624381080,310598401,607225278,1426881987,1925078388,2162078206,2614888103,3248222580,3835390401,
4022224774,264347078,604807628,770255983,1249150122,1555081692,1996064986,2554220882,2821834349,2952996808,3210313671,3336571891,3584528711,113926993,338241895,666307205,773529912,1294757372,1396182291,
1695183700,1986661051,2177026350,2456956037,2730485921,2820302411,3259730800,3345764771,3516065817,3600352804,4094571909,275423344,430227734,506948616,659060556,883997877,958139571,1322822218,1537002063,
1747873779,1955562222,2024104815,2227730452,2361852424,2428436474,2756734187,3204031479,3329325298]),Rn=new Uint32Array(64),el=class extends yr{A=0;B=0;C=0;D=0;E=0;F=0;G=0;H=0;constructor(t,n){super(64,
t,8,!1),this.A=n[0]|0,this.B=n[1]|0,this.C=n[2]|0,this.D=n[3]|0,this.E=n[4]|0,this.F=n[5]|0,this.G=n[6]|0,this.H=n[7]|0}get(){let{A:t,B:n,C:o,D:r,E:s,F:i,G:l,H:c}=this;return[t,n,o,r,s,i,l,c]}set(t,n,o,r,s,i,l,c){
this.A=t|0,this.B=n|0,this.C=o|0,this.D=r|0,this.E=s|0,this.F=i|0,this.G=l|0,this.H=c|0}_cloneInto(t){return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let h=0;h<
16;h++,n+=4)Rn[h]=t.getUint32(n,!1);for(let h=16;h<64;h++){let m=Rn[h-15],y=Rn[h-2],_=Ft(m,7)^Ft(m,18)^m>>>3,x=Ft(y,17)^Ft(y,19)^y>>>10;Rn[h]=x+Rn[h-7]+_+Rn[h-16]|0}let{A:o,B:r,C:s,D:i,E:l,F:c,G:f,H:p}=this;
for(let h=0;h<64;h++){let m=Ft(l,6)^Ft(l,11)^Ft(l,25),y=p+m+Na(l,c,f)+Yp[h]+Rn[h]|0,x=(Ft(o,2)^Ft(o,13)^Ft(o,22))+Ua(o,r,s)|0;p=f,f=c,c=l,l=i+y|0,i=s,s=r,r=o,o=y+x|0}o=o+this.A|0,r=r+this.B|0,s=s+this.
C|0,i=i+this.D|0,l=l+this.E|0,c=c+this.F|0,f=f+this.G|0,p=p+this.H|0,this.set(o,r,s,i,l,c,f,p)}roundClean(){Po(Rn)}destroy(){this.destroyed=!0,this.set(0,0,0,0,0,0,0,0),Po(this.buffer)}},tl=class extends el{constructor(){
super(32,Fa)}};var za=Sa(["0x428a2f98d728ae22","0x7137449123ef65cd","0xb5c0fbcfec4d3b2f","0xe9b5dba58189dbbc","0x3956c25bf348b538","0x59f111f1b605d019","0x923f82a4af194f9b","0xab1c5ed5da6d8118","0xd807aa98a3030242",
"0x12835b0145706fbe","0x243185be4ee4b28c","0x550c7dc3d5ffb4e2","0x72be5d74f27b896f","0x80deb1fe3b1696b1","0x9bdc06a725c71235","0xc19bf174cf692694","0xe49b69c19ef14ad2","0xefbe4786384f25e3","0x0fc19dc6\
8b8cd5b5","0x240ca1cc77ac9c65","0x2de92c6f592b0275","0x4a7484aa6ea6e483","0x5cb0a9dcbd41fbd4","0x76f988da831153b5","0x983e5152ee66dfab","0xa831c66d2db43210","0xb00327c898fb213f","0xbf597fc7beef0ee4","\
0xc6e00bf33da88fc2","0xd5a79147930aa725","0x06ca6351e003826f","0x142929670a0e6e70","0x27b70a8546d22ffc","0x2e1b21385c26c926","0x4d2c6dfc5ac42aed","0x53380d139d95b3df","0x650a73548baf63de","0x766a0abb3\
c77b2a8","0x81c2c92e47edaee6","0x92722c851482353b","0xa2bfe8a14cf10364","0xa81a664bbc423001","0xc24b8b70d0f89791","0xc76c51a30654be30","0xd192e819d6ef5218","0xd69906245565a910","0xf40e35855771202a","0\
x106aa07032bbd1b8","0x19a4c116b8d2d0c8","0x1e376c085141ab53","0x2748774cdf8eeb99","0x34b0bcb5e19b48a8","0x391c0cb3c5c95a63","0x4ed8aa4ae3418acb","0x5b9cca4f7763e373","0x682e6ff3d6b2b8a3","0x748f82ee5d\
efb2fc","0x78a5636f43172f60","0x84c87814a1f0ab72","0x8cc702081a6439ec","0x90befffa23631e28","0xa4506cebde82bde9","0xbef9a3f7b2c67915","0xc67178f2e372532b","0xca273eceea26619c","0xd186b8c721c0c207","0x\
eada7dd6cde0eb1e","0xf57d4f7fee6ed178","0x06f067aa72176fba","0x0a637dc5a2c898a6","0x113f9804bef90dae","0x1b710b35131c471b","0x28db77f523047d84","0x32caab7b40c72493","0x3c9ebe0a15c9bebc","0x431d67c49c1\
00d4c","0x4cc5d4becb3e42b6","0x597f299cfc657e2a","0x5fcb6fab3ad6faec","0x6c44198c4a475817"].map(e=>BigInt(e))),Zp=za[0],Qp=za[1],kn=new Uint32Array(80),Ln=new Uint32Array(80),nl=class extends yr{Ah=0;Al=0;Bh=0;Bl=0;Ch=0;Cl=0;Dh=0;Dl=0;Eh=0;El=0;Fh=0;Fl=0;Gh=0;Gl=0;Hh=0;Hl=0;constructor(t,n){
super(128,t,16,!1),this.Ah=n[0]|0,this.Al=n[1]|0,this.Bh=n[2]|0,this.Bl=n[3]|0,this.Ch=n[4]|0,this.Cl=n[5]|0,this.Dh=n[6]|0,this.Dl=n[7]|0,this.Eh=n[8]|0,this.El=n[9]|0,this.Fh=n[10]|0,this.Fl=n[11]|0,
this.Gh=n[12]|0,this.Gl=n[13]|0,this.Hh=n[14]|0,this.Hl=n[15]|0}get(){let{Ah:t,Al:n,Bh:o,Bl:r,Ch:s,Cl:i,Dh:l,Dl:c,Eh:f,El:p,Fh:h,Fl:m,Gh:y,Gl:_,Hh:x,Hl:B}=this;return[t,n,o,r,s,i,l,c,f,p,h,m,y,_,x,B]}set(t,n,o,r,s,i,l,c,f,p,h,m,y,_,x,B){
this.Ah=t|0,this.Al=n|0,this.Bh=o|0,this.Bl=r|0,this.Ch=s|0,this.Cl=i|0,this.Dh=l|0,this.Dl=c|0,this.Eh=f|0,this.El=p|0,this.Fh=h|0,this.Fl=m|0,this.Gh=y|0,this.Gl=_|0,this.Hh=x|0,this.Hl=B|0}_cloneInto(t){
return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let T=0;T<16;T++,n+=4)kn[T]=t.getUint32(n),Ln[T]=t.getUint32(n+=4);for(let T=16;T<80;T++){let v=kn[T-15]|0,M=Ln[T-
15]|0,O=Jn(v,M,1)^Jn(v,M,8)^Gi(v,M,7),W=eo(v,M,1)^eo(v,M,8)^Yi(v,M,7),N=kn[T-2]|0,U=Ln[T-2]|0,$=Jn(N,U,19)^pr(N,U,61)^Gi(N,U,6),L=eo(N,U,19)^dr(N,U,61)^Yi(N,U,6),z=Ra(W,L,Ln[T-7],Ln[T-16]),D=ka(z,O,$,
kn[T-7],kn[T-16]);kn[T]=D|0,Ln[T]=z|0}let{Ah:o,Al:r,Bh:s,Bl:i,Ch:l,Cl:c,Dh:f,Dl:p,Eh:h,El:m,Fh:y,Fl:_,Gh:x,Gl:B,Hh:k,Hl:E}=this;for(let T=0;T<80;T++){let v=Jn(h,m,14)^Jn(h,m,18)^pr(h,m,41),M=eo(h,m,14)^
eo(h,m,18)^dr(h,m,41),O=h&y^~h&x,W=m&_^~m&B,N=La(E,M,W,Qp[T],Ln[T]),U=Ma(N,k,v,O,Zp[T],kn[T]),$=N|0,L=Jn(o,r,28)^pr(o,r,34)^pr(o,r,39),z=eo(o,r,28)^dr(o,r,34)^dr(o,r,39),D=o&s^o&l^s&l,C=r&i^r&c^i&c;k=
x|0,E=B|0,x=y|0,B=_|0,y=h|0,_=m|0,{h,l:m}=nn(f|0,p|0,U|0,$|0),f=l|0,p=c|0,l=s|0,c=i|0,s=o|0,i=r|0;let I=Ba($,z,C);o=Aa(I,U,L,D),r=I|0}({h:o,l:r}=nn(this.Ah|0,this.Al|0,o|0,r|0)),{h:s,l:i}=nn(this.Bh|0,
this.Bl|0,s|0,i|0),{h:l,l:c}=nn(this.Ch|0,this.Cl|0,l|0,c|0),{h:f,l:p}=nn(this.Dh|0,this.Dl|0,f|0,p|0),{h,l:m}=nn(this.Eh|0,this.El|0,h|0,m|0),{h:y,l:_}=nn(this.Fh|0,this.Fl|0,y|0,_|0),{h:x,l:B}=nn(this.
Gh|0,this.Gl|0,x|0,B|0),{h:k,l:E}=nn(this.Hh|0,this.Hl|0,k|0,E|0),this.set(o,r,s,i,l,c,f,p,h,m,y,_,x,B,k,E)}roundClean(){Po(kn,Ln)}destroy(){this.destroyed=!0,Po(this.buffer),this.set(0,0,0,0,0,0,0,0,
0,0,0,0,0,0,0,0)}},ol=class extends nl{constructor(){super(64,$a)}};var qa=Xi(()=>new tl,Ji(1));var br=Xi(()=>new ol,Ji(3));function ms(e,t,n=()=>{}){if(!Array.isArray(e))throw new TypeError(`"${t}" expected array, got type=${typeof e}`);for(let o=0;o<e.length;o++)n(e[o],`${t}[${o}]`);return e}var mt=(e,t,n)=>on(e,t,n),rl=gr;function Mn(e,t="object"){if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(t==="object"?"expected valid options object":`"${t}" expected object, got type=${typeof e}`);return e}function to(e,t){
if(typeof e!="function")throw new TypeError(`"${t}" is invalid: expected function, got ${typeof e}`);return e}var ja=Do,sl=(...e)=>mr(...e),Ka=e=>Io(e),wr=ps,il=e=>Ha(e),gs=BigInt(0),Va=BigInt(1),Xp=e=>e?
`"${e}" `:"";function un(e,t=""){if(typeof e!="boolean")throw new TypeError(Xp(t)+"expected boolean, got type="+typeof e);return e}function Jp(e){if(typeof e=="bigint"){if(!On(e))throw new RangeError(
"positive bigint expected, got "+e)}else rl(e);return e}function Ho(e,t=""){if(typeof e!="number"){let n=t&&`"${t}" `;throw new TypeError(n+"expected number, got type="+typeof e)}if(!Number.isSafeInteger(
e)){let n=t&&`"${t}" `;throw new RangeError(n+"expected safe integer, got "+e)}}function Wa(e){if(typeof e!="string")throw new TypeError("hex string expected, got "+typeof e);return e===""?gs:BigInt("0x"+e)}function ys(e){return Wa(Do(e))}function hn(e){return Wa(Do(xr(on(e)).reverse()))}
function _r(e,t){if(gr(t),t===0)throw new Error("zero output length is invalid");e=Jp(e);let n=t*2,o=e.toString(16);if(o.length>n)throw new RangeError("number is too large");return Io(o.padStart(n,"0"))}
function Ga(e,t){return _r(e,t).reverse()}function xr(e){return Uint8Array.from(mt(e))}function On(e){return typeof e=="bigint"&&gs<=e}function ll(e,t,n){return On(e)&&On(t)&&On(n)&&t<=e&&e<n}function cl(e,t,n,o){if(!ll(t,n,o))throw new RangeError("expected valid "+e+": "+n+" <= n < "+o+
", got "+t)}function al(e){if(e<gs)throw new Error("expected non-negative bigint, got "+e);return e===gs?0:e.toString(2).length}var Ya=e=>(Ho(e,"n"),(Va<<BigInt(e))-Va);function Cn(e,t={},n={},o="object"){Mn(e,o),Mn(t,"fields"),Mn(n,"optFields");function r(i,l,c){let f=o==="object"?`param "${String(i)}"`:`"${o}.${String(i)}"`,p=e[i];if(!Object.hasOwn(e,i)&&(c?p!==void 0:
l!=="function"))throw new TypeError(`${f} is invalid: expected own property`);if(c&&p===void 0)return;let h=typeof p;if(h!==l||p===null)throw new TypeError(`${f} is invalid: expected ${l}, got ${h}`)}
let s=(i,l)=>Object.entries(i).forEach(([c,f])=>r(c,f,l));s(t,!1),s(n,!0)}var Ge=BigInt(0),Be=BigInt(1),no=BigInt(2),Xa=BigInt(3),fl=BigInt(4),Ja=BigInt(5),ed=BigInt(7),ef=BigInt(8),td=BigInt(9),nd=BigInt(15),tf=BigInt(16),od=BigInt("0x10000000000000000");function Pe(e,t){if(t<=
Ge)throw new Error("mod: expected positive modulus, got "+t);let n=e%t;return n>=Ge?n:t+n}function rd(e,t,n){if(n<=Be)throw new Error("pow: expected modulus > 1, got "+n);if(typeof t!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof t);if(t<Ge)throw new Error("invalid exponent, negatives unsupported");if(t===Ge)return Be;if(t===Be)return e;let o=e%n;if(o<Ge&&(o+=n),t<od){let l=Be;for(;t>
Ge;)t&Be&&(l=l*o%n),o=o*o%n,t>>=Be;return l}let r=[];for(;t>Ge;)r.push(Number(t&nd)),t>>=fl;let s=new Array(16);s[0]=Be,s[1]=o;for(let l=2;l<16;l++)s[l]=s[l-1]*o%n;let i=s[r[r.length-1]];for(let l=r.length-
2;l>=0;l--){i=i*i%n,i=i*i%n,i=i*i%n,i=i*i%n;let c=r[l];c!==0&&(i=i*s[c]%n)}return i}function $t(e,t,n){if(n<=Be)throw new Error("pow2: expected modulus > 1, got "+n);if(t<Ge)throw new Error("pow2: exp\
ected non-negative exponent, got "+t);let o=e;for(;t-- >Ge;)o*=o,o%=n;return o}function Za(e,t){if(e===Ge)throw new Error("invert: expected non-zero number");if(t<=Be)throw new Error("invert: expected\
 modulus > 1, got "+t);let n=Pe(e,t),o=t,r=Ge,s=Be;for(;n!==Ge;){let l=o/n,c=o-n*l,f=r-s*l;o=n,n=c,r=s,s=f}if(o!==Be)throw new Error("invert: does not exist");return Pe(r,t)}function ul(e,t,n){let o=e;if(!o.eql(o.sqr(t),n))throw new Error("Cannot find square root")}function hl(e,t){if((e&Be)===Ge)throw new Error(t+": expected odd modulus, got "+e)}function nf(e,t){let n=e,
o=(n.ORDER+Be)/fl,r=n.pow(t,o);return ul(n,r,t),r}function sd(e,t){let n=e,o=(n.ORDER-Ja)/ef,r=n.mul(t,no),s=n.pow(r,o),i=n.mul(t,s),l=n.mul(n.mul(i,no),s),c=n.mul(i,n.sub(l,n.ONE));return ul(n,c,t),c}
function id(e){let t=_s(e),n=of(e),o=n(t,t.neg(t.ONE)),r=n(t,o),s=n(t,t.neg(o)),i=(e+ed)/tf;return((l,c)=>{let f=l,p=f.pow(c,i),h=f.mul(p,o),m=f.mul(p,r),y=f.mul(p,s),_=f.eql(f.sqr(h),c),x=f.eql(f.sqr(
m),c);p=f.cmov(p,h,_),h=f.cmov(y,m,x);let B=f.eql(f.sqr(h),c),k=f.cmov(p,h,B);return ul(f,k,c),k})}function of(e){if(e<Xa)throw new Error("sqrt is not defined for small field");hl(e,"tonelliShanks");let t=e-
Be,n=0;for(;t%no===Ge;)t/=no,n++;let o=no,r=_s(e);for(;vr(r,o)===1;)if(o++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(n===1)return nf;let s=r.pow(o,t),i=(t+Be)/no;return function(c,f){
let p=c;if(p.is0(f))return f;if(vr(p,f)!==1)throw new Error("Cannot find square root");let h=n,m=p.mul(p.ONE,s),y=p.pow(f,t),_=p.pow(f,i);for(;!p.eql(y,p.ONE);){if(p.is0(y))throw new Error("Cannot fin\
d square root: probably non-prime P");let x=1,B=p.sqr(y);for(;!p.eql(B,p.ONE);)if(x++,B=p.sqr(B),x===h)throw new Error("Cannot find square root");let k=Be<<BigInt(h-x-1),E=p.pow(m,k);h=x,m=p.sqr(E),y=
p.mul(y,m),_=p.mul(_,E)}return _}}function ld(e){return hl(e,"Fp.sqrt"),e%fl===Xa?nf:e%ef===Ja?sd:e%tf===td?id(e):of(e)}var rf=(e,t)=>(Pe(e,t)&Be)===Be,cd=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function No(e){if(Mn(e,"field"),typeof e.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof e.
ORDER);Ho(e.BYTES,"BYTES"),Ho(e.BITS,"BITS");for(let t of cd)to(e[t],"field."+t);if(e.BYTES<1||e.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(e.ORDER<=Be)throw new Error("invali\
d field: expected ORDER > 1, got "+e.ORDER);return e}function ws(e,t,n=!1){No(e),ms(t,"nums"),un(n,"passZero");let o=e,r=new Array(t.length).fill(n?o.ZERO:void 0),s=t.reduce((l,c,f)=>o.is0(c)?l:(r[f]=l,o.mul(l,c)),o.ONE),i=o.inv(s);return t.reduceRight(
(l,c,f)=>o.is0(c)?l:(r[f]=o.mul(l,r[f]),o.mul(l,c)),i),r}function vr(e,t){No(e);let n=e;hl(n.ORDER,"FpLegendre");let o=(n.ORDER-Be)/no,r=n.pow(t,o),s=n.eql(r,n.ONE),i=n.eql(r,n.ZERO),l=n.eql(r,n.neg(n.ONE));if(!s&&!i&&!l)throw new Error("invalid Legendre sy\
mbol result");return s?1:i?0:-1}function ad(e,t){if(t!==void 0&&rl(t),e<=Ge)throw new Error("invalid n length: expected positive n, got "+e);if(t!==void 0&&t<1)throw new Error("invalid n length: expected positive bit length, got "+t);
let n=al(e);if(t!==void 0&&t<n)throw new Error(`invalid n length: expected nBitLength (${t}) >= bitLen(n) (${n})`);let o=t!==void 0?t:n,r=Math.ceil(o/8);return{nBitLength:o,nByteLength:r}}var Qa=new WeakMap,
bs=class{ORDER;BITS;BYTES;isLE;ZERO=Ge;ONE=Be;_lengths;_mod;constructor(t,n={}){if(t<=Be)throw new Error("invalid field: expected ORDER > 1, got "+t);let o;this.isLE=!1,n!=null&&typeof n=="object"&&(typeof n.
BITS=="number"&&(o=n.BITS),typeof n.sqrt=="function"&&Object.defineProperty(this,"sqrt",{value:n.sqrt,enumerable:!0}),typeof n.isLE=="boolean"&&(this.isLE=n.isLE),n.allowedLengths&&(this._lengths=Object.
freeze(n.allowedLengths.slice())),typeof n.modFromBytes=="boolean"&&(this._mod=n.modFromBytes));let{nBitLength:r,nByteLength:s}=ad(t,o);if(s>2048)throw new Error("invalid field: expected ORDER of <= 2\
048 bytes");this.ORDER=t,this.BITS=r,this.BYTES=s,Object.freeze(this)}create(t){return Pe(t,this.ORDER)}isValid(t){if(typeof t!="bigint")throw new TypeError("invalid field element: expected bigint, go\
t "+typeof t);return Ge<=t&&t<this.ORDER}is0(t){return t===Ge}isValidNot0(t){return!this.is0(t)&&this.isValid(t)}isOdd(t){return(t&Be)===Be}neg(t){return Pe(-t,this.ORDER)}eql(t,n){return t===n}sqr(t){
return Pe(t*t,this.ORDER)}add(t,n){return Pe(t+n,this.ORDER)}sub(t,n){return Pe(t-n,this.ORDER)}mul(t,n){return Pe(t*n,this.ORDER)}pow(t,n){return rd(t,n,this.ORDER)}div(t,n){return Pe(t*Za(n,this.ORDER),
this.ORDER)}sqrN(t){return t*t}addN(t,n){return t+n}subN(t,n){return t-n}mulN(t,n){return t*n}inv(t){return Za(t,this.ORDER)}sqrt(t){let n=Qa.get(this);return n||Qa.set(this,n=ld(this.ORDER)),n(this,t)}toBytes(t){
return this.isLE?Ga(t,this.BYTES):_r(t,this.BYTES)}fromBytes(t,n=!1){mt(t);let{_lengths:o,BYTES:r,isLE:s,ORDER:i,_mod:l}=this;if(o){if(t.length<1||!o.includes(t.length)||t.length>r)throw new Error("Fi\
eld.fromBytes: expected "+o+" bytes, got "+t.length);let f=new Uint8Array(r);f.set(t,s?0:f.length-t.length),t=f}if(t.length!==r)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+t.length);
let c=s?hn(t):ys(t);if(l&&(c=Pe(c,i)),!n&&!this.isValid(c))throw new Error("invalid field element: outside of range 0..ORDER");return c}invertBatch(t){return ws(this,t,!0)}cmov(t,n,o){return un(o,"con\
dition"),o?n:t}};function _s(e,t={}){return Object.freeze(bs.prototype),new bs(e,t)}var gl=BigInt(0),Er=BigInt(1),fd=BigInt(4),pl=16,sf=128,ud=5,lf=2**31;function Sr(e){let t=e;if(typeof t!="function")throw new TypeError('"Point" expected constructor, got type='+typeof e);to(t.fromAffine,
"Point.fromAffine"),to(t.fromBytes,"Point.fromBytes"),to(t.fromHex,"Point.fromHex"),Mn(t.BASE,"Point.BASE"),Mn(t.ZERO,"Point.ZERO"),No(t.Fp),No(t.Fn)}function af(e,t){Sr(e),ff(t,e);let n=ws(e.Fp,t.map(
o=>o.Z));return t.map((o,r)=>e.fromAffine(o.toAffine(n[r])))}function hd(e,t,n=1){if(!Number.isSafeInteger(e)||e<n||e>t)throw new Error("invalid window size, expected ["+n+".."+t+"], got W="+e)}function pd(e,t){
let n=e*(4*t+128);if(n>lf)throw new Error("invalid window size: table would need ~"+Math.ceil(n/2**20)+" MiB, max "+lf/2**20+" MiB")}function dd(e,t){if(e!==void 0){to(e,"randomBytes");try{let n=e(t);
if(!wr(n)||n.length!==t)return}catch{return}return e}}function ff(e,t){ms(e,"points"),e.forEach((n,o)=>{if(!(n instanceof t))throw new Error("invalid point at index "+o)})}function gd(e,t,n){if(!Array.
isArray(e))throw new Error("array of scalars expected");e.forEach((o,r)=>{if(!(n===void 0?t.isValid(o):On(o)&&o<n))throw new Error("invalid scalar at index "+r)})}var uf=new WeakMap;function dl(e){return uf.
get(e)||1}function md(e,t){let n=e.double(),o=[e];for(let r=1;r<t;r++)o.push(o[r-1].add(n));return o}function yd(e,t){let n=2**t,o=n/2,r=BigInt(n-1),s=[];for(;e>gl;){let i=0;e&Er&&(i=Number(e&r),i>=o&&
(i-=n),e-=BigInt(i)),s.push(i),e>>=Er}return s}function bd(e,t,n){let o=2**t,r=o/2,s=BigInt(o-1),i=BigInt(t),l=[];for(let c=0;c<n;c++){let f=Number(e&s);e>>=i,f>r&&(f-=o,e+=Er),l.push(f)}if(e!==gl)throw new Error(
"invalid wnaf");return l}function wd(e,t,n){let o=0;for(let s of n)o=Math.max(o,s.length);let r=e;for(let s=o-1;s>=0;s--){s!==o-1&&(r=r.double());for(let i=0;i<n.length;i++){let l=n[i][s];if(l){let c=t[i][Math.
abs(l)-1>>1];r=r.add(l<0?c.negate():c)}}}return r}var xs=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(t,n){Sr(t),this.randomBytes=dd(n,pl),this.Point=
t,this.BASE=t.BASE,this.ZERO=t.ZERO,this.bits=t.Fn.BITS}buildWnafTable(t,n,o){let r=Math.ceil(o/n)+1,s=2**(n-1),i=[],l=t;for(let c=0;c<r;c++){let f=l;for(let p=0;p<s;p++)i.push(f),f=f.add(l);l=i[i.length-
1].double()}return{W:n,bits:o,windows:r,comp:i}}wnafCachedCT(t,n){let{W:o,windows:r,comp:s}=t,i=2**(o-1),l=bd(n,o,r),c=this.ZERO,f=this.BASE;for(let p=0;p<r;p++){let h=l[p],m=p*i,y=Math.abs(h)-1,_=s[m];
for(let B=1;B<i;B++)_=B===y?s[m+B]:_;let x=_.negate();h===0?f=f.add(s[m]):c=c.add(h<0?x:_)}return{p:c,f}}getWnafPrecomputes(t,n,o,r){let s=this.wnafPrecomputes.get(n),i=s?.find(l=>l.W===t&&l.bits===o);
return i||(i=this.buildWnafTable(n,t,o),typeof r=="function"&&(i={...i,comp:r(i.comp)}),s||(s=[],this.wnafPrecomputes.set(n,s)),s.push(i)),i}assertPoint(t){if(!(t instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof t)}validateMulInput(t,n){if(this.assertPoint(t),!ll(n,Er,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(t,n,o,r){let s=dl(t);return s===
1?this.fixedWindowCT(t,n,o):this.wnafCachedCT(this.getWnafPrecomputes(s,t,o,r),n)}mulCT(t,n,o){return this.validateMulInput(t,n),this.runCT(t,n,this.bits,o)}mulCTBlinded(t,n,o){if(this.validateMulInput(
t,n),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let r=this.Point.Fn.BITS+sf,s=this.randomBytes(pl);if(!wr(s)||s.length!==pl)throw new Error("randomBytes r\
eturned invalid byte array");s[0]=s[0]&63|128;let i=n+ys(s)*this.Point.Fn.ORDER;return this.runCT(t,i,r,o)}fixedWindowCT(t,n,o){let r=ud,s=1<<r,i=Ya(r),l=new Array(s);l[0]=this.ZERO;for(let p=1;p<s;p++)
l[p]=l[p-1].add(t);let c=Math.ceil(o/r),f=this.ZERO;for(let p=c-1;p>=0;p--){if(p!==c-1)for(let y=0;y<r;y++)f=f.double();let h=Number(n>>BigInt(p*r)&i),m=l[0];for(let y=1;y<s;y++)m=y===h?l[y]:m;f=f.add(
m)}return{p:f,f}}shouldBlind(t,n){return this.randomBytes===void 0?!1:n===Er?!0:t!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(t,n,o,r){return this.shouldBlind(t,o)?this.mulCTBlinded(t,n,r):this.mulCT(t,n,r)}mulUnsafe(t,n,o){if(this.assertPoint(t),!On(n))throw new Error("invalid scalar");let r=dl(
t);if(r===1||n>=this.Point.Fn.ORDER)return _d(this.Point,[t],[n],!0);let s=this.getWnafPrecomputes(r,t,this.bits,o);return this.wnafCachedCT(s,n).p}setWindowSize(t,n){this.assertPoint(t),hd(n,this.bits);
let o=Math.ceil((this.bits+sf)/n)+1;pd(o*2**(n-1),this.Point.Fp.BYTES),uf.set(t,n),this.wnafPrecomputes.delete(t)}hasWindowSize(t){return dl(t)!==1}};function _d(e,t,n,o=!1){if(Sr(e),ff(t,e),un(o,"all\
owOversized"),gd(n,e.Fn,o?e.Fn.ORDER**fd:void 0),t.length!==n.length)throw new Error("arrays of points and scalars must have equal length");let r=t.map(i=>md(i,4)),s=n.map(i=>yd(i,4));return wd(e.ZERO,
r,s)}function cf(e,t,n){if(t){if(t.ORDER!==e)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return No(t),t}else return _s(e,{isLE:n})}function hf(e,t,n={},o){if(e!=="weierstrass"&&e!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(o===void 0&&(o=e==="edwards"),!t||typeof t!="object")throw new Error(`expected valid ${e} CURVE object`);Cn(n);for(let c of[
"p","n","h"]){let f=t[c];if(!(On(f)&&f!==gl))throw new Error(`CURVE.${c} must be positive bigint`)}let r=cf(t.p,n.Fp,o),s=cf(t.n,n.Fn,o),l=["Gx","Gy","a",e==="weierstrass"?"b":"d"];for(let c of l)if(!r.
isValid(t[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return t=Object.freeze(Object.assign({},t)),{CURVE:t,Fp:r,Fn:s}}function pf(e,t){return function(o){let r=e(o);return{
secretKey:r,publicKey:t(r)}}}var vs=BigInt(0),Es=BigInt(1),Ss=BigInt(2),xd=BigInt(4),df=BigInt(8);function vd(e,t,n,o){let r=e.sqr(n),s=e.sqr(o),i=e.add(e.mul(t.a,r),s),l=e.add(e.ONE,e.mul(t.d,e.mul(r,s)));return e.eql(i,l)}function gf(e,t={}){
Cn(t,{},{},"extraOpts");let n=t,o=hf("edwards",e,n,n.FpFnLE),{Fp:r,Fn:s}=o,i=o.CURVE,{h:l}=i;if(vr(r,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
if(vr(r,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Cn(n,{},{uvRatio:"function",randomBytes:"function"});let c=n.randomBytes===void 0?il:n.randomBytes,
f=Ss<<BigInt(r.BYTES*8)-Es;function p(E){if(!r.isOdd)throw new Error("Field does not have .isOdd()");return r.isOdd(E)}let h=n.uvRatio===void 0?(E,T)=>{try{return{isValid:!0,value:r.sqrt(r.div(E,T))}}catch{
return{isValid:!1,value:vs}}}:n.uvRatio;if(!vd(r,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let m=r.eql(i.a,r.neg(r.ONE))?E=>r.neg(E):r.eql(i.a,r.ONE)?E=>E:E=>r.mul(i.a,E);function y(E,T,v=!1){
let M=v?Es:vs;return cl("coordinate "+E,T,M,f),T}function _(E){if(!(E instanceof x))throw new Error("EdwardsPoint expected")}class x{static BASE=new x(i.Gx,i.Gy,r.ONE,r.mul(i.Gx,i.Gy));static ZERO=new x(
r.ZERO,r.ONE,r.ONE,r.ZERO);static Fp=r;static Fn=s;X;Y;Z;T;constructor(T,v,M,O){this.X=y("x",T),this.Y=y("y",v),this.Z=y("z",M,!0),this.T=y("t",O),Object.freeze(this)}static CURVE(){return i}static fromAffine(T){
if(T instanceof x)throw new Error("extended point not allowed");let{x:v,y:M}=T||{};return y("x",v),y("y",M),new x(v,M,r.ONE,r.mul(v,M))}static fromBytes(T,v=!1){let M=r.BYTES,{a:O,d:W}=i;T=xr(mt(T,M,"\
point")),un(v,"zip215");let N=xr(T),U=T[M-1];N[M-1]=U&-129;let $=hn(N),L=v?f:r.ORDER;cl("point.y",$,vs,L);let z=r.sqr($),D=r.sub(z,r.ONE),C=r.sub(r.mulN(W,z),O),{isValid:I,value:j}=h(D,C);if(!I)throw new Error(
"bad point: invalid y coordinate");let F=p(j),ie=(U&128)!==0;if(!v&&r.is0(j)&&ie)throw new Error("bad point: x=0 and x_0=1");return ie!==F&&(j=r.neg(j)),x.fromAffine({x:j,y:$})}static fromHex(T,v=!1){
return x.fromBytes(Ka(T),v)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(T=6,v=!0){return k.setWindowSize(this,T),v||this.multiply(Ss),this}assertValidity(){let T=this,
{a:v,d:M}=i;if(T.is0())throw new Error("bad point: ZERO");let{X:O,Y:W,Z:N,T:U}=T,$=r.sqr(O),L=r.sqr(W),z=r.sqr(N),D=r.sqr(z),C=r.mul($,v),I=r.mul(r.add(C,L),z),j=r.add(D,r.mul(M,r.mul($,L)));if(!r.eql(
I,j))throw new Error("bad point: equation left != right (1)");let F=r.mul(O,W),ie=r.mul(N,U);if(!r.eql(F,ie))throw new Error("bad point: equation left != right (2)")}equals(T){_(T);let{X:v,Y:M,Z:O}=this,
{X:W,Y:N,Z:U}=T,$=r.mul(v,U),L=r.mul(W,O),z=r.mul(M,U),D=r.mul(N,O);return r.eql($,L)&&r.eql(z,D)}is0(){return this.equals(x.ZERO)}negate(){return new x(r.neg(this.X),this.Y,this.Z,r.neg(this.T))}double(){
let{X:T,Y:v,Z:M}=this,O=r.sqr(T),W=r.sqr(v),N=r.mul(r.sqr(M),Ss),U=m(O),$=r.addN(T,v),L=r.sub(r.subN(r.sqr($),O),W),z=r.addN(U,W),D=r.subN(z,N),C=r.subN(U,W),I=r.mul(L,D),j=r.mul(z,C),F=r.mul(L,C),ie=r.
mul(D,z);return new x(I,j,ie,F)}add(T){_(T);let{d:v}=i,{X:M,Y:O,Z:W,T:N}=this,{X:U,Y:$,Z:L,T:z}=T,D=r.mul(M,U),C=r.mul(O,$),I=r.mul(r.mulN(N,v),z),j=r.mul(W,L),F=r.sub(r.subN(r.mulN(r.addN(M,O),r.addN(
U,$)),D),C),ie=r.subN(j,I),ne=r.addN(j,I),ee=r.sub(C,m(D)),re=r.mul(F,ie),X=r.mul(ne,ee),Y=r.mul(F,ee),me=r.mul(ie,ne);return new x(re,X,me,Y)}subtract(T){return _(T),this.add(T.negate())}multiply(T){
if(!s.isValidNot0(T))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:v,f:M}=k.mulSecret(this,T,l,B);return B([v,M])[0]}multiplyUnsafe(T){if(!s.isValid(T))throw new RangeError(
"invalid scalar: expected 0 <= sc < curve.n");return T===vs?x.ZERO:this.is0()||T===Es?this:k.mulUnsafe(this,T,B)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return k.mulUnsafe(this,
i.n).is0()}toAffine(T){let v=this,M=T;if(M!=null&&typeof M!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof M);let{X:O,Y:W,Z:N}=v,U=v.is0();M==null&&(M=U?r.create(df):r.inv(
N));let $=r.mul(O,M),L=r.mul(W,M),z=r.mul(N,M);if(U)return{x:r.ZERO,y:r.ONE};if(!r.eql(z,r.ONE))throw new Error("invZ was invalid");return{x:$,y:L}}clearCofactor(){return l===Es?this:l===Ss?this.double():
l===xd?this.double().double():l===df?this.double().double().double():this.multiplyUnsafe(l)}toBytes(){let{x:T,y:v}=this.toAffine(),M=r.toBytes(v);return M[M.length-1]|=p(T)?128:0,M}toHex(){return ja(this.
toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let B=E=>af(x,E),k=new xs(x,c);return k.bits>=6&&x.BASE.precompute(6),Object.freeze(x.prototype),Object.freeze(x),x}function mf(e,t,n={}){if(Sr(e),typeof t!="function")throw new Error('"hash" function param is required');let o=t,r=n;Cn(r,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let{prehash:s}=r,{BASE:i,Fp:l,Fn:c}=e,f=o.outputLen,p=2*l.BYTES;if(f!==void 0&&(Ho(f,"hash.outp\
utLen"),f!==p))throw new Error(`hash.outputLen must be ${p}, got ${f}`);let h=r.randomBytes===void 0?il:r.randomBytes,m=r.toMontgomery,y=r.toMontgomerySecret,_=r.adjustScalarBytes===void 0?C=>C:r.adjustScalarBytes,
x=r.domain===void 0?(C,I,j)=>{if(un(j,"phflag"),I.length||j)throw new Error("Contexts/pre-hash are not supported");return C}:r.domain;function B(C){return c.create(hn(C))}function k(C){let I=U.secretKey;
mt(C,U.secretKey,"secretKey");let j=mt(o(C),2*I,"hashedSecretKey"),F=_(j.slice(0,I)),ie=j.slice(I,2*I),ne=B(F);return{head:F,prefix:ie,scalar:ne}}function E(C){let{head:I,prefix:j,scalar:F}=k(C),ie=i.
multiply(F),ne=ie.toBytes();return{head:I,prefix:j,scalar:F,point:ie,pointBytes:ne}}function T(C){return E(C).pointBytes}function v(C=Uint8Array.of(),...I){let j=sl(...I);return B(o(x(j,mt(C,void 0,"c\
ontext"),!!s)))}function M(C,I,j={}){Cn(j,{},{},"options"),C=xr(mt(C,void 0,"message")),s&&(C=s(C));let{prefix:F,scalar:ie,pointBytes:ne}=E(I),ee=v(j.context,F,C),re=i.multiply(ee).toBytes(),X=v(j.context,
re,ne,C),Y=c.create(ee+X*ie);if(!c.isValid(Y))throw new Error("sign failed: invalid s");let me=sl(re,c.toBytes(Y));return mt(me,U.signature,"result")}let O={zip215:r.zip215};function W(C,I,j,F=O){Cn(F);
let{context:ie}=F,ne=F.zip215===void 0?!!O.zip215:F.zip215,ee=U.signature;C=mt(C,ee,"signature"),I=mt(I,void 0,"message"),j=mt(j,U.publicKey,"publicKey"),ne!==void 0&&un(ne,"zip215"),s&&(I=s(I));let re=ee/
2,X=C.subarray(0,re),Y=hn(C.subarray(re,ee)),me,Fe,ye;try{me=e.fromBytes(j,ne),Fe=e.fromBytes(X,ne),ye=i.multiplyUnsafe(Y)}catch{return!1}if(!ne&&me.isSmallOrder())return!1;let le=v(ie,X,j,I);return Fe.
add(me.multiplyUnsafe(le)).subtract(ye).clearCofactor().is0()}let N=l.BYTES,U={secretKey:N,publicKey:N,signature:2*N,seed:N};function $(C){return C=C===void 0?h(U.seed):C,mt(C,U.seed,"seed")}function L(C){
return wr(C)&&C.length===U.secretKey}function z(C,I){try{return!!e.fromBytes(C,I===void 0?O.zip215:I)}catch{return!1}}let D={getExtendedPublicKey:E,randomSecretKey:$,isValidSecretKey:L,isValidPublicKey:z,
toMontgomery(C){if(m===void 0)throw new Error("Montgomery conversion is not supported for this curve");return m(e.fromBytes(C))},toMontgomerySecret(C){if(y===void 0)throw new Error("Montgomery convers\
ion is not supported for this curve");return y(C)}};return Object.freeze(U),Object.freeze(D),Object.freeze({keygen:pf($,T),getPublicKey:T,sign:M,verify:W,utils:D,Point:e,lengths:U})}var ml=BigInt(1),yf=BigInt(2);var Ed=BigInt(5),Sd=BigInt(8),yl=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Td={p:yl,n:BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Sd,
a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6d\
c5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Bd(e){let t=BigInt(10),n=BigInt(20),o=BigInt(40),r=BigInt(80),s=yl,l=e*e%
s*e%s,c=$t(l,yf,s)*l%s,f=$t(c,ml,s)*e%s,p=$t(f,Ed,s)*f%s,h=$t(p,t,s)*p%s,m=$t(h,n,s)*h%s,y=$t(m,o,s)*m%s,_=$t(y,r,s)*y%s,x=$t(_,r,s)*y%s,B=$t(x,t,s)*p%s;return{pow_p_5_8:$t(B,yf,s)*e%s,b2:l}}function _f(e){
return e[0]&=248,e[31]&=127,e[31]|=64,e}var bf=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Ad(e,t){let n=yl,o=Pe(t*t*t,n),r=Pe(o*o*t,n),s=Bd(e*r).pow_p_5_8,
i=Pe(e*o*s,n),l=Pe(t*i*i,n),c=i,f=Pe(i*bf,n),p=l===e,h=l===Pe(-e,n),m=l===Pe(-e*bf,n);return p&&(i=c),(h||m)&&(i=f),rf(i,n)&&(i=Pe(-i,n)),{isValid:p||h,value:i}}var bl=gf(Td,{uvRatio:Ad}),wf=bl.Fp;function Rd(e){
let{y:t}=e;return wf.toBytes(wf.div(ml+t,ml-t))}function kd(e){let t=bl.Fp.BYTES;return on(e,t),_f(br(e.subarray(0,t))).subarray(0,t)}function Ld(e){return mf(bl,br,Object.assign({adjustScalarBytes:_f,toMontgomery:Rd,toMontgomerySecret:kd,zip215:!0},e))}var xf=Ld({});var ft=class extends Error{},Uo=class extends ft{constructor(t){super(`it is of a version that this release cannot read, or is damaged: ${t}`)}};function A(e,t){if(!e)throw new ft(t)}var ut=Do,Mt=mr;function ue(e,t){
return e.length===t.length&&e.every((n,o)=>n===t[o])}function Ts(e){return/^[A-Za-z0-9._-]{1,249}$/.test(e)&&e!=="."&&e!==".."}var pn=e=>Uint8Array.of(e),dn=e=>Uint8Array.of(e>>>8,e),Ot=e=>Uint8Array.
of(e>>>24,e>>>16,e>>>8,e);function Tr(e){let t=Ia(e);return Mt(dn(t.length),t)}var Md=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Ye=class e{constructor(t){this.input=t;this.view=new DataView(t.buffer,
t.byteOffset,t.length)}input;position=0;view;static whole(t,n){let o=new e(t);try{let r=n(o);return A(o.isAtEnd(),"there are bytes left over"),r}catch(r){throw r instanceof ft&&!(r instanceof Uo)?new Uo(
r.message):r}}isAtEnd(){return this.position===this.input.length}since(t){return this.input.subarray(t,this.position)}skip(t){return A(t<=this.input.length-this.position,"it ends too soon"),this.position+=
t,this.position-t}take(t){return this.since(this.skip(t))}u8(){return this.view.getUint8(this.skip(1))}u16(){return this.view.getUint16(this.skip(2))}u32(){let t=this.view.getUint32(this.skip(4));return A(
t<2**31,"a u32 is out of range"),t}u64(t=62n){let n=this.view.getBigUint64(this.skip(8));return A(n<1n<<t,"a u64 is out of range"),n}bool(){let t=this.u8();return A(t<=1,"a bool is neither 0 nor 1"),t===
1}hash(){return this.take(32)}key(){return this.take(32)}sig(){return this.take(64)}bytes(){return this.take(this.u32())}text(){let t=this.take(this.u16());try{return Md.decode(t)}catch{throw new ft("\
a text is not UTF-8")}}name(){let t=this.text();return A(Ts(t),"a name has characters or a length that names may not have"),t}times(t,n){let o=[];for(;o.length<t;)o.push(n(this));return o}list(t,n,o){
let r=this.u32();return A(t<=r&&r<=n,`a list has ${r} items, and may have ${t} to ${n}`),this.times(r,o)}option(t){return this.bool()?t(this):void 0}};var wl=xf.Point,vf=wl.Fn.ORDER,Od=256,Cd=16384,Pd=16,Fo=new Map;function Dd(e){try{let t=wl.fromBytes(e,!1);return!t.is0()&&t.isTorsionFree()?t:void 0}catch{return}}function Id(e){let t=ut(e),n=Fo.get(
t)??{point:Dd(e),uses:0};return Fo.delete(t),Fo.set(t,n),Fo.size>Od&&Fo.delete(Fo.keys().next().value),++n.uses===Pd&&n.point?.precompute(6),n.point}var Bs=new Set;function rn(e,t,n){if(e.length!==32||
n.length!==64)return!1;let o=br(Mt(n.subarray(0,32),e,t)),r=ut(Mt(o,n.subarray(32)));return Bs.has(r)?!0:Hd(e,hn(o)%vf,n)?(Bs.size===Cd&&Bs.clear(),Bs.add(r),!0):!1}function Hd(e,t,n){let o=n.subarray(
0,32),r=hn(n.subarray(32)),s=Id(e);if(!s||r>=vf)return!1;let i=wl.BASE.multiplyUnsafe(r).subtract(s.multiplyUnsafe(t));return!i.is0()&&ue(i.toBytes(),o)}function gn(e,t,...n){return Mt(Tr("tallystick/\
1/ed25519/"+e),t,...n)}var rt={leaf:0,node:1,header:2,slice:3,chainStart:4,roster:5,checkpoint:8,motion:10,messageKey:15};function st(e,...t){let n=qa.create().update(pn(e));for(let o of t)n.update(o);return n.digest()}var zt=(...e)=>st(
rt.leaf,...e);function _l(e){let t=e;for(;t.length>1;){let n=[];for(let o=0;o<t.length;o+=2){let r=t[o+1];n.push(r?st(rt.node,t[o],r):t[o])}t=n}return t[0]}function Ef(e,t,n){A(t<n,"a path's index is \
outside its tree");let o=[];for(let r=t,s=n-1n;s>0n;r>>=1n,s>>=1n){let i=(r&1n)===1n;(i||r<s)&&o.push({sibling:e.hash(),isOnLeft:i})}return o}function Pn(e){let t=e.u16(),n=e.u16();return{index:t,size:n,
steps:Ef(e,BigInt(t),BigInt(n))}}function As(e){let t=e.u64(),n=e.u64();return{index:t,size:n,steps:Ef(e,t,n)}}function qt(e,t){return e.steps.reduce((n,{sibling:o,isOnLeft:r})=>r?st(rt.node,o,n):st(rt.
node,n,o),t)}var xl=1114112,Nd=4096,Ud=4096,Fd=1e3,$d=31,zd=4,qd=16,Vd=2097152;function Af(e){let t=e.position,n=e.u8(),o=e.name(),r=e.key();e.key();let s=e.since(t),i=e.u64(63n),l=e.u64();A(i<1n<<62n||l>1n,"a nam\
ed ID's instance is out of range");let c=e.u32(),f=e.since(t).subarray(0,-4);return e.u64(),e.u64(),{member:n,app:o,signingKey:r,encodedApp:s,encodedPublisher:f,instance:i,expiresAtMillis:l,partition:c,
firstSequence:e.u64()}}function Rf(e){let t=e.position;return{path:Pn(e),signature:e.sig(),credential:e.sig(),encoded:e.since(t)}}function kf(e){let t=e.position;return{...Af(e),count:e.u16(),recordsRoot:e.
hash(),encodedHeader:e.since(t),authorship:Rf(e)}}function jd(e){let t=e.position,n=Af(e),o=e.since(t),r=Rf(e),s=e.bytes();A(s.length<=xl+4,"a slice is too large");let i=[],l=new Ye(s);do A(i.length<Nd,
"a slice has too many records"),i.push(l.bytes());while(!l.isAtEnd());let c=_l(i.map(p=>zt(p))),f=Mt(o,dn(i.length),c);return{...n,count:i.length,recordsRoot:c,encodedHeader:f,authorship:r,records:i}}
function vl(e,t){return zt(Ot(t),st(rt.slice,e.encodedHeader,e.authorship.encoded))}function Rs(e,t){let{path:n,signature:o}=e.authorship,r=gn("request",t,dn(n.size),qt(n,zt(e.encodedHeader)));return rn(
e.signingKey,r,o)}var Sf=2;function Kd(e){let t=e.u32(),n=t>>>24;return A(n!==1,"level 1 must be written as 0"),A(n<=Sf,`a batch is of format level ${n}, and this release reads levels up to ${Sf}`),t&
16777215}function Br(e){let t=e.position;return{group:e.u16(),epoch:Kd(e),partition:e.u32(),height:e.u64(),firstOffset:e.u64(),recordCount:e.u32(),sliceCount:e.u16(),timeMillis:e.u64(),governanceHeight:e.
u64(),slicesRoot:e.hash(),parent:e.hash(),hash:st(rt.header,e.since(t))}}var El=e=>e.firstOffset+BigInt(e.recordCount);function $o(e){e.slice(1).forEach((t,n)=>{let o=e[n];A(ue(t.parent,o.hash)&&t.partition===
o.partition&&t.height===o.height+1n&&t.firstOffset===El(o)&&t.timeMillis>=o.timeMillis&&t.governanceHeight>=o.governanceHeight,`the batch at height ${t.height} does not follow the one before it`)})}function ks(e){
A(e.slice(1).every((t,n)=>t.epoch>=e[n].epoch),"the epoch falls along the chain")}function Tf(e){e.u32();let t=e.u64();e.times(3,()=>e.u64()),e.hash(),e.u64();let n=e.hash();return e.u32(),e.hash(),{height:t,
historyRoot:n}}function Bf(e){let t=(e.u64()+59999n)/60000n,n=Math.min(Number(t),2**31-1);e.u64();let o=e.u16(),r=e.u16();A(r<=qd,"a checkpoint lists too many credentials");let i=e.times(r,()=>(e.u32(),
o===1?e.u32():n)).every(c=>c===n);A(o===(i?0:1),"a checkpoint's set of credentials has the wrong form");let l=e.bytes();A(l.length<=64&&l.at(-1)!==0,"a checkpoint's filter is too long, or ends in a ze\
ro")}function Wd(e){e.u8(),e.list(0,zd,()=>{e.u64(),e.hash(),Bf(e)}),Bf(e)}function Gd(e){let t=1n<<60n,n=1n<<61n,o=(i,l,c)=>A(i<=l&&l<=c,"a checkpoint's retention is out of range"),r=e.u64(),s=e.u64();
o(1000n,r,t),s<n?o(1024n,s,t):(o(1024n,s-n,t-1n),o(1000n,e.u64(),r))}function Ar(e){let t=e.position,n=Tf(e);Tf(e),Gd(e);let o=e.u32(),r=e.hash();A(e.u32()<=Fd,"a checkpoint's recovery is out of range"),
e.u64(),e.u64();let s=e.bytes();return A(s.length<=32768&&s.at(-1)!==0,"a checkpoint's set of rows is too long, or ends in a zero"),e.list(0,$d,Wd),{...n,placements:o,placementsRoot:r,hash:st(rt.checkpoint,
e.since(t))}}function Ls(e){let t=e.position,n=Br(e);A(n.sliceCount<=Ud,"a batch has too many slices");let o=0,r=[],s=e.times(n.sliceCount,()=>{let l=jd(e);return A(e.position-t<=Vd,"a batch is too la\
rge"),A(l.partition===n.partition,"a slice is in a batch of another partition"),r.push(vl(l,o)),o+=l.count,l}),i=s.length>0?_l(r):Ar(e).hash;return A(o===n.recordCount&&ue(i,n.slicesRoot),`the batch a\
t height ${n.height} does not hold what its header says`),{header:n,slices:s,length:e.position-t}}var Rr=2,Lf=3,Yd=1024,oo=31,kr=256;function Zd(e){let t=e.position;return{partition:e.u32(),view:e.u64(),height:e.u64(),batchHash:e.hash(),encoded:e.since(t)}}function Qd(e){let t=e.take(e.u8());return A(
t.at(-1)!==0,"a set of leaves ends in a zero byte"),{leftOut:t,signer:e.u8(),path:Pn(e),signature:e.sig()}}function Dn(e,t){let n=e.u8();return A(n<=(t?Lf:Rr),"a proof is of an unknown phase"),{phase:Math.
min(n,Rr),leaf:Zd(e),path:Pn(e),entries:e.list(0,oo,Qd),anchor:n===Lf?Xd(e):void 0}}function Lr(e,t){return{headers:e.list(1,kr,Br),certificate:Dn(e,t)}}function Xd(e){return{path:As(e),checkpoint:Ar(
e),...Lr(e,!1)}}function Mr(e,t,n,o,r){let{index:s,size:i}=n.path;A(i<=Yd,"a bundle has too many leaves"),A(((o.leftOut[s>>3]??0)>>(s&7)&1)===0,`member ${o.signer} did not vote for it`);let l=qt(n.path,
zt(dn(s),n.leaf.encoded)),c=zt(pn(n.phase),l,dn(i),pn(o.leftOut.length),o.leftOut),f=[dn(t),pn(o.signer),dn(o.path.size),qt(o.path,c)],p=r.filter(({key:h,first:m})=>rn(h,gn("envelope",e.exchange,Ot(m),
...f),o.signature));return A(p.length>0,`the signature of ${e.holder(o.signer).name} is wrong`),p}function Mf(e,t,n){return n.entries.map(o=>{let[r]=Mr(e,t,n,o,e.tenures(t,o.signer));return r.owner})}
function Sl(e,t){return e.partition===t.partition&&e.height===t.height&&ue(e.batchHash,t.hash)}function Or(e,t,n){A(n.phase===Rr,"the votes in a certificate are not attestations"),A(Sl(n.leaf,t),`the \
certificate is not for the batch at height ${t.height}`),A(e.allows(t.epoch,t.governanceHeight),"a batch is of another epoch than the roster says"),A(t.partition!==0||t.group===0,"a governance batch i\
s not of group 0");let o=new Set(n.entries.map(c=>c.signer));A(o.size===n.entries.length,"a member signs a certificate twice"),A(o.size>=e.quorum,`a certificate has ${o.size} signatures, and needs ${e.
quorum}`);let r=n.entries.filter(c=>{let f=e.tenures(t.group,c.signer).filter(p=>p.last>=t.epoch);return Mr(e,t.group,n,c,f).some(p=>!p.isRetired)}),{anchor:s,leaf:i}=n,l=s!==void 0&&Jd(e,t,i,s);return r.
length>e.faults||l}function Cr(e,{headers:t,certificate:n}){return $o(t),ks(t),A(t.every(o=>o.group===t[0].group),"the headers are not of one group"),Or(e,t.at(-1),n)}function Jd(e,t,n,o){let{checkpoint:r,
path:s}=o,i=o.headers[0];return A(i.sliceCount===0&&ue(i.slicesRoot,r.hash),"an anchor is not its header's checkpoint"),A(i.partition===t.partition&&i.group===t.group,"an anchor is of another log"),A(
o.certificate.leaf.view>=n.view,"an anchor is of an earlier view than what it anchors"),A(s.index===t.height-1n&&s.size===r.height&&ue(qt(s,t.hash),r.historyRoot),"an anchor's history does not hold th\
e batch"),Cr(e,o)}var Of=1e3,e0=1e3,t0=131072,n0=/^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;function Cf(e){let t={signing:e.key(),agreement:e.key()};return e.times(2,()=>{let n=e.position;e.text();
let o=e.position-n-2;A(1<=o&&o<=255&&e.u16()!==0,"an address is malformed")}),t}function o0(e){let t=e.position,n=e.u16();A(n!==0,"a charter is for group 0");let o=e.list(4,oo,Cf);return{group:n,nodes:o,
signed:e.since(t),signatures:e.list(0,oo,()=>e.sig())}}function Tl(e){return{epoch:e.u32(),batch:Ls(e),certificate:Dn(e,!0)}}function Ms(e){return{changes:e.list(0,Of,Tl),charter:e.option(o0)}}function r0(e){
let t=e.position;e.take(9);let n=e.u64();return A(n0.test(e.text()),"a motion's reason is too long, or has hidden characters"),A(e.u32()===1&&e.u8()===32,"a motion is not for one change of a seat"),{expiresAtMillis:n,
epoch:e.u32(),member:e.u8(),holder:{name:e.name(),authorityKey:e.key()},keepsCredentials:e.bool(),nodes:e.list(0,e0,()=>({group:e.u16(),keys:Cf(e)})),hash:st(rt.motion,e.since(t))}}function s0(e){A(e.
u8()===4,"an approval is not a vote");let t=e.hash(),n=e.u8();return A(e.u8()===1,"a vote does not approve"),{motion:t,member:n,signature:e.sig()}}function i0(e){return A(e.u8()===32,"the record is no\
t an enactment"),{motion:r0(e),approvals:e.list(0,oo,s0)}}function l0(e,t){let n=new Set(e.everyKey()),o=i=>{A(!n.has(ut(i)),"a change brings back a key that has been used"),n.add(ut(i))},r=e.holder(t.
member),s=t.holder.name!==r.name;if(s){let i=e.everyHolder().some(l=>l.name===t.holder.name);A(!i&&!t.keepsCredentials,"a new member takes over a name or credentials")}(s||!ue(t.holder.authorityKey,r.
authorityKey))&&o(t.holder.authorityKey),t.nodes.forEach(({group:i,keys:l},c)=>{A(i>(t.nodes[c-1]?.group??-1),"a change's nodes are out of order");let f=e.keysOf(i,t.member);(!f||!ue(f.signing,l.signing)||
!ue(f.agreement,l.agreement))&&o(l.signing)})}function Bl(e,{epoch:t,batch:n,certificate:o}){if(t<=e.epoch)return e;A(t===e.epoch+1&&t<=Of,`the change to epoch ${e.epoch+1} is missing`);let{header:r,slices:s}=n;
A(r.partition===0&&r.epoch===e.epoch,"a change is not from the present governance log"),A(r.recordCount===1,"a change is not alone in its batch");let i=s[0].records[0];A(i.length<=t0,"an enactment is \
too large");let{motion:l,approvals:c}=Ye.whole(i,i0);A(l.epoch===t,"a change is for another epoch than its proof"),A(r.timeMillis<=l.expiresAtMillis,"a change was enacted after it had expired"),l0(e,l);
let f=new Set(c.map(x=>x.member));A(f.size===c.length&&f.size>=e.quorum,"a change has no quorum of approvals");for(let{motion:x,member:B,signature:k}of c){let E=gn("vote",e.exchange,x,pn(B),pn(1)),{name:T,
authorityKey:v}=e.holder(B);A(ue(x,l.hash)&&rn(v,E,k),`${T} did not approve`)}A(!o.anchor&&Or(e,r,o),"a change is not conclusively certified");let p=new Map(l.nodes.map(({group:x,keys:B})=>[x,B])),{member:h,
holder:m,keepsCredentials:y}=l,_=o.leaf.view>>40n>0n;return e.withChange({member:h,holder:m,keepsCredentials:y,nodes:p,beganAtHeight:r.height,followsARecovery:_})}function Os(e,{changes:t,charter:n},o){
let r=(t[0]?.epoch??0)-1;A(r<=e.epoch,`it takes a roster of epoch ${r} or later to check, and this one is of epoch ${e.epoch}`);let s=t.reduce(Bl,e),i=o<s.foundingGroups.length;if(!n)return A(i,`group\
 ${o} is not in the roster, and has no charter`),s;A(n.group===o&&!i,"the charter is not for the file's group, or that group needs none"),A(n.nodes.length===s.seats&&n.signatures.length===s.seats,"the\
 charter does not have a node and a signature for each member");let l=gn("charter",s.exchange,n.signed);for(let c=0;c<=s.epoch;c++){let f=(p,h)=>rn(s.holder(h,c).authorityKey,l,p);if(n.signatures.every(
f))return s.withCharter(o,n.nodes,c)}A(!1,"the charter is not signed by all the members")}var Pf=(e,t)=>t===0?e:Pf(t,e%t);function c0(e,t,n){let o=e%n,r=Number(t%BigInt(n));if(r===0)return o;let s=n-1,i=Math.floor(e/n),l=Math.floor(i/s)%s+1;for(;Pf(l,s)!==1;)l++;return(o+1+(i%s+(r-1)*l)%s)%
n}function a0(e,t,n,o){let[r,s]=[e.leaf,t.leaf],i=[e,t].filter(c=>c.phase===Rr).length;A(r.partition===s.partition,"the votes are about different partitions"),A(r.view>>40n===s.view>>40n,"a recovery l\
ies between the votes");let l=n[0];return l?(A(i===2,"only attestations can be linked"),$o(n),A(Sl(s,n.at(-1))&&l.height===r.height+1n,"the link does not join the two votes"),A(!ue(l.parent,r.batchHash),
"the two batches are on one chain"),"fork"):(A(r.height===s.height&&!ue(r.batchHash,s.batchHash),"the votes do not conflict"),i===2?"fork":(A(r.view===s.view,"the votes are of different views"),i===0?
"double-vote":(A(e.entries.length===1&&e.entries[0].signer===c0(r.partition,r.view,o),"such votes conflict only for the view's leader"),"two-proposals")))}function Df(e,t){let{setting:n,group:o,first:r,
second:s,link:i}=Ye.whole(e,h=>({setting:Ms(h),group:h.u16(),first:Dn(h,!1),second:Dn(h,!1),link:h.list(0,kr,Br)})),l=r.entries.map(h=>h.signer);A(l.length>0&&l.length===s.entries.length&&l.every((h,m)=>h===
s.entries[m].signer&&h>(l[m-1]??-1)),"the two proofs do not list the same signers in order");let c=a0(r,s,i,t.seats),f=Os(t,n,o),p=l.map((h,m)=>{let y=Mr(f,o,r,r.entries[m],f.tenures(o,h)),_=Mr(f,o,s,
s.entries[m],y)[0];return{member:h,name:_.owner,retired:_.isRetired}});return{valid:!0,kind:"evidence",conclusive:p.every(h=>!h.retired),partitionId:r.leaf.partition,offence:c,group:o,height:String(r.
leaf.height),culprits:p}}var f0=1e4,If=2**30;function u0(e){let t=e.position,n=e.name(),o=e.u32(),r=o>=If,s=r?o-If:o,i=e.u32(),l=e.u32();A(i!==0&&s+l<=f0,"a placement is out of range");let c=e.list(1,l,()=>e.u16());return{topic:n,
firstIndex:s,firstPartition:i,partitionCount:l,groups:c,isEncrypted:r,encoded:e.since(t)}}function Cs(e){return{setting:Ms(e),placement:u0(e),path:As(e),checkpoint:Ar(e),certified:Lr(e,!0)}}function Ps(e,t,n){
let{setting:o,placement:r,path:s,checkpoint:i,certified:l}=t,c=Os(e,o,n.group);A(s.size===BigInt(i.placements)&&ue(qt(s,zt(r.encoded)),i.placementsRoot),"the topic is not one that the checkpoint state\
s");let f=l.headers[0];A(f.partition===0&&f.sliceCount===0&&ue(f.slicesRoot,i.hash),"the topic's checkpoint is not one of the governance log");let p=Cr(c,l),h=n.partition-r.firstPartition;A(0<=h&&h<r.
partitionCount,"the partition is not in the topic"),A(r.groups[h%r.groups.length]===n.group,"another group hosts the partition");let m={topic:r.topic,partition:r.firstIndex+h,group:n.group};return{roster:c,
conclusive:p,place:m}}function Ds(e,t,n){let{epoch:o}=n,{name:r}=e.holder(t.member,o),s=gn("credential",e.exchange,t.encodedApp);return A(e.issuers(t.member,o).some(i=>rn(i,s,t.authorship.credential)),
`the credential of ${t.app} is not from ${r}`),r}function Hf(e){let t=0;return n=>e.subarray(t,t+=n)}var h0=16777216;function Al(e){let t=new Ye(e(4)).u32();return A(t<=33554432,"a part is too large"),new Ye(e(t)).take(t)}function Nf(e){let t=e.list(1,kr,Ls);return A(t.reduce((n,o)=>n+o.length,0)<=h0,
"a range is too large"),{batches:t,certificate:Dn(e,!0)}}function Uf(e,t){let n=Ye.whole(Al(e),Cs),o=Ye.whole(Al(e),Nf),r=o.batches[0].header,{roster:s,place:i,conclusive:l}=Ps(t,n,r);if(r.height===1n){
let h=st(rt.chainStart,s.exchange,Ot(r.partition));A(ue(r.parent,h)&&r.firstOffset===0n,"the first batch does not follow the chain's start")}let c,f,p=0n;for(;;){let h=o.batches.map(y=>y.header);A(h.every(
y=>y.group===r.group),"the batches are not of one group"),$o(c?[c,...h]:h),ks(h),c=h.at(-1),f=Or(s,c,o.certificate);for(let{header:y,slices:_}of o.batches)for(let x of _)Ds(s,x,y),Rs(x,s.exchange)||(p+=
BigInt(x.count));let m=Al(e);if(m.length===0)break;o=Ye.whole(m,Nf)}return A(e(1).length===0,"there are bytes left over"),{valid:!0,kind:"export",conclusive:f&&l,partitionId:r.partition,...i,firstOffset:String(
r.firstOffset),nextOffset:String(El(c)),firstHeight:String(r.height),lastHeight:String(c.height),chainHash:ut(c.hash),unsigned:String(p)}}function Rl(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var Hs=e=>e?`"${e}" `:"";function p0(e,t=""){if(typeof e!=
"boolean")throw new TypeError(Hs(t)+"expected boolean, got type="+typeof e);return e}function Ns(e,t=""){if(typeof e!="number")throw new TypeError(Hs(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(
e)||e<0)throw new RangeError(Hs(t)+"expected integer >= 0, got "+e);return e}function Ze(e,t,n=""){if(Rl(e)&&(t===void 0||e.length===t))return e;t!==void 0&&Ns(t,"length");let o=Rl(e),r=t!==void 0?` o\
f length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=Hs(n)+"expected Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}function Us(e,t=!0){if(e.destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function d0(e,t){Ze(e,void 0,"output");let n=t.outputLen;if(!(e.
length>=n))throw new RangeError('"output" expected length >= '+n)}function kl(e,t){if(d0(e,t),!Vo(e))throw new Error("invalid output, must be aligned")}function Ff(e){return new Uint8Array(e.buffer,e.
byteOffset,e.byteLength)}function mn(e){return new Uint32Array(e.buffer,e.byteOffset,Math.floor(e.byteLength/4))}function sn(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function zo(e){return new DataView(
e.buffer,e.byteOffset,e.byteLength)}var qo=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function Ll(e){return e<<24&4278190080|e<<8&16711680|e>>>8&65280|e>>>24&255}var Le=qo?e=>e:e=>Ll(
e)>>>0;function g0(e){for(let t=0;t<e.length;t++)e[t]=Ll(e[t]);return e}var Pr=qo?e=>e:g0;function $f(e,t){if(e=Ze(e),t=Ze(t),e.length!==t.length)return!1;let n=0;for(let o=0;o<e.length;o++)n|=e[o]^t[o];return n===0}function Ml(e,t,n){let o=t,r=n||(()=>[]),s=(l,c)=>o(c,...r(l)).update(l).digest(),
i=o(new Uint8Array(e),...r(new Uint8Array(0)));return s.outputLen=i.outputLen,s.blockLen=i.blockLen,s.create=(l,...c)=>o(l,...c),s}var zf=(e,t)=>{function n(o,...r){if(Ze(o,void 0,"key"),e.nonceLength!==
void 0){let h=r[0];Ze(h,e.varSizeNonce?void 0:e.nonceLength,"nonce")}let s=e.tagLength,i=e.nonceLength!==void 0?1:0;if(!e.withAAD){for(let h=i;h<r.length;h++)if(Rl(r[h]))throw new Error("AAD not suppo\
rted")}e.withAAD&&r[i]!==void 0&&Ze(r[i],void 0,"AAD");let l=t(o,...r),c=(h,m)=>{if(m!==void 0){if(h!==2)throw new Error("cipher output not supported");Ze(m,void 0,"output")}},f=!1;return{encrypt(h,m){
if(f)throw new Error("cannot encrypt() twice with same key + nonce");return f=!0,Ze(h,void 0,"data"),c(l.encrypt.length,m),l.encrypt(h,m)},decrypt(h,m){if(Ze(h,void 0,"data"),s&&h.length<s)throw new Error(
'"ciphertext" expected length >= tagLength='+s);return c(l.decrypt.length,m),l.decrypt(h,m)}}}return Object.assign(n,e),n};function qf(e,t,n=!0){if(t===void 0)return new Uint8Array(e);if(Ze(t,e,"outpu\
t"),n&&!Vo(t))throw new Error("invalid output, must be aligned");return t}function Vf(e,t,n){Ns(e),Ns(t),p0(n);let o=new Uint8Array(16),r=zo(o);return r.setBigUint64(0,BigInt(t),n),r.setBigUint64(8,BigInt(
e),n),o}function Vo(e){return e.byteOffset%4===0}function ro(e){return Uint8Array.from(Ze(e))}var so=16,jf=new Uint8Array(16),Dr=mn(jf),m0=225,y0=(e,t,n,o)=>{let r=o&1;return{s3:n<<31|o>>>1,s2:t<<31|n>>>1,s1:e<<31|t>>>1,s0:e>>>1^m0<<24&-(r&1)}},Fs=e=>(e>>>0&255)<<24|(e>>>8&255)<<16|(e>>>16&255)<<
8|e>>>24&255|0;var b0=e=>e>64*1024?8:e>1024?4:2,Ol=class{blockLen=so;outputLen=so;s0=0;s1=0;s2=0;s3=0;finished=!1;destroyed=!1;t;W;windowSize;constructor(t,n){Ze(t,16,"key"),t=ro(t);let o=zo(t),r=o.getUint32(0,!1),s=o.
getUint32(4,!1),i=o.getUint32(8,!1),l=o.getUint32(12,!1),c=[];for(let _=0;_<128;_++)c.push({s0:Fs(r),s1:Fs(s),s2:Fs(i),s3:Fs(l)}),{s0:r,s1:s,s2:i,s3:l}=y0(r,s,i,l);let f=b0(n||1024);if(![1,2,4,8].includes(
f))throw new Error("ghash: invalid window size, expected 2, 4 or 8");this.W=f;let h=128/f,m=this.windowSize=2**f,y=[];for(let _=0;_<h;_++)for(let x=0;x<m;x++){let B=0,k=0,E=0,T=0;for(let v=0;v<f;v++){
if(!(x>>>f-v-1&1))continue;let{s0:O,s1:W,s2:N,s3:U}=c[f*_+v];B^=O,k^=W,E^=N,T^=U}y.push({s0:B,s1:k,s2:E,s3:T})}this.t=y}_updateBlock(t,n,o,r){t^=this.s0,n^=this.s1,o^=this.s2,r^=this.s3;let{W:s,t:i,windowSize:l}=this,
c=0,f=0,p=0,h=0,m=(1<<s)-1,y=0;for(let _ of[t,n,o,r])for(let x=0;x<4;x++){let B=_>>>8*x&255;for(let k=8/s-1;k>=0;k--){let E=B>>>s*k&m,{s0:T,s1:v,s2:M,s3:O}=i[y*l+E];c^=T,f^=v,p^=M,h^=O,y+=1}}this.s0=c,
this.s1=f,this.s2=p,this.s3=h}update(t){Us(this),Ze(t),t=ro(t);let n=mn(t),o=Math.floor(t.length/so),r=t.length%so;for(let s=0;s<o;s++)this._updateBlock(Le(n[s*4+0]),Le(n[s*4+1]),Le(n[s*4+2]),Le(n[s*4+
3]));return r&&(jf.set(t.subarray(o*so)),this._updateBlock(Le(Dr[0]),Le(Dr[1]),Le(Dr[2]),Le(Dr[3])),sn(Dr)),this}destroy(){this.destroyed=!0;let{t}=this;for(let n of t)n.s0=0,n.s1=0,n.s2=0,n.s3=0}digestInto(t){
Us(this),kl(t,this),this.finished=!0;let{s0:n,s1:o,s2:r,s3:s}=this,i=mn(t);i[0]=n,i[1]=o,i[2]=r,i[3]=s,qo||Pr(i.subarray(0,so/4))}digest(){let t=new Uint8Array(so);return this.digestInto(t),this.destroy(),
t}};var Cl=Ml(16,(e,t)=>new Ol(e,t),e=>[e.length]);var Dl=16,w0=4,$s=new Uint8Array(Dl);var _0=283;function x0(e){if(![16,24,32].includes(e.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+e.length)}function Il(e){return e<<1^_0&-(e>>7)}function Kf(e,t){
let n=0;for(;t>0;t>>=1)n^=e&-(t&1),e=Il(e);return n}var v0=(()=>{let e=new Uint8Array(256);for(let n=0,o=1;n<256;n++,o^=Il(o))e[n]=o;let t=new Uint8Array(256);t[0]=99;for(let n=0;n<255;n++){let o=e[255-n];o|=o<<8,t[e[n]]=(o^o>>4^o>>5^o>>6^o>>7^99)&255}
return sn(e),t})();var E0=e=>e<<24|e>>>8,Pl=e=>e<<8|e>>>24;function S0(e,t){if(e.length!==256)throw new Error("wrong sbox length");let n=new Uint32Array(256).map((f,p)=>t(e[p])),o=n.map(Pl),r=o.map(Pl),s=r.map(Pl),i=new Uint32Array(
256*256),l=new Uint32Array(256*256),c=new Uint16Array(256*256);for(let f=0;f<256;f++)for(let p=0;p<256;p++){let h=f*256+p;i[h]=n[f]^o[p],l[h]=r[f]^s[p],c[h]=e[f]<<8|e[p]}return{sbox:e,sbox2:c,T0:n,T1:o,
T2:r,T3:s,T01:i,T23:l}}var Gf=S0(v0,e=>Kf(e,3)<<24|e<<16|e<<8|Kf(e,2));var T0=(()=>{let e=new Uint8Array(16);for(let t=0,n=1;t<16;t++,n=Il(n))e[t]=n;return e})();function B0(e){Ze(e);let t=e.length;x0(e);let{sbox2:n}=Gf,o=[];(!qo||!Vo(e))&&o.push(e=ro(e));let r=Pr(mn(e)),
s=r.length,i=c=>Ir(n,c,c,c,c),l=new Uint32Array(t+28);l.set(r);for(let c=s;c<l.length;c++){let f=l[c-1];c%s===0?f=i(E0(f))^T0[c/s-1]:s>6&&c%s===4&&(f=i(f)),l[c]=l[c-s]^f}return sn(...o),l}function zs(e,t,n,o,r,s){return e[n<<8&65280|o>>>8&255]^t[r>>>8&65280|s>>>24&255]}function Ir(e,t,n,o,r){return e[t&255|n&65280]|e[o>>>16&255|r>>>16&65280]<<16}function Wf(e,t,n,o,r){let{sbox2:s,T01:i,
T23:l}=Gf,c=0;t^=e[c++],n^=e[c++],o^=e[c++],r^=e[c++];let f=e.length/4-2;for(let _=0;_<f;_++){let x=e[c++]^zs(i,l,t,n,o,r),B=e[c++]^zs(i,l,n,o,r,t),k=e[c++]^zs(i,l,o,r,t,n),E=e[c++]^zs(i,l,r,t,n,o);t=
x,n=B,o=k,r=E}let p=e[c++]^Ir(s,t,n,o,r),h=e[c++]^Ir(s,n,o,r,t),m=e[c++]^Ir(s,o,r,t,n),y=e[c++]^Ir(s,r,t,n,o);return{s0:p,s1:h,s2:m,s3:y}}function qs(e,t,n,o,r){Ze(n,Dl,"nonce"),Ze(o),r=qf(o.length,r);let s=n,i=mn(s),l=zo(s),c=mn(o),f=mn(r),p=t?0:12,h=o.length,m=l.getUint32(p,t);for(let _=0;_+4<=c.length;_+=4){let{s0:x,s1:B,s2:k,s3:E}=Wf(
e,Le(i[0]),Le(i[1]),Le(i[2]),Le(i[3]));f[_+0]=c[_+0]^Le(x),f[_+1]=c[_+1]^Le(B),f[_+2]=c[_+2]^Le(k),f[_+3]=c[_+3]^Le(E),m=m+1>>>0,l.setUint32(p,m,t)}let y=Dl*Math.floor(c.length/w0);if(y<h){let{s0:_,s1:x,
s2:B,s3:k}=Wf(e,Le(i[0]),Le(i[1]),Le(i[2]),Le(i[3])),E=new Uint32Array([_,x,B,k]);Pr(E);let T=Ff(E);for(let v=y,M=0;v<h;v++,M++)r[v]=o[v]^T[M];sn(E)}return r}function A0(e,t,n,o,r){let s=r?r.length:0,i=e.create(n,o.length+s);r&&i.update(r);let l=Vf(8*o.length,8*s,t);i.update(o),i.update(l);let c=i.digest();return sn(l),c}var Yf=zf({blockSize:16,nonceLength:12,
tagLength:16,withAAD:!0,varSizeNonce:!0},function(t,n,o){if(n.length<8)throw new Error("aes/gcm: invalid nonce length");let r=16;function s(l,c,f){let p=A0(Cl,!1,l,f,o);for(let h=0;h<c.length;h++)p[h]^=
c[h];return p}function i(){let l=B0(t),c=$s.slice(),f=$s.slice();if(qs(l,!1,f,f,c),n.length===12)f.set(n);else{let h=$s.slice();zo(h).setBigUint64(8,BigInt(n.length*8),!1);let y=Cl.create(c).update(n).
update(h);y.digestInto(f),y.destroy()}let p=qs(l,!1,f,$s);return{xk:l,authKey:c,counter:f,tagMask:p}}return{encrypt(l){let{xk:c,authKey:f,counter:p,tagMask:h}=i(),m=new Uint8Array(l.length+r),y=[c,f,p,
h];Vo(l)||y.push(l=ro(l)),qs(c,!1,p,l,m.subarray(0,l.length));let _=s(f,h,m.subarray(0,m.length-r));return y.push(_),m.set(_,l.length),sn(...y),m},decrypt(l){let{xk:c,authKey:f,counter:p,tagMask:h}=i(),
m=[c,f,h,p];Vo(l)||m.push(l=ro(l));let y=l.subarray(0,-r),_=l.subarray(-r),x=s(f,h,y);if(m.push(x),!$f(x,_))throw sn(...m),new Error("aes-gcm: invalid tag");let B=qs(c,!1,p,y);return sn(...m),B}}});var R0=128,Qf=37,Hl=Qf+32,k0=12,L0=16,Zf="the key in the receipt does not open its message",Xf=e=>e.length>=Hl+L0&&e[0]===R0;function Jf(e,t,n,o){A(ue(st(rt.messageKey,t),e.subarray(Qf,Hl)),Zf);let r=_r(
n.firstSequence+BigInt(o),8),s=Mt(Ot(n.partition),n.encodedPublisher,r);try{return Yf(t,new Uint8Array(k0),s).decrypt(e.subarray(Hl))}catch{throw new ft(Zf)}}function eu(e,t){let n=Ye.whole(e,v=>{let M={provenance:Cs(v),record:v.bytes(),inSlice:Pn(v),slice:kf(v),recordsBefore:v.u32(),inBatch:Pn(v),certified:Lr(v,!0)},O=M.provenance.placement.isEncrypted&&Xf(
M.record);return{...M,messageKey:O&&!v.isAtEnd()?v.key():void 0}}),{record:o,inSlice:r,slice:s,recordsBefore:i,inBatch:l,certified:c}=n,f=c.headers[0],p=zt(o);A(o.length<=xl,"the record is too large"),
A(r.size===s.count&&ue(qt(r,p),s.recordsRoot),"the record is not the one that was published"),A(l.size===f.sliceCount&&ue(qt(l,vl(s,i)),f.slicesRoot)&&s.partition===f.partition,"the publisher's slice \
is not in the batch");let{roster:h,place:m,conclusive:y}=Ps(t,n.provenance,f),_=Cr(h,c)&&y,x=Ds(h,s,f),B=n.messageKey&&Jf(o,n.messageKey,s,r.index),k={valid:!0,kind:"receipt",conclusive:_,partitionId:f.
partition,...m,publisher:{member:x,app:s.app},offset:String(f.firstOffset+BigInt(i+r.index)),timeMillis:String(f.timeMillis),chainHash:ut(f.hash),instance:String(s.instance),expiresAtMillis:String(s.expiresAtMillis),
sequence:String(s.firstSequence+BigInt(r.index)),recordHash:ut(p),...B&&{openedRecord:ut(B)}},E={record:B??o,signers:Mf(h,f.group,c.certificate)};return Rs(s,h.exchange)?{verdict:k,contents:E}:{verdict:{
...k,valid:!1,kind:"unsigned-receipt",reason:"the message is logged, but the publisher's signature is wrong"},contents:E}}var Vs=class e{constructor(t,n,o,r,s=[],i){this.name=t;this.exchange=n;this.founders=o;this.foundingGroups=r;this.changes=s;this.chartered=i}name;exchange;founders;foundingGroups;changes;chartered;get fingerprint(){
return ut(this.exchange)}get epoch(){return this.changes.length}get seats(){return this.founders.length}get faults(){return Math.floor((this.seats-1)/3)}get quorum(){return Math.floor((this.seats+this.
faults)/2)+1}withChange(t){return new e(this.name,this.exchange,this.founders,this.foundingGroups,[...this.changes,t])}withCharter(t,n,o){let r={group:t,nodes:n,signedIn:o};return new e(this.name,this.
exchange,this.founders,this.foundingGroups,this.changes,r)}holder(t,n=this.epoch){let r=this.changes.findLast((s,i)=>i<n&&s.member===t)?.holder??this.founders[t];return A(r!==void 0,`there is no membe\
r ${t}`),r}issuers(t,n){return this.changes.slice(0,n).filter(o=>o.member===t).reduce((o,r)=>[r.holder.authorityKey,...r.keepsCredentials?o:[]],[this.holder(t,0).authorityKey])}allows(t,n){let o=this.
changes.findLastIndex(r=>r.beganAtHeight<=n)+1;return t===o||t<o&&this.changes[t].followsARecovery}keysOf(t,n){return this.changes.findLast(r=>r.member===n&&r.nodes.has(t))?.nodes.get(t)??this.foundingGroups[t]?.[n]}tenures(t,n){
let r=(t===this.chartered?.group?this.chartered.nodes:this.foundingGroups[t])?.[n];A(r!==void 0,`the roster has no node of member ${n} in group ${t}`);let s=this.holder(n,t===this.chartered?.group?this.
chartered.signedIn:0).name,i=[{key:r.signing,owner:s,first:0,last:this.epoch,isRetired:!1}];return this.changes.forEach((l,c)=>{let f=l.member===n?l.nodes.get(t)?.signing:void 0;f&&!ue(f,i[0].key)&&(Object.
assign(i[0],{last:c,isRetired:!0}),i.unshift({key:f,owner:l.holder.name,first:c+1,last:this.epoch,isRetired:!1}))}),i}everyHolder(){return[...this.founders,...this.changes.map(t=>t.holder)]}everyKey(){
let t=[...this.foundingGroups.flat(),...this.changes.flatMap(n=>[...n.nodes.values()])];return[...this.everyHolder().map(n=>n.authorityKey),...t.map(n=>n.signing)].map(ut)}};function io(e,t){return A(typeof e=="object"&&e!==null,`there is no "${t}"`),e[t]}function nu(e,t){let n=io(e,t);return A(typeof n=="string",`"${t}" is not a text`),n}function js(e,t){let n=io(e,t);return A(
Array.isArray(n),`"${t}" is not a list`),n}function Hr(e,t,n){let o=io(e,t);return A(typeof o=="string"&&/^[0-9a-f]*$/i.test(o)&&o.length%2===0,`"${t}" is not hex`),A(n===void 0||o.length===2*n,`"${t}\
" does not have ${n} bytes`),Io(o)}function M0(e){let t=nu(e,"name");return A(Ts(t),"a member's name is not a name"),{name:t,authorityKey:Hr(e,"authorityKey",32)}}function O0(e){return js(e,"nodes").map(
t=>({signing:Hr(t,"signingKey",32),agreement:Hr(t,"agreementKey",32)}))}function C0(e,t,n,o){return st(rt.roster,Tr(e),Ot(t.length),...t.map(r=>Mt(Tr(r.name),r.authorityKey)),Ot(n.length),...n.map(r=>Mt(
...r.flatMap(s=>[s.signing,s.agreement]))),...o===void 0?[]:[Ot(o)])}function P0(e){return e.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g,(t,n)=>n??"")}var tu=e=>new Set(e).size===e.length;function Nr(e){
let t;try{t=JSON.parse(P0(e))}catch{throw new ft("it is not JSON")}let n=nu(t,"name");A(Ts(n),"the exchange's name is not a name"),A([void 0,1].includes(io(t,"version")),"it is of an unknown version");
let o=js(t,"members").map(M0),r=js(t,"groups").map(O0);A(4<=o.length&&o.length<=oo,"it does not have 4 to 31 members"),A(tu(o.map(p=>p.name)),"two members have one name"),A(r.length>0&&r.length<=2**16,
"it has no groups, or too many"),A(r.every(p=>p.length===o.length),"a group does not have one node for each member");let s=io(t,"diskGib");A(s===void 0||Number.isInteger(s)&&8<=s&&s<=2**24,"its disk i\
s not a size");let i=new Vs(n,C0(n,o,r,s),o,r);A(tu(i.everyKey()),"a key appears twice"),A(ue(i.exchange,Hr(t,"exchange",32)),"its fingerprint is not that of its contents");let c=(io(t,"changes")===void 0?
[]:js(t,"changes")).map(p=>Ye.whole(Hr(p,"proof"),Tl)),f=c.reduce(Bl,i);return A(io(t,"epoch")===c.length&&f.epoch===c.length,"its changes do not lead to its epoch"),f}var D0=22;function I0(e){let t="";for(let n=0;n<D0&&!t.endsWith(`
`);n++)t+=String.fromCharCode(...e(1));return t}function H0(e,t){let n=I0(e),o=()=>{let r=e(33554432);return A(n.length+r.length<=33554432,"it is too large"),r};switch(n){case`tallystick-receipt-1
`:return eu(o(),t);case`tallystick-export-1
`:return{verdict:Uf(e,t)};case`tallystick-evidence-1
`:return{verdict:Df(o(),t)};default:throw/^tallystick-(receipt|export|evidence)-[0-9]+\n?$/.test(n)?new Uo(n.trim()):new ft("it is not a Tallystick receipt, export or piece of evidence")}}function Ks(e,t){
try{return H0(typeof e=="function"?e:Hf(e),t)}catch(n){if(n instanceof ft)return{verdict:{valid:!1,reason:n.message}};throw n}}var N0=5e3;async function lo(e){let t=await fetch(e,{signal:AbortSignal.timeout(N0)}).catch(()=>{throw new Error("The node does not answer.")});if(!t.ok)throw new Error(await t.text());return t}function Nl(e,t){
let n=!1,o=async()=>{n||(document.hidden||await t(),setTimeout(o,e))};return o(),()=>n=!0}function In(e,t,n){let[o,r]=Ce({});return et(()=>{let s=!0,i=Nl(t,async()=>{let l=await lo(e).then(async c=>({
value:await c.json()})).catch(c=>({error:c.message}));s&&r({path:e,...l})});return()=>{s=!1,i()}},[e,t,n]),o.path===e?o:{}}function Ul(e,t){return e.find(n=>n.firstPartition<=t&&t<n.firstPartition+n.partitions)}
function jo(e,t){let n=Ul(e,t);return n?`${n.name} / ${t-n.firstPartition}`:t===0?"The governance log":`Partition ${t}`}var U0=new Intl.NumberFormat("en",{maximumFractionDigits:0}),F0=new Intl.NumberFormat("en",{notation:"compact",maximumSignificantDigits:3}),tt=e=>U0.format(e),Fl=e=>F0.format(e),Ct=(e,t,n=t+"s")=>`${tt(
e)} ${e===1?t:n}`;function ou(e,t){let[n,o]=t.findLast(([,r])=>e>=r)??t[0];return`${Number((e/o).toFixed(1)).toLocaleString("en")} ${n}`}function Vt(e){return ou(e,["B","KiB","MiB","GiB","TiB"].map((t,n)=>[
t,1024**n]))}function jt(e){return ou(e,Object.entries({ms:1,s:1e3,min:6e4,h:36e5,d:864e5}))}function yn(e){let t=new Date(Number(e));return isNaN(t.getTime())?`${e} ms after 1970`:t.toISOString().replace(
"T"," ").replace("Z"," UTC")}var $0=["#4c9aff","#2fc6a4","#e9b949","#a98bfa","#f083c2","#93cf55","#f4915a"];function Hn(e){return $0[e]??`hsl(${30+e*113%290} 55% ${e%2?45:72}%)`}var z0=Symbol.for("pv"),q0=0;function d(e,t,n,o,r,s){t||(t={});var i,l,c=t;if("ref"in c&&typeof e!="function")for(l in c={},t)l=="ref"?i=t[l]:c[l]=t[l];var f={type:e,props:c,key:n,ref:i,__k:null,__:null,__b:0,__e:null,__c:null,constructor:z0,
__v:--q0,__i:-1,__u:0};return(r||s)&&(f.__source=r,f.__self=s),de.vnode&&de.vnode(f),f}var V0=4096,j0=/[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;function Qe(e){return e.replace(j0,t=>t===`
`?"\u27E8LF\u27E9":`\u27E8U+${K0(t)}\u27E9`)}var K0=e=>e.codePointAt(0).toString(16).toUpperCase().padStart(4,"0");function ru(e,t){try{return Qe(new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(
e,{stream:t}))}catch{return"hex "+Array.from(e,n=>n.toString(16).padStart(2,"0")).join(" ")}}function W0(e,t){let n=new DataView(e.buffer,e.byteOffset,e.length),o=0,r=c=>e.subarray(o,o+=c),s=()=>n.getUint16(
(o+=2)-2),i=()=>{let c=n.getUint8(o++);if(c>1)throw new RangeError;return c===1},l=()=>i()?r(n.getUint32((o+=4)-4)):void 0;try{if(i())return;i()&&r(8);let c=l(),f=s();for(let h=0;h<f;h++)r(s()),l();let p=l();
return o===t?{key:c,headers:f,value:p}:void 0}catch{return}}var G0=(e,t)=>e===128&&t>=85;function Ws(e){let t=e.start.subarray(0,V0),{length:n,isCommand:o}=e,r=o?void 0:[,"LZ4","zstd"][t[0]??0];if(r)return d(
"span",{class:"faint",children:`${Vt(n)}, compressed with ${r}`});if(!o&&G0(t[0],n))return d("span",{class:"faint",children:`${Vt(n)}, encrypted`});let s=t.length<n,i=o?void 0:W0(t,n),l=i?i.value:t;return d(
We,{children:[i?.key&&d("bdi",{class:"payload key",children:ru(i.key,!1)}),l?d("bdi",{class:"payload",children:ru(l,s)}):d("span",{class:"faint",children:"no value"}),s&&d("span",{class:"faint",children:[
" \u2026 ",Vt(n)," in all"]}),!!i?.headers&&d("span",{class:"faint",children:[" and ",Ct(i.headers,"header")]})]})}var Y0=1500,Z0=3e4,Q0=e=>Uint8Array.from(atob(e),t=>t.charCodeAt(0));function X0({batch:e}){return d("div",{class:"signers",children:e.members.map((t,n)=>e.signers.includes(n)?d("span",{class:"signer \
signed",style:{borderColor:Hn(n)},children:t}):d("span",{class:"signer",title:"Not in this node's certificate, which needs only a quorum",children:t}))})}function J0({batch:e,isGovernance:t}){let n=e.
records-e.messages.length;return d("li",{children:[d("div",{class:"with-legend",children:[d("span",{children:[d("b",{children:["Height ",tt(e.height)]})," ",d("code",{title:e.hash,children:e.hash.slice(
0,12)})," ",d("span",{class:"faint",children:["after ",d("code",{title:e.parent,children:e.parent.slice(0,12)})," \xB7 ",yn(e.timeMillis)," \xB7"," ",e.records?Ct(e.records,"message"):"a checkpoint","\
, ",Vt(e.bytes),e.certifiedAtHeight>e.height&&` \xB7 signed at ${tt(e.certifiedAtHeight)}`]})]}),d(X0,{batch:e})]}),e.messages.map(({offset:o,publisher:r,length:s,start:i})=>d("div",{class:"message",children:[
d("span",{class:"faint",children:[o," \xB7 ",r]}),d("span",{children:i===null?Vt(s):d(Ws,{start:Q0(i),length:s,isCommand:t})})]})),n>0&&d("div",{class:"message faint",children:["and ",tt(n)," more"]})]})}
function su(e){let{live:t,topics:n,partition:o}=e,r=e.upTo&&Number(e.upTo),s=`console/chain?partition=${o}${r?`&upTo=${r}`:""}`,{value:i,error:l}=In(s,r?Z0:Y0),c=t.members[t.leadership.leaders[t.leadership.
partitions.indexOf(o)]??-1],f=Ul(n,o),p=f?.groups[(o-f.firstPartition)%f.groups.length]??t.group,h=i?.batches.at(-1)?.height??0,m=`#/partition/${o}`;return p!==t.group?d("p",{class:"notice",children:[
"Group ",p," holds this partition. Use a console of that group."]}):d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[d("span",{children:[jo(n,o)," ",d("span",{class:"faint",children:[
"ID ",o,c&&`, led by ${c.name}`]})]}),i&&d("span",{class:"legend",children:[r?d("a",{href:m,children:"Follow the newest"}):i.height>0&&d("a",{href:`${m}/${i.height}`,children:"Pause"}),h>i.trimmedHeight+
1&&d("a",{href:`${m}/${h-1}`,children:"Older"})]})]}),l&&d("p",{class:"notice warn",children:l}),i?.height===0&&d("p",{class:"faint",children:"Nothing has been published here yet."}),d("ol",{class:"ch\
ain",children:i?.batches.map(y=>d(J0,{batch:y,isGovernance:o===0},y.height))}),!!i?.trimmedHeight&&d("p",{class:"faint",children:["Batches up to height ",tt(i.trimmedHeight)," have expired."]}),i?.batches.
some(y=>y.messages[0]?.start===null)&&d("p",{class:"faint",children:["To see what messages contain, set ",d("code",{children:'"console": "messages"'})," in this node's configuration."]})]})}var eg={fork:"attested two batches that cannot both be in the log","double-vote":"voted for two different batches in one place","two-proposals":"as leader, backed two different batches in one place"},
iu="It rests on retired keys. Anybody who has obtained them since could have made it.";function lu({of:e}){return d("dl",{children:Object.entries(e).map(([t,n])=>d(We,{children:[d("dt",{children:t}),d(
"dd",{children:n})]}))})}function cu(e,{record:t,signers:n}){return{Message:d(Ws,{start:t,length:t.length,isCommand:!1}),...e.openedRecord!==void 0&&{Encrypted:"Its key shows what the publisher sealed\
. Any reader can check that it could open it too."},Topic:e.topic,"Published by":`${e.publisher.member}/${e.publisher.app}, as its message ${e.sequence}`,"Logged at":`offset ${e.offset} of partition ${e.
partition}, in group ${e.group}`,Time:yn(e.timeMillis),"Signed by":n.join(", "),"Chain hash":d("code",{children:e.chainHash})}}function tg(e){return{Topic:e.topic,Messages:`${tt(BigInt(e.nextOffset)-BigInt(
e.firstOffset))}, from offset ${e.firstOffset}`,Batches:`heights ${e.firstHeight} to ${e.lastHeight} of partition ${e.partition}, in group ${e.group}`,"Chain hash":d("code",{children:e.chainHash})}}function ng(e){
return{Names:e.culprits.map(({name:t,retired:n})=>t+(n?" (by a retired key)":"")).join(", "),Offence:eg[e.offence],Where:`height ${e.height} of the partition with ID ${e.partitionId}, in group ${e.group}`}}
function Gs({file:e,examination:t}){let{verdict:n,contents:o}=t,r=l=>d("h3",{children:[l," ",d("bdi",{class:"faint",children:Qe(e)})]});if(n.kind==="unsigned-receipt")return d("article",{class:"verdic\
t warn",children:[r("Logged, but not signed"),d("p",{children:"Its sender put a wrong signature on it. That this app published it is the quorum's word only."}),!n.conclusive&&d("p",{children:iu}),d(lu,
{of:cu(n,o)})]});if(!n.valid)return d("article",{class:"verdict bad",children:[r("\u2717 Not valid"),d("p",{children:["It proves nothing under this roster: ",n.reason,"."]})]});let s=n.kind==="receipt"?
cu(n,o):n.kind==="export"?tg(n):ng(n),i=n.kind==="export"&&n.unsigned!=="0";return d("article",{class:`verdict ${n.conclusive&&!i?"good":"warn"}`,children:[r(`\u2713 Valid ${n.kind}${n.conclusive?"":"\
, but not conclusive"}`),!n.conclusive&&d("p",{children:iu}),i&&d("p",{children:[n.unsigned," of its messages are in the log without a right signature by their app."]}),d(lu,{of:s})]})}var og=1e4,au=Promise.resolve();function rg({id:e,charge:t,roster:n}){let[o,r]=Ce(),[s,i]=Ce(),l=`console/evidence/${encodeURIComponent(e)}`;return et(()=>{au=au.then(()=>lo(l)).then(async c=>r(Ks(new Uint8Array(
await c.arrayBuffer()),n))).catch(c=>i(c.message))},[l,n]),d("section",{class:"card",children:[d("h2",{class:"with-legend charge",children:[Qe(t),d("a",{href:l,download:e,children:"Save"})]}),o&&d(Gs,
{file:"checked in this browser",examination:o}),s&&!o&&d("p",{class:"notice warn",children:["It was not checked. ",s]})]})}function fu({cases:e,roster:t}){let{value:n,error:o}=In("console/evidence",og,
e);return d("div",{class:"narrow",children:[o&&d("p",{class:"notice warn",children:o}),n?.length===0&&d("p",{class:"notice good",children:"This node holds no evidence against any member."}),d("p",{class:"\
faint",children:["A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An honest member never does. To check one offline: ",d("code",{children:"\
tally verify FILE --roster roster.json"})]}),t&&n?.map(r=>d(rg,{...r,roster:t},r.id))]})}var sg=400,ig=3e5;function uu(e,t){if(!e)return{...t,changedAt:new Map};let{partitions:n,leaders:o}=e.leadership;o.forEach((s,i)=>{t.leadership.partitions[i]===n[i]&&t.leadership.leaders[i]!==s&&e.changedAt.
set(n[i],performance.now())});let r=e.seconds.filter(s=>s.atMillis>t.nowMillis-ig);return{...t,seconds:[...r,...t.seconds],changedAt:e.changedAt}}function hu(){let[e,t]=Ce({});return et(()=>{let n,o=async r=>(await lo(
`console/overview?since=${r}`)).json();return Nl(sg,async()=>{try{let r=await o(n?.seconds.at(-1)?.atMillis??0);n=n&&(n.self!==r.self||n.fingerprint!==r.fingerprint)?uu(void 0,await o(0)):uu(n,r),t({live:n})}catch(r){
t({live:n,error:r.message})}})},[]),e}function pu(){return d("svg",{class:"logo",viewBox:"0 0 28 20","aria-hidden":"true",children:[d("path",{d:"M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z",fill:"#e9b949"}),d("path",{d:"M1 18\
h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z",fill:"#b98a22"})]})}var lg=3e3,cg=80,ag=49,fg="#ff4d5e",ug="#39445a";function $l({leadership:e}){let t=new Set(e.leaderless);return e.partitions.map((n,o)=>({partition:n,leader:e.leaders[o],isLeaderless:t.has(n)}))}function du(e){
let t=e.members.map(()=>[]);for(let n of $l(e))t[n.partition%t.length].push(n);return t}function hg(e,t,n){let o=24;for(;o>3&&Math.floor(t/o)*Math.floor(n/o)<e;)o--;let r=Math.max(1,Math.floor(t/o));return{
side:o,columns:r,rows:Math.max(1,Math.ceil(e/r))}}function pg(e,t,n,o,r){let s=performance.now(),i=o-(o>12?2:o>3?1:0),l=!1;return t.forEach(({partition:c,leader:f,isLeaderless:p},h)=>{let m=_=>{e.fillStyle=
_,e.fillRect(h%r*o,Math.floor(h/r)*o,i,i)};m(p?fg:n.members[f].isHeard?Hn(f):ug);let y=1-(s-(n.changedAt.get(c)??-1/0))/lg;y>0&&!p&&(m(`rgb(255 255 255 / ${y})`),l=!0)}),l}function Ys(e){let{cells:t,live:n}=e,
o=Xn(null),[r,s]=Ce(0),[i,l]=Ce(),{side:c,columns:f,rows:p}=hg(e.most,r,e.height??ag);et(()=>{let _=new ResizeObserver(([x])=>s(Math.floor(x.contentRect.width)));return _.observe(o.current.parentElement),
()=>_.disconnect()},[]),et(()=>{if(r===0)return;let _=o.current;Object.assign(_,{width:r*devicePixelRatio,height:p*c*devicePixelRatio}),Object.assign(_.style,{width:`${r}px`,height:`${p*c}px`});let x=_.
getContext("2d");x.scale(devicePixelRatio,devicePixelRatio);let B,k=()=>{pg(x,t,n,c,f)&&(B=window.setTimeout(k,cg))};return k(),()=>clearTimeout(B)},[n,t.length,t[0]?.partition,r]);let h=(_,x)=>_<f*c?
t[Math.floor(x/c)*f+Math.floor(_/c)]:void 0,m=i&&h(i.x,i.y),y=_=>{let x=h(_.offsetX,_.offsetY);x&&(location.hash=`#/partition/${x.partition}`)};return d("div",{class:"band",children:[d("canvas",{ref:o,
role:"img","aria-label":`The leaders of ${t.length} partitions`,onMouseMove:_=>l({x:_.offsetX,y:_.offsetY}),onMouseLeave:()=>l(void 0),onClick:y}),m&&d("div",{class:"tip",style:{left:`${Math.min(i.x,r-
240)}px`,top:`${i.y+18}px`},children:[d("b",{children:jo(e.topics,m.partition)}),d("br",{}),m.isLeaderless?"waits for":"led by"," ",n.members[m.leader].name]})]})}var dg="uplot",gg="u-hz",mg="u-vt",yg="u-title",bg="u-wrap",wg="u-under",_g="u-over",xg="u-axis",fo="u-off",vg="u-select",Eg="u-cursor-x",Sg="u-cursor-y",Tg="u-cursor-pt",Bg="u-legend",Ag="u-live",Rg="\
u-inline",kg="u-series",Lg="u-marker",gu="u-label",Mg="u-value",Fr="width",$r="height";var mu="bottom",Ko="left",zl="right",sc="#000",yu=sc+"0",ql="mousemove",bu="mousedown",Vl="mouseup",wu="mouseenter",_u="mouseleave",xu="dblclick",Og="resize",Cg="scroll",vu="change",ei="dppxchange",ic="\
--",Jo=typeof window<"u",Yl=Jo?document:null,Go=Jo?window:null,Pg=Jo?navigator:null,he,Zs;function Zl(){let e=devicePixelRatio;he!=e&&(he=e,Zs&&Xl(vu,Zs,Zl),Zs=matchMedia(`(min-resolution: ${he-.001}d\
ppx) and (max-resolution: ${he+.001}dppx)`),uo(vu,Zs,Zl),Go.dispatchEvent(new CustomEvent(ei)))}function xt(e,t){if(t!=null){let n=e.classList;!n.contains(t)&&n.add(t)}}function Ql(e,t){let n=e.classList;
n.contains(t)&&n.remove(t)}function Se(e,t,n){e.style[t]=n+"px"}function Kt(e,t,n,o){let r=Yl.createElement(e);return t!=null&&xt(r,t),n?.insertBefore(r,o),r}function Pt(e,t){return Kt("div",e,t)}var Eu=new WeakMap;
function ln(e,t,n,o,r){let s="translate("+t+"px,"+n+"px)",i=Eu.get(e);s!=i&&(e.style.transform=s,Eu.set(e,s),t<0||n<0||t>o||n>r?xt(e,fo):Ql(e,fo))}var Su=new WeakMap;function Tu(e,t,n){let o=t+n,r=Su.
get(e);o!=r&&(Su.set(e,o),e.style.background=t,e.style.borderColor=n)}var Bu=new WeakMap;function Au(e,t,n,o){let r=t+""+n,s=Bu.get(e);r!=s&&(Bu.set(e,r),e.style.height=n+"px",e.style.width=t+"px",e.style.
marginLeft=o?-t/2+"px":0,e.style.marginTop=o?-n/2+"px":0)}var lc={passive:!0},Dg={...lc,capture:!0};function uo(e,t,n,o){t.addEventListener(e,n,o?Dg:lc)}function Xl(e,t,n,o){t.removeEventListener(e,n,
lc)}Jo&&Zl();function Wt(e,t,n,o){let r;n=n||0,o=o||t.length-1;let s=o<=2147483647;for(;o-n>1;)r=s?n+o>>1:vt((n+o)/2),t[r]<e?n=r:o=r;return e-t[n]<=t[o]-e?n:o}function th(e){return(n,o,r)=>{let s=-1,i=-1;
for(let l=o;l<=r;l++)if(e(n[l])){s=l;break}for(let l=r;l>=o;l--)if(e(n[l])){i=l;break}return[s,i]}}var nh=e=>e!=null,oh=e=>e!=null&&e>0,oi=th(nh),Ig=th(oh);function Hg(e,t,n,o=0,r=!1){let s=r?Ig:oi,i=r?
oh:nh;[t,n]=s(e,t,n);let l=e[t],c=e[t];if(t>-1)if(o==1)l=e[t],c=e[n];else if(o==-1)l=e[n],c=e[t];else for(let f=t;f<=n;f++){let p=e[f];i(p)&&(p<l?l=p:p>c&&(c=p))}return[l??be,c??-be]}function ri(e,t,n,o){
let r=Lu(e),s=Lu(t);e==t&&(r==-1?(e*=n,t/=n):(e/=n,t*=n));let i=n==10?bn:rh,l=r==1?vt:Dt,c=s==1?Dt:vt,f=l(i(Ue(e))),p=c(i(Ue(t))),h=Yo(n,f),m=Yo(n,p);return n==10&&(f<0&&(h=we(h,-f)),p<0&&(m=we(m,-p))),
o||n==2?(e=h*r,t=m*s):(e=ch(e,h),t=si(t,m)),[e,t]}function cc(e,t,n,o){let r=ri(e,t,n,o);return e==0&&(r[0]=0),t==0&&(r[1]=0),r}var ac=.1,Ru={mode:3,pad:ac},qr={pad:0,soft:null,mode:0},Ng={min:qr,max:qr};
function ti(e,t,n,o){return ii(n)?ku(e,t,n):(qr.pad=n,qr.soft=o?0:null,qr.mode=o?3:0,ku(e,t,Ng))}function ae(e,t){return e??t}function Ug(e,t,n){for(t=ae(t,0),n=ae(n,e.length-1);t<=n;){if(e[t]!=null)return!0;
t++}return!1}function ku(e,t,n){let o=n.min,r=n.max,s=ae(o.pad,0),i=ae(r.pad,0),l=ae(o.hard,-be),c=ae(r.hard,be),f=ae(o.soft,be),p=ae(r.soft,-be),h=ae(o.mode,0),m=ae(r.mode,0),y=t-e,_=bn(y),x=ht(Ue(e),
Ue(t)),B=bn(x),k=Ue(B-_);(y<1e-24||k>10)&&(y=0,(e==0||t==0)&&(y=1e-24,h==2&&f!=be&&(s=0),m==2&&p!=-be&&(i=0)));let E=y||x||1e3,T=bn(E),v=Yo(10,vt(T)),M=E*(y==0?e==0?.1:1:s),O=we(ch(e-M,v/10),24),W=e>=
f&&(h==1||h==3&&O<=f||h==2&&O>=f)?f:be,N=ht(l,O<W&&e>=W?W:Gt(W,O)),U=E*(y==0?t==0?.1:1:i),$=we(si(t+U,v/10),24),L=t<=p&&(m==1||m==3&&$>=p||m==2&&$<=p)?p:-be,z=Gt(c,$>L&&t<=L?L:ht(L,$));return N==z&&N==
0&&(z=100),[N,z]}var Fg=new Intl.NumberFormat(Jo?Pg.language:"en-US"),fc=e=>Fg.format(e),Et=Math,Js=Et.PI,Ue=Et.abs,vt=Et.floor,Ne=Et.round,Dt=Et.ceil,Gt=Et.min,ht=Et.max,Yo=Et.pow,Lu=Et.sign,bn=Et.log10,
rh=Et.log2,$g=(e,t=1)=>Et.sinh(e)*t,jl=(e,t=1)=>Et.asinh(e/t),be=1/0;function Mu(e){return(bn((e^e>>31)-(e>>31))|0)+1}function Jl(e,t,n){return Gt(ht(e,t),n)}function sh(e){return typeof e=="function"}
function se(e){return sh(e)?e:()=>e}var zg=()=>{},ih=e=>e,lh=(e,t)=>t,qg=e=>null,Ou=e=>!0,Cu=(e,t)=>e==t,Vg=/\.\d*?(?=9{6,}|0{6,})/gm,ho=e=>{if(fh(e)||Un.has(e))return e;let t=`${e}`,n=t.match(Vg);if(n==
null)return e;let o=n[0].length-1;if(t.indexOf("e-")!=-1){let[r,s]=t.split("e");return+`${ho(r)}e${s}`}return we(e,o)};function co(e,t){return ho(we(ho(e/t))*t)}function si(e,t){return ho(Dt(ho(e/t))*
t)}function ch(e,t){return ho(vt(ho(e/t))*t)}function we(e,t=0){if(fh(e))return e;let n=10**t,o=e*n*(1+Number.EPSILON);return Ne(o)/n}var Un=new Map;function ah(e){return((""+e).split(".")[1]||"").length}
function jr(e,t,n,o){let r=[],s=o.map(ah);for(let i=t;i<n;i++){let l=Ue(i),c=we(Yo(e,i),l);for(let f=0;f<o.length;f++){let p=e==10?+`${o[f]}e${i}`:o[f]*c,h=(i>=0?0:l)+(i>=s[f]?0:s[f]),m=e==10?p:we(p,h);
r.push(m),Un.set(m,h)}}return r}var Vr={},uc=[],Zo=[null,null],Nn=Array.isArray,fh=Number.isInteger,jg=e=>e===void 0;function Pu(e){return typeof e=="string"}function ii(e){let t=!1;if(e!=null){let n=e.
constructor;t=n==null||n==Object}return t}function Kg(e){return e!=null&&typeof e=="object"}var Wg=Object.getPrototypeOf(Uint8Array),uh="__proto__";function Qo(e,t=ii){let n;if(Nn(e)){let o=e.find(r=>r!=
null);if(Nn(o)||t(o)){n=Array(e.length);for(let r=0;r<e.length;r++)n[r]=Qo(e[r],t)}else n=e.slice()}else if(e instanceof Wg)n=e.slice();else if(t(e)){n={};for(let o in e)o!=uh&&(n[o]=Qo(e[o],t))}else n=
e;return n}function De(e){let t=arguments;for(let n=1;n<t.length;n++){let o=t[n];for(let r in o)r!=uh&&(ii(e[r])?De(e[r],Qo(o[r])):e[r]=Qo(o[r]))}return e}var Gg=0,Yg=1,Zg=2;function Qg(e,t,n){for(let o=0,
r,s=-1;o<t.length;o++){let i=t[o];if(i>s){for(r=i-1;r>=0&&e[r]==null;)e[r--]=null;for(r=i+1;r<n&&e[r]==null;)e[s=r++]=null}}}function Xg(e,t){if(tm(e)){let i=e[0].slice();for(let l=1;l<e.length;l++)i.
push(...e[l].slice(1));return nm(i[0])||(i=em(i)),i}let n=new Set;for(let i=0;i<e.length;i++){let c=e[i][0],f=c.length;for(let p=0;p<f;p++)n.add(c[p])}let o=[Array.from(n).sort((i,l)=>i-l)],r=o[0].length,
s=new Map;for(let i=0;i<r;i++)s.set(o[0][i],i);for(let i=0;i<e.length;i++){let l=e[i],c=l[0];for(let f=1;f<l.length;f++){let p=l[f],h=Array(r).fill(void 0),m=t?t[i][f]:Yg,y=[];for(let _=0;_<p.length;_++){
let x=p[_],B=s.get(c[_]);x===null?m!=Gg&&(h[B]=x,m==Zg&&y.push(B)):h[B]=x}Qg(h,y,r),o.push(h)}}return o}var Jg=typeof queueMicrotask>"u"?e=>Promise.resolve().then(e):queueMicrotask;function em(e){let t=e[0],
n=t.length,o=Array(n);for(let s=0;s<o.length;s++)o[s]=s;o.sort((s,i)=>t[s]-t[i]);let r=[];for(let s=0;s<e.length;s++){let i=e[s],l=Array(n);for(let c=0;c<n;c++)l[c]=i[o[c]];r.push(l)}return r}function tm(e){
let t=e[0][0],n=t.length;for(let o=1;o<e.length;o++){let r=e[o][0];if(r.length!=n)return!1;if(r!=t){for(let s=0;s<n;s++)if(r[s]!=t[s])return!1}}return!0}function nm(e,t=100){let n=e.length;if(n<=1)return!0;
let o=0,r=n-1;for(;o<=r&&e[o]==null;)o++;for(;r>=o&&e[r]==null;)r--;if(r<=o)return!0;let s=ht(1,vt((r-o+1)/t));for(let i=e[o],l=o+s;l<=r;l+=s){let c=e[l];if(c!=null){if(c<=i)return!1;i=c}}return!0}var hh=[
"January","February","March","April","May","June","July","August","September","October","November","December"],ph=["Sunday","Monday","Tuesday","Wednesday","Thursday","Friday","Saturday"];function dh(e){
return e.slice(0,3)}var om=ph.map(dh),rm=hh.map(dh),sm={MMMM:hh,MMM:rm,WWWW:ph,WWW:om};function Ur(e){return(e<10?"0":"")+e}function im(e){return(e<10?"00":e<100?"0":"")+e}var lm={YYYY:e=>e.getFullYear(),
YY:e=>(e.getFullYear()+"").slice(2),MMMM:(e,t)=>t.MMMM[e.getMonth()],MMM:(e,t)=>t.MMM[e.getMonth()],MM:e=>Ur(e.getMonth()+1),M:e=>e.getMonth()+1,DD:e=>Ur(e.getDate()),D:e=>e.getDate(),WWWW:(e,t)=>t.WWWW[e.
getDay()],WWW:(e,t)=>t.WWW[e.getDay()],HH:e=>Ur(e.getHours()),H:e=>e.getHours(),h:e=>{let t=e.getHours();return t==0?12:t>12?t-12:t},AA:e=>e.getHours()>=12?"PM":"AM",aa:e=>e.getHours()>=12?"pm":"am",a:e=>e.
getHours()>=12?"p":"a",mm:e=>Ur(e.getMinutes()),m:e=>e.getMinutes(),ss:e=>Ur(e.getSeconds()),s:e=>e.getSeconds(),fff:e=>im(e.getMilliseconds())};function hc(e,t){t=t||sm;let n=[],o=/\{([a-z]+)\}|[^{]+/gi,
r;for(;r=o.exec(e);)n.push(r[0][0]=="{"?lm[r[1]]:r[0]);return s=>{let i="";for(let l=0;l<n.length;l++)i+=typeof n[l]=="string"?n[l]:n[l](s,t);return i}}var cm=new Intl.DateTimeFormat().resolvedOptions().
timeZone;function am(e,t){let n;return t=="UTC"||t=="Etc/UTC"?n=new Date(+e+e.getTimezoneOffset()*6e4):t==cm?n=e:(n=new Date(e.toLocaleString("en-US",{timeZone:t})),n.setMilliseconds(e.getMilliseconds())),
n}var gh=e=>e%1==0,ni=[1,2,2.5,5],fm=jr(10,-32,0,ni),mh=jr(10,0,32,ni),um=mh.filter(gh),ao=fm.concat(mh),pc=`
`,yh="{YYYY}",Du=pc+yh,bh="{M}/{D}",zr=pc+bh,Qs=zr+"/{YY}",wh="{aa}",hm="{h}:{mm}",Wo=hm+wh,Iu=pc+Wo,Hu=":{ss}",pe=null;function _h(e){let t=e*1e3,n=t*60,o=n*60,r=o*24,s=r*30,i=r*365,c=(e==1?jr(10,0,3,
ni).filter(gh):jr(10,-3,0,ni)).concat([t,t*5,t*10,t*15,t*30,n,n*5,n*10,n*15,n*30,o,o*2,o*3,o*4,o*6,o*8,o*12,r,r*2,r*3,r*4,r*5,r*6,r*7,r*8,r*9,r*10,r*15,s,s*2,s*3,s*4,s*6,i,i*2,i*5,i*10,i*25,i*50,i*100]),
f=[[i,yh,pe,pe,pe,pe,pe,pe,1],[r*28,"{MMM}",Du,pe,pe,pe,pe,pe,1],[r,bh,Du,pe,pe,pe,pe,pe,1],[o,"{h}"+wh,Qs,pe,zr,pe,pe,pe,1],[n,Wo,Qs,pe,zr,pe,pe,pe,1],[t,Hu,Qs+" "+Wo,pe,zr+" "+Wo,pe,Iu,pe,1],[e,Hu+"\
.{fff}",Qs+" "+Wo,pe,zr+" "+Wo,pe,Iu,pe,1]];function p(h){return(m,y,_,x,B,k)=>{let E=[],T=B>=i,v=B>=s&&B<i,M=h(_),O=we(M*e,3),W=Kl(M.getFullYear(),T?0:M.getMonth(),v||T?1:M.getDate()),N=we(W*e,3);if(v||
T){let U=v?B/s:0,$=T?B/i:0,L=O==N?O:we(Kl(W.getFullYear()+$,W.getMonth()+U,1)*e,3),z=new Date(Ne(L/e)),D=z.getFullYear(),C=z.getMonth();for(let I=0;L<=x;I++){let j=Kl(D+$*I,C+U*I,1),F=j-h(we(j*e,3));L=
we((+j+F)*e,3),L<=x&&E.push(L)}}else{let U=B>=r?r:B,$=vt(_)-vt(O),L=N+$+si(O-N,U);E.push(L);let z=h(L),D=z.getHours()+z.getMinutes()/n+z.getSeconds()/o,C=B/o,I=m.axes[y]._space,j=k/I;for(;L=we(L+B,e==
1?0:3),!(L>x);)if(C>1){let F=vt(we(D+C,6))%24,ee=h(L).getHours()-F;ee>1&&(ee=-1),L-=ee*o,D=(D+C)%24;let re=E[E.length-1];we((L-re)/B,3)*j>=.7&&E.push(L)}else E.push(L)}return E}}return[c,f,p]}var[pm,dm,
gm]=_h(1),[mm,ym,bm]=_h(.001);jr(2,-53,53,[1]);function Nu(e,t){return e.map(n=>n.map((o,r)=>r==0||r==8||o==null?o:t(r==1||n[8]==0?o:n[1]+o)))}function Uu(e,t){return(n,o,r,s,i)=>{let l=t.find(_=>i>=_[0])||
t[t.length-1],c,f,p,h,m,y;return o.map(_=>{let x=e(_),B=x.getFullYear(),k=x.getMonth(),E=x.getDate(),T=x.getHours(),v=x.getMinutes(),M=x.getSeconds(),O=B!=c&&l[2]||k!=f&&l[3]||E!=p&&l[4]||T!=h&&l[5]||
v!=m&&l[6]||M!=y&&l[7]||l[1];return c=B,f=k,p=E,h=T,m=v,y=M,O(x)})}}function wm(e,t){let n=hc(t);return(o,r,s,i,l)=>r.map(c=>n(e(c)))}function Kl(e,t,n){return new Date(e,t,n)}function Fu(e,t){return t(
e)}var _m="{YYYY}-{MM}-{DD} {h}:{mm}{aa}";function $u(e,t){return(n,o,r,s)=>s==null?ic:t(e(o))}function xm(e,t){let n=e.series[t];return n.width?n.stroke(e,t):n.points.width?n.points.stroke(e,t):null}
function vm(e,t){return e.series[t].fill(e,t)}var Em={show:!0,live:!0,isolate:!1,mount:zg,markers:{show:!0,width:2,stroke:xm,fill:vm,dash:"solid"},idx:null,idxs:null,values:[]};function Sm(e,t){let n=e.
cursor.points,o=Pt(),r=n.size(e,t);Se(o,Fr,r),Se(o,$r,r);let s=r/-2;Se(o,"marginLeft",s),Se(o,"marginTop",s);let i=n.width(e,t,r);return i&&Se(o,"borderWidth",i),o}function Tm(e,t){let n=e.series[t].points;
return n._fill||n._stroke}function Bm(e,t){let n=e.series[t].points;return n._stroke||n._fill}function Am(e,t){return e.series[t].points.size}var Wl=[0,0];function Rm(e,t,n){return Wl[0]=t,Wl[1]=n,Wl}
function Xs(e,t,n,o=!0){return r=>{r.button==0&&(!o||r.target==t)&&n(r)}}function Gl(e,t,n,o=!0){return r=>{(!o||r.target==t)&&n(r)}}var km={show:!0,x:!0,y:!0,lock:!1,move:Rm,points:{one:!1,show:Sm,size:Am,
width:0,stroke:Bm,fill:Tm},bind:{mousedown:Xs,mouseup:Xs,click:Xs,dblclick:Xs,mousemove:Gl,mouseleave:Gl,mouseenter:Gl},drag:{setScale:!0,x:!0,y:!1,dist:0,uni:null,click:(e,t)=>{t.stopPropagation(),t.
stopImmediatePropagation()},_x:!1,_y:!1},focus:{dist:(e,t,n,o,r)=>o-r,prox:-1,bias:0},hover:{skip:[void 0],prox:null,bias:0},left:-10,top:-10,idx:null,dataIdx:null,idxs:null,event:null},xh={show:!0,stroke:"\
rgba(0,0,0,0.07)",width:2},dc=De({},xh,{filter:lh}),vh=De({},dc,{size:10}),Eh=De({},xh,{show:!1}),gc='12px system-ui, -apple-system, "Segoe UI", Roboto, "Helvetica Neue", Arial, "Noto Sans", sans-seri\
f, "Apple Color Emoji", "Segoe UI Emoji", "Segoe UI Symbol", "Noto Color Emoji"',Sh="bold "+gc,Th=1.5,zu={show:!0,scale:"x",stroke:sc,space:50,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Sh,
side:2,grid:dc,ticks:vh,border:Eh,font:gc,lineGap:Th,rotate:0},Lm="Value",Mm="Time",qu={show:!0,scale:"x",auto:!1,sorted:1,min:be,max:-be,idxs:[]};function Om(e,t,n,o,r){return t.map(s=>s==null?"":fc(
s))}function Cm(e,t,n,o,r,s,i){let l=[],c=Un.get(r)||0;n=i?n:we(si(n,r),c);for(let f=n;f<=o;f=we(f+r,c))l.push(Object.is(f,-0)?0:f);return l}function ec(e,t,n,o,r,s,i){let l=[],c=e.scales[e.axes[t].scale].
log,f=c==10?bn:rh,p=vt(f(n));r=Yo(c,p),c==10&&(r=ao[Wt(r,ao)]);let h=n,m=r*c;c==10&&(m=ao[Wt(m,ao)]);do l.push(h),h=h+r,c==10&&!Un.has(h)&&(h=we(h,Un.get(r))),h>=m&&(r=h,m=r*c,c==10&&(m=ao[Wt(m,ao)]));while(h<=
o);return l}function Pm(e,t,n,o,r,s,i){let c=e.scales[e.axes[t].scale].asinh,f=o>c?ec(e,t,ht(c,n),o,r):[c],p=o>=0&&n<=0?[0]:[];return(n<-c?ec(e,t,ht(c,-o),-n,r):[c]).reverse().map(m=>-m).concat(p,f)}var Bh=/./,
Dm=/[12357]/,Im=/[125]/,Vu=/1/,tc=(e,t,n,o)=>e.map((r,s)=>t==4&&r==0||s%o==0&&n.test(r.toExponential()[r<0?1:0])?r:null);function Hm(e,t,n,o,r){let s=e.axes[n],i=s.scale,l=e.scales[i],c=e.valToPos,f=s.
_space,p=c(10,i),h=c(9,i)-p>=f?Bh:c(7,i)-p>=f?Dm:c(5,i)-p>=f?Im:Vu;if(h==Vu){let m=Ue(c(1,i)-p);if(m<f)return tc(t.slice().reverse(),l.distr,h,Dt(f/m)).reverse()}return tc(t,l.distr,h,1)}function Nm(e,t,n,o,r){
let s=e.axes[n],i=s.scale,l=s._space,c=e.valToPos,f=Ue(c(1,i)-c(2,i));return f<l?tc(t.slice().reverse(),3,Bh,Dt(l/f)).reverse():t}function Um(e,t,n,o){return o==null?ic:t==null?"":fc(t)}var ju={show:!0,
scale:"y",stroke:sc,space:30,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Sh,side:3,grid:dc,ticks:vh,border:Eh,font:gc,lineGap:Th,rotate:0};function Fm(e,t){let n=3+(e||1)*2;return we(n*t,
3)}function $m(e,t){let{scale:n,idxs:o}=e.series[0],r=e._data[0],s=e.valToPos(r[o[0]],n,!0),i=e.valToPos(r[o[1]],n,!0),l=Ue(i-s),c=e.series[t],f=l/(c.points.space*he);return o[1]-o[0]<=f}var Ku={scale:null,
auto:!0,sorted:0,min:be,max:-be},Ah=(e,t,n,o,r)=>r,Wu={show:!0,auto:!0,sorted:0,gaps:Ah,alpha:1,facets:[De({},Ku,{scale:"x"}),De({},Ku,{scale:"y"})]},Gu={scale:"y",auto:!0,sorted:0,show:!0,spanGaps:!1,
gaps:Ah,alpha:1,points:{show:$m,filter:null},values:null,min:be,max:-be,idxs:[],path:null,clip:null};function zm(e,t,n,o,r){return n/10}var Rh={time:!0,auto:!0,distr:1,log:10,asinh:1,min:null,max:null,
dir:1,ori:0},qm=De({},Rh,{time:!1,ori:1}),Yu={};function kh(e,t){let n=Yu[e];return n||(n={key:e,plots:[],sub(o){n.plots.push(o)},unsub(o){n.plots=n.plots.filter(r=>r!=o)},pub(o,r,s,i,l,c,f){for(let p=0;p<
n.plots.length;p++)n.plots[p]!=r&&n.plots[p].pub(o,r,s,i,l,c,f)}},e!=null&&(Yu[e]=n)),n}var Xo=1,nc=2;function po(e,t,n){let o=e.mode,r=e.series[t],s=o==2?e._data[t]:e._data,i=e.scales,l=e.bbox,c=s[0],
f=o==2?s[1]:s[t],p=o==2?i[r.facets[0].scale]:i[e.series[0].scale],h=o==2?i[r.facets[1].scale]:i[r.scale],m=l.left,y=l.top,_=l.width,x=l.height,B=e.valToPosH,k=e.valToPosV;return p.ori==0?n(r,c,f,p,h,B,
k,m,y,_,x,ci,er,fi,Mh,Ch):n(r,c,f,p,h,k,B,y,m,x,_,ai,tr,bc,Oh,Ph)}function mc(e,t){let n=0,o=0,r=ae(e.bands,uc);for(let s=0;s<r.length;s++){let i=r[s];i.series[0]==t?n=i.dir:i.series[1]==t&&(i.dir==1?
o|=1:o|=2)}return[n,o==1?-1:o==2?1:o==3?2:0]}function Vm(e,t,n,o,r){let s=e.mode,i=e.series[t],l=s==2?i.facets[1].scale:i.scale,c=e.scales[l];return r==-1?c.min:r==1?c.max:c.distr==3?c.dir==1?c.min:c.
max:0}function wn(e,t,n,o,r,s){return po(e,t,(i,l,c,f,p,h,m,y,_,x,B)=>{let k=i.pxRound,E=f.dir*(f.ori==0?1:-1),T=f.ori==0?er:tr,v,M;E==1?(v=n,M=o):(v=o,M=n);let O=k(h(l[v],f,x,y)),W=k(m(c[v],p,B,_)),N=k(
h(l[M],f,x,y)),U=k(m(s==1?p.max:p.min,p,B,_)),$=new Path2D(r);return T($,N,U),T($,O,U),T($,O,W),$})}function li(e,t,n,o,r,s){let i=null;if(e.length>0){i=new Path2D;let l=t==0?fi:bc,c=n;for(let h=0;h<e.
length;h++){let m=e[h];if(m[1]>m[0]){let y=m[0]-c;y>0&&l(i,c,o,y,o+s),c=m[1]}}let f=n+r-c,p=10;f>0&&l(i,c,o-p/2,f,o+s+p)}return i}function jm(e,t,n){let o=e[e.length-1];o&&o[0]==t?o[1]=n:e.push([t,n])}
function yc(e,t,n,o,r,s,i){let l=[],c=e.length;for(let f=r==1?n:o;f>=n&&f<=o;f+=r)if(t[f]===null){let h=f,m=f;if(r==1)for(;++f<=o&&t[f]===null;)m=f;else for(;--f>=n&&t[f]===null;)m=f;let y=s(e[h]),_=m==
h?y:s(e[m]),x=h-r;y=i<=0&&x>=0&&x<c?s(e[x]):y;let k=m+r;_=i>=0&&k>=0&&k<c?s(e[k]):_,_>=y&&l.push([y,_])}return l}function Zu(e){return e==0?ih:e==1?Ne:t=>co(t,e)}function Lh(e){let t=e==0?ci:ai,n=e==0?
(r,s,i,l,c,f)=>{r.arcTo(s,i,l,c,f)}:(r,s,i,l,c,f)=>{r.arcTo(i,s,c,l,f)},o=e==0?(r,s,i,l,c)=>{r.rect(s,i,l,c)}:(r,s,i,l,c)=>{r.rect(i,s,c,l)};return(r,s,i,l,c,f=0,p=0)=>{f==0&&p==0?o(r,s,i,l,c):(f=Gt(f,
l/2,c/2),p=Gt(p,l/2,c/2),t(r,s+f,i),n(r,s+l,i,s+l,i+c,f),n(r,s+l,i+c,s,i+c,p),n(r,s,i+c,s,i,p),n(r,s,i,s+l,i,f),r.closePath())}}var ci=(e,t,n)=>{e.moveTo(t,n)},ai=(e,t,n)=>{e.moveTo(n,t)},er=(e,t,n)=>{
e.lineTo(t,n)},tr=(e,t,n)=>{e.lineTo(n,t)},fi=Lh(0),bc=Lh(1),Mh=(e,t,n,o,r,s)=>{e.arc(t,n,o,r,s)},Oh=(e,t,n,o,r,s)=>{e.arc(n,t,o,r,s)},Ch=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(t,n,o,r,s,i)},Ph=(e,t,n,o,r,s,i)=>{
e.bezierCurveTo(n,t,r,o,i,s)};function Dh(e){return(t,n,o,r,s)=>po(t,n,(i,l,c,f,p,h,m,y,_,x,B)=>{let{pxRound:k,points:E}=i,T,v;f.ori==0?(T=ci,v=Mh):(T=ai,v=Oh);let M=we(E.width*he,3),O=(E.size-E.width)/
2*he,W=we(O*2,3),N=new Path2D,U=new Path2D,{left:$,top:L,width:z,height:D}=t.bbox;fi(U,$-W,L-W,z+W*2,D+W*2);let C=I=>{if(c[I]!=null){let j=k(h(l[I],f,x,y)),F=k(m(c[I],p,B,_));T(N,j+O,F),v(N,j,F,O,0,Js*
2)}};if(s)s.forEach(C);else for(let I=o;I<=r;I++)C(I);return{stroke:M>0?N:null,fill:N,clip:U,flags:Xo|nc}})}function Ih(e){return(t,n,o,r,s,i)=>{o!=r&&(s!=o&&i!=o&&e(t,n,o),s!=r&&i!=r&&e(t,n,r),e(t,n,
i))}}var Km=Ih(er),Wm=Ih(tr);function Hh(e){let t=ae(e?.alignGaps,0);return(n,o,r,s)=>po(n,o,(i,l,c,f,p,h,m,y,_,x,B)=>{[r,s]=oi(c,r,s);let k=i.pxRound,E=D=>k(h(D,f,x,y)),T=D=>k(m(D,p,B,_)),v,M;f.ori==
0?(v=er,M=Km):(v=tr,M=Wm);let O=f.dir*(f.ori==0?1:-1),W={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:Xo},N=W.stroke,U=!1;if(s-r>=x*4){let D=Y=>n.posToVal(Y,f.key,!0),C=null,I=null,
j,F,ie,ne=E(l[O==1?r:s]),ee=E(l[r]),re=E(l[s]),X=D(O==1?ee+1:re-1);for(let Y=O==1?r:s;Y>=r&&Y<=s;Y+=O){let me=l[Y],ye=(O==1?me<X:me>X)?ne:E(me),le=c[Y];ye==ne?le!=null?(F=le,C==null?(v(N,ye,T(F)),j=C=
I=F):F<C?C=F:F>I&&(I=F)):le===null&&(U=!0):(C!=null&&M(N,ne,T(C),T(I),T(j),T(F)),le!=null?(F=le,v(N,ye,T(F)),C=I=j=F):(C=I=null,le===null&&(U=!0)),ne=ye,X=D(ne+O))}C!=null&&C!=I&&ie!=ne&&M(N,ne,T(C),T(
I),T(j),T(F))}else for(let D=O==1?r:s;D>=r&&D<=s;D+=O){let C=c[D];C===null?U=!0:C!=null&&v(N,E(l[D]),T(C))}let[L,z]=mc(n,o);if(i.fill!=null||L!=0){let D=W.fill=new Path2D(N),C=i.fillTo(n,o,i.min,i.max,
L),I=T(C),j=E(l[r]),F=E(l[s]);O==-1&&([F,j]=[j,F]),v(D,F,I),v(D,j,I)}if(!i.spanGaps){let D=[];U&&D.push(...yc(l,c,r,s,O,E,t)),W.gaps=D=i.gaps(n,o,r,s,D),W.clip=li(D,f.ori,y,_,x,B)}return z!=0&&(W.band=
z==2?[wn(n,o,r,s,N,-1),wn(n,o,r,s,N,1)]:wn(n,o,r,s,N,z)),W})}function Gm(e){let t=ae(e.align,1),n=ae(e.ascDesc,!1),o=ae(e.alignGaps,0),r=ae(e.extend,!1);return(s,i,l,c)=>po(s,i,(f,p,h,m,y,_,x,B,k,E,T)=>{
[l,c]=oi(h,l,c);let v=f.pxRound,{left:M,width:O}=s.bbox,W=ee=>v(_(ee,m,E,B)),N=ee=>v(x(ee,y,T,k)),U=m.ori==0?er:tr,$={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:Xo},L=$.stroke,z=m.
dir*(m.ori==0?1:-1),D=N(h[z==1?l:c]),C=W(p[z==1?l:c]),I=C,j=C;r&&t==-1&&(j=M,U(L,j,D)),U(L,C,D);for(let ee=z==1?l:c;ee>=l&&ee<=c;ee+=z){let re=h[ee];if(re==null)continue;let X=W(p[ee]),Y=N(re);t==1?U(
L,X,D):U(L,I,Y),U(L,X,Y),D=Y,I=X}let F=I;r&&t==1&&(F=M+O,U(L,F,D));let[ie,ne]=mc(s,i);if(f.fill!=null||ie!=0){let ee=$.fill=new Path2D(L),re=f.fillTo(s,i,f.min,f.max,ie),X=N(re);U(ee,F,X),U(ee,j,X)}if(!f.
spanGaps){let ee=[];ee.push(...yc(p,h,l,c,z,W,o));let re=f.width*he/2,X=n||t==1?re:-re,Y=n||t==-1?-re:re;ee.forEach(me=>{me[0]+=X,me[1]+=Y}),$.gaps=ee=f.gaps(s,i,l,c,ee),$.clip=li(ee,m.ori,B,k,E,T)}return ne!=
0&&($.band=ne==2?[wn(s,i,l,c,L,-1),wn(s,i,l,c,L,1)]:wn(s,i,l,c,L,ne)),$})}function Qu(e,t,n,o,r,s,i=be){if(e.length>1){let l=null;for(let c=0,f=1/0;c<e.length;c++)if(t[c]!==void 0){if(l!=null){let p=Ue(
e[c]-e[l]);p<f&&(f=p,i=Ue(n(e[c],o,r,s)-n(e[l],o,r,s)))}l=c}}return i}function Ym(e){e=e||Vr;let t=ae(e.size,[.6,be,1]),n=e.align||0,o=e.gap||0,r=e.radius;r=r==null?[0,0]:typeof r=="number"?[r,0]:r;let s=se(
r),i=1-t[0],l=ae(t[1],be),c=ae(t[2],1),f=ae(e.disp,Vr),p=ae(e.each,y=>{}),{fill:h,stroke:m}=f;return(y,_,x,B)=>po(y,_,(k,E,T,v,M,O,W,N,U,$,L)=>{let z=k.pxRound,D=n,C=o*he,I=l*he,j=c*he,F,ie;v.ori==0?[
F,ie]=s(y,_):[ie,F]=s(y,_);let ne=v.dir*(v.ori==0?1:-1),ee=v.ori==0?fi:bc,re=v.ori==0?p:(K,_e,Ie,bo,zn,Zt,qn)=>{p(K,_e,Ie,zn,bo,qn,Zt)},X=ae(y.bands,uc).find(K=>K.series[0]==_),Y=X!=null?X.dir:0,me=k.
fillTo(y,_,k.min,k.max,Y),Fe=z(W(me,M,L,U)),ye,le,St,pt=$,Ae=z(k.width*he),Yt=!1,cn=null,Tt=null,_n=null,go=null;h!=null&&(Ae==0||m!=null)&&(Yt=!0,cn=h.values(y,_,x,B),Tt=new Map,new Set(cn).forEach(K=>{
K!=null&&Tt.set(K,new Path2D)}),Ae>0&&(_n=m.values(y,_,x,B),go=new Map,new Set(_n).forEach(K=>{K!=null&&go.set(K,new Path2D)})));let{x0:mo,size:nr}=f;if(mo!=null&&nr!=null){D=1,E=mo.values(y,_,x,B),mo.
unit==2&&(E=E.map(Ie=>y.posToVal(N+Ie*$,v.key,!0)));let K=nr.values(y,_,x,B);nr.unit==2?le=K[0]*$:le=O(K[0],v,$,N)-O(0,v,$,N),pt=Qu(E,T,O,v,$,N,pt),St=pt-le+C}else pt=Qu(E,T,O,v,$,N,pt),St=pt*i+C,le=pt-
St;St<1&&(St=0),Ae>=le/2&&(Ae=0),St<5&&(z=ih);let Wr=St>0,Fn=pt-St-(Wr?Ae:0);le=z(Jl(Fn,j,I)),ye=(D==0?le/2:D==ne?0:le)-D*ne*((D==0?C/2:0)+(Wr?Ae/2:0));let it={stroke:null,fill:null,clip:null,band:null,
gaps:null,flags:0},yo=Yt?null:new Path2D,an=null;if(X!=null)an=y.data[X.series[1]];else{let{y0:K,y1:_e}=f;K!=null&&_e!=null&&(T=_e.values(y,_,x,B),an=K.values(y,_,x,B))}let $n=F*le,te=ie*le;for(let K=ne==
1?x:B;K>=x&&K<=B;K+=ne){let _e=T[K];if(_e==null)continue;if(an!=null){let dt=an[K]??0;if(_e-dt==0)continue;Fe=W(dt,M,L,U)}let Ie=v.distr!=2||f!=null?E[K]:K,bo=O(Ie,v,$,N),zn=W(ae(_e,me),M,L,U),Zt=z(bo-
ye),qn=z(ht(zn,Fe)),yt=z(Gt(zn,Fe)),Bt=qn-yt;if(_e!=null){let dt=_e<0?te:$n,It=_e<0?$n:te;Yt?(Ae>0&&_n[K]!=null&&ee(go.get(_n[K]),Zt,yt+vt(Ae/2),le,ht(0,Bt-Ae),dt,It),cn[K]!=null&&ee(Tt.get(cn[K]),Zt,
yt+vt(Ae/2),le,ht(0,Bt-Ae),dt,It)):ee(yo,Zt,yt+vt(Ae/2),le,ht(0,Bt-Ae),dt,It),re(y,_,K,Zt-Ae/2,yt,le+Ae,Bt)}}return Ae>0?it.stroke=Yt?go:yo:Yt||(it._fill=k.width==0?k._fill:k._stroke??k._fill,it.width=
0),it.fill=Yt?Tt:yo,it})}function Zm(e,t){let n=ae(t?.alignGaps,0);return(o,r,s,i)=>po(o,r,(l,c,f,p,h,m,y,_,x,B,k)=>{[s,i]=oi(f,s,i);let E=l.pxRound,T=F=>E(m(F,p,B,_)),v=F=>E(y(F,h,k,x)),M,O,W;p.ori==
0?(M=ci,W=er,O=Ch):(M=ai,W=tr,O=Ph);let N=p.dir*(p.ori==0?1:-1),U=T(c[N==1?s:i]),$=U,L=[],z=[];for(let F=N==1?s:i;F>=s&&F<=i;F+=N)if(f[F]!=null){let ne=c[F],ee=T(ne);L.push($=ee),z.push(v(f[F]))}let D={
stroke:e(L,z,M,W,O,E),fill:null,clip:null,band:null,gaps:null,flags:Xo},C=D.stroke,[I,j]=mc(o,r);if(l.fill!=null||I!=0){let F=D.fill=new Path2D(C),ie=l.fillTo(o,r,l.min,l.max,I),ne=v(ie);W(F,$,ne),W(F,
U,ne)}if(!l.spanGaps){let F=[];F.push(...yc(c,f,s,i,N,T,n)),D.gaps=F=l.gaps(o,r,s,i,F),D.clip=li(F,p.ori,_,x,B,k)}return j!=0&&(D.band=j==2?[wn(o,r,s,i,C,-1),wn(o,r,s,i,C,1)]:wn(o,r,s,i,C,j)),D})}function Qm(e){
return Zm(Xm,e)}function Xm(e,t,n,o,r,s){let i=e.length;if(i<2)return null;let l=new Path2D;if(n(l,e[0],t[0]),i==2)o(l,e[1],t[1]);else{let c=Array(i),f=Array(i-1),p=Array(i-1),h=Array(i-1);for(let m=0;m<
i-1;m++)p[m]=t[m+1]-t[m],h[m]=e[m+1]-e[m],f[m]=p[m]/h[m];c[0]=f[0];for(let m=1;m<i-1;m++)f[m]===0||f[m-1]===0||f[m-1]>0!=f[m]>0?c[m]=0:(c[m]=3*(h[m-1]+h[m])/((2*h[m]+h[m-1])/f[m-1]+(h[m]+2*h[m-1])/f[m]),
isFinite(c[m])||(c[m]=0));c[i-1]=f[i-2];for(let m=0;m<i-1;m++)r(l,e[m]+h[m]/3,t[m]+c[m]*h[m]/3,e[m+1]-h[m]/3,t[m+1]-c[m+1]*h[m]/3,e[m+1],t[m+1])}return l}var oc=new Set;function Xu(){for(let e of oc)e.
syncRect(!0)}Jo&&(uo(Og,Go,Xu),uo(Cg,Go,Xu,!0),uo(ei,Go,()=>{nt.pxRatio=he}));var Jm=Hh(),ey=Dh();function Ju(e,t,n,o){return(o?[e[0],e[1]].concat(e.slice(2)):[e[0]].concat(e.slice(1))).map((s,i)=>rc(
s,i,t,n))}function ty(e,t){return e.map((n,o)=>o==0?{}:De({},t,n))}function rc(e,t,n,o){return De({},t==0?n:o,e)}function Nh(e,t,n){return t==null?Zo:[t,n]}var ny=Nh;function oy(e,t,n){return t==null?
Zo:ti(t,n,ac,!0)}function Uh(e,t,n,o){return t==null?Zo:ri(t,n,e.scales[o].log,!1)}var ry=Uh;function Fh(e,t,n,o){return t==null?Zo:cc(t,n,e.scales[o].log,!1)}var sy=Fh;function iy(e,t,n,o,r){let s=ht(
Mu(e),Mu(t)),i=t-e,l=Wt(r/o*i,n);do{let c=n[l],f=o*c/i;if(f>=r&&s+(c<5?Un.get(c):0)<=17)return[c,f]}while(++l<n.length);return[0,0]}function eh(e){let t,n;return e=e.replace(/(\d+)px/,(o,r)=>(t=Ne((n=
+r)*he))+"px"),[e,t,n]}function ly(e){e.show&&[e.font,e.labelFont].forEach(t=>{let n=we(t[2]*he,1);t[0]=t[0].replace(/[0-9.]+px/,n+"px"),t[1]=n})}function nt(e,t,n){let o={mode:ae(e.mode,1)},r=o.mode;
function s(a,u,g,b){let w=u.valToPct(a);return b+g*(u.dir==-1?1-w:w)}function i(a,u,g,b){let w=u.valToPct(a);return b+g*(u.dir==-1?w:1-w)}function l(a,u,g,b){return u.ori==0?s(a,u,g,b):i(a,u,g,b)}o.valToPosH=
s,o.valToPosV=i;let c=!1;o.status=0;let f=o.root=Pt(dg);if(e.id!=null&&(f.id=e.id),xt(f,e.class),e.title){let a=Pt(yg,f);a.textContent=e.title}let p=Kt("canvas"),h=o.ctx=p.getContext("2d"),m=Pt(bg,f);
uo("click",m,a=>{a.target===_&&(xe!=ko||Te!=Lo)&&Je.click(o,a)},!0);let y=o.under=Pt(wg,m);m.appendChild(p);let _=o.over=Pt(_g,m);e=Qo(e);let x=+ae(e.pxAlign,1),B=Zu(x);(e.plugins||[]).forEach(a=>{a.opts&&
(e=a.opts(o,e)||e)});let k=e.ms||.001,E=o.series=r==1?Ju(e.series||[],qu,Gu,!1):ty(e.series||[null],Wu),T=o.axes=Ju(e.axes||[],zu,ju,!0),v=o.scales={},M=o.bands=e.bands||[];M.forEach(a=>{a.fill=se(a.fill||
null),a.dir=ae(a.dir,-1)});let O=r==2?E[1].facets[0].scale:E[0].scale,W={axes:gp,series:fp},N=(e.drawOrder||["axes","series"]).map(a=>W[a]);function U(a){let u=a.distr==3?g=>bn(g>0?g:a.clamp(o,g,a.min,
a.max,a.key)):a.distr==4?g=>jl(g,a.asinh):a.distr==100?g=>a.fwd(g):g=>g;return g=>{let b=u(g),{_min:w,_max:S}=a,R=S-w;return(b-w)/R}}function $(a){let u=v[a];if(u==null){let g=(e.scales||Vr)[a]||Vr;if(g.
from!=null){$(g.from);let b=De({},v[g.from],g,{key:a});b.valToPct=U(b),v[a]=b}else{u=v[a]=De({},a==O?Rh:qm,g),u.key=a;let b=u.time,w=u.range,S=Nn(w);if((a!=O||r==2&&!b)&&(S&&(w[0]==null||w[1]==null)&&
(w={min:w[0]==null?Ru:{mode:1,hard:w[0],soft:w[0]},max:w[1]==null?Ru:{mode:1,hard:w[1],soft:w[1]}},S=!1),!S&&ii(w))){let R=w;w=(P,H,q)=>H==null?Zo:ti(H,q,R)}u.range=se(w||(b?ny:a==O?u.distr==3?ry:u.distr==
4?sy:Nh:u.distr==3?Uh:u.distr==4?Fh:oy)),u.auto=se(S?!1:u.auto),u.clamp=se(u.clamp||zm),u._min=u._max=null,u.valToPct=U(u)}}}$("x"),$("y"),r==1&&E.forEach(a=>{$(a.scale)}),T.forEach(a=>{$(a.scale)});for(let a in e.
scales)$(a);let L=v[O],z=L.distr,D,C;L.ori==0?(xt(f,gg),D=s,C=i):(xt(f,mg),D=i,C=s);let I={};for(let a in v){let u=v[a];(u.min!=null||u.max!=null)&&(I[a]={min:u.min,max:u.max},u.min=u.max=null)}let j=e.
tzDate||(a=>new Date(Ne(a/k))),F=e.fmtDate||hc,ie=k==1?gm(j):bm(j),ne=Uu(j,Nu(k==1?dm:ym,F)),ee=$u(j,Fu(_m,F)),re=[],X=o.legend=De({},Em,e.legend),Y=o.cursor=De({},km,{drag:{y:r==2}},e.cursor),me=X.show,
Fe=Y.show,ye=X.markers;X.idxs=re,ye.width=se(ye.width),ye.dash=se(ye.dash),ye.stroke=se(ye.stroke),ye.fill=se(ye.fill);let le,St,pt,Ae=[],Yt=[],cn,Tt=!1,_n={};if(X.live){let a=E[1]?E[1].values:null;Tt=
a!=null,cn=Tt?a(o,1,0):{_:0};for(let u in cn)_n[u]=ic}if(me)if(le=Kt("table",Bg,f),pt=Kt("tbody",null,le),X.mount(o,le),Tt){St=Kt("thead",null,le,pt);let a=Kt("tr",null,St);Kt("th",null,a);for(var go in cn)
Kt("th",gu,a).textContent=go}else xt(le,Rg),X.live&&xt(le,Ag);let mo={show:!0},nr={show:!1};function Wr(a,u){if(u==0&&(Tt||!X.live||r==2))return Zo;let g=[],b=Kt("tr",kg,pt,pt.childNodes[u]);xt(b,a.class),
a.show||xt(b,fo);let w=Kt("th",null,b);if(ye.show){let P=Pt(Lg,w);if(u>0){let H=ye.width(o,u);H&&(P.style.border=H+"px "+ye.dash(o,u)+" "+ye.stroke(o,u)),P.style.background=ye.fill(o,u)}}let S=Pt(gu,w);
a.label instanceof HTMLElement?S.appendChild(a.label):S.textContent=a.label,u>0&&(ye.show||(S.style.color=a.width>0?ye.stroke(o,u):ye.fill(o,u)),it("click",w,P=>{if(Y._lock)return;jn(P);let H=E.indexOf(
a);if((P.ctrlKey||P.metaKey)!=X.isolate){let q=E.some((V,G)=>G>0&&G!=H&&V.show);E.forEach((V,G)=>{G>0&&Xt(G,q?G==H?mo:nr:mo,!0,Me.setSeries)})}else Xt(H,{show:!a.show},!0,Me.setSeries)},!1),_o&&it(wu,
w,P=>{Y._lock||(jn(P),Xt(E.indexOf(a),Oo,!0,Me.setSeries))},!1));for(var R in cn){let P=Kt("td",Mg,b);P.textContent="--",g.push(P)}return[b,g]}let Fn=new Map;function it(a,u,g,b=!0){let w=Fn.get(u)||{},
S=Y.bind[a](o,u,g,b);S&&(uo(a,u,w[a]=S),Fn.set(u,w))}function yo(a,u,g){let b=Fn.get(u)||{};for(let w in b)(a==null||w==a)&&(Xl(w,u,b[w]),delete b[w]);a==null&&Fn.delete(u)}let an=0,$n=0,te=0,K=0,_e=0,
Ie=0,bo=_e,zn=Ie,Zt=te,qn=K,yt=0,Bt=0,dt=0,It=0;o.bbox={};let hi=!1,Gr=!1,wo=!1,Vn=!1,Yr=!1,At=!1;function pi(a,u,g){(g||a!=o.width||u!=o.height)&&vc(a,u),To(!1),wo=!0,Gr=!0,Bo()}function vc(a,u){o.width=
an=te=a,o.height=$n=K=u,_e=Ie=0,op(),rp();let g=o.bbox;yt=g.left=co(_e*he,.5),Bt=g.top=co(Ie*he,.5),dt=g.width=co(te*he,.5),It=g.height=co(K*he,.5)}let ep=3;function tp(){let a=!1,u=0;for(;!a;){u++;let g=pp(
u),b=dp(u);a=u==ep||g&&b,a||(vc(o.width,o.height),Gr=!0)}}function np({width:a,height:u}){pi(a,u)}o.setSize=np;function op(){let a=!1,u=!1,g=!1,b=!1;T.forEach((w,S)=>{if(w.show&&w._show){let{side:R,_size:P}=w,
H=R%2,q=w.label!=null?w.labelSize:0,V=P+q;V>0&&(H?(te-=V,R==3?(_e+=V,b=!0):g=!0):(K-=V,R==0?(Ie+=V,a=!0):u=!0))}}),Kn[0]=a,Kn[1]=g,Kn[2]=u,Kn[3]=b,te-=xn[1]+xn[3],_e+=xn[3],K-=xn[2]+xn[0],Ie+=xn[0]}function rp(){
let a=_e+te,u=Ie+K,g=_e,b=Ie;function w(S,R){switch(S){case 1:return a+=R,a-R;case 2:return u+=R,u-R;case 3:return g-=R,g+R;case 0:return b-=R,b+R}}T.forEach((S,R)=>{if(S.show&&S._show){let P=S.side;S.
_pos=w(P,S._size),S.label!=null&&(S._lpos=w(P,S.labelSize))}})}if(Y.dataIdx==null){let a=Y.hover,u=a.skip=new Set(a.skip??[]);u.add(void 0);let g=a.prox=se(a.prox),b=a.bias??=0;Y.dataIdx=(w,S,R,P)=>{if(S==
0)return R;let H=R,q=g(w,S,R,P)??be,V=q>=0&&q<be,G=L.ori==0?te:K,J=Y.left,fe=t[0],ce=t[S];if(u.has(ce[R])){H=null;let oe=null,Q=null,Z;if(b==0||b==-1)for(Z=R;oe==null&&Z-- >0;)u.has(ce[Z])||(oe=Z);if(b==
0||b==1)for(Z=R;Q==null&&Z++<ce.length;)u.has(ce[Z])||(Q=Z);if(oe!=null||Q!=null)if(V){let Ee=oe==null?-1/0:D(fe[oe],L,G,0),Re=Q==null?1/0:D(fe[Q],L,G,0),Ke=J-Ee,ge=Re-J;Ke<=ge?Ke<=q&&(H=oe):ge<=q&&(H=
Q)}else H=Q==null?oe:oe==null?Q:R-oe<=Q-R?oe:Q}else V&&Ue(J-D(fe[R],L,G,0))>q&&(H=null);return H}}let jn=a=>{Y.event=a};Y.idxs=re,Y._lock=!1;let ot=Y.points;ot.show=se(ot.show),ot.size=se(ot.size),ot.
stroke=se(ot.stroke),ot.width=se(ot.width),ot.fill=se(ot.fill);let Qt=o.focus=De({},e.focus||{alpha:.3},Y.focus),_o=Qt.prox>=0,xo=_o&&ot.one,Rt=[],vo=[],Eo=[];function Ec(a,u){let g=ot.show(o,u);if(g instanceof
HTMLElement)return xt(g,Tg),xt(g,a.class),ln(g,-10,-10,te,K),_.insertBefore(g,Rt[u]),g}function Sc(a,u){if(r==1||u>0){let g=r==1&&v[a.scale].time,b=a.value;a.value=g?Pu(b)?$u(j,Fu(b,F)):b||ee:b||Um,a.
label=a.label||(g?Mm:Lm)}if(xo||u>0){a.width=a.width==null?1:a.width,a.paths=a.paths||Jm||qg,a.fillTo=se(a.fillTo||Vm),a.pxAlign=+ae(a.pxAlign,x),a.pxRound=Zu(a.pxAlign),a.stroke=se(a.stroke||null),a.
fill=se(a.fill||null),a._stroke=a._fill=a._paths=a._focus=null;let g=Fm(ht(1,a.width),1),b=a.points=De({},{size:g,width:ht(1,g*.2),stroke:a.stroke,space:g*2,paths:ey,_stroke:null,_fill:null},a.points);
b.show=se(b.show),b.filter=se(b.filter),b.fill=se(b.fill),b.stroke=se(b.stroke),b.paths=se(b.paths),b.pxAlign=a.pxAlign}if(me){let g=Wr(a,u);Ae.splice(u,0,g[0]),Yt.splice(u,0,g[1]),X.values.push(null)}
if(Fe){re.splice(u,0,null);let g=null;xo?u==0&&(g=Ec(a,u)):u>0&&(g=Ec(a,u)),Rt.splice(u,0,g),vo.splice(u,0,0),Eo.splice(u,0,0)}je("addSeries",u)}function sp(a,u){u=u??E.length,a=r==1?rc(a,u,qu,Gu):rc(
a,u,{},Wu),E.splice(u,0,a),Sc(E[u],u)}o.addSeries=sp;function ip(a){if(E.splice(a,1),me){X.values.splice(a,1),Yt.splice(a,1);let u=Ae.splice(a,1)[0];yo(null,u.firstChild),u.remove()}Fe&&(re.splice(a,1),
Rt.splice(a,1)[0].remove(),vo.splice(a,1),Eo.splice(a,1)),je("delSeries",a)}o.delSeries=ip;let Kn=[!1,!1,!1,!1];function lp(a,u){if(a._show=a.show,a.show){let g=a.side%2,b=v[a.scale];b==null&&(a.scale=
g?E[1].scale:O,b=v[a.scale]);let w=b.time;a.size=se(a.size),a.space=se(a.space),a.rotate=se(a.rotate),Nn(a.incrs)&&a.incrs.forEach(R=>{!Un.has(R)&&Un.set(R,ah(R))}),a.incrs=se(a.incrs||(b.distr==2?um:
w?k==1?pm:mm:ao)),a.splits=se(a.splits||(w&&b.distr==1?ie:b.distr==3?ec:b.distr==4?Pm:Cm)),a.stroke=se(a.stroke),a.grid.stroke=se(a.grid.stroke),a.ticks.stroke=se(a.ticks.stroke),a.border.stroke=se(a.
border.stroke);let S=a.values;a.values=Nn(S)&&!Nn(S[0])?se(S):w?Nn(S)?Uu(j,Nu(S,F)):Pu(S)?wm(j,S):S||ne:S||Om,a.filter=se(a.filter||(b.distr>=3&&b.log==10?Hm:b.distr==3&&b.log==2?Nm:lh)),a.font=eh(a.font),
a.labelFont=eh(a.labelFont),a._size=a.size(o,null,u,0),a._space=a._rotate=a._incrs=a._found=a._splits=a._values=null,a._size>0&&(Kn[u]=!0,a._el=Pt(xg,m))}}function or(a,u,g,b){let[w,S,R,P]=g,H=u%2,q=0;
return H==0&&(P||S)&&(q=u==0&&!w||u==2&&!R?Ne(zu.size/3):0),H==1&&(w||R)&&(q=u==1&&!S||u==3&&!P?Ne(ju.size/2):0),q}let Tc=o.padding=(e.padding||[or,or,or,or]).map(a=>se(ae(a,or))),xn=o._padding=Tc.map(
(a,u)=>a(o,u,Kn,0)),Xe,$e=null,ze=null,Zr=r==1?E[0].idxs:null,Ht=null,rr=!1;function Bc(a,u){if(t=a??[],o.data=o._data=t,r==2){Xe=0;for(let g=1;g<E.length;g++)Xe+=t[g][0].length}else{t.length==0&&(o.data=
o._data=t=[[]]),Ht=t[0],Xe=Ht.length;let g=t;if(z==2){g=t.slice();let b=g[0]=Array(Xe);for(let w=0;w<Xe;w++)b[w]=w}o._data=t=g}if(To(!0),je("setData"),z==2&&(wo=!0),u!==!1){let g=L;g.auto(o,rr)?di():En(
O,g.min,g.max),Vn=Vn||Y.left>=0,At=!0,Bo()}}o.setData=Bc;function di(){rr=!0;let a,u;r==1&&(Xe>0?($e=Zr[0]=0,ze=Zr[1]=Xe-1,a=t[0][$e],u=t[0][ze],z==2?(a=$e,u=ze):a==u&&(z==3?[a,u]=ri(a,a,L.log,!1):z==
4?[a,u]=cc(a,a,L.log,!1):L.time?u=a+Ne(86400/k):[a,u]=ti(a,u,ac,!0))):($e=Zr[0]=a=null,ze=Zr[1]=u=null)),En(O,a,u)}let Qr,So,gi,mi,yi,bi,wi,_i,xi,gt;function Ac(a,u,g,b,w,S){a??=yu,g??=uc,b??="butt",w??=
yu,S??="round",a!=Qr&&(h.strokeStyle=Qr=a),w!=So&&(h.fillStyle=So=w),u!=gi&&(h.lineWidth=gi=u),S!=yi&&(h.lineJoin=yi=S),b!=bi&&(h.lineCap=bi=b),g!=mi&&h.setLineDash(mi=g)}function Rc(a,u,g,b){u!=So&&(h.
fillStyle=So=u),a!=wi&&(h.font=wi=a),g!=_i&&(h.textAlign=_i=g),b!=xi&&(h.textBaseline=xi=b)}function vi(a,u,g,b,w=0){if(b.length>0&&a.auto(o,rr)&&(u==null||u.min==null)){let S=ae($e,0),R=ae(ze,b.length-
1),P=g.min==null?Hg(b,S,R,w,a.distr==3):[g.min,g.max];a.min=Gt(a.min,g.min=P[0]),a.max=ht(a.max,g.max=P[1])}}let kc={min:null,max:null};function cp(){for(let b in v){let w=v[b];I[b]==null&&(w.min==null||
I[O]!=null&&w.auto(o,rr))&&(I[b]=kc)}for(let b in v){let w=v[b];I[b]==null&&w.from!=null&&I[w.from]!=null&&(I[b]=kc)}I[O]!=null&&To(!0);let a={};for(let b in I){let w=I[b];if(w!=null){let S=a[b]=Qo(v[b],
Kg);if(w.min!=null)De(S,w);else if(b!=O||r==2)if(Xe==0&&S.from==null){let R=S.range(o,null,null,b);S.min=R[0],S.max=R[1]}else S.min=be,S.max=-be}}if(Xe>0){E.forEach((b,w)=>{if(r==1){let S=b.scale,R=I[S];
if(R==null)return;let P=a[S];if(w==0){let H=P.range(o,P.min,P.max,S);P.min=H[0],P.max=H[1],$e=Wt(P.min,t[0]),ze=Wt(P.max,t[0]),ze-$e>1&&(t[0][$e]<P.min&&$e++,t[0][ze]>P.max&&ze--),b.min=Ht[$e],b.max=Ht[ze]}else
b.show&&b.auto&&vi(P,R,b,t[w],b.sorted);b.idxs[0]=$e,b.idxs[1]=ze}else if(w>0&&b.show&&b.auto){let[S,R]=b.facets,P=S.scale,H=R.scale,[q,V]=t[w],G=a[P],J=a[H];G!=null&&vi(G,I[P],S,q,S.sorted),J!=null&&
vi(J,I[H],R,V,R.sorted),b.min=R.min,b.max=R.max}});for(let b in a){let w=a[b],S=I[b];if(w.from==null&&(S==null||S.min==null)){let R=w.range(o,w.min==be?null:w.min,w.max==-be?null:w.max,b);w.min=R[0],w.
max=R[1]}}}for(let b in a){let w=a[b];if(w.from!=null){let S=a[w.from];if(S.min==null)w.min=w.max=null;else{let R=w.range(o,S.min,S.max,b);w.min=R[0],w.max=R[1]}}}let u={},g=!1;for(let b in a){let w=a[b],
S=v[b];if(S.min!=w.min||S.max!=w.max){S.min=w.min,S.max=w.max;let R=S.distr;S._min=R==3?bn(S.min):R==4?jl(S.min,S.asinh):R==100?S.fwd(S.min):S.min,S._max=R==3?bn(S.max):R==4?jl(S.max,S.asinh):R==100?S.
fwd(S.max):S.max,u[b]=g=!0}}if(g){E.forEach((b,w)=>{r==2?w>0&&u.y&&(b._paths=null):u[b.scale]&&(b._paths=null)});for(let b in u)wo=!0,je("setScale",b);Fe&&Y.left>=0&&(Vn=At=!0)}for(let b in I)I[b]=null}
function ap(a){let u=Jl($e-1,0,Xe-1),g=Jl(ze+1,0,Xe-1);for(;a[u]==null&&u>0;)u--;for(;a[g]==null&&g<Xe-1;)g++;return[u,g]}function fp(){if(Xe>0){let a=E.some(u=>u._focus)&&gt!=Qt.alpha;a&&(h.globalAlpha=
gt=Qt.alpha),E.forEach((u,g)=>{if(g>0&&u.show&&(Lc(g,!1),Lc(g,!0),u._paths==null)){let b=gt;gt!=u.alpha&&(h.globalAlpha=gt=u.alpha);let w=r==2?[0,t[g][0].length-1]:ap(t[g]);u._paths=u.paths(o,g,w[0],w[1]),
gt!=b&&(h.globalAlpha=gt=b)}}),E.forEach((u,g)=>{if(g>0&&u.show){let b=gt;gt!=u.alpha&&(h.globalAlpha=gt=u.alpha),u._paths!=null&&Mc(g,!1);{let w=u._paths!=null?u._paths.gaps:null,S=u.points.show(o,g,
$e,ze,w),R=u.points.filter(o,g,S,w);(S||R)&&(u.points._paths=u.points.paths(o,g,$e,ze,R),Mc(g,!0))}gt!=b&&(h.globalAlpha=gt=b),je("drawSeries",g)}}),a&&(h.globalAlpha=gt=1)}}function Lc(a,u){let g=u?E[a].
points:E[a];g._stroke=g.stroke(o,a),g._fill=g.fill(o,a)}function Mc(a,u){let g=u?E[a].points:E[a],{stroke:b,fill:w,clip:S,flags:R,_stroke:P=g._stroke,_fill:H=g._fill,_width:q=g.width}=g._paths;q=we(q*
he,3);let V=null,G=q%2/2;u&&H==null&&(H=q>0?"#fff":P);let J=g.pxAlign==1&&G>0;if(J&&h.translate(G,G),!u){let fe=yt-q/2,ce=Bt-q/2,oe=dt+q,Q=It+q;V=new Path2D,V.rect(fe,ce,oe,Q)}u?Ei(P,q,g.dash,g.cap,H,
b,w,R,S):up(a,P,q,g.dash,g.cap,H,b,w,R,V,S),J&&h.translate(-G,-G)}function up(a,u,g,b,w,S,R,P,H,q,V){let G=!1;H!=0&&M.forEach((J,fe)=>{if(J.series[0]==a){let ce=E[J.series[1]],oe=t[J.series[1]],Q=(ce.
_paths||Vr).band;Nn(Q)&&(Q=J.dir==1?Q[0]:Q[1]);let Z,Ee=null;ce.show&&Q&&Ug(oe,$e,ze)?(Ee=J.fill(o,fe)||S,Z=ce._paths.clip):Q=null,Ei(u,g,b,w,Ee,R,P,H,q,V,Z,Q),G=!0}}),G||Ei(u,g,b,w,S,R,P,H,q,V)}let Oc=Xo|
nc;function Ei(a,u,g,b,w,S,R,P,H,q,V,G){Ac(a,u,g,b,w),(H||q||G)&&(h.save(),H&&h.clip(H),q&&h.clip(q)),G?(P&Oc)==Oc?(h.clip(G),V&&h.clip(V),Jr(w,R),Xr(a,S,u)):P&nc?(Jr(w,R),h.clip(G),Xr(a,S,u)):P&Xo&&(h.
save(),h.clip(G),V&&h.clip(V),Jr(w,R),h.restore(),Xr(a,S,u)):(Jr(w,R),Xr(a,S,u)),(H||q||G)&&h.restore()}function Xr(a,u,g){g>0&&(u instanceof Map?u.forEach((b,w)=>{h.strokeStyle=Qr=w,h.stroke(b)}):u!=
null&&a&&h.stroke(u))}function Jr(a,u){u instanceof Map?u.forEach((g,b)=>{h.fillStyle=So=b,h.fill(g)}):u!=null&&a&&h.fill(u)}function hp(a,u,g,b){let w=T[a],S;if(b<=0)S=[0,0];else{let R=w._space=w.space(
o,a,u,g,b),P=w._incrs=w.incrs(o,a,u,g,b,R);S=iy(u,g,P,b,R)}return w._found=S}function Si(a,u,g,b,w,S,R,P,H,q){let V=R%2/2;x==1&&h.translate(V,V),Ac(P,R,H,q,P),h.beginPath();let G,J,fe,ce,oe=w+(b==0||b==
3?-S:S);g==0?(J=w,ce=oe):(G=w,fe=oe);for(let Q=0;Q<a.length;Q++)u[Q]!=null&&(g==0?G=fe=a[Q]:J=ce=a[Q],h.moveTo(G,J),h.lineTo(fe,ce));h.stroke(),x==1&&h.translate(-V,-V)}function pp(a){let u=!0;return T.
forEach((g,b)=>{if(!g.show)return;let w=v[g.scale];if(w.min==null){g._show&&(u=!1,g._show=!1,To(!1));return}else g._show||(u=!1,g._show=!0,To(!1));let S=g.side,R=S%2,{min:P,max:H}=w,[q,V]=hp(b,P,H,R==
0?te:K);if(V==0)return;let G=w.distr==2,J=g._splits=g.splits(o,b,P,H,q,V,G),fe=w.distr==2?J.map(Z=>Ht[Z]):J,ce=w.distr==2?Ht[J[1]]-Ht[J[0]]:q,oe=g._values=g.values(o,g.filter(o,fe,b,V,ce),b,V,ce);g._rotate=
S==2?g.rotate(o,oe,b,V):0;let Q=g._size;g._size=Dt(g.size(o,oe,b,a)),Q!=null&&g._size!=Q&&(u=!1)}),u}function dp(a){let u=!0;return Tc.forEach((g,b)=>{let w=g(o,b,Kn,a);w!=xn[b]&&(u=!1),xn[b]=w}),u}function gp(){
for(let a=0;a<T.length;a++){let u=T[a];if(!u.show||!u._show)continue;let g=u.side,b=g%2,w,S,R=u.stroke(o,a),P=g==0||g==3?-1:1,[H,q]=u._found;if(u.label!=null){let ct=u.labelGap*P,_t=Ne((u._lpos+ct)*he);
Rc(u.labelFont[0],R,"center",g==2?"top":mu),h.save(),b==1?(w=S=0,h.translate(_t,Ne(Bt+It/2)),h.rotate((g==3?-Js:Js)/2)):(w=Ne(yt+dt/2),S=_t);let Yn=sh(u.label)?u.label(o,a,H,q):u.label;h.fillText(Yn,w,
S),h.restore()}if(q==0)continue;let V=v[u.scale],G=b==0?dt:It,J=b==0?yt:Bt,fe=u._splits,ce=V.distr==2?fe.map(ct=>Ht[ct]):fe,oe=V.distr==2?Ht[fe[1]]-Ht[fe[0]]:H,Q=u.ticks,Z=u.border,Ee=Q.show?Q.size:0,
Re=Ne(Ee*he),Ke=Ne((u.alignTo==2?u._size-Ee-u.gap:u.gap)*he),ge=u._rotate*-Js/180,ke=B(u._pos*he),bt=(Re+Ke)*P,lt=ke+bt;S=b==0?lt:0,w=b==1?lt:0;let kt=u.font[0],Nt=u.align==1?Ko:u.align==2?zl:ge>0?Ko:
ge<0?zl:b==0?"center":g==3?zl:Ko,en=ge||b==1?"middle":g==2?"top":mu;Rc(kt,R,Nt,en);let wt=u.font[1]*u.lineGap,Lt=fe.map(ct=>B(l(ct,V,G,J))),Ut=u._values;for(let ct=0;ct<Ut.length;ct++){let _t=Ut[ct];if(_t!=
null){b==0?w=Lt[ct]:S=Lt[ct],_t=""+_t;let Yn=_t.indexOf(`
`)==-1?[_t]:_t.split(/\n/gm);for(let at=0;at<Yn.length;at++){let Qc=Yn[at];ge?(h.save(),h.translate(w,S+at*wt),h.rotate(ge),h.fillText(Qc,0,0),h.restore()):h.fillText(Qc,w,S+at*wt)}}}Q.show&&Si(Lt,Q.filter(
o,ce,a,q,oe),b,g,ke,Re,we(Q.width*he,3),Q.stroke(o,a),Q.dash,Q.cap);let tn=u.grid;tn.show&&Si(Lt,tn.filter(o,ce,a,q,oe),b,b==0?2:1,b==0?Bt:yt,b==0?It:dt,we(tn.width*he,3),tn.stroke(o,a),tn.dash,tn.cap),
Z.show&&Si([ke],[1],b==0?1:0,b==0?1:2,b==1?Bt:yt,b==1?It:dt,we(Z.width*he,3),Z.stroke(o,a),Z.dash,Z.cap)}je("drawAxes")}function To(a){E.forEach((u,g)=>{g>0&&(u._paths=null,a&&(r==1?(u.min=null,u.max=
null):u.facets.forEach(b=>{b.min=null,b.max=null})))})}let es=!1,Ti=!1,sr=[];function mp(){Ti=!1;for(let a=0;a<sr.length;a++)je(...sr[a]);sr.length=0}function Bo(){es||(Jg(Cc),es=!0)}function yp(a,u=!1){
es=!0,Ti=u,a(o),Cc(),u&&sr.length>0&&queueMicrotask(mp)}o.batch=yp;function Cc(){if(hi&&(cp(),hi=!1),wo&&(tp(),wo=!1),Gr){if(Se(y,Ko,_e),Se(y,"top",Ie),Se(y,Fr,te),Se(y,$r,K),Se(_,Ko,_e),Se(_,"top",Ie),
Se(_,Fr,te),Se(_,$r,K),Se(m,Fr,an),Se(m,$r,$n),p.width=Ne(an*he),p.height=Ne($n*he),T.forEach(({_el:a,_show:u,_size:g,_pos:b,side:w})=>{if(a!=null)if(u){let S=w===3||w===0?g:0,R=w%2==1;Se(a,R?"left":"\
top",b-S),Se(a,R?"width":"height",g),Se(a,R?"top":"left",R?Ie:_e),Se(a,R?"height":"width",R?K:te),Ql(a,fo)}else xt(a,fo)}),Qr=So=gi=yi=bi=wi=_i=xi=mi=null,gt=1,cr(!0),_e!=bo||Ie!=zn||te!=Zt||K!=qn){To(
!1);let a=te/Zt,u=K/qn;if(Fe&&!Vn&&Y.left>=0){Y.left*=a,Y.top*=u,Ao&&ln(Ao,Ne(Y.left),0,te,K),Ro&&ln(Ro,0,Ne(Y.top),te,K);for(let g=0;g<Rt.length;g++){let b=Rt[g];b!=null&&(vo[g]*=a,Eo[g]*=u,ln(b,Dt(vo[g]),
Dt(Eo[g]),te,K))}}if(ve.show&&!Yr&&ve.left>=0&&ve.width>0){ve.left*=a,ve.width*=a,ve.top*=u,ve.height*=u;for(let g in Mi)Se(Mo,g,ve[g])}bo=_e,zn=Ie,Zt=te,qn=K}je("setSize"),Gr=!1}an>0&&$n>0&&(h.clearRect(
0,0,p.width,p.height),je("drawClear"),N.forEach(a=>a()),je("draw")),ve.show&&Yr&&(ts(ve),Yr=!1),Fe&&Vn&&(Gn(null,!0,!1),Vn=!1),X.show&&X.live&&At&&(ki(),At=!1),c||(c=!0,o.status=1,je("ready")),rr=!1,es=
!1}o.redraw=(a,u)=>{wo=u||!1,a!==!1?En(O,L.min,L.max):Bo()};function Bi(a,u){let g=v[a];if(g.from==null){if(Xe==0){let b=g.range(o,u.min,u.max,a);u.min=b[0],u.max=b[1]}if(u.min>u.max){let b=u.min;u.min=
u.max,u.max=b}if(Xe>1&&u.min!=null&&u.max!=null&&u.max-u.min<1e-16)return;a==O&&g.distr==2&&Xe>0&&(u.min=Wt(u.min,t[0]),u.max=Wt(u.max,t[0]),u.min==u.max&&u.max++),I[a]=u,hi=!0,Bo()}}o.setScale=Bi;let Ai,
Ri,Ao,Ro,Pc,Dc,ko,Lo,Ic,Hc,xe,Te,vn=!1,Je=Y.drag,qe=Je.x,Ve=Je.y;Fe&&(Y.x&&(Ai=Pt(Eg,_)),Y.y&&(Ri=Pt(Sg,_)),L.ori==0?(Ao=Ai,Ro=Ri):(Ao=Ri,Ro=Ai),xe=Y.left,Te=Y.top);let ve=o.select=De({show:!0,over:!0,
left:0,width:0,top:0,height:0},e.select),Mo=ve.show?Pt(vg,ve.over?_:y):null;function ts(a,u){if(ve.show){for(let g in a)ve[g]=a[g],g in Mi&&Se(Mo,g,a[g]);u!==!1&&je("setSelect")}}o.setSelect=ts;function bp(a){
if(E[a].show)me&&Ql(Ae[a],fo);else if(me&&xt(Ae[a],fo),Fe){let g=xo?Rt[0]:Rt[a];g!=null&&ln(g,-10,-10,te,K)}}function En(a,u,g){Bi(a,{min:u,max:g})}function Xt(a,u,g,b){u.focus!=null&&Ep(a),u.show!=null&&
E.forEach((w,S)=>{S>0&&(a==S||a==null)&&(w.show=u.show,bp(S),r==2?(En(w.facets[0].scale,null,null),En(w.facets[1].scale,null,null)):En(w.scale,null,null),Bo())}),g!==!1&&je("setSeries",a,u),b&&ar("set\
Series",o,a,u)}o.setSeries=Xt;function wp(a,u){De(M[a],u)}function _p(a,u){a.fill=se(a.fill||null),a.dir=ae(a.dir,-1),u=u??M.length,M.splice(u,0,a)}function xp(a){a==null?M.length=0:M.splice(a,1)}o.addBand=
_p,o.setBand=wp,o.delBand=xp;function vp(a,u){E[a].alpha=u,Fe&&Rt[a]!=null&&(Rt[a].style.opacity=u),me&&Ae[a]&&(Ae[a].style.opacity=u)}let fn,Sn,Wn,Oo={focus:!0};function Ep(a){if(a!=Wn){let u=a==null,
g=Qt.alpha!=1;E.forEach((b,w)=>{if(r==1||w>0){let S=u||w==0||w==a;b._focus=u?null:S,g&&vp(w,S?1:Qt.alpha)}}),Wn=a,g&&Bo()}}me&&_o&&it(_u,le,a=>{Y._lock||(jn(a),Wn!=null&&Xt(null,Oo,!0,Me.setSeries))});
function Jt(a,u,g){let b=v[u];g&&(a=a/he-(b.ori==1?Ie:_e));let w=te;b.ori==1&&(w=K,a=w-a),b.dir==-1&&(a=w-a);let S=b._min,R=b._max,P=a/w,H=S+(R-S)*P,q=b.distr;return q==3?Yo(10,H):q==4?$g(H,b.asinh):q==
100?b.bwd(H):H}function Sp(a,u){let g=Jt(a,O,u);return Wt(g,t[0],$e,ze)}o.valToIdx=a=>Wt(a,t[0]),o.posToIdx=Sp,o.posToVal=Jt,o.valToPos=(a,u,g)=>v[u].ori==0?s(a,v[u],g?dt:te,g?yt:0):i(a,v[u],g?It:K,g?
Bt:0),o.setCursor=(a,u,g)=>{xe=a.left,Te=a.top,Gn(null,u,g)};function Nc(a,u){Se(Mo,Ko,ve.left=a),Se(Mo,Fr,ve.width=u)}function Uc(a,u){Se(Mo,"top",ve.top=a),Se(Mo,$r,ve.height=u)}let ir=L.ori==0?Nc:Uc,
lr=L.ori==1?Nc:Uc;function Tp(){if(me&&X.live)for(let a=r==2?1:0;a<E.length;a++){if(a==0&&Tt)continue;let u=X.values[a],g=0;for(let b in u)Yt[a][g++].firstChild.nodeValue=u[b]}}function ki(a,u){if(a!=
null&&(a.idxs?a.idxs.forEach((g,b)=>{re[b]=g}):jg(a.idx)||re.fill(a.idx),X.idx=re[0]),me&&X.live){for(let g=0;g<E.length;g++)(g>0||r==1&&!Tt)&&Bp(g,re[g]);Tp()}At=!1,u!==!1&&je("setLegend")}o.setLegend=
ki;function Bp(a,u){let g=E[a],b=a==0&&z==2?Ht:t[a],w;Tt?w=g.values(o,a,u)??_n:(w=g.value(o,u==null?null:b[u],a,u),w=w==null?_n:{_:w}),X.values[a]=w}function Gn(a,u,g){Ic=xe,Hc=Te,[xe,Te]=Y.move(o,xe,
Te),Y.left=xe,Y.top=Te,Fe&&(Ao&&ln(Ao,Ne(xe),0,te,K),Ro&&ln(Ro,0,Ne(Te),te,K));let b,w=$e>ze;fn=be,Sn=null;let S=L.ori==0?te:K,R=L.ori==1?te:K;if(xe<0||Xe==0||w){b=Y.idx=null;for(let P=0;P<E.length;P++){
let H=Rt[P];H!=null&&ln(H,-10,-10,te,K)}_o&&Xt(null,Oo,!0,a==null&&Me.setSeries),X.live&&(re.fill(b),At=!0)}else{let P,H,q;r==1&&(P=L.ori==0?xe:Te,H=Jt(P,O),b=Y.idx=Wt(H,t[0],$e,ze),q=D(t[0][b],L,S,0));
let V=-10,G=-10,J=0,fe=0,ce=!0,oe="",Q="";for(let Z=r==2?1:0;Z<E.length;Z++){let Ee=E[Z],Re=re[Z],Ke=Re==null?null:r==1?t[Z][Re]:t[Z][1][Re],ge=Y.dataIdx(o,Z,b,H),ke=ge==null?null:r==1?t[Z][ge]:t[Z][1][ge];
if(At=At||ke!=Ke||ge!=Re,re[Z]=ge,Z>0&&Ee.show){let bt=ge==null?-10:ge==b?q:D(r==1?t[0][ge]:t[Z][0][ge],L,S,0),lt=ke==null?-10:C(ke,r==1?v[Ee.scale]:v[Ee.facets[1].scale],R,0);if(_o&&ke!=null){let kt=L.
ori==1?xe:Te,Nt=Ue(Qt.dist(o,Z,ge,lt,kt));if(Nt<fn){let en=Qt.bias;if(en!=0){let wt=Jt(kt,Ee.scale),Lt=ke>=0?1:-1,Ut=wt>=0?1:-1;Ut==Lt&&(Ut==1?en==1?ke>=wt:ke<=wt:en==1?ke<=wt:ke>=wt)&&(fn=Nt,Sn=Z)}else
fn=Nt,Sn=Z}}if(At||xo){let kt,Nt;L.ori==0?(kt=bt,Nt=lt):(kt=lt,Nt=bt);let en,wt,Lt,Ut,tn,ct,_t=!0,Yn=ot.bbox;if(Yn!=null){_t=!1;let at=Yn(o,Z);Lt=at.left,Ut=at.top,en=at.width,wt=at.height}else Lt=kt,
Ut=Nt,en=wt=ot.size(o,Z);if(ct=ot.fill(o,Z),tn=ot.stroke(o,Z),xo)Z==Sn&&fn<=Qt.prox&&(V=Lt,G=Ut,J=en,fe=wt,ce=_t,oe=ct,Q=tn);else{let at=Rt[Z];at!=null&&(vo[Z]=Lt,Eo[Z]=Ut,Au(at,en,wt,_t),Tu(at,ct,tn),
ln(at,Dt(Lt),Dt(Ut),te,K))}}}}if(xo){let Z=Qt.prox,Ee=Wn==null?fn<=Z:fn>Z||Sn!=Wn;if(At||Ee){let Re=Rt[0];Re!=null&&(vo[0]=V,Eo[0]=G,Au(Re,J,fe,ce),Tu(Re,oe,Q),ln(Re,Dt(V),Dt(G),te,K))}}}if(ve.show&&vn)
if(a!=null){let[P,H]=Me.scales,[q,V]=Me.match,[G,J]=a.cursor.sync.scales,fe=a.cursor.drag;if(qe=fe._x,Ve=fe._y,qe||Ve){let{left:ce,top:oe,width:Q,height:Z}=a.select,Ee=a.scales[G].ori,Re=a.posToVal,Ke,
ge,ke,bt,lt,kt=P!=null&&q(P,G),Nt=H!=null&&V(H,J);kt&&qe?(Ee==0?(Ke=ce,ge=Q):(Ke=oe,ge=Z),ke=v[P],bt=D(Re(Ke,G),ke,S,0),lt=D(Re(Ke+ge,G),ke,S,0),ir(Gt(bt,lt),Ue(lt-bt))):ir(0,S),Nt&&Ve?(Ee==1?(Ke=ce,ge=
Q):(Ke=oe,ge=Z),ke=v[H],bt=C(Re(Ke,J),ke,R,0),lt=C(Re(Ke+ge,J),ke,R,0),lr(Gt(bt,lt),Ue(lt-bt))):lr(0,R)}else Oi()}else{let P=Ue(Ic-Pc),H=Ue(Hc-Dc);if(L.ori==1){let J=P;P=H,H=J}qe=Je.x&&P>=Je.dist,Ve=Je.
y&&H>=Je.dist;let q=Je.uni;q!=null?qe&&Ve&&(qe=P>=q,Ve=H>=q,!qe&&!Ve&&(H>P?Ve=!0:qe=!0)):Je.x&&Je.y&&(qe||Ve)&&(qe=Ve=!0);let V,G;qe&&(L.ori==0?(V=ko,G=xe):(V=Lo,G=Te),ir(Gt(V,G),Ue(G-V)),Ve||lr(0,R)),
Ve&&(L.ori==1?(V=ko,G=xe):(V=Lo,G=Te),lr(Gt(V,G),Ue(G-V)),qe||ir(0,S)),!qe&&!Ve&&(ir(0,0),lr(0,0))}if(Je._x=qe,Je._y=Ve,a==null){if(g){if(Zc!=null){let[P,H]=Me.scales;Me.values[0]=P!=null?Jt(L.ori==0?
xe:Te,P):null,Me.values[1]=H!=null?Jt(L.ori==1?xe:Te,H):null}ar(ql,o,xe,Te,te,K,b)}if(_o){let P=g&&Me.setSeries,H=Qt.prox;Wn==null?fn<=H&&Xt(Sn,Oo,!0,P):fn>H?Xt(null,Oo,!0,P):Sn!=Wn&&Xt(Sn,Oo,!0,P)}}At&&
(X.idx=b,ki()),u!==!1&&je("setCursor")}let Tn=null;Object.defineProperty(o,"rect",{get(){return Tn==null&&cr(!1),Tn}});function cr(a=!1){a?Tn=null:(Tn=_.getBoundingClientRect(),je("syncRect",Tn))}function Fc(a,u,g,b,w,S,R){
Y._lock||vn&&a!=null&&a.movementX==0&&a.movementY==0||(Li(a,u,g,b,w,S,R,!1,a!=null),a!=null?Gn(null,!0,!0):Gn(u,!0,!1))}function Li(a,u,g,b,w,S,R,P,H){if(Tn==null&&cr(!1),jn(a),a!=null)g=a.clientX-Tn.
left,b=a.clientY-Tn.top;else{if(g<0||b<0){xe=-10,Te=-10;return}let[q,V]=Me.scales,G=u.cursor.sync,[J,fe]=G.values,[ce,oe]=G.scales,[Q,Z]=Me.match,Ee=u.axes[0].side%2==1,Re=L.ori==0?te:K,Ke=L.ori==1?te:
K,ge=Ee?S:w,ke=Ee?w:S,bt=Ee?b:g,lt=Ee?g:b;if(ce!=null?g=Q(q,ce)?l(J,v[q],Re,0):-10:g=Re*(bt/ge),oe!=null?b=Z(V,oe)?l(fe,v[V],Ke,0):-10:b=Ke*(lt/ke),L.ori==1){let kt=g;g=b,b=kt}}H&&(u==null||u.cursor.event.
type==ql)&&((g<=1||g>=te-1)&&(g=co(g,te)),(b<=1||b>=K-1)&&(b=co(b,K))),P?(Pc=g,Dc=b,[ko,Lo]=Y.move(o,g,b)):(xe=g,Te=b)}let Mi={width:0,height:0,left:0,top:0};function Oi(){ts(Mi,!1)}let $c,zc,qc,Vc;function jc(a,u,g,b,w,S,R){
vn=!0,qe=Ve=Je._x=Je._y=!1,Li(a,u,g,b,w,S,R,!0,!1),a!=null&&(it(Vl,Yl,Kc,!1),ar(bu,o,ko,Lo,te,K,null));let{left:P,top:H,width:q,height:V}=ve;$c=P,zc=H,qc=q,Vc=V}function Kc(a,u,g,b,w,S,R){vn=Je._x=Je.
_y=!1,Li(a,u,g,b,w,S,R,!1,!0);let{left:P,top:H,width:q,height:V}=ve,G=q>0||V>0,J=$c!=P||zc!=H||qc!=q||Vc!=V;if(G&&J&&ts(ve),Je.setScale&&G&&J){let fe=P,ce=q,oe=H,Q=V;if(L.ori==1&&(fe=H,ce=V,oe=P,Q=q),
qe&&En(O,Jt(fe,O),Jt(fe+ce,O)),Ve)for(let Z in v){let Ee=v[Z];Z!=O&&Ee.from==null&&Ee.min!=be&&En(Z,Jt(oe+Q,Z),Jt(oe,Z))}Oi()}else Y.lock&&(Y._lock=!Y._lock,Gn(u,!0,a!=null));a!=null&&(yo(Vl,Yl),ar(Vl,
o,xe,Te,te,K,null))}function Ap(a,u,g,b,w,S,R){if(Y._lock)return;jn(a);let P=vn;if(vn){let H=!0,q=!0,V=10,G,J;L.ori==0?(G=qe,J=Ve):(G=Ve,J=qe),G&&J&&(H=xe<=V||xe>=te-V,q=Te<=V||Te>=K-V),G&&H&&(xe=xe<ko?
0:te),J&&q&&(Te=Te<Lo?0:K),Gn(null,!0,!0),vn=!1}xe=-10,Te=-10,re.fill(null),Gn(null,!0,!0),P&&(vn=P)}function Wc(a,u,g,b,w,S,R){Y._lock||(jn(a),di(),Oi(),a!=null&&ar(xu,o,xe,Te,te,K,null))}function Gc(){
T.forEach(ly),pi(o.width,o.height,!0)}uo(ei,Go,Gc);let Co={};Co.mousedown=jc,Co.mousemove=Fc,Co.mouseup=Kc,Co.dblclick=Wc,Co.setSeries=(a,u,g,b)=>{let w=Me.match[2];g=w(o,u,g),g!=-1&&Xt(g,b,!0,!1)},Fe&&
(it(bu,_,jc),it(ql,_,Fc),it(wu,_,a=>{jn(a),cr(!1)}),it(_u,_,Ap),it(xu,_,Wc),oc.add(o),o.syncRect=cr);let ns=o.hooks=e.hooks||{};function je(a,u,g){Ti?sr.push([a,u,g]):a in ns&&ns[a].forEach(b=>{b.call(
null,o,u,g)})}(e.plugins||[]).forEach(a=>{for(let u in a.hooks)ns[u]=(ns[u]||[]).concat(a.hooks[u])});let Yc=(a,u,g)=>g,Me=De({key:null,setSeries:!1,filters:{pub:Ou,sub:Ou},scales:[O,E[1]?E[1].scale:null],
match:[Cu,Cu,Yc],values:[null,null]},Y.sync);Me.match.length==2&&Me.match.push(Yc),Y.sync=Me;let Zc=Me.key,Ci=kh(Zc);function ar(a,u,g,b,w,S,R){Me.filters.pub(a,u,g,b,w,S,R)&&Ci.pub(a,u,g,b,w,S,R)}Ci.
sub(o);function Rp(a,u,g,b,w,S,R){Me.filters.sub(a,u,g,b,w,S,R)&&Co[a](null,u,g,b,w,S,R)}o.pub=Rp;function kp(){Ci.unsub(o),oc.delete(o),Fn.clear(),Xl(ei,Go,Gc),f.remove(),le?.remove(),je("destroy")}o.
destroy=kp;function Pi(){je("init",e,t),Bc(t||e.data,!1),I[O]?Bi(O,I[O]):di(),Yr=ve.show&&(ve.width>0||ve.height>0),Vn=At=!0,pi(e.width,e.height)}return E.forEach(Sc),T.forEach(lp),n?n instanceof HTMLElement?
(n.appendChild(f),Pi()):n(o,Pi):Pi(),o}nt.assign=De;nt.fmtNum=fc;nt.rangeNum=ti;nt.rangeLog=ri;nt.rangeAsinh=cc;nt.orient=po;nt.pxRatio=he;nt.join=Xg;nt.fmtDate=hc,nt.tzDate=am;nt.sync=kh;{nt.addGap=jm,
nt.clipGaps=li;let e=nt.paths={points:Dh};e.linear=Hh,e.stepped=Gm,e.bars=Ym,e.spline=Qm}var $h=132,cy=60;function ay({lines:e,format:t},n){let o={stroke:"#8b98ab",font:"11px system-ui",grid:{stroke:"#212a38",width:1},ticks:{show:!1}},r=s=>new Date(s*1e3).toISOString().slice(11,19);return{
width:0,height:$h,padding:[8,24,0,0],legend:{show:!1},cursor:{y:!1,drag:{x:!1},sync:{key:"overview"}},scales:{x:{range:(s,i,l)=>[Math.min(i,l-cy),l]},y:{range:(s,i,l)=>[0,Math.max(4,(l??0)*1.1)]}},axes:[
{...o,size:22,space:90,values:(s,i)=>i.map(r)},{...o,size:52,space:26,values:(s,i)=>i.map(t)}],series:[{},...e.map(({colour:s},i)=>({stroke:s,width:1.5,fill:i===0?s+"24":void 0,points:{show:!1,size:3,
fill:s,filter:fy}}))],hooks:{setCursor:[s=>n(s.cursor.idx??null)]}}}function fy(e,t){let n=e.data[t];return Array.from(n.keys()).filter(o=>n[o]!=null&&n[o-1]==null&&n[o+1]==null)}function ui(e){let{title:t,
seconds:n,lines:o,format:r}=e,s=Xn(null),i=Xn(null),[l,c]=Ce(null);et(()=>{let p=i.current=new nt(ay(e,c),[[]],s.current),h=new ResizeObserver(([m])=>p.setSize({width:m.contentRect.width,height:$h}));
return h.observe(s.current),()=>{h.disconnect(),p.destroy()}},[]),et(()=>{let p=n.map(h=>h.atMillis/1e3);i.current.setData([p,...o.map(({field:h})=>n.map(m=>m[h]))])},[n.at(-1)?.atMillis]);let f=n.at(
l??-1);return d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[t,d("span",{class:"legend",children:o.map(({name:p,colour:h,field:m})=>d("span",{children:[d("i",{class:"swatch",
style:{background:h}})," ",o.length>1&&p," ",(o.length===1||l!==null)&&d("b",{children:f?.[m]==null?"\u2013":r(f[m])})]}))})]}),d("div",{class:"plot",ref:s})]})}function uy(e,t,n){return e.isProvenLiar?[e.isHeard?"proven to have lied":"has lied, and is silent","bad"]:e.isHeard?e.offences>0?[Ct(e.offences,"bad message"),"warn"]:e.isVoting?n.halt?["heard, but h\
alted","warn"]:t&&n.problem?["not ready","warn"]:e.isShunned?["may not lead","warn"]:["healthy","good"]:["does not vote","warn"]:["silent","bad"]}function Kr(e){return d("div",{class:"card figure",children:[
d("h2",{children:e.name}),d("strong",{class:e.tone,children:e.value}),d("span",{class:"faint",children:e.note})]})}function hy({live:e}){let{members:t,quorum:n,counters:o,leadership:r}=e,s=t.filter(m=>m.
isVoting).length,i=s-n,l=(m,y)=>m.reduce((_,x)=>_+y(x),0),c=e.seconds.slice(-3),f=c.findLast(m=>m.batchP99Millis!==null),p=Math.round(l(e.seconds.slice(-10),m=>m.leaderChanges)),h=r.leaderless.length;
return d("div",{class:"figures",children:[d(Kr,{name:"Members voting",value:`${s} of ${t.length}`,note:i<0?`publishing needs ${n}`:`a quorum is ${n}, so ${i||"none"} to spare`,tone:i<0||e.halt?"bad":s<
t.length?"warn":"good"}),d(Kr,{name:"Messages a second",value:tt(l(c,m=>m.messages)/(c.length||1)),note:`certified in ${Ct(r.partitions.length,"partition")}`}),d(Kr,{name:"Time to certify, p99",value:f?
jt(f.batchP99Millis):"\u2013",note:f?`median ${jt(f.batchMedianMillis)}`:e.halt?"nothing is certified":"no traffic"}),d(Kr,{name:"Leader changes in 10 s",value:tt(p),note:h?`${tt(h)} waiting for a lea\
der`:"none waiting for a leader",tone:h?"bad":p?"warn":""}),d(Kr,{name:"Clients of this node",value:tt(o["clients.connections"]??0),note:`${Vt(o["disk.free-bytes"]??0)} of disk free`,tone:o["disk.refu\
sing"]?"bad":""})]})}function py({counters:e}){let t=Object.keys(e).find(s=>s.startsWith("release.")),n=e["format.level"]??0,o=e["format.highest-level"]??0,r=n>0&&o>n?`, ready for ${o}`:"";return`${t?.
slice(8)??"?"}, level ${n||"?"}${r}`}function dy({live:e,topics:t}){let n=du(e),o=e.members.map(()=>0);for(let r of e.leadership.leaders)o[r]++;return d("section",{class:"card",children:[d("h2",{class:"\
with-legend",children:["Members, and who leads each partition",d("span",{class:"legend",children:[d("span",{children:"One square a partition, beside its usual leader, in the colour of its present one"}),
d("span",{children:[d("i",{class:"swatch changed"})," just changed"]}),d("span",{children:[d("i",{class:"swatch leaderless"})," waits for a leader"]}),d("span",{children:[d("i",{class:"swatch asleep"}),
" idle, leader silent"]})]})]}),e.members.map((r,s)=>{let[i,l]=uy(r,s===e.self,e);return d("div",{class:"member","data-member":r.name,children:[d("div",{title:r.address,children:[d("i",{class:"swatch",
style:{background:Hn(s)}})," ",d("b",{children:r.name}),s===e.self&&d("span",{class:"faint",children:" this node"}),d("div",{children:[d("span",{class:`pill ${l}`,children:i})," ",d("span",{class:"fai\
nt",children:["leads ",tt(o[s])]})]}),s===e.self&&d("div",{class:"faint",children:py(e)})]}),d(Ys,{cells:n[s],most:Math.max(...n.map(c=>c.length)),live:e,topics:t})]})})]})}function zh({live:e,topics:t}){
let{seconds:n}=e;return d(We,{children:[d(hy,{live:e}),d("div",{class:"plots",children:[d(ui,{title:"Messages certified a second",seconds:n,format:Fl,lines:[{name:"messages",colour:"#2fc6a4",field:"me\
ssages"}]}),d(ui,{title:"Time to certify",seconds:n,format:jt,lines:[{name:"p99",colour:"#a98bfa",field:"batchP99Millis"},{name:"median",colour:"#4c9aff",field:"batchMedianMillis"},{name:"own clients'\
 mean",colour:"#f083c2",field:"clientMeanMillis"}]}),d(ui,{title:"Leader changes a second",seconds:n,format:Fl,lines:[{name:"changes",colour:"#e9b949",field:"leaderChanges"}]})]}),d(dy,{live:e,topics:t})]})}var gy={OPEN:"warn",APPROVED:"warn",ENACTED:"good",REJECTED:"bad",FAILED:"bad",EXPIRED:""};function my({proposal:e,live:t}){let{state:n,approvals:o,rejections:r}=e,s=t.members.map(i=>i.name).filter(i=>![
...o,...r].includes(i));return d("article",{class:"card proposal",children:[d("h2",{class:"with-legend",children:[d("span",{children:["Proposal ",e.number," ",d("span",{class:`pill ${gy[n]}`,children:n.
toLowerCase()})]}),d("span",{class:"faint",children:["by ",e.proposer,", ",yn(e.proposedAtMillis)]})]}),e.reason&&d("blockquote",{children:d("bdi",{children:Qe(e.reason)})}),d("table",{children:d("tbo\
dy",{children:e.differences.map(({what:i,before:l,after:c})=>d("tr",{children:[d("td",{children:Qe(i)}),d("td",{children:[d("span",{class:"faint",children:[Qe(l??"(none)")," \u2192"]})," ",Qe(c??"(non\
e)")]})]}))})}),e.objection&&d("p",{class:"bad",children:["It was not carried out: ",Qe(e.objection)]}),d("p",{class:"signers",children:[o.map(i=>d("span",{class:"pill good",children:["\u2713 ",i]})),
r.map(i=>d("span",{class:"pill bad",children:["\u2717 ",i]})),n==="OPEN"&&s.map(i=>d("span",{class:"pill",children:i}))]}),n==="OPEN"&&d("p",{class:"faint",children:["It has ",o.length," of the ",t.quorum,
" approvals that it needs, and expires in"," ",jt(Math.max(0,e.expiresAtMillis-t.nowMillis)),". Members vote with"," ",d("code",{children:"tally proposal"}),"."]}),n==="APPROVED"&&d("p",{class:"warn",
children:["The roster has not changed yet, and the old keys still count. It changes with"," ",d("code",{children:["tally roster enact ",e.number]}),", which must come before ",yn(e.expiresAtMillis),"."]})]})}
function qh({live:e,proposals:t,total:n}){return d("div",{class:"narrow",children:[d("p",{class:"faint",children:["The ",d("a",{href:"#/partition/0",children:"governance log"})," holds ",Ct(n,"proposa\
l"),".",n>t.length&&" These are the open and the newest ones."]}),t.map(o=>d(my,{proposal:o,live:e},o.number))]})}var yy=2e3,by=20,_c=["admission","intake","propose","prepare","commit","certify","acknowledge"],Vh=[..._c,"total","deliver","peer-inbox","peer-send","sync"],wc=e=>e===void 0?"":jt(e/1e3),jh=e=>e.sort(
(t,n)=>t-n)[e.length>>1],wy={"Usual median":e=>jh(e.map(t=>t.p50Micros)),"Usual p99":e=>jh(e.map(t=>t.p99Micros)),Longest:e=>e.length>0?Math.max(...e.map(t=>t.maxMicros)):void 0};function _y({slice:e,
live:t,topics:n}){let o=Math.max(...Object.values(e.stageMicros)),r=(s,i)=>`${t.members[s].name} (${i})`;return d("tr",{children:[d("td",{children:yn(e.atMillis).slice(11,19)}),d("td",{children:d("a",
{href:`#/partition/${e.partition}`,children:jo(n,e.partition)})}),d("td",{children:[r(e.firstLeader,e.firstView),e.view!==e.firstView&&`, then ${r(e.leader,e.view)}`]}),d("td",{class:"number",children:[
wc(e.totalMicros),!e.isAcknowledged&&" so far"]}),_c.map(s=>d("td",{class:e.stageMicros[s]===o?"number longest":"number faint","data-stage":s,children:wc(e.stageMicros[s])}))]})}function Kh({live:e,topics:t}){
let{value:n=[],error:o}=In("stages",yy),r=n.flatMap(i=>i.slowest).sort((i,l)=>l.totalMicros-i.totalMicros),s=i=>i.map(l=>d("th",{class:"number",children:l}));return d(We,{children:[o&&d("p",{class:"no\
tice warn",children:o}),d("section",{class:"card stages",children:[d("h2",{children:"Each stage in the last five minutes"}),d("table",{children:[d("tr",{children:[d("th",{}),s(Vh)]}),Object.entries(wy).
map(([i,l])=>d("tr",{children:[d("td",{children:i}),Vh.map(c=>d("td",{class:"number",children:wc(l(n.flatMap(f=>f.stages[c]??[])))}))]}))]})]}),d("section",{class:"card stages slowest",children:[d("h2",
{children:"The slowest slices in the sample"}),r.length===0&&d("p",{class:"faint",children:"No app has published through this node in the last five minutes."}),d("table",{children:[d("tr",{children:[d(
"th",{children:"Ended (UTC)"}),d("th",{children:"Partition"}),d("th",{children:"Leader (view)"}),s(["total",..._c])]}),r.slice(0,by).map(i=>d(_y,{slice:i,live:e,topics:t}))]})]})]})}var xc=200,Wh=2**60;function xy({retentionMillis:e,retentionBytes:t,leastMillis:n}){let o=e<Wh?[jt(e)]:[],r=t<Wh?[Vt(t)]:[],s=n>0?`, but at least ${jt(n)}`:"";return[...o,...r].join(" or ")+s||"for ev\
er"}function Gh({topics:e}){return d("table",{children:[d("thead",{children:d("tr",{children:[d("th",{children:"Topic"}),d("th",{class:"number",children:"Partitions"}),d("th",{children:"Groups"}),d("t\
h",{children:"Kept"}),d("th",{children:"Owner"}),d("th",{children:"Publishers"}),d("th",{children:"Readers"})]})}),d("tbody",{children:e.map(t=>d("tr",{children:[d("td",{children:[d("a",{href:`#/topic\
s/${t.name}`,children:t.name})," ",!t.mayRead&&d("span",{class:"pill",children:"closed to this console"})]}),d("td",{class:"number",children:tt(t.partitions)}),d("td",{children:t.groups.join(", ")}),d(
"td",{children:xy(t)}),d("td",{children:t.owner}),d("td",{children:t.publishers}),d("td",{children:t.readers})]},t.name))})]})}function Yh({topics:e}){let[t,n]=Ce(""),o=e.filter(r=>r.name.toLowerCase().
includes(t.toLowerCase()));return d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[Ct(e.length,"topic"),d("input",{type:"search",placeholder:"Find a topic",onInput:r=>n(r.currentTarget.
value)})]}),d(Gh,{topics:o.slice(0,xc)}),o.length>xc&&d("p",{class:"faint",children:["And ",tt(o.length-xc)," more. Search to find them."]}),e.length===0&&d("p",{class:"faint",children:["To make one: ",
d("code",{children:"./tally topic create NAME --partitions 12"})]})]})}function Zh({live:e,topics:t,name:n}){let o=t.find(l=>l.name===n);if(!o)return d("p",{class:"notice",children:"This node knows no\
 such topic."});let r=o.firstPartition,s=$l(e).filter(({partition:l})=>r<=l&&l<r+o.partitions),i=l=>{l.preventDefault();let c=new FormData(l.currentTarget).get("index");location.hash=`#/partition/${r+
Number(c)}`};return d(We,{children:[d("section",{class:"card",children:d(Gh,{topics:[o]})}),d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[Ct(s.length,"partition")," in this\
 group, by leader",d("span",{class:"legend",children:e.members.map((l,c)=>d("span",{children:[d("i",{class:"swatch",style:{background:Hn(c)}})," ",l.name]}))})]}),d(Ys,{cells:s,most:s.length,height:400,
live:e,topics:t}),d("form",{onSubmit:i,children:d("label",{children:["Click one to see its chain, or give its number:"," ",d("input",{name:"index",type:"number",min:0,max:o.partitions-1,required:!0})]})})]})]})}var vy=50,Ey=64<<20;async function Sy(e,t){let n={proofs:[],problems:[]};if(e.length>vy||e.reduce((o,r)=>o+r.size,0)>Ey)return n.problems.push("Nothing was checked. This page takes 50 files and 64 MiB\
 at once. For more, use tally verify."),n;for(let o of e)try{let r=new Uint8Array(await o.arrayBuffer());t?n.roster={roster:Nr(new TextDecoder().decode(r)),origin:Qe(o.name)}:Qh(o)?n.problems.push(`${Qe(
o.name)} was ignored. To use it as the roster, choose it below.`):n.proofs.push({name:o.name,bytes:r})}catch(r){let s=r instanceof ft?`is not a roster: ${r.message}`:"cannot be read";n.problems.push(`${Qe(
o.name)} ${s}.`)}return n}var Qh=e=>/\.json$/i.test(e.name);function Xh(e,t){let[n,o]=Ce({proofs:[],problems:[]}),r=Xn(e),s=async(i,l=!r.current&&i.length===1&&Qh(i[0]))=>{let c=await Sy(i,l);r.current||=
c.roster!==void 0,o(f=>({...c,roster:c.roster??f.roster,proofs:l?f.proofs:c.proofs}))};return et(()=>{window.ondragover=i=>i.preventDefault(),window.ondrop=i=>{i.preventDefault(),t?.(),s([...i.dataTransfer?.
files??[]])}},[]),[n,s]}function Ty({roster:e,origin:t}){let[n,o]=Ce(""),r=n.replace(/\s/g,"").toLowerCase(),s=Array.from({length:e.seats},(i,l)=>e.holder(l).name);return d("section",{class:"card",children:[
d("h2",{children:["The roster of ",d("bdi",{children:Qe(e.name)})," ",d("span",{class:"faint",children:["epoch ",e.epoch,", from ",d("bdi",{children:t})]})]}),d("p",{class:"fingerprint",children:e.fingerprint.
match(/.{8}/g).map(i=>d("span",{children:i}))}),d("p",{class:"faint",children:s.join(" \xB7 ")}),d("label",{children:["Anybody can make up a roster, so compare this fingerprint with one that you trust\
.",d("input",{type:"text",spellcheck:!1,onInput:i=>o(i.currentTarget.value)})]}),r===e.fingerprint&&d("p",{class:"good",children:"\u2713 That is this roster's fingerprint."}),r&&r!==e.fingerprint&&d("\
p",{class:"bad",children:"\u2717 That is not this roster's fingerprint."})]})}function Jh(e){let{proofs:t,problems:n}=e.drops,o=e.drops.roster??e.usual,r=o?.roster,s=Wi(()=>r?t.map(l=>Ks(l.bytes,r)):[],
[t,r]),i=(l,c)=>{e.add([...l.files],c),l.value=""};return d("div",{class:"narrow",children:[d("label",{class:"dropzone",children:[d("strong",{children:["Drop a receipt, an export or evidence here",o?"":
", and the exchange's roster.json by itself"]}),d("span",{class:"faint",children:"or click to choose. It is checked in this browser, and sent nowhere."}),d("input",{type:"file",multiple:!0,onChange:l=>i(
l.currentTarget)})]}),n.map(l=>d("p",{class:"notice bad",children:l})),!o&&t.length>0&&d("p",{class:"notice warn",children:"Now drop the roster, by itself. Nothing is checked without it."}),s.map((l,c)=>d(
Gs,{file:t[c].name,examination:l})),o&&d(Ty,{...o}),d("label",{class:"faint",children:["Choose a roster that you trust: ",d("input",{type:"file",onChange:l=>i(l.currentTarget,!0)})]}),e.children]})}var By=["overview","stages","topics","governance","evidence","verify"],Ay=5e3;function Ry(){let[e,t]=Ce(location.hash);return et(()=>{window.onhashchange=()=>t(location.hash),t(location.hash)},[]),e.slice(
2).split("/")}function ky(e){let[t,n]=Ce();return et(()=>{let o,r=()=>lo("roster.json").then(async s=>n({roster:Nr(await s.text()),origin:"this node"})).catch(()=>o=window.setTimeout(r,2e3));return r(),
()=>clearTimeout(o)},[e.fingerprint,e.epoch]),t}function Ly({live:e,error:t}){let[n,o="",r]=Ry(),s=n||"overview",i=In("console/governance",Ay,e.governanceHeight),{topics:l=[],proposals:c=[],proposalCount:f=0}=i.
value??{},p=ky(e),[h,m]=Xh(!0,()=>location.hash="#/verify"),y={governance:c.filter(x=>x.state==="OPEN"||x.state==="APPROVED").length,evidence:e.cases},_=s==="partition"?"topics":s;return d(We,{children:[
d("header",{children:[d(pu,{}),d("h1",{children:d("bdi",{children:Qe(e.exchange)})}),d("nav",{children:By.map(x=>d("a",{href:`#/${x}`,"aria-current":x===_?"page":void 0,children:[x,!!y[x]&&d("span",{class:`\
badge ${x}`,children:y[x]})]}))}),d("span",{class:"whose faint",children:["as seen by ",d("b",{children:e.members[e.self].name}),e.groups>1&&` in group ${e.group}`," \xB7 roster"," ",d("a",{href:"#/ve\
rify",title:e.fingerprint,children:d("code",{children:[e.fingerprint.slice(0,16),"\u2026"]})})]})]}),d("main",{class:t&&s!=="verify"?"stale":"",children:[t&&d("p",{class:"notice bad",children:[t," Wha\
t you see is the last that it said."]}),!t&&e.halt&&d("p",{class:"notice bad",children:["This group is halted. ",e.halt]}),!t&&!e.halt&&e.problem&&d("p",{class:"notice warn",children:["This node is no\
t ready. ",e.problem]}),!t&&i.error&&d("p",{class:"notice warn",children:["Cannot read the governance log. ",i.error]}),s==="overview"&&d(zh,{live:e,topics:l}),s==="stages"&&d(Kh,{live:e,topics:l}),s===
"topics"&&!o&&d(Yh,{topics:l}),s==="topics"&&o&&d(Zh,{live:e,topics:l,name:o}),s==="partition"&&d(su,{live:e,topics:l,partition:Number(o),upTo:r}),s==="governance"&&d(qh,{live:e,proposals:c,total:f}),
s==="evidence"&&d(fu,{cases:e.cases,roster:p?.roster}),s==="verify"&&d(Jh,{drops:h,add:m,usual:p,children:d("p",{class:"faint",children:["This node served the code that does the checking. To rely on n\
o node, keep the"," ",d("a",{href:"verifier.html",download:!0,children:"verifier as one file"})," ","and the"," ",d("a",{href:"roster.json",download:!0,children:"roster"}),", and compare both with ano\
ther member's."]})})]})]})}function My(){let{live:e,error:t}=hu();return e?d(Ly,{live:e,error:t}):d("main",{children:t&&d("p",{class:"notice bad",children:t})})}fa(d(My,{}),document.body.appendChild(document.
createElement("div")));})();
