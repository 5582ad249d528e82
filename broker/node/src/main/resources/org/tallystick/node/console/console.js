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
"use strict";(()=>{var de,ra,zp,An,Hi,as,sa,ss,ia,Fi,Ui,qp,hr=Symbol.for("pv"),fs={},us=[],Vp=/^m(i|n|o|s|text|space)$/,$i=Array.isArray,la=us.slice,Xn=Object.assign;function Qn(e){e&&e.parentNode&&e.remove()}function is(e,t,n,o,r){var s={type:e,props:t,key:n,ref:o,__k:null,__:null,__b:0,__e:null,__c:null,constructor:hr,__v:r||++ra,__i:-1,__u:0};return!r&&de.vnode&&de.vnode(s),s}function Re(e){return e.children}function ls(e,t){this.props=e,this.context=t,this.__g=0}function Rn(e,t){if(t==null)return e.__&&Rn(e.__,e.__i+1);for(var n;t<e.__k.length;t++)if((n=e.__k[t])&&n.__e)return n.
__e;return typeof e.type!="function"||e.props.__P?null:Rn(e)}function jp(e){var t,n=e.__v,o=n.__e,r=[],s=[],i=e.__P;i&&((t=Xn({constructor:hr},n)).__v=n.__v+1,de.vnode&&de.vnode(t),zi(i,t,n,e.__n,i.namespaceURI,
32&n.__u?[o]:null,r,o||Rn(n),32&n.__u,s),t.__v=n.__v,t.__.__k[t.__i]=t,pa(r,t,s),n.__=n.__e=null,t.__e!=o&&ca(t))}function ca(e){if((e=e.__)&&e.__c&&!e.props.__P)return e.__e=null,e.__k.some(function(t){
return t&&(e.__e=t.__e)}),ca(e)}function na(e){(8&e.__g||(e.__g|=8,An.push(e),as++))&&Hi==de.debounceRendering||((Hi=de.debounceRendering)||queueMicrotask)(aa)}function aa(){try{for(var e,t=1;An.length;)
An.length>t&&An.sort(sa),e=An.shift(),t=An.length,8&e.__g&&jp(e)}finally{(as=An.length)&&(Hi||queueMicrotask)(aa)}}function fa(e,t,n,o,r,s,i,l,c,f,h){var p,g,y,_,E,B,R=o.__k||us,x=t.length;for(c=Kp(n,
t,R,c,x),p=0;p<x;p++)(y=n.__k[p])!=null&&(g=~y.__i&&R[y.__i]||fs,y.__i=p,B=zi(e,y,g,r,s,i,l,c,f,h),_=y.__e,(g.ref!=y.ref||8&g.__u)&&(g.ref&&qi(g.ref,null,y,g),y.ref&&h.push(y.ref,y.__c||_,y)),E=E||_,4&
y.__u?(c=ua(y,c,e,!g.__v),g.__e&&(g.__e=null)):typeof y.type=="function"&&B!==void 0?c=B:_&&(c=_.nextSibling),y.__u&=-21);return n.__e=E,c}function Kp(e,t,n,o,r){var s,i,l,c,f,h,p,g,y,_=n.length,E=_,B=0,
R=0,x=e.__k=Array(r);for(s=0;s<r;s++)(i=t[s])!=null&&typeof i!="boolean"&&typeof i!="function"?(typeof i!="object"||i.constructor===String?i=x[s]=is(null,i):$i(i)?i=x[s]=is(Re,{children:i}):i.constructor===
hr&&i.__b?i=x[s]=is(i.type,i.props,i.key,i.ref,i.__v):x[s]=i,c=s+B,i.__=e,i.__b=e.__b+1,l=null,~(f=i.__i=Wp(i,n,c,E))&&(E--,(l=n[f])&&(l.__u|=2)),l&&l.__v?(i.__u|=16,f==c-1?B--:f==c+1?B++:f!=c&&(f>c?B--:
B++,R=1)):(~f||(r>_?B--:r<_&&B++),typeof i.type!="function"&&(i.__u|=4))):x[s]=null;if(R){for(h=[],p=[],s=0;s<r;s++)if((i=x[s])&&16&i.__u){for(B=0,g=h.length;B<g;)h[y=B+g>>1]<i.__i?B=y+1:g=y;h[B]=i.__i,
p[s]=B+1}for(B=h.length;s--;)p[s]&&(p[s]==B?B--:x[s].__u|=4)}if(E)for(s=0;s<_;s++)!(l=n[s])||2&l.__u||(l.__e==o&&(o=Rn(l)),Vi(l,l));return o}function ua(e,t,n,o){var r,s,i,l;if(typeof e.type=="functio\
n"){if(e.props.__P)return t;if(r=e.__k)for(s=0;s<r.length;s++)r[s]&&(r[s].__=e,t=ua(r[s],t,n,!1));return t}for(t&&!t.parentNode&&(t=Rn(e))&&!t.parentNode&&(t=null),i=e.__e,l=t;l&&l.nodeType==8;)l=l.nextSibling;
for(i!=l&&(!o&&n.moveBefore&&i.parentNode?n.moveBefore(i,t):n.insertBefore(i,t||null)),t=i;(t=t&&t.nextSibling)&&t.nodeType==8&&!t.data.startsWith("$s"););return t}function Wp(e,t,n,o){var r,s=e.key,i=e.type,l=t[n],c=l&&!(2&l.__u);if(l===null&&s==null||c&&s==l.key&&i==l.type)return n;if(o>(c?1:0)){for(r=n-1;r>=0;r--)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r;
for(r=n+1;r<t.length;r++)if((l=t[r])&&!(2&l.__u)&&s==l.key&&i==l.type)return r}return-1}function oa(e,t,n){n==null&&(n=""),t[0]=="-"?e.setProperty(t,n):e[t]=n}function rs(e,t,n,o,r){var s,i;if(t=="sty\
le")if(typeof n=="string")e.style.cssText=n;else{if(typeof o=="string"&&(e.style.cssText=o=""),o)for(t in o)n&&t in n||oa(e.style,t);if(n)for(t in n)o&&n[t]==o[t]||oa(e.style,t,n[t])}else if(t[0]=="o"&&
t[1]=="n")typeof n!="function"&&(n=null),typeof o!="function"&&(o=null),(e.__e||(e.__e={}))[t]=n,n&&o||(i=Ui[t]||(Ui[t]=Gp(t)),(e.__a||(e.__a={}))[t]=Fi,s=t!=(t=t.replace(ia,"$1")),(t=t.slice(2))[0]<"\
a"&&(t=t.toLowerCase()),n?e.addEventListener(t,i,s):e.removeEventListener(t,i,s));else{if(r=="http://www.w3.org/2000/svg")t=t.replace(/xlink(H|:h)/,"h").replace(/sName$/,"s");else if(t!="width"&&t!="h\
eight"&&t!="href"&&t!="list"&&t!="form"&&t!="tabIndex"&&t!="download"&&t!="rowSpan"&&t!="colSpan"&&t!="role"&&t!="popover"&&t in e)try{return void(e[t]=n??"")}catch{}if(typeof n=="function")return;n==
null||n===!1&&t[4]!="-"?e.removeAttribute(t):e.setAttribute(t,t=="popover"&&n==1?"":n)}}function Gp(e){return function(t){var n=this.__e;if(n){if(n=n[e],t[ss]==null)t[ss]=Fi++;else if(t[ss]<this.__a[e])
return;return n(de.event?de.event(t):t)}}}function zi(e,t,n,o,r,s,i,l,c,f){var h,p,g,y,_,E,B,R,x,S,v,O,M,W,H,U,$,L,z=t.type;if(t.constructor!==hr)return null;128&n.__u&&(c=32&n.__u,h=n.__c.__z)&&(t.__u|=
c,p=s=[],h.nodeType==8?l=cs(h,s):s.push(h),l=s[0]||l),(h=de.__b)&&h(t);e:if(typeof z=="function"){g=i.length;try{if(R=t.props,x=(h=z.prototype)&&h.render,S=(h=z.contextType)&&o[h.__c],v=h?S?S.props.value:
h.__:o,(y=n.__c)?(t.__c=y,2&y.__g&&(y.__g|=1)):(x?t.__c=y=new z(R,v):(t.__c=y=new ls(R,v),y.constructor=z,y.render=Zp),S&&S.sub(y),y.state||(y.state={}),y.__n=o,y.__g|=8,y.__h=[],y.__k=[]),x&&(y.__s||
(y.__s=y.state),z.getDerivedStateFromProps&&(y.__s==y.state&&(y.__s=Xn({},y.__s)),Xn(y.__s,z.getDerivedStateFromProps(R,y.__s)))),_=y.props,E=y.state,y.__v=t,n.__c){if(R!==_&&x&&!z.getDerivedStateFromProps&&
y.componentWillReceiveProps&&y.componentWillReceiveProps(R,v),t.__v==n.__v&&!(8&y.__g)||!(4&y.__g)&&y.shouldComponentUpdate&&y.shouldComponentUpdate(R,y.__s,v)===!1){t.__v!=n.__v&&(y.props=R,y.state=y.
__s,y.__g&=-9),t.__e=n.__e,t.__k=n.__k,t.__k.some(function(I){I&&(I.__=t)}),us.push.apply(y.__h,y.__k),y.__k=[],y.__h.length&&i.push(y),l=Rn(n);break e}y.componentWillUpdate&&y.componentWillUpdate(R,y.
__s,v),x&&y.componentDidUpdate&&y.__h.push(function(){y.componentDidUpdate(_,E,B)})}else x&&!z.getDerivedStateFromProps&&y.componentWillMount&&y.componentWillMount(),x&&y.componentDidMount&&y.__h.push(
y.componentDidMount);y.context=v,y.props=R,y.__P=e,y.__g&=-5,O=de.__r,M=x?25:0;do y.__g&=-9,O&&O(t),h=y.render(y.props,y.state=y.__s,y.context);while(8&y.__g&&++M<25);x&&(us.push.apply(y.__h,y.__k),y.
__k=[]),y.state=y.__s,y.getChildContext&&(o=Xn({},o,y.getChildContext())),x&&n.__c&&y.getSnapshotBeforeUpdate&&(B=y.getSnapshotBeforeUpdate(_,E)),W=h&&h.type===Re&&h.key==null?h.props.children:h,R.__P&&
(h=l,r=(e=R.__P).namespaceURI,c=s=null,n.props&&n.props.__P!=e&&(n.__k.some(function(I){I&&Vi(I,I)}),n.__k=null),l=n.__k?Rn(n,0):null),l=fa(e,$i(W)?W:[W],t,n,o,r,s,i,l,c,f),R.__P&&(t.__e=null,l=h),t.__u&=
-161,p&&p.some(Qn),y.__h.length&&i.push(y),1&y.__g&&(y.__g&=-4)}catch(I){if(i.length=g,t.__v=null,c||s)if(I&&I.then){if(t.__u|=128|c,s){for(~($=s.indexOf(l||void 0))||($=s.length);(L=s[$-1])&&L.nodeType==
8;)$--;for(;$<s.length;$++)if(L=s[$])if(s[$]=null,H){if(L==U)break}else{if(L.nodeType!=8)break;L.data.startsWith("$s")&&(U=cs(H=L))}}if(!H){for(;l&&l.nodeType==8&&l.nextSibling;)l=l.nextSibling;H=l}(h=
cs(H=t.__c.__z||(t.__c.__z=H)))?(t.__e=H,l=h):t.__e=l,l=l&&l.nextSibling}else s&&s.some(Qn);else t.__e=n.__e;t.__k||(t.__k=n.__k||[]),I&&I.then||ha(t),de.__e(I,t,n)}}else l=t.__e=Yp(n.__e,t,n,o,r,s,i,
c,f,e);return(h=de.diffed)&&h(t),l}function cs(e,t){if(e&&e.nodeType==8&&e.data.startsWith("$s"))for(var n=1;e=e.nextSibling;){if(e.nodeType==8){if(e.data.startsWith("$s"))n++;else if(e.data.startsWith(
"/$s")&&!--n)return e}t&&t.push(e)}}function ha(e){e&&(e.__c&&(e.__c.__g|=4),e.__k&&e.__k.some(ha))}function pa(e,t,n){for(var o=0;o<n.length;)qi(n[o++],n[o++],n[o++]);de.__c&&de.__c(t,e),e.some(function(r){
try{e=r.__h,r.__h=[],e.some(function(s){s.call(r)})}catch(s){de.__e(s,r.__v)}})}function Yp(e,t,n,o,r,s,i,l,c,f){var h,p,g,y,_,E,B,R,x=n.props||fs,S=t.props,v=t.type;if(v=="svg"?r="http://www.w3.org/2\
000/svg":v=="math"?r="http://www.w3.org/1998/Math/MathML":r||(r="http://www.w3.org/1999/xhtml"),s){for(h=0;h<s.length;h++)if((_=s[h])&&(v?_.localName==v:_.nodeType==3)){e=_,s[h]=null;break}}if(!e){if(R=
f.ownerDocument||document,!v)return R.createTextNode(S);e=R.createElementNS(r,v,S.is?S:f),l&&(de.__m&&de.__m(t,s),l=!1),s=null}if(v){if(f=v=="template"&&e.content||e,s=v=="textarea"&&S.defaultValue!=null?
null:s&&la.call(f.childNodes),!l&&s)for(x={},h=0;h<e.attributes.length;h++)x[(_=e.attributes[h]).name]=_.value;for(h in x)_=x[h],h=="dangerouslySetInnerHTML"?g=_:h=="children"||h in S||h=="value"&&"de\
faultValue"in S||h=="checked"&&"defaultChecked"in S||rs(e,h,null,_,r);for(h in S)_=S[h],h=="children"?y=_:h=="dangerouslySetInnerHTML"?p=_:h=="value"?E=_:h=="checked"?B=_:l&&typeof _!="function"||x[h]===
_||rs(e,h,_,x[h],r);p?(l||g&&(p.__html==g.__html||p.__html==e.innerHTML)||(e.innerHTML=p.__html),t.__k=[]):(g&&(e.textContent=""),(v=="foreignObject"||r=="http://www.w3.org/1998/Math/MathML"&&Vp.test(
v))&&(r="http://www.w3.org/1999/xhtml"),fa(f,$i(y)?y:[y],t,n,o,r,s,i,s?s[0]:n.__k&&Rn(n,0),l,c),s&&s.some(Qn)),l&&v!="textarea"||(h="value",v=="progress"&&E==null?e.removeAttribute(h):E==null||E===e[h]&&
(v!="progress"||E)||rs(e,h,E,x[h],r),h="checked",B!=null&&B!=e[h]&&rs(e,h,B,x[h],r))}else x===S||l&&e.data==S||(e.data=S);return e}function qi(e,t,n,o){try{typeof e=="function"?t?t.__x=e(t)||1:o&&(o=o.
__c||o.__e)&&(t=o.__x)&&(o.__x=null,typeof t=="function"?t():e(null)):e.current=t}catch(r){de.__e(r,n)}}function Vi(e,t,n){var o,r,s,i;if(de.unmount&&de.unmount(e),!(o=e.ref)||o.current&&o.current!=e.
__e||qi(o,null,t,e),o=e.__c){if(o.componentWillUnmount)try{o.componentWillUnmount()}catch(l){de.__e(l,t)}o.__P=o.__n=null}if(o=e.__k)for(i=0;i<o.length;i++)o[i]&&Vi(o[i],t,typeof e.type!="function"||n&&
!e.props.__P);!n&&(o=e.__c)&&(o=o.__z)&&(r=cs(o,s=[]))&&(o==e.__e&&s.some(Qn),Qn(r),Qn(o)),n||Qn(e.__e),e.__e=e.__c=e.__=null}function Zp(e,t,n){return this.constructor(e,n)}function da(e,t){var n,o,r,
s;de.__&&de.__(e,t),t.nodeType==9&&(t=t.documentElement),o=(n=e&&32&e.__u)?null:t.__k,t.__k=is(Re,{children:[e]}),r=[],s=[],zi(t,t.__k,o||fs,fs,t.namespaceURI,o?null:t.firstChild?la.call(t.childNodes):
null,r,o?o.__e:t.firstChild,n,s),pa(r,t.__k,s),t.__k.props.children=null}de={__e:function(e,t,n,o){for(var r,s,i;t=t.__;)if((r=t.__c)&&!(1&r.__g)){r.__g|=4;try{if((i=(s=r.constructor)&&s.getDerivedStateFromError)&&r.setState(s.getDerivedStateFromError(e)),r.componentDidCatch&&
(r.componentDidCatch(e,o||{}),i=1),i&&8&r.__g)return void(r.__g|=2)}catch(l){e=l}}throw as=0,e}},ra=0,zp=function(e){return e!=null&&e.constructor===hr},ls.prototype.setState=function(e,t){var n=this.
__s;n&&n!=this.state||(n=this.__s=Xn({},this.state)),typeof e=="function"&&(e=e(Xn({},n),this.props)),e&&(Xn(n,e),this.__v&&(t&&this.__k.push(t),na(this)))},ls.prototype.forceUpdate=function(e){this.__v&&
(this.__g|=4,e&&this.__h.push(e),na(this))},ls.prototype.render=Re,An=[],as=0,sa=function(e,t){return e.__v.__b-t.__v.__b},ss=Symbol(),ia=/(PointerCapture)$|Capture$/i,Fi=0,Ui={},qp=0;var dr,Ue,ji,ma,Ki=Object.is,hs=0,Sa=[],Wi=[],Ce=de,ga=Ce.__b,ya=Ce.__r,ba=Ce.diffed,wa=Ce.__c,_a=Ce.unmount,xa=Ce.__;function Yi(e,t){Ce.__h&&Ce.__h(Ue,e,hs||t),hs=0;var n=Ue.__H||(Ue.__H={__:[],__h:[]});
return e>=n.__.length&&n.__.push({}),n.__[e]}function Pe(e){return hs=1,Qp(Ba,e)}function Qp(e,t,n){var o=Yi(dr++,2);if(o.t=e,!o.__c&&(o.__=[n?n(t):Ba(void 0,t),function(s){var i=(o.__N||o.__)[0],l=o.
t(i,s);Ki(i,l)||(o.__N=[l,o.__[1]],o.__c.setState({}))}],o.__c=Ue,!Ue.__f)){Ue.__f=!0;var r=Ue.shouldComponentUpdate;Ue.shouldComponentUpdate=function(s,i,l){var c=this.__H;if(!c)return!0;var f=!1,h=this.
props!=s;if(c.__.some(function(g){g.__N&&(f=!0,Ki(g.__[0],g.__N[0])||(h=!0))}),r){var p=r.call(this,s,i,l);return f?p||h:p}return!f||h}}return o.__}function et(e,t){var n=Yi(dr++,3);!Ce.__s&&Ta(n.__H,
t)&&(n.__P=!0,n.__=e,n.u=t,Ue.__H.__h.push(n))}function Jn(e){return hs=5,Zi(function(){return{current:e}},[])}function Zi(e,t){var n=Yi(dr++,7);return Ta(n.__H,t)&&(n.__=e(),n.__H=t),n.__}function Xp(){var e;do{for(;e=Wi.shift();)try{pr(e)}catch(n){Ce.__e(n,{__:(e=e.__P)&&e.__v})}for(;e=Sa.shift();){var t=e.__H;if(e.__P&&t)try{t.__h.some(pr),t.__h.some(Gi),t.__h=[]}catch(n){t.__h=[],Ce.
__e(n,e.__v)}}}while(Wi.length)}Ce.__b=function(e){Ue=null,ga&&ga(e)},Ce.__=function(e,t){e&&t.__k&&t.__k.__m&&(e.__m=t.__k.__m),xa&&xa(e,t)},Ce.__r=function(e){ya&&ya(e),dr=0;var t=(Ue=e.__c).__H;t&&
(ji==Ue?Ue.__h=[]:(t.__h.some(pr),t.__h.some(Gi),dr=0),t.__h=[],t.__.some(function(n){n.__N&&(n.__=n.__N),n.u=n.__N=void 0})),ji=Ue},Ce.diffed=function(e){ba&&ba(e);var t=e.__c;t&&t.__H&&(t.__H.__h.length&&
Ea(Sa.push(t)),t.__H.__.some(function(n){n.u&&(n.__H=n.u)})),ji=Ue=null},Ce.__c=function(e,t){t.some(function(n){try{n.__h.some(pr),n.__h=n.__h.filter(function(o){return!o.__||Gi(o)})}catch(o){n.__h=[
function(){throw o}]}}),wa&&wa(e,t)},Ce.unmount=function(e){_a&&_a(e);var t,n,o=e.__c;o&&o.__H&&(o.__H.__.some(function(r){try{if(r.__P&&r.__c){if(n===void 0){for(n=e.__;n&&(!n.__c||!n.__c.__P);)n=n.__;
n=n&&n.__c}r.__P=n,Ea(Wi.push(r))}else pr(r)}catch(s){t=s}}),o.__H=void 0,t&&Ce.__e(t,o.__v))};var va=typeof requestAnimationFrame=="function";function Jp(e){var t,n=function(){clearTimeout(o),va&&cancelAnimationFrame(
t),setTimeout(e)},o=setTimeout(n,35);va&&(t=requestAnimationFrame(n))}function Ea(e){e!=1&&ma==Ce.requestAnimationFrame||((ma=Ce.requestAnimationFrame)||Jp)(Xp)}function pr(e){var t=Ue,n=e.__c;typeof n==
"function"&&(e.__c=void 0,n()),Ue=t}function Gi(e){var t=Ue;e.__c=e.__(),Ue=t}function Ta(e,t){return!e||e.length!=t.length||t.some(function(n,o){return!Ki(n,e[o])})}function Ba(e,t){return typeof t==
"function"?t(e):t}var ps=BigInt(4294967295),Aa=BigInt(32);function ed(e,t=!1){return t?{h:Number(e&ps),l:Number(e>>Aa&ps)}:{h:Number(e>>Aa&ps)|0,l:Number(e&ps)|0}}function Ra(e,t=!1){let n=e.length,o=new Uint32Array(n),
r=new Uint32Array(n);for(let s=0;s<n;s++){let{h:i,l}=ed(e[s],t);[o[s],r[s]]=[i,l]}return[o,r]}var td=e=>e/2**32|0,nd=e=>e>>>0;function ka(e,t,n,o){let r=td(n),s=nd(n);e.setUint32(t,o?s:r,o),e.setUint32(t+4,o?r:s,o)}var Qi=(e,t,n)=>e>>>n,Xi=(e,t,n)=>e<<32-n|t>>>n,eo=(e,t,n)=>e>>>n|t<<32-n,to=(e,t,n)=>e<<
32-n|t>>>n,mr=(e,t,n)=>e<<64-n|t>>>n-32,gr=(e,t,n)=>e>>>n-32|t<<64-n;function nn(e,t,n,o){let r=(t>>>0)+(o>>>0);return{h:e+n+(r/2**32|0)|0,l:r|0}}var La=(e,t,n)=>(e>>>0)+(t>>>0)+(n>>>0),Oa=(e,t,n,o)=>t+n+o+(e/2**32|0)|0,Ma=(e,t,n,o)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0),Ca=(e,t,n,o,r)=>t+
n+o+r+(e/2**32|0)|0,Pa=(e,t,n,o,r)=>(e>>>0)+(t>>>0)+(n>>>0)+(o>>>0)+(r>>>0),Ia=(e,t,n,o,r,s)=>t+n+o+r+s+(e/2**32|0)|0;function ds(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var Ji=e=>e?`"${e}" `:"";function yr(e,t=""){if(typeof e!=
"number")throw new TypeError(Ji(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(e)||e<0)throw new RangeError(Ji(t)+"expected integer >= 0, got "+e);return e}function on(e,t,n=""){if(ds(e)&&(t===void 0||e.length===t))return e;t!==void 0&&yr(t,"length");let o=ds(e),r=t!==void 0?` of length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=Ji(n)+"expect\
ed Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}var rd=(e,t)=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError((t==="object"?"":`"${t}" `)+"expected object, got type="+typeof e)},Da=(e,t)=>{rd(e,t);let n=Object.getPrototypeOf(
e);if(n!==Object.prototype&&n!==null)throw new TypeError(`"${t}" expected plain object`);if(Object.hasOwn(e,"__proto__"))throw new TypeError(`"${t}.__proto__" is not allowed`)};function el(e,t=!0){if(e.
destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function Ha(e,t){on(e,void 0,"output");let n=t.outputLen;if(!(e.length>=n))throw new RangeError(
'"output" expected length >= '+n)}function Io(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function ms(e){return new DataView(e.buffer,e.byteOffset,e.byteLength)}function $t(e,t){return e<<32-t|e>>>t}var Ua=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",sd=Array.from({length:256},(e,t)=>t.toString(16).padStart(2,"0"));function Do(e){if(on(e),Ua)return e.toHex();
let t="";for(let n=0;n<e.length;n++)t+=sd[e[n]];return t}function Na(e){return e>=48&&e<=57?e-48:e>=65&&e<=70?e-55:e>=97&&e<=102?e-87:void 0}function No(e){if(typeof e!="string")throw new TypeError("h\
ex string expected, got "+typeof e);if(Ua)try{return Uint8Array.fromHex(e)}catch(r){throw r instanceof SyntaxError?new RangeError(r.message):r}let t=e.length,n=t/2;if(t%2)throw new RangeError("hex str\
ing expected, got unpadded hex of length "+t);let o=new Uint8Array(n);for(let r=0,s=0;r<n;r++,s+=2){let i=Na(e.charCodeAt(s)),l=Na(e.charCodeAt(s+1));if(i===void 0||l===void 0){let c=e[s]+e[s+1];throw new RangeError(
'hex string expected, got non-hex character "'+c+'" at index '+s)}o[r]=i*16+l}return o}function Fa(e){if(typeof e!="string")throw new TypeError("string expected");let t=new TextEncoder().encode(e);try{return new Uint8Array(t)}finally{Io(t)}}function br(...e){let t=0;for(let o=0;o<e.length;o++){let r=e[o];on(r),t+=r.length}let n=new Uint8Array(t);for(let o=0,r=0;o<e.length;o++){let s=e[o];n.set(s,r),r+=s.length}return n}function id(e,t,n="opts"){return Da(e,"defaults"),t!==void 0&&Da(t,n),Object.assign(Object.create(null),e,t)}function tl(e,t={}){if(typeof e!="function")throw new TypeError('"hashCons" expected functi\
on, got type='+typeof e);t=id({},t,"info");let n=(r,s)=>e(s).update(r).digest(),o=e(void 0);return n.outputLen=o.outputLen,n.blockLen=o.blockLen,n.canXOF=o.canXOF,n.create=r=>e(r),Object.assign(n,t),Object.
freeze(n)}function $a(e=32){yr(e,"bytesLength");let t=typeof globalThis=="object"?globalThis.crypto:null;if(typeof t?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be define\
d");if(e>65536)throw new RangeError(`"bytesLength" expected <= 65536, got ${e}`);return t.getRandomValues(new Uint8Array(e))}var nl=e=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,e])});function za(e,t,n){return e&t^~e&n}function qa(e,t,n){return e&t^e&n^t&n}var wr=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(t,n,o,r){
this.blockLen=t,this.outputLen=n,this.padOffset=o,this.isLE=r,this.buffer=new Uint8Array(t),this.view=ms(this.buffer)}update(t){el(this),on(t);let{view:n,buffer:o,blockLen:r}=this,s=t.length,i=!1;for(let l=0;l<
s;){let c=Math.min(r-this.pos,s-l);if(c===r){let f=ms(t);for(;r<=s-l;l+=r)this.process(f,l);i=!0;continue}o.set(l===0&&c===s?t:t.subarray(l,l+c),this.pos),this.pos+=c,l+=c,this.pos===r&&(this.process(
n,0),this.pos=0,i=!0)}return this.length+=t.length,i&&this.roundClean(),this}digestInto(t){el(this),Ha(t,this),this.finished=!0;let{buffer:n,view:o,blockLen:r,isLE:s}=this,{pos:i}=this;n[i++]=128,n.fill(
0,i),this.padOffset>r-i&&(this.process(o,0),n.fill(0)),ka(o,r-8,this.length*8,s),this.process(o,0),this.roundClean();let l=t===n?o:ms(t),c=this.outputLen,f=c/4,h=this.get();if(c%4||f>h.length)throw new Error(
"invalid outputLen");for(let p=0;p<f;p++)l.setUint32(4*p,h[p],s)}digest(){let{buffer:t,outputLen:n}=this;this.digestInto(t);let o=t.slice(0,n);return this.destroy(),o}_cloneIntoMeta(t){let{buffer:n,length:o,
finished:r,destroyed:s,pos:i}=this;return t.destroyed=s,t.finished=r,t.length=o,t.pos=i,i&&t.buffer.set(n),t}clone(){return this._cloneInto()}},Va=Uint32Array.from([1779033703,3144134277,1013904242,2773480762,
1359893119,2600822924,528734635,1541459225]);var ja=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var ld=Uint32Array.from([1116352408,1899447441,3049323471,3921009573,961987163,1508970993,2453635748,2870763221,3624381080,310598401,607225278,1426881987,1925078388,2162078206,2614888103,3248222580,3835390401,
4022224774,264347078,604807628,770255983,1249150122,1555081692,1996064986,2554220882,2821834349,2952996808,3210313671,3336571891,3584528711,113926993,338241895,666307205,773529912,1294757372,1396182291,
1695183700,1986661051,2177026350,2456956037,2730485921,2820302411,3259730800,3345764771,3516065817,3600352804,4094571909,275423344,430227734,506948616,659060556,883997877,958139571,1322822218,1537002063,
1747873779,1955562222,2024104815,2227730452,2361852424,2428436474,2756734187,3204031479,3329325298]),kn=new Uint32Array(64),ol=class extends wr{A=0;B=0;C=0;D=0;E=0;F=0;G=0;H=0;constructor(t,n){super(64,
t,8,!1),this.A=n[0]|0,this.B=n[1]|0,this.C=n[2]|0,this.D=n[3]|0,this.E=n[4]|0,this.F=n[5]|0,this.G=n[6]|0,this.H=n[7]|0}get(){let{A:t,B:n,C:o,D:r,E:s,F:i,G:l,H:c}=this;return[t,n,o,r,s,i,l,c]}set(t,n,o,r,s,i,l,c){
this.A=t|0,this.B=n|0,this.C=o|0,this.D=r|0,this.E=s|0,this.F=i|0,this.G=l|0,this.H=c|0}_cloneInto(t){return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let p=0;p<
16;p++,n+=4)kn[p]=t.getUint32(n,!1);for(let p=16;p<64;p++){let g=kn[p-15],y=kn[p-2],_=$t(g,7)^$t(g,18)^g>>>3,E=$t(y,17)^$t(y,19)^y>>>10;kn[p]=E+kn[p-7]+_+kn[p-16]|0}let{A:o,B:r,C:s,D:i,E:l,F:c,G:f,H:h}=this;
for(let p=0;p<64;p++){let g=$t(l,6)^$t(l,11)^$t(l,25),y=h+g+za(l,c,f)+ld[p]+kn[p]|0,E=($t(o,2)^$t(o,13)^$t(o,22))+qa(o,r,s)|0;h=f,f=c,c=l,l=i+y|0,i=s,s=r,r=o,o=y+E|0}o=o+this.A|0,r=r+this.B|0,s=s+this.
C|0,i=i+this.D|0,l=l+this.E|0,c=c+this.F|0,f=f+this.G|0,h=h+this.H|0,this.set(o,r,s,i,l,c,f,h)}roundClean(){Io(kn)}destroy(){this.destroyed=!0,this.set(0,0,0,0,0,0,0,0),Io(this.buffer)}},rl=class extends ol{constructor(){
super(32,Va)}};var Ka=Ra(["0x428a2f98d728ae22","0x7137449123ef65cd","0xb5c0fbcfec4d3b2f","0xe9b5dba58189dbbc","0x3956c25bf348b538","0x59f111f1b605d019","0x923f82a4af194f9b","0xab1c5ed5da6d8118","0xd807aa98a3030242",
"0x12835b0145706fbe","0x243185be4ee4b28c","0x550c7dc3d5ffb4e2","0x72be5d74f27b896f","0x80deb1fe3b1696b1","0x9bdc06a725c71235","0xc19bf174cf692694","0xe49b69c19ef14ad2","0xefbe4786384f25e3","0x0fc19dc6\
8b8cd5b5","0x240ca1cc77ac9c65","0x2de92c6f592b0275","0x4a7484aa6ea6e483","0x5cb0a9dcbd41fbd4","0x76f988da831153b5","0x983e5152ee66dfab","0xa831c66d2db43210","0xb00327c898fb213f","0xbf597fc7beef0ee4","\
0xc6e00bf33da88fc2","0xd5a79147930aa725","0x06ca6351e003826f","0x142929670a0e6e70","0x27b70a8546d22ffc","0x2e1b21385c26c926","0x4d2c6dfc5ac42aed","0x53380d139d95b3df","0x650a73548baf63de","0x766a0abb3\
c77b2a8","0x81c2c92e47edaee6","0x92722c851482353b","0xa2bfe8a14cf10364","0xa81a664bbc423001","0xc24b8b70d0f89791","0xc76c51a30654be30","0xd192e819d6ef5218","0xd69906245565a910","0xf40e35855771202a","0\
x106aa07032bbd1b8","0x19a4c116b8d2d0c8","0x1e376c085141ab53","0x2748774cdf8eeb99","0x34b0bcb5e19b48a8","0x391c0cb3c5c95a63","0x4ed8aa4ae3418acb","0x5b9cca4f7763e373","0x682e6ff3d6b2b8a3","0x748f82ee5d\
efb2fc","0x78a5636f43172f60","0x84c87814a1f0ab72","0x8cc702081a6439ec","0x90befffa23631e28","0xa4506cebde82bde9","0xbef9a3f7b2c67915","0xc67178f2e372532b","0xca273eceea26619c","0xd186b8c721c0c207","0x\
eada7dd6cde0eb1e","0xf57d4f7fee6ed178","0x06f067aa72176fba","0x0a637dc5a2c898a6","0x113f9804bef90dae","0x1b710b35131c471b","0x28db77f523047d84","0x32caab7b40c72493","0x3c9ebe0a15c9bebc","0x431d67c49c1\
00d4c","0x4cc5d4becb3e42b6","0x597f299cfc657e2a","0x5fcb6fab3ad6faec","0x6c44198c4a475817"].map(e=>BigInt(e))),cd=Ka[0],ad=Ka[1],Ln=new Uint32Array(80),On=new Uint32Array(80),sl=class extends wr{Ah=0;Al=0;Bh=0;Bl=0;Ch=0;Cl=0;Dh=0;Dl=0;Eh=0;El=0;Fh=0;Fl=0;Gh=0;Gl=0;Hh=0;Hl=0;constructor(t,n){
super(128,t,16,!1),this.Ah=n[0]|0,this.Al=n[1]|0,this.Bh=n[2]|0,this.Bl=n[3]|0,this.Ch=n[4]|0,this.Cl=n[5]|0,this.Dh=n[6]|0,this.Dl=n[7]|0,this.Eh=n[8]|0,this.El=n[9]|0,this.Fh=n[10]|0,this.Fl=n[11]|0,
this.Gh=n[12]|0,this.Gl=n[13]|0,this.Hh=n[14]|0,this.Hl=n[15]|0}get(){let{Ah:t,Al:n,Bh:o,Bl:r,Ch:s,Cl:i,Dh:l,Dl:c,Eh:f,El:h,Fh:p,Fl:g,Gh:y,Gl:_,Hh:E,Hl:B}=this;return[t,n,o,r,s,i,l,c,f,h,p,g,y,_,E,B]}set(t,n,o,r,s,i,l,c,f,h,p,g,y,_,E,B){
this.Ah=t|0,this.Al=n|0,this.Bh=o|0,this.Bl=r|0,this.Ch=s|0,this.Cl=i|0,this.Dh=l|0,this.Dl=c|0,this.Eh=f|0,this.El=h|0,this.Fh=p|0,this.Fl=g|0,this.Gh=y|0,this.Gl=_|0,this.Hh=E|0,this.Hl=B|0}_cloneInto(t){
return(t||=new this.constructor).set(...this.get()),this._cloneIntoMeta(t)}process(t,n){for(let S=0;S<16;S++,n+=4)Ln[S]=t.getUint32(n),On[S]=t.getUint32(n+=4);for(let S=16;S<80;S++){let v=Ln[S-15]|0,O=On[S-
15]|0,M=eo(v,O,1)^eo(v,O,8)^Qi(v,O,7),W=to(v,O,1)^to(v,O,8)^Xi(v,O,7),H=Ln[S-2]|0,U=On[S-2]|0,$=eo(H,U,19)^mr(H,U,61)^Qi(H,U,6),L=to(H,U,19)^gr(H,U,61)^Xi(H,U,6),z=Ma(W,L,On[S-7],On[S-16]),I=Ca(z,M,$,
Ln[S-7],Ln[S-16]);Ln[S]=I|0,On[S]=z|0}let{Ah:o,Al:r,Bh:s,Bl:i,Ch:l,Cl:c,Dh:f,Dl:h,Eh:p,El:g,Fh:y,Fl:_,Gh:E,Gl:B,Hh:R,Hl:x}=this;for(let S=0;S<80;S++){let v=eo(p,g,14)^eo(p,g,18)^mr(p,g,41),O=to(p,g,14)^
to(p,g,18)^gr(p,g,41),M=p&y^~p&E,W=g&_^~g&B,H=Pa(x,O,W,ad[S],On[S]),U=Ia(H,R,v,M,cd[S],Ln[S]),$=H|0,L=eo(o,r,28)^mr(o,r,34)^mr(o,r,39),z=to(o,r,28)^gr(o,r,34)^gr(o,r,39),I=o&s^o&l^s&l,C=r&i^r&c^i&c;R=
E|0,x=B|0,E=y|0,B=_|0,y=p|0,_=g|0,{h:p,l:g}=nn(f|0,h|0,U|0,$|0),f=l|0,h=c|0,l=s|0,c=i|0,s=o|0,i=r|0;let D=La($,z,C);o=Oa(D,U,L,I),r=D|0}({h:o,l:r}=nn(this.Ah|0,this.Al|0,o|0,r|0)),{h:s,l:i}=nn(this.Bh|
0,this.Bl|0,s|0,i|0),{h:l,l:c}=nn(this.Ch|0,this.Cl|0,l|0,c|0),{h:f,l:h}=nn(this.Dh|0,this.Dl|0,f|0,h|0),{h:p,l:g}=nn(this.Eh|0,this.El|0,p|0,g|0),{h:y,l:_}=nn(this.Fh|0,this.Fl|0,y|0,_|0),{h:E,l:B}=nn(
this.Gh|0,this.Gl|0,E|0,B|0),{h:R,l:x}=nn(this.Hh|0,this.Hl|0,R|0,x|0),this.set(o,r,s,i,l,c,f,h,p,g,y,_,E,B,R,x)}roundClean(){Io(Ln,On)}destroy(){this.destroyed=!0,Io(this.buffer),this.set(0,0,0,0,0,0,
0,0,0,0,0,0,0,0,0,0)}},il=class extends sl{constructor(){super(64,ja)}};var Wa=tl(()=>new rl,nl(1));var _r=tl(()=>new il,nl(3));function ys(e,t,n=()=>{}){if(!Array.isArray(e))throw new TypeError(`"${t}" expected array, got type=${typeof e}`);for(let o=0;o<e.length;o++)n(e[o],`${t}[${o}]`);return e}var gt=(e,t,n)=>on(e,t,n),ll=yr;function Mn(e,t="object"){if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(t==="object"?"expected valid options object":`"${t}" expected object, got type=${typeof e}`);return e}function no(e,t){
if(typeof e!="function")throw new TypeError(`"${t}" is invalid: expected function, got ${typeof e}`);return e}var Ya=Do,cl=(...e)=>br(...e),Za=e=>No(e),xr=ds,al=e=>$a(e),gs=BigInt(0),Ga=BigInt(1),fd=e=>e?
`"${e}" `:"";function hn(e,t=""){if(typeof e!="boolean")throw new TypeError(fd(t)+"expected boolean, got type="+typeof e);return e}function ud(e){if(typeof e=="bigint"){if(!Cn(e))throw new RangeError(
"positive bigint expected, got "+e)}else ll(e);return e}function Ho(e,t=""){if(typeof e!="number"){let n=t&&`"${t}" `;throw new TypeError(n+"expected number, got type="+typeof e)}if(!Number.isSafeInteger(
e)){let n=t&&`"${t}" `;throw new RangeError(n+"expected safe integer, got "+e)}}function Qa(e){if(typeof e!="string")throw new TypeError("hex string expected, got "+typeof e);return e===""?gs:BigInt("0x"+e)}function bs(e){return Qa(Do(e))}function pn(e){return Qa(Do(Er(on(e)).reverse()))}
function vr(e,t){if(yr(t),t===0)throw new Error("zero output length is invalid");e=ud(e);let n=t*2,o=e.toString(16);if(o.length>n)throw new RangeError("number is too large");return No(o.padStart(n,"0"))}
function Xa(e,t){return vr(e,t).reverse()}function Er(e){return Uint8Array.from(gt(e))}function Cn(e){return typeof e=="bigint"&&gs<=e}function fl(e,t,n){return Cn(e)&&Cn(t)&&Cn(n)&&t<=e&&e<n}function ul(e,t,n,o){if(!fl(t,n,o))throw new RangeError("expected valid "+e+": "+n+" <= n < "+o+
", got "+t)}function hl(e){if(e<gs)throw new Error("expected non-negative bigint, got "+e);return e===gs?0:e.toString(2).length}var Ja=e=>(Ho(e,"n"),(Ga<<BigInt(e))-Ga);function Pn(e,t={},n={},o="object"){Mn(e,o),Mn(t,"fields"),Mn(n,"optFields");function r(i,l,c){let f=o==="object"?`param "${String(i)}"`:`"${o}.${String(i)}"`,h=e[i];if(!Object.hasOwn(e,i)&&(c?h!==void 0:
l!=="function"))throw new TypeError(`${f} is invalid: expected own property`);if(c&&h===void 0)return;let p=typeof h;if(p!==l||h===null)throw new TypeError(`${f} is invalid: expected ${l}, got ${p}`)}
let s=(i,l)=>Object.entries(i).forEach(([c,f])=>r(c,f,l));s(t,!1),s(n,!0)}var Ye=BigInt(0),Be=BigInt(1),oo=BigInt(2),nf=BigInt(3),pl=BigInt(4),of=BigInt(5),hd=BigInt(7),rf=BigInt(8),pd=BigInt(9),dd=BigInt(15),sf=BigInt(16),md=BigInt("0x10000000000000000");function Ie(e,t){if(t<=
Ye)throw new Error("mod: expected positive modulus, got "+t);let n=e%t;return n>=Ye?n:t+n}function gd(e,t,n){if(n<=Be)throw new Error("pow: expected modulus > 1, got "+n);if(typeof t!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof t);if(t<Ye)throw new Error("invalid exponent, negatives unsupported");if(t===Ye)return Be;if(t===Be)return e;let o=e%n;if(o<Ye&&(o+=n),t<md){let l=Be;for(;t>
Ye;)t&Be&&(l=l*o%n),o=o*o%n,t>>=Be;return l}let r=[];for(;t>Ye;)r.push(Number(t&dd)),t>>=pl;let s=new Array(16);s[0]=Be,s[1]=o;for(let l=2;l<16;l++)s[l]=s[l-1]*o%n;let i=s[r[r.length-1]];for(let l=r.length-
2;l>=0;l--){i=i*i%n,i=i*i%n,i=i*i%n,i=i*i%n;let c=r[l];c!==0&&(i=i*s[c]%n)}return i}function zt(e,t,n){if(n<=Be)throw new Error("pow2: expected modulus > 1, got "+n);if(t<Ye)throw new Error("pow2: exp\
ected non-negative exponent, got "+t);let o=e;for(;t-- >Ye;)o*=o,o%=n;return o}function ef(e,t){if(e===Ye)throw new Error("invert: expected non-zero number");if(t<=Be)throw new Error("invert: expected\
 modulus > 1, got "+t);let n=Ie(e,t),o=t,r=Ye,s=Be;for(;n!==Ye;){let l=o/n,c=o-n*l,f=r-s*l;o=n,n=c,r=s,s=f}if(o!==Be)throw new Error("invert: does not exist");return Ie(r,t)}function dl(e,t,n){let o=e;if(!o.eql(o.sqr(t),n))throw new Error("Cannot find square root")}function ml(e,t){if((e&Be)===Ye)throw new Error(t+": expected odd modulus, got "+e)}function lf(e,t){let n=e,
o=(n.ORDER+Be)/pl,r=n.pow(t,o);return dl(n,r,t),r}function yd(e,t){let n=e,o=(n.ORDER-of)/rf,r=n.mul(t,oo),s=n.pow(r,o),i=n.mul(t,s),l=n.mul(n.mul(i,oo),s),c=n.mul(i,n.sub(l,n.ONE));return dl(n,c,t),c}
function bd(e){let t=xs(e),n=cf(e),o=n(t,t.neg(t.ONE)),r=n(t,o),s=n(t,t.neg(o)),i=(e+hd)/sf;return((l,c)=>{let f=l,h=f.pow(c,i),p=f.mul(h,o),g=f.mul(h,r),y=f.mul(h,s),_=f.eql(f.sqr(p),c),E=f.eql(f.sqr(
g),c);h=f.cmov(h,p,_),p=f.cmov(y,g,E);let B=f.eql(f.sqr(p),c),R=f.cmov(h,p,B);return dl(f,R,c),R})}function cf(e){if(e<nf)throw new Error("sqrt is not defined for small field");ml(e,"tonelliShanks");let t=e-
Be,n=0;for(;t%oo===Ye;)t/=oo,n++;let o=oo,r=xs(e);for(;Sr(r,o)===1;)if(o++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(n===1)return lf;let s=r.pow(o,t),i=(t+Be)/oo;return function(c,f){
let h=c;if(h.is0(f))return f;if(Sr(h,f)!==1)throw new Error("Cannot find square root");let p=n,g=h.mul(h.ONE,s),y=h.pow(f,t),_=h.pow(f,i);for(;!h.eql(y,h.ONE);){if(h.is0(y))throw new Error("Cannot fin\
d square root: probably non-prime P");let E=1,B=h.sqr(y);for(;!h.eql(B,h.ONE);)if(E++,B=h.sqr(B),E===p)throw new Error("Cannot find square root");let R=Be<<BigInt(p-E-1),x=h.pow(g,R);p=E,g=h.sqr(x),y=
h.mul(y,g),_=h.mul(_,x)}return _}}function wd(e){return ml(e,"Fp.sqrt"),e%pl===nf?lf:e%rf===of?yd:e%sf===pd?bd(e):cf(e)}var af=(e,t)=>(Ie(e,t)&Be)===Be,_d=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Uo(e){if(Mn(e,"field"),typeof e.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof e.
ORDER);Ho(e.BYTES,"BYTES"),Ho(e.BITS,"BITS");for(let t of _d)no(e[t],"field."+t);if(e.BYTES<1||e.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(e.ORDER<=Be)throw new Error("invali\
d field: expected ORDER > 1, got "+e.ORDER);return e}function _s(e,t,n=!1){Uo(e),ys(t,"nums"),hn(n,"passZero");let o=e,r=new Array(t.length).fill(n?o.ZERO:void 0),s=t.reduce((l,c,f)=>o.is0(c)?l:(r[f]=l,o.mul(l,c)),o.ONE),i=o.inv(s);return t.reduceRight(
(l,c,f)=>o.is0(c)?l:(r[f]=o.mul(l,r[f]),o.mul(l,c)),i),r}function Sr(e,t){Uo(e);let n=e;ml(n.ORDER,"FpLegendre");let o=(n.ORDER-Be)/oo,r=n.pow(t,o),s=n.eql(r,n.ONE),i=n.eql(r,n.ZERO),l=n.eql(r,n.neg(n.ONE));if(!s&&!i&&!l)throw new Error("invalid Legendre sy\
mbol result");return s?1:i?0:-1}function xd(e,t){if(t!==void 0&&ll(t),e<=Ye)throw new Error("invalid n length: expected positive n, got "+e);if(t!==void 0&&t<1)throw new Error("invalid n length: expected positive bit length, got "+t);
let n=hl(e);if(t!==void 0&&t<n)throw new Error(`invalid n length: expected nBitLength (${t}) >= bitLen(n) (${n})`);let o=t!==void 0?t:n,r=Math.ceil(o/8);return{nBitLength:o,nByteLength:r}}var tf=new WeakMap,
ws=class{ORDER;BITS;BYTES;isLE;ZERO=Ye;ONE=Be;_lengths;_mod;constructor(t,n={}){if(t<=Be)throw new Error("invalid field: expected ORDER > 1, got "+t);let o;this.isLE=!1,n!=null&&typeof n=="object"&&(typeof n.
BITS=="number"&&(o=n.BITS),typeof n.sqrt=="function"&&Object.defineProperty(this,"sqrt",{value:n.sqrt,enumerable:!0}),typeof n.isLE=="boolean"&&(this.isLE=n.isLE),n.allowedLengths&&(this._lengths=Object.
freeze(n.allowedLengths.slice())),typeof n.modFromBytes=="boolean"&&(this._mod=n.modFromBytes));let{nBitLength:r,nByteLength:s}=xd(t,o);if(s>2048)throw new Error("invalid field: expected ORDER of <= 2\
048 bytes");this.ORDER=t,this.BITS=r,this.BYTES=s,Object.freeze(this)}create(t){return Ie(t,this.ORDER)}isValid(t){if(typeof t!="bigint")throw new TypeError("invalid field element: expected bigint, go\
t "+typeof t);return Ye<=t&&t<this.ORDER}is0(t){return t===Ye}isValidNot0(t){return!this.is0(t)&&this.isValid(t)}isOdd(t){return(t&Be)===Be}neg(t){return Ie(-t,this.ORDER)}eql(t,n){return t===n}sqr(t){
return Ie(t*t,this.ORDER)}add(t,n){return Ie(t+n,this.ORDER)}sub(t,n){return Ie(t-n,this.ORDER)}mul(t,n){return Ie(t*n,this.ORDER)}pow(t,n){return gd(t,n,this.ORDER)}div(t,n){return Ie(t*ef(n,this.ORDER),
this.ORDER)}sqrN(t){return t*t}addN(t,n){return t+n}subN(t,n){return t-n}mulN(t,n){return t*n}inv(t){return ef(t,this.ORDER)}sqrt(t){let n=tf.get(this);return n||tf.set(this,n=wd(this.ORDER)),n(this,t)}toBytes(t){
return this.isLE?Xa(t,this.BYTES):vr(t,this.BYTES)}fromBytes(t,n=!1){gt(t);let{_lengths:o,BYTES:r,isLE:s,ORDER:i,_mod:l}=this;if(o){if(t.length<1||!o.includes(t.length)||t.length>r)throw new Error("Fi\
eld.fromBytes: expected "+o+" bytes, got "+t.length);let f=new Uint8Array(r);f.set(t,s?0:f.length-t.length),t=f}if(t.length!==r)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+t.length);
let c=s?pn(t):bs(t);if(l&&(c=Ie(c,i)),!n&&!this.isValid(c))throw new Error("invalid field element: outside of range 0..ORDER");return c}invertBatch(t){return _s(this,t,!0)}cmov(t,n,o){return hn(o,"con\
dition"),o?n:t}};function xs(e,t={}){return Object.freeze(ws.prototype),new ws(e,t)}var bl=BigInt(0),Tr=BigInt(1),vd=BigInt(4),gl=16,ff=128,Ed=5,uf=2**31;function Br(e){let t=e;if(typeof t!="function")throw new TypeError('"Point" expected constructor, got type='+typeof e);no(t.fromAffine,
"Point.fromAffine"),no(t.fromBytes,"Point.fromBytes"),no(t.fromHex,"Point.fromHex"),Mn(t.BASE,"Point.BASE"),Mn(t.ZERO,"Point.ZERO"),Uo(t.Fp),Uo(t.Fn)}function pf(e,t){Br(e),df(t,e);let n=_s(e.Fp,t.map(
o=>o.Z));return t.map((o,r)=>e.fromAffine(o.toAffine(n[r])))}function Sd(e,t,n=1){if(!Number.isSafeInteger(e)||e<n||e>t)throw new Error("invalid window size, expected ["+n+".."+t+"], got W="+e)}function Td(e,t){
let n=e*(4*t+128);if(n>uf)throw new Error("invalid window size: table would need ~"+Math.ceil(n/2**20)+" MiB, max "+uf/2**20+" MiB")}function Bd(e,t){if(e!==void 0){no(e,"randomBytes");try{let n=e(t);
if(!xr(n)||n.length!==t)return}catch{return}return e}}function df(e,t){ys(e,"points"),e.forEach((n,o)=>{if(!(n instanceof t))throw new Error("invalid point at index "+o)})}function Ad(e,t,n){if(!Array.
isArray(e))throw new Error("array of scalars expected");e.forEach((o,r)=>{if(!(n===void 0?t.isValid(o):Cn(o)&&o<n))throw new Error("invalid scalar at index "+r)})}var mf=new WeakMap;function yl(e){return mf.
get(e)||1}function Rd(e,t){let n=e.double(),o=[e];for(let r=1;r<t;r++)o.push(o[r-1].add(n));return o}function kd(e,t){let n=2**t,o=n/2,r=BigInt(n-1),s=[];for(;e>bl;){let i=0;e&Tr&&(i=Number(e&r),i>=o&&
(i-=n),e-=BigInt(i)),s.push(i),e>>=Tr}return s}function Ld(e,t,n){let o=2**t,r=o/2,s=BigInt(o-1),i=BigInt(t),l=[];for(let c=0;c<n;c++){let f=Number(e&s);e>>=i,f>r&&(f-=o,e+=Tr),l.push(f)}if(e!==bl)throw new Error(
"invalid wnaf");return l}function Od(e,t,n){let o=0;for(let s of n)o=Math.max(o,s.length);let r=e;for(let s=o-1;s>=0;s--){s!==o-1&&(r=r.double());for(let i=0;i<n.length;i++){let l=n[i][s];if(l){let c=t[i][Math.
abs(l)-1>>1];r=r.add(l<0?c.negate():c)}}}return r}var vs=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(t,n){Br(t),this.randomBytes=Bd(n,gl),this.Point=
t,this.BASE=t.BASE,this.ZERO=t.ZERO,this.bits=t.Fn.BITS}buildWnafTable(t,n,o){let r=Math.ceil(o/n)+1,s=2**(n-1),i=[],l=t;for(let c=0;c<r;c++){let f=l;for(let h=0;h<s;h++)i.push(f),f=f.add(l);l=i[i.length-
1].double()}return{W:n,bits:o,windows:r,comp:i}}wnafCachedCT(t,n){let{W:o,windows:r,comp:s}=t,i=2**(o-1),l=Ld(n,o,r),c=this.ZERO,f=this.BASE;for(let h=0;h<r;h++){let p=l[h],g=h*i,y=Math.abs(p)-1,_=s[g];
for(let B=1;B<i;B++)_=B===y?s[g+B]:_;let E=_.negate();p===0?f=f.add(s[g]):c=c.add(p<0?E:_)}return{p:c,f}}getWnafPrecomputes(t,n,o,r){let s=this.wnafPrecomputes.get(n),i=s?.find(l=>l.W===t&&l.bits===o);
return i||(i=this.buildWnafTable(n,t,o),typeof r=="function"&&(i={...i,comp:r(i.comp)}),s||(s=[],this.wnafPrecomputes.set(n,s)),s.push(i)),i}assertPoint(t){if(!(t instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof t)}validateMulInput(t,n){if(this.assertPoint(t),!fl(n,Tr,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(t,n,o,r){let s=yl(t);return s===
1?this.fixedWindowCT(t,n,o):this.wnafCachedCT(this.getWnafPrecomputes(s,t,o,r),n)}mulCT(t,n,o){return this.validateMulInput(t,n),this.runCT(t,n,this.bits,o)}mulCTBlinded(t,n,o){if(this.validateMulInput(
t,n),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let r=this.Point.Fn.BITS+ff,s=this.randomBytes(gl);if(!xr(s)||s.length!==gl)throw new Error("randomBytes r\
eturned invalid byte array");s[0]=s[0]&63|128;let i=n+bs(s)*this.Point.Fn.ORDER;return this.runCT(t,i,r,o)}fixedWindowCT(t,n,o){let r=Ed,s=1<<r,i=Ja(r),l=new Array(s);l[0]=this.ZERO;for(let h=1;h<s;h++)
l[h]=l[h-1].add(t);let c=Math.ceil(o/r),f=this.ZERO;for(let h=c-1;h>=0;h--){if(h!==c-1)for(let y=0;y<r;y++)f=f.double();let p=Number(n>>BigInt(h*r)&i),g=l[0];for(let y=1;y<s;y++)g=y===p?l[y]:g;f=f.add(
g)}return{p:f,f}}shouldBlind(t,n){return this.randomBytes===void 0?!1:n===Tr?!0:t!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(t,n,o,r){return this.shouldBlind(t,o)?this.mulCTBlinded(t,n,r):this.mulCT(t,n,r)}mulUnsafe(t,n,o){if(this.assertPoint(t),!Cn(n))throw new Error("invalid scalar");let r=yl(
t);if(r===1||n>=this.Point.Fn.ORDER)return Md(this.Point,[t],[n],!0);let s=this.getWnafPrecomputes(r,t,this.bits,o);return this.wnafCachedCT(s,n).p}setWindowSize(t,n){this.assertPoint(t),Sd(n,this.bits);
let o=Math.ceil((this.bits+ff)/n)+1;Td(o*2**(n-1),this.Point.Fp.BYTES),mf.set(t,n),this.wnafPrecomputes.delete(t)}hasWindowSize(t){return yl(t)!==1}};function Md(e,t,n,o=!1){if(Br(e),df(t,e),hn(o,"all\
owOversized"),Ad(n,e.Fn,o?e.Fn.ORDER**vd:void 0),t.length!==n.length)throw new Error("arrays of points and scalars must have equal length");let r=t.map(i=>Rd(i,4)),s=n.map(i=>kd(i,4));return Od(e.ZERO,
r,s)}function hf(e,t,n){if(t){if(t.ORDER!==e)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Uo(t),t}else return xs(e,{isLE:n})}function gf(e,t,n={},o){if(e!=="weierstrass"&&e!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(o===void 0&&(o=e==="edwards"),!t||typeof t!="object")throw new Error(`expected valid ${e} CURVE object`);Pn(n);for(let c of[
"p","n","h"]){let f=t[c];if(!(Cn(f)&&f!==bl))throw new Error(`CURVE.${c} must be positive bigint`)}let r=hf(t.p,n.Fp,o),s=hf(t.n,n.Fn,o),l=["Gx","Gy","a",e==="weierstrass"?"b":"d"];for(let c of l)if(!r.
isValid(t[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return t=Object.freeze(Object.assign({},t)),{CURVE:t,Fp:r,Fn:s}}function yf(e,t){return function(o){let r=e(o);return{
secretKey:r,publicKey:t(r)}}}var Es=BigInt(0),Ss=BigInt(1),Ts=BigInt(2),Cd=BigInt(4),bf=BigInt(8);function Pd(e,t,n,o){let r=e.sqr(n),s=e.sqr(o),i=e.add(e.mul(t.a,r),s),l=e.add(e.ONE,e.mul(t.d,e.mul(r,s)));return e.eql(i,l)}function wf(e,t={}){
Pn(t,{},{},"extraOpts");let n=t,o=gf("edwards",e,n,n.FpFnLE),{Fp:r,Fn:s}=o,i=o.CURVE,{h:l}=i;if(Sr(r,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
if(Sr(r,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Pn(n,{},{uvRatio:"function",randomBytes:"function"});let c=n.randomBytes===void 0?al:n.randomBytes,
f=Ts<<BigInt(r.BYTES*8)-Ss;function h(x){if(!r.isOdd)throw new Error("Field does not have .isOdd()");return r.isOdd(x)}let p=n.uvRatio===void 0?(x,S)=>{try{return{isValid:!0,value:r.sqrt(r.div(x,S))}}catch{
return{isValid:!1,value:Es}}}:n.uvRatio;if(!Pd(r,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let g=r.eql(i.a,r.neg(r.ONE))?x=>r.neg(x):r.eql(i.a,r.ONE)?x=>x:x=>r.mul(i.a,x);function y(x,S,v=!1){
let O=v?Ss:Es;return ul("coordinate "+x,S,O,f),S}function _(x){if(!(x instanceof E))throw new Error("EdwardsPoint expected")}class E{static BASE=new E(i.Gx,i.Gy,r.ONE,r.mul(i.Gx,i.Gy));static ZERO=new E(
r.ZERO,r.ONE,r.ONE,r.ZERO);static Fp=r;static Fn=s;X;Y;Z;T;constructor(S,v,O,M){this.X=y("x",S),this.Y=y("y",v),this.Z=y("z",O,!0),this.T=y("t",M),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof E)throw new Error("extended point not allowed");let{x:v,y:O}=S||{};return y("x",v),y("y",O),new E(v,O,r.ONE,r.mul(v,O))}static fromBytes(S,v=!1){let O=r.BYTES,{a:M,d:W}=i;S=Er(gt(S,O,"\
point")),hn(v,"zip215");let H=Er(S),U=S[O-1];H[O-1]=U&-129;let $=pn(H),L=v?f:r.ORDER;ul("point.y",$,Es,L);let z=r.sqr($),I=r.sub(z,r.ONE),C=r.sub(r.mulN(W,z),M),{isValid:D,value:j}=p(I,C);if(!D)throw new Error(
"bad point: invalid y coordinate");let F=h(j),ie=(U&128)!==0;if(!v&&r.is0(j)&&ie)throw new Error("bad point: x=0 and x_0=1");return ie!==F&&(j=r.neg(j)),E.fromAffine({x:j,y:$})}static fromHex(S,v=!1){
return E.fromBytes(Za(S),v)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,v=!0){return R.setWindowSize(this,S),v||this.multiply(Ts),this}assertValidity(){let S=this,
{a:v,d:O}=i;if(S.is0())throw new Error("bad point: ZERO");let{X:M,Y:W,Z:H,T:U}=S,$=r.sqr(M),L=r.sqr(W),z=r.sqr(H),I=r.sqr(z),C=r.mul($,v),D=r.mul(r.add(C,L),z),j=r.add(I,r.mul(O,r.mul($,L)));if(!r.eql(
D,j))throw new Error("bad point: equation left != right (1)");let F=r.mul(M,W),ie=r.mul(H,U);if(!r.eql(F,ie))throw new Error("bad point: equation left != right (2)")}equals(S){_(S);let{X:v,Y:O,Z:M}=this,
{X:W,Y:H,Z:U}=S,$=r.mul(v,U),L=r.mul(W,M),z=r.mul(O,U),I=r.mul(H,M);return r.eql($,L)&&r.eql(z,I)}is0(){return this.equals(E.ZERO)}negate(){return new E(r.neg(this.X),this.Y,this.Z,r.neg(this.T))}double(){
let{X:S,Y:v,Z:O}=this,M=r.sqr(S),W=r.sqr(v),H=r.mul(r.sqr(O),Ts),U=g(M),$=r.addN(S,v),L=r.sub(r.subN(r.sqr($),M),W),z=r.addN(U,W),I=r.subN(z,H),C=r.subN(U,W),D=r.mul(L,I),j=r.mul(z,C),F=r.mul(L,C),ie=r.
mul(I,z);return new E(D,j,ie,F)}add(S){_(S);let{d:v}=i,{X:O,Y:M,Z:W,T:H}=this,{X:U,Y:$,Z:L,T:z}=S,I=r.mul(O,U),C=r.mul(M,$),D=r.mul(r.mulN(H,v),z),j=r.mul(W,L),F=r.sub(r.subN(r.mulN(r.addN(O,M),r.addN(
U,$)),I),C),ie=r.subN(j,D),ne=r.addN(j,D),ee=r.sub(C,g(I)),re=r.mul(F,ie),X=r.mul(ne,ee),Y=r.mul(F,ee),ge=r.mul(ie,ne);return new E(re,X,ge,Y)}subtract(S){return _(S),this.add(S.negate())}multiply(S){
if(!s.isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:v,f:O}=R.mulSecret(this,S,l,B);return B([v,O])[0]}multiplyUnsafe(S){if(!s.isValid(S))throw new RangeError(
"invalid scalar: expected 0 <= sc < curve.n");return S===Es?E.ZERO:this.is0()||S===Ss?this:R.mulUnsafe(this,S,B)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return R.mulUnsafe(this,
i.n).is0()}toAffine(S){let v=this,O=S;if(O!=null&&typeof O!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof O);let{X:M,Y:W,Z:H}=v,U=v.is0();O==null&&(O=U?r.create(bf):r.inv(
H));let $=r.mul(M,O),L=r.mul(W,O),z=r.mul(H,O);if(U)return{x:r.ZERO,y:r.ONE};if(!r.eql(z,r.ONE))throw new Error("invZ was invalid");return{x:$,y:L}}clearCofactor(){return l===Ss?this:l===Ts?this.double():
l===Cd?this.double().double():l===bf?this.double().double().double():this.multiplyUnsafe(l)}toBytes(){let{x:S,y:v}=this.toAffine(),O=r.toBytes(v);return O[O.length-1]|=h(S)?128:0,O}toHex(){return Ya(this.
toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let B=x=>pf(E,x),R=new vs(E,c);return R.bits>=6&&E.BASE.precompute(6),Object.freeze(E.prototype),Object.freeze(E),E}function _f(e,t,n={}){if(Br(e),typeof t!="function")throw new Error('"hash" function param is required');let o=t,r=n;Pn(r,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let{prehash:s}=r,{BASE:i,Fp:l,Fn:c}=e,f=o.outputLen,h=2*l.BYTES;if(f!==void 0&&(Ho(f,"hash.outp\
utLen"),f!==h))throw new Error(`hash.outputLen must be ${h}, got ${f}`);let p=r.randomBytes===void 0?al:r.randomBytes,g=r.toMontgomery,y=r.toMontgomerySecret,_=r.adjustScalarBytes===void 0?C=>C:r.adjustScalarBytes,
E=r.domain===void 0?(C,D,j)=>{if(hn(j,"phflag"),D.length||j)throw new Error("Contexts/pre-hash are not supported");return C}:r.domain;function B(C){return c.create(pn(C))}function R(C){let D=U.secretKey;
gt(C,U.secretKey,"secretKey");let j=gt(o(C),2*D,"hashedSecretKey"),F=_(j.slice(0,D)),ie=j.slice(D,2*D),ne=B(F);return{head:F,prefix:ie,scalar:ne}}function x(C){let{head:D,prefix:j,scalar:F}=R(C),ie=i.
multiply(F),ne=ie.toBytes();return{head:D,prefix:j,scalar:F,point:ie,pointBytes:ne}}function S(C){return x(C).pointBytes}function v(C=Uint8Array.of(),...D){let j=cl(...D);return B(o(E(j,gt(C,void 0,"c\
ontext"),!!s)))}function O(C,D,j={}){Pn(j,{},{},"options"),C=Er(gt(C,void 0,"message")),s&&(C=s(C));let{prefix:F,scalar:ie,pointBytes:ne}=x(D),ee=v(j.context,F,C),re=i.multiply(ee).toBytes(),X=v(j.context,
re,ne,C),Y=c.create(ee+X*ie);if(!c.isValid(Y))throw new Error("sign failed: invalid s");let ge=cl(re,c.toBytes(Y));return gt(ge,U.signature,"result")}let M={zip215:r.zip215};function W(C,D,j,F=M){Pn(F);
let{context:ie}=F,ne=F.zip215===void 0?!!M.zip215:F.zip215,ee=U.signature;C=gt(C,ee,"signature"),D=gt(D,void 0,"message"),j=gt(j,U.publicKey,"publicKey"),ne!==void 0&&hn(ne,"zip215"),s&&(D=s(D));let re=ee/
2,X=C.subarray(0,re),Y=pn(C.subarray(re,ee)),ge,ze,ye;try{ge=e.fromBytes(j,ne),ze=e.fromBytes(X,ne),ye=i.multiplyUnsafe(Y)}catch{return!1}if(!ne&&ge.isSmallOrder())return!1;let ce=v(ie,X,j,D);return ze.
add(ge.multiplyUnsafe(ce)).subtract(ye).clearCofactor().is0()}let H=l.BYTES,U={secretKey:H,publicKey:H,signature:2*H,seed:H};function $(C){return C=C===void 0?p(U.seed):C,gt(C,U.seed,"seed")}function L(C){
return xr(C)&&C.length===U.secretKey}function z(C,D){try{return!!e.fromBytes(C,D===void 0?M.zip215:D)}catch{return!1}}let I={getExtendedPublicKey:x,randomSecretKey:$,isValidSecretKey:L,isValidPublicKey:z,
toMontgomery(C){if(g===void 0)throw new Error("Montgomery conversion is not supported for this curve");return g(e.fromBytes(C))},toMontgomerySecret(C){if(y===void 0)throw new Error("Montgomery convers\
ion is not supported for this curve");return y(C)}};return Object.freeze(U),Object.freeze(I),Object.freeze({keygen:yf($,S),getPublicKey:S,sign:O,verify:W,utils:I,Point:e,lengths:U})}var wl=BigInt(1),xf=BigInt(2);var Id=BigInt(5),Dd=BigInt(8),_l=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Nd={p:_l,n:BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Dd,
a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6d\
c5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Hd(e){let t=BigInt(10),n=BigInt(20),o=BigInt(40),r=BigInt(80),s=_l,l=e*e%
s*e%s,c=zt(l,xf,s)*l%s,f=zt(c,wl,s)*e%s,h=zt(f,Id,s)*f%s,p=zt(h,t,s)*h%s,g=zt(p,n,s)*p%s,y=zt(g,o,s)*g%s,_=zt(y,r,s)*y%s,E=zt(_,r,s)*y%s,B=zt(E,t,s)*h%s;return{pow_p_5_8:zt(B,xf,s)*e%s,b2:l}}function Sf(e){
return e[0]&=248,e[31]&=127,e[31]|=64,e}var vf=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Ud(e,t){let n=_l,o=Ie(t*t*t,n),r=Ie(o*o*t,n),s=Hd(e*r).pow_p_5_8,
i=Ie(e*o*s,n),l=Ie(t*i*i,n),c=i,f=Ie(i*vf,n),h=l===e,p=l===Ie(-e,n),g=l===Ie(-e*vf,n);return h&&(i=c),(p||g)&&(i=f),af(i,n)&&(i=Ie(-i,n)),{isValid:h||p,value:i}}var xl=wf(Nd,{uvRatio:Ud}),Ef=xl.Fp;function Fd(e){
let{y:t}=e;return Ef.toBytes(Ef.div(wl+t,wl-t))}function $d(e){let t=xl.Fp.BYTES;return on(e,t),Sf(_r(e.subarray(0,t))).subarray(0,t)}function zd(e){return _f(xl,_r,Object.assign({adjustScalarBytes:Sf,toMontgomery:Fd,toMontgomerySecret:$d,zip215:!0},e))}var Tf=zd({});var ut=class extends Error{},Fo=class extends ut{constructor(t){super(`it is of a version that this release cannot read, or is damaged: ${t}`)}};function A(e,t){if(!e)throw new ut(t)}var tt=Do,Mt=br;function le(e,t){
return e.length===t.length&&e.every((n,o)=>n===t[o])}function Bs(e){return/^[A-Za-z0-9._-]{1,249}$/.test(e)&&e!=="."&&e!==".."}var dn=e=>Uint8Array.of(e),mn=e=>Uint8Array.of(e>>>8,e),Ct=e=>Uint8Array.
of(e>>>24,e>>>16,e>>>8,e);function ro(e){let t=Fa(e);return Mt(mn(t.length),t)}var qd=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Ze=class e{constructor(t){this.input=t;this.view=new DataView(t.buffer,
t.byteOffset,t.length)}input;position=0;view;static whole(t,n){let o=new e(t);try{let r=n(o);return A(o.isAtEnd(),"there are bytes left over"),r}catch(r){throw r instanceof ut&&!(r instanceof Fo)?new Fo(
r.message):r}}isAtEnd(){return this.position===this.input.length}since(t){return this.input.subarray(t,this.position)}skip(t){return A(t<=this.input.length-this.position,"it ends too soon"),this.position+=
t,this.position-t}take(t){return this.since(this.skip(t))}u8(){return this.view.getUint8(this.skip(1))}u16(){return this.view.getUint16(this.skip(2))}u32(){let t=this.view.getUint32(this.skip(4));return A(
t<2**31,"a u32 is out of range"),t}u64(t=62n){let n=this.view.getBigUint64(this.skip(8));return A(n<1n<<t,"a u64 is out of range"),n}bool(){let t=this.u8();return A(t<=1,"a bool is neither 0 nor 1"),t===
1}hash(){return this.take(32)}key(){return this.take(32)}sig(){return this.take(64)}bytes(){return this.take(this.u32())}text(){let t=this.take(this.u16());try{return qd.decode(t)}catch{throw new ut("\
a text is not UTF-8")}}name(){let t=this.text();return A(Bs(t),"a name has characters or a length that names may not have"),t}times(t,n){let o=[];for(;o.length<t;)o.push(n(this));return o}list(t,n,o){
let r=this.u32();return A(t<=r&&r<=n,`a list has ${r} items, and may have ${t} to ${n}`),this.times(r,o)}option(t){return this.bool()?t(this):void 0}};var vl=Tf.Point,Bf=vl.Fn.ORDER,Vd=256,jd=16384,Kd=16,$o=new Map;function Wd(e){try{let t=vl.fromBytes(e,!1);return!t.is0()&&t.isTorsionFree()?t:void 0}catch{return}}function Gd(e){let t=tt(e),n=$o.get(
t)??{point:Wd(e),uses:0};return $o.delete(t),$o.set(t,n),$o.size>Vd&&$o.delete($o.keys().next().value),++n.uses===Kd&&n.point?.precompute(6),n.point}var As=new Set,Yd;function rn(e,t,n){if(e.length!==32||n.length!==64)return!1;let o=_r(Mt(n.subarray(0,32),e,t)),r=tt(Mt(o,n.subarray(32)));return As.has(r)?!0:Yd?.(e,t,n)??Zd(e,pn(o)%Bf,n)?(As.size===jd&&As.clear(),As.
add(r),!0):!1}function Zd(e,t,n){let o=n.subarray(0,32),r=pn(n.subarray(32)),s=Gd(e);if(!s||r>=Bf)return!1;let i=vl.BASE.multiplyUnsafe(r).subtract(s.multiplyUnsafe(t));return!i.is0()&&le(i.toBytes(),
o)}function gn(e,t,...n){return Mt(ro("tallystick/1/ed25519/"+e),t,...n)}var st={leaf:0,node:1,header:2,slice:3,chainStart:4,roster:5,checkpoint:8,motion:10,messageKey:15};function it(e,...t){let n=Wa.create().update(dn(e));for(let o of t)n.update(o);return n.digest()}var qt=(...e)=>it(
st.leaf,...e);function El(e){let t=e;for(;t.length>1;){let n=[];for(let o=0;o<t.length;o+=2){let r=t[o+1];n.push(r?it(st.node,t[o],r):t[o])}t=n}return t[0]}function Af(e,t,n){A(t<n,"a path's index is \
outside its tree");let o=[];for(let r=t,s=n-1n;s>0n;r>>=1n,s>>=1n){let i=(r&1n)===1n;(i||r<s)&&o.push({sibling:e.hash(),isOnLeft:i})}return o}function In(e){let t=e.u16(),n=e.u16();return{index:t,size:n,
steps:Af(e,BigInt(t),BigInt(n))}}function Rs(e){let t=e.u64(),n=e.u64();return{index:t,size:n,steps:Af(e,t,n)}}function Vt(e,t){return e.steps.reduce((n,{sibling:o,isOnLeft:r})=>r?it(st.node,o,n):it(st.
node,n,o),t)}var Sl=1114112,Qd=4096,Xd=4096,Jd=1e3,Rf=2**30,kf=1n<<60n,e0=31,t0=4,n0=16,o0=2097152;function Cf(e){let t=e.position,n=e.u8(),o=e.name(),r=e.key();e.key();let s=e.since(t),i=e.u64(63n),l=e.u64();A(i<
1n<<62n||l>1n,"a named ID's instance is out of range");let c=e.u32(),f=e.since(t).subarray(0,-4);return e.u64(),e.u64(),{member:n,app:o,signingKey:r,encodedApp:s,encodedPublisher:f,instance:i,expiresAtMillis:l,
partition:c,firstSequence:e.u64()}}function Pf(e){let t=e.position;return{path:In(e),signature:e.sig(),credential:e.sig(),encoded:e.since(t)}}function If(e){let t=e.position;return{...Cf(e),count:e.u16(),
recordsRoot:e.hash(),encodedHeader:e.since(t),authorship:Pf(e)}}function r0(e){let t=e.position,n=Cf(e),o=e.since(t),r=Pf(e),s=e.bytes();A(s.length<=Sl+4,"a slice is too large");let i=[],l=new Ze(s);do
A(i.length<Qd,"a slice has too many records"),i.push(l.bytes());while(!l.isAtEnd());let c=El(i.map(h=>qt(h))),f=Mt(o,mn(i.length),c);return{...n,count:i.length,recordsRoot:c,encodedHeader:f,authorship:r,
records:i}}function Tl(e,t){return qt(Ct(t),it(st.slice,e.encodedHeader,e.authorship.encoded))}function ks(e,t){let{path:n,signature:o}=e.authorship,r=gn("request",t,mn(n.size),Vt(n,qt(e.encodedHeader)));
return rn(e.signingKey,r,o)}var Lf=4;function s0(e){let t=e.u32(),n=t>>>24;return A(n!==1,"level 1 must be written as 0"),A(n<=Lf,`a batch is of format level ${n}, and this release reads levels up to ${Lf}`),
{level:n||1,epoch:t&16777215}}function Ar(e){let t=e.position;return{group:e.u16(),...s0(e),partition:e.u32(),height:e.u64(),firstOffset:e.u64(),recordCount:e.u32(),sliceCount:e.u16(),timeMillis:e.u64(),
governanceHeight:e.u64(),slicesRoot:e.hash(),parent:e.hash(),hash:it(st.header,e.since(t))}}var Bl=e=>e.firstOffset+BigInt(e.recordCount);function zo(e){e.slice(1).forEach((t,n)=>{let o=e[n];A(le(t.parent,
o.hash)&&t.partition===o.partition&&t.height===o.height+1n&&t.firstOffset===Bl(o)&&t.timeMillis>=o.timeMillis&&t.governanceHeight>=o.governanceHeight,`the batch at height ${t.height} does not follow t\
he one before it`)})}function Ls(e){A(e.slice(1).every((t,n)=>t.epoch>=e[n].epoch),"the epoch falls along the chain")}function Of(e){e.u32();let t=e.u64();e.times(3,()=>e.u64()),e.hash(),e.u64();let n=e.
hash();return e.u32(),e.hash(),{height:t,historyRoot:n}}function Mf(e){let t=(e.u64()+59999n)/60000n,n=Math.min(Number(t),2**31-1);e.u64();let o=e.u16(),r=e.u16();A(r<=n0,"a checkpoint lists too many \
credentials");let i=e.times(r,()=>(e.u32(),o===1?e.u32():n)).every(c=>c===n);A(o===(i?0:1),"a checkpoint's set of credentials has the wrong form");let l=e.bytes();A(l.length<=64&&l.at(-1)!==0,"a check\
point's filter is too long, or ends in a zero")}function i0(e){e.u8(),e.list(0,t0,()=>{e.u64(),e.hash(),Mf(e)}),Mf(e)}function l0(e){let t=1n<<60n,n=1n<<61n,o=(i,l,c)=>A(i<=l&&l<=c,"a checkpoint's ret\
ention is out of range"),r=e.u64(),s=e.u64();o(1000n,r,t),s<n?o(1024n,s,t):(o(1024n,s-n,t-1n),o(1000n,e.u64(),r))}function Rr(e){let t=e.position,n=Of(e);Of(e),l0(e);let o=e.u32(),r=e.hash(),s=e.u32();
A(s%Rf<=Jd,"a checkpoint's recovery is out of range"),e.u64(),e.u64();let i=e.bytes();if(A(i.length<=32768&&i.at(-1)!==0,"a checkpoint's set of rows is too long, or ends in a zero"),e.list(0,e0,i0),s>=
Rf){let l=BigInt.asIntN(64,e.u64(64n));A(-kf<=l&&l<=kf,"a checkpoint's watched time is out of range")}return{...n,placements:o,placementsRoot:r,hash:it(st.checkpoint,e.since(t))}}function Os(e){let t=e.
position,n=Ar(e);A(n.sliceCount<=Xd,"a batch has too many slices");let o=0,r=[],s=e.times(n.sliceCount,()=>{let l=r0(e);return A(e.position-t<=o0,"a batch is too large"),A(l.partition===n.partition,"a\
 slice is in a batch of another partition"),r.push(Tl(l,o)),o+=l.count,l}),i=s.length>0?El(r):Rr(e).hash;return A(o===n.recordCount&&le(i,n.slicesRoot),`the batch at height ${n.height} does not hold w\
hat its header says`),{header:n,slices:s,length:e.position-t}}var kr=2,Df=3,c0=1024,Dn=31,Lr=256;function a0(e){let t=e.position;return{partition:e.u32(),view:e.u64(),height:e.u64(),batchHash:e.hash(),encoded:e.since(t)}}function f0(e){let t=e.take(e.u8());return A(
t.at(-1)!==0,"a set of leaves ends in a zero byte"),{leftOut:t,signer:e.u8(),path:In(e),signature:e.sig()}}function Nn(e,t){let n=e.u8();return A(n<=(t?Df:kr),"a proof is of an unknown phase"),{phase:Math.
min(n,kr),leaf:a0(e),path:In(e),entries:e.list(0,Dn,f0),anchor:n===Df?u0(e):void 0}}function Or(e,t){return{headers:e.list(1,Lr,Ar),certificate:Nn(e,t)}}function u0(e){return{path:Rs(e),checkpoint:Rr(
e),...Or(e,!1)}}function Mr(e,t,n,o,r){let{index:s,size:i}=n.path;A(i<=c0,"a bundle has too many leaves"),A(((o.leftOut[s>>3]??0)>>(s&7)&1)===0,`member ${o.signer} did not vote for it`);let l=Vt(n.path,
qt(mn(s),n.leaf.encoded)),c=qt(dn(n.phase),l,mn(i),dn(o.leftOut.length),o.leftOut),f=[mn(t),dn(o.signer),mn(o.path.size),Vt(o.path,c)],h=r.find(({key:p,first:g})=>rn(p,gn("envelope",e.exchange,Ct(g),...f),
o.signature));return A(h!==void 0,`the signature of ${e.holder(o.signer).name} is wrong`),h}function Nf(e,t,n){return e.tenures(t.group,n).filter(o=>o.last>=t.epoch).reverse()}function Hf(e,t,n){return n.
entries.map(o=>Mr(e,t.group,n,o,Nf(e,t,o.signer)).owner)}function Al(e,t){return e.partition===t.partition&&e.height===t.height&&le(e.batchHash,t.hash)}function Cr(e,t,n){A(n.phase===kr,"the votes in \
a certificate are not attestations"),A(Al(n.leaf,t),`the certificate is not for the batch at height ${t.height}`),A(e.allows(t.epoch,t.governanceHeight),"a batch is of another epoch than the roster sa\
ys"),A(t.partition!==0||t.group===0,"a governance batch is not of group 0");let o=new Set(n.entries.map(p=>p.signer));A(o.size===n.entries.length,"a member signs a certificate twice");let{seats:r,quorum:s,
lastEpoch:i}=e.votersIn(t.group,n.leaf.view);A(o.size>=s,`a certificate has ${o.size} signatures, and needs ${s}`),A(Math.max(...o)<r,"a signer had no seat in the certificate's view"),A(t.epoch<=i,"a \
batch is certified by the smaller quorum of an earlier epoch");let l=n.entries.filter(p=>{let g=Nf(e,t,p.signer);return!Mr(e,t.group,n,p,g).isRetired}),{anchor:c,leaf:f}=n,h=c!==void 0&&h0(e,t,f,c);return l.
length>e.present.faults||h}function Pr(e,{headers:t,certificate:n}){return zo(t),Ls(t),A(t.every(o=>o.group===t[0].group),"the headers are not of one group"),Cr(e,t.at(-1),n)}function h0(e,t,n,o){let{
checkpoint:r,path:s}=o,i=o.headers[0];return A(i.sliceCount===0&&le(i.slicesRoot,r.hash),"an anchor is not its header's checkpoint"),A(i.partition===t.partition&&i.group===t.group,"an anchor is of ano\
ther log"),A(o.certificate.leaf.view>=n.view,"an anchor is of an earlier view than what it anchors"),A(s.index===t.height-1n&&s.size===r.height&&le(Vt(s,t.hash),r.historyRoot),"an anchor's history doe\
s not hold the batch"),Pr(e,o)}var Uf=2**24-1,p0=2**30,d0=1e3,m0=131072,g0=/^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;function Ff(e){let t={signing:e.key(),agreement:e.key()};return e.times(2,()=>{let n=e.position;
e.text();let o=e.position-n-2;A(1<=o&&o<=255&&e.u16()!==0,"an address is malformed")}),t}function y0(e){let t=e.position,n=e.u16();A(n!==0,"a charter is for group 0");let o=e.list(4,Dn,Ff);return{group:n,
nodes:o,signed:e.since(t),signatures:e.list(0,Dn,()=>e.sig())}}function Rl(e){return{epoch:e.u32(),batch:Os(e),certificate:Nn(e,!0)}}function Ms(e){let t=e.u32(),n=Math.max(0,t-p0);return A((n||t)<=Uf,
"an epoch is out of range"),{neededEpoch:n,changes:e.times(n?0:t,Rl),charter:e.option(y0)}}function b0(e){let t=e.position;e.take(9);let n=e.u64();return A(g0.test(e.text()),"a motion's reason is too \
long, or has hidden characters"),A(e.u32()===1&&e.u8()===32,"a motion is not for one change of a seat"),{expiresAtMillis:n,epoch:e.u32(),member:e.u8(),holder:{name:e.name(),authorityKey:e.key()},keepsCredentials:e.
bool(),nodes:e.list(0,d0,()=>({group:e.u16(),keys:Ff(e)})),hash:it(st.motion,e.since(t))}}function w0(e){A(e.u8()===4,"an approval is not a vote");let t=e.hash(),n=e.u8();return A(e.u8()===1,"a vote d\
oes not approve"),{motion:t,member:n,signature:e.sig()}}function _0(e){return A(e.u8()===32,"the record is not an enactment"),{motion:b0(e),approvals:e.list(0,Dn,w0)}}function x0(e,t){let n=new Set,o=i=>{
A(!n.has(tt(i))&&!e.hasUsed(tt(i)),"a change brings back a key that has been used"),n.add(tt(i))},r=t.member===e.seats?void 0:e.holder(t.member),s=t.holder.name!==r?.name;if(s){let i=e.everyHolder().some(
l=>l.name===t.holder.name);A(!i&&!t.keepsCredentials,"a new member takes over a name or credentials")}(s||!le(t.holder.authorityKey,r.authorityKey))&&o(t.holder.authorityKey),t.nodes.forEach(({group:i,
keys:l},c)=>{A(i>(t.nodes[c-1]?.group??-1),"a change's nodes are out of order");let f=e.keysOf(i,t.member);(!f||!le(f.signing,l.signing)||!le(f.agreement,l.agreement))&&o(l.signing)})}function kl(e,{epoch:t,
batch:n,certificate:o}){if(t<=e.epoch)return e;A(t===e.epoch+1&&t<=Uf,`the change to epoch ${e.epoch+1} is missing`);let{header:r,slices:s}=n;A(r.partition===0&&r.epoch===e.epoch,"a change is not from\
 the present governance log"),A(r.recordCount===1,"a change is not alone in its batch");let i=s[0].records[0];A(i.length<=m0,"an enactment is too large");let{motion:l,approvals:c}=Ze.whole(i,_0);if(A(
l.epoch===t,"a change is for another epoch than its proof"),A(r.timeMillis<=l.expiresAtMillis,"a change was enacted after it had expired"),x0(e,l),l.member===e.seats){A(r.level>=4&&e.seats<Dn,"a seat \
is added before level 4, or beyond the 31st");let R=x=>l.nodes.some(S=>S.group===x);A([...e.foundingGroups.keys()].every(R),"a new seat lacks a node in a founding group")}let f=new Set(c.map(R=>R.member));
A(f.size===c.length&&f.size>=e.present.quorum,"a change has no quorum of approvals");for(let{motion:R,member:x,signature:S}of c){let v=gn("vote",e.exchange,R,dn(x),dn(1)),{name:O,authorityKey:M}=e.holder(
x);A(le(R,l.hash)&&rn(M,v,S),`${O} did not approve`)}A(!o.anchor&&Cr(e,r,o),"a change is not conclusively certified");let h=new Map(l.nodes.map(({group:R,keys:x})=>[R,x])),{member:p,holder:g,keepsCredentials:y}=l,
_=o.leaf.view>>40n>0n,{height:E,level:B}=r;return e.withChange({member:p,holder:g,keepsCredentials:y,nodes:h,beganAtHeight:E,level:B,followsARecovery:_})}function Cs(e,{neededEpoch:t,changes:n,charter:o},r){
A(t<=e.epoch,`it takes a roster of epoch ${t} or later to check, and this one is of epoch ${e.epoch}. Update the roster`);let s=n.reduce(kl,e),i=r<s.foundingGroups.length;if(!o)return A(i,`group ${r} \
is not in the roster, and has no charter`),s;A(o.group===r&&!i,"the charter is not for the file's group, or that group needs none"),A(o.signatures.length===o.nodes.length,"the charter does not have a \
signature for each node");let l=gn("charter",s.exchange,o.signed);for(let c=0;c<=s.epoch;c++){let f=(p,g)=>rn(s.holder(g,c).authorityKey,l,p);if(o.nodes.length===s.generationIn(c).seats&&o.signatures.
every(f))return s.withCharter(r,o.nodes,c)}A(!1,"the charter is not signed by all the members")}var $f=(e,t)=>t===0?e:$f(t,e%t);function v0(e,t,n){let o=e%n,r=Number(t%BigInt(n));if(r===0)return o;let s=n-1,i=Math.floor(e/n),l=Math.floor(i/s)%s+1;for(;$f(l,s)!==1;)l++;return(o+1+(i%s+(r-1)*l)%s)%
n}function E0(e,t,n,o){let[r,s]=[e.leaf,t.leaf],i=[e,t].filter(c=>c.phase===kr).length;A(r.partition===s.partition,"the votes are about different partitions"),A(r.view>>40n===s.view>>40n,"a recovery l\
ies between the votes");let l=n[0];return l?(A(i===2,"only attestations can be linked"),zo(n),A(Al(s,n.at(-1))&&l.height===r.height+1n,"the link does not join the two votes"),A(!le(l.parent,r.batchHash),
"the two batches are on one chain"),"fork"):(A(r.height===s.height&&!le(r.batchHash,s.batchHash),"the votes do not conflict"),i===2?"fork":(A(r.view===s.view,"the votes are of different views"),i===0?
"double-vote":(A(e.entries.length===1&&e.entries[0].signer===v0(r.partition,r.view,o()),"such votes conflict only for the view's leader"),"two-proposals")))}function zf(e,t){let{setting:n,group:o,first:r,
second:s,link:i}=Ze.whole(e,p=>({setting:Ms(p),group:p.u16(),first:Nn(p,!1),second:Nn(p,!1),link:p.list(0,Lr,Ar)})),l=r.entries.map(p=>p.signer);A(l.length>0&&l.length===s.entries.length&&l.every((p,g)=>p===
s.entries[g].signer&&p>(l[g-1]??-1)),"the two proofs do not list the same signers in order");let c=Cs(t,n,o),f=E0(r,s,i,()=>c.votersIn(o,r.leaf.view).seats),h=l.map((p,g)=>{let y=Mr(c,o,r,r.entries[g],
c.tenures(o,p)),_=Mr(c,o,s,s.entries[g],[y]);return{member:p,name:_.owner,retired:_.isRetired}});return{valid:!0,kind:"evidence",conclusive:h.every(p=>!p.retired),partitionId:r.leaf.partition,offence:f,
group:o,height:String(r.leaf.height),culprits:h}}var S0=1e4,qf=2**30;function T0(e){let t=e.position,n=e.name(),o=e.u32(),r=o>=qf,s=r?o-qf:o,i=e.u32(),l=e.u32();A(i!==0&&s+l<=S0,"a placement is out of range");let c=e.list(1,l,()=>e.u16());return{topic:n,
firstIndex:s,firstPartition:i,partitionCount:l,groups:c,isEncrypted:r,encoded:e.since(t)}}function Ps(e){return{setting:Ms(e),placement:T0(e),path:Rs(e),checkpoint:Rr(e),certified:Or(e,!0)}}function Is(e,t,n){
let{setting:o,placement:r,path:s,checkpoint:i,certified:l}=t,c=Cs(e,o,n.group);A(s.size===BigInt(i.placements)&&le(Vt(s,qt(r.encoded)),i.placementsRoot),"the topic is not one that the checkpoint state\
s");let f=l.headers[0];A(f.partition===0&&f.sliceCount===0&&le(f.slicesRoot,i.hash),"the topic's checkpoint is not one of the governance log");let h=Pr(c,l),p=n.partition-r.firstPartition;A(0<=p&&p<r.
partitionCount,"the partition is not in the topic"),A(r.groups[p%r.groups.length]===n.group,"another group hosts the partition");let g={topic:r.topic,partition:r.firstIndex+p,group:n.group};return{roster:c,
conclusive:h,place:g}}function Ds(e,t,n){let{epoch:o}=n,{name:r}=e.holder(t.member,o),s=(i,...l)=>rn(i,gn("credential",e.exchange,t.encodedApp,...l),t.authorship.credential);return A(e.issuers(t.member,
o).some(i=>s(i)||e.signsItsName(t.member,i)&&s(i,ro(r))),`the credential of ${t.app} is not from ${r}`),r}function Vf(e){let t=0;return n=>e.subarray(t,t+=n)}var B0=16777216;function Ll(e){let t=new Ze(e(4)).u32();return A(t<=33554432,"a part is too large"),new Ze(e(t)).take(t)}function jf(e){let t=e.list(1,Lr,Os);return A(t.reduce((n,o)=>n+o.length,0)<=B0,
"a range is too large"),{batches:t,certificate:Nn(e,!0)}}function Kf(e,t){let n=Ze.whole(Ll(e),Ps),o=Ze.whole(Ll(e),jf),r=o.batches[0].header,{roster:s,place:i,conclusive:l}=Is(t,n,r);if(r.height===1n){
let p=it(st.chainStart,s.exchange,Ct(r.partition));A(le(r.parent,p)&&r.firstOffset===0n,"the first batch does not follow the chain's start")}let c,f,h=0n;for(;;){let p=o.batches.map(y=>y.header);A(p.every(
y=>y.group===r.group),"the batches are not of one group"),zo(c?[c,...p]:p),Ls(p),c=p.at(-1),f=Cr(s,c,o.certificate);for(let{header:y,slices:_}of o.batches)for(let E of _)Ds(s,E,y),ks(E,s.exchange)||(h+=
BigInt(E.count));let g=Ll(e);if(g.length===0)break;o=Ze.whole(g,jf)}return A(e(1).length===0,"there are bytes left over"),{valid:!0,kind:"export",conclusive:f&&l,partitionId:r.partition,...i,firstOffset:String(
r.firstOffset),nextOffset:String(Bl(c)),firstHeight:String(r.height),lastHeight:String(c.height),chainHash:tt(c.hash),unsigned:String(h)}}function Ol(e){return e instanceof Uint8Array||ArrayBuffer.isView(e)&&e.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in e&&e.BYTES_PER_ELEMENT===1}var Hs=e=>e?`"${e}" `:"";function A0(e,t=""){if(typeof e!=
"boolean")throw new TypeError(Hs(t)+"expected boolean, got type="+typeof e);return e}function Us(e,t=""){if(typeof e!="number")throw new TypeError(Hs(t)+"expected number, got "+typeof e);if(!Number.isSafeInteger(
e)||e<0)throw new RangeError(Hs(t)+"expected integer >= 0, got "+e);return e}function Qe(e,t,n=""){if(Ol(e)&&(t===void 0||e.length===t))return e;t!==void 0&&Us(t,"length");let o=Ol(e),r=t!==void 0?` o\
f length ${t}`:"",s=o?`length=${e.length}`:`type=${typeof e}`,i=Hs(n)+"expected Uint8Array"+r+", got "+s;throw o?new RangeError(i):new TypeError(i)}function Fs(e,t=!0){if(e.destroyed)throw new Error("hash was destroyed");if(t&&e.finished)throw new Error("digest() was already called")}function R0(e,t){Qe(e,void 0,"output");let n=t.outputLen;if(!(e.
length>=n))throw new RangeError('"output" expected length >= '+n)}function Ml(e,t){if(R0(e,t),!jo(e))throw new Error("invalid output, must be aligned")}function Wf(e){return new Uint8Array(e.buffer,e.
byteOffset,e.byteLength)}function yn(e){return new Uint32Array(e.buffer,e.byteOffset,Math.floor(e.byteLength/4))}function sn(...e){for(let t=0;t<e.length;t++)e[t].fill(0)}function qo(e){return new DataView(
e.buffer,e.byteOffset,e.byteLength)}var Vo=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function Cl(e){return e<<24&4278190080|e<<8&16711680|e>>>8&65280|e>>>24&255}var Oe=Vo?e=>e:e=>Cl(
e)>>>0;function k0(e){for(let t=0;t<e.length;t++)e[t]=Cl(e[t]);return e}var Ir=Vo?e=>e:k0;function Gf(e,t){if(e=Qe(e),t=Qe(t),e.length!==t.length)return!1;let n=0;for(let o=0;o<e.length;o++)n|=e[o]^t[o];return n===0}function Pl(e,t,n){let o=t,r=n||(()=>[]),s=(l,c)=>o(c,...r(l)).update(l).digest(),
i=o(new Uint8Array(e),...r(new Uint8Array(0)));return s.outputLen=i.outputLen,s.blockLen=i.blockLen,s.create=(l,...c)=>o(l,...c),s}var Yf=(e,t)=>{function n(o,...r){if(Qe(o,void 0,"key"),e.nonceLength!==
void 0){let p=r[0];Qe(p,e.varSizeNonce?void 0:e.nonceLength,"nonce")}let s=e.tagLength,i=e.nonceLength!==void 0?1:0;if(!e.withAAD){for(let p=i;p<r.length;p++)if(Ol(r[p]))throw new Error("AAD not suppo\
rted")}e.withAAD&&r[i]!==void 0&&Qe(r[i],void 0,"AAD");let l=t(o,...r),c=(p,g)=>{if(g!==void 0){if(p!==2)throw new Error("cipher output not supported");Qe(g,void 0,"output")}},f=!1;return{encrypt(p,g){
if(f)throw new Error("cannot encrypt() twice with same key + nonce");return f=!0,Qe(p,void 0,"data"),c(l.encrypt.length,g),l.encrypt(p,g)},decrypt(p,g){if(Qe(p,void 0,"data"),s&&p.length<s)throw new Error(
'"ciphertext" expected length >= tagLength='+s);return c(l.decrypt.length,g),l.decrypt(p,g)}}}return Object.assign(n,e),n};function Zf(e,t,n=!0){if(t===void 0)return new Uint8Array(e);if(Qe(t,e,"outpu\
t"),n&&!jo(t))throw new Error("invalid output, must be aligned");return t}function Qf(e,t,n){Us(e),Us(t),A0(n);let o=new Uint8Array(16),r=qo(o);return r.setBigUint64(0,BigInt(t),n),r.setBigUint64(8,BigInt(
e),n),o}function jo(e){return e.byteOffset%4===0}function so(e){return Uint8Array.from(Qe(e))}var io=16,Xf=new Uint8Array(16),Dr=yn(Xf),L0=225,O0=(e,t,n,o)=>{let r=o&1;return{s3:n<<31|o>>>1,s2:t<<31|n>>>1,s1:e<<31|t>>>1,s0:e>>>1^L0<<24&-(r&1)}},$s=e=>(e>>>0&255)<<24|(e>>>8&255)<<16|(e>>>16&255)<<
8|e>>>24&255|0;var M0=e=>e>64*1024?8:e>1024?4:2,Il=class{blockLen=io;outputLen=io;s0=0;s1=0;s2=0;s3=0;finished=!1;destroyed=!1;t;W;windowSize;constructor(t,n){Qe(t,16,"key"),t=so(t);let o=qo(t),r=o.getUint32(0,!1),s=o.
getUint32(4,!1),i=o.getUint32(8,!1),l=o.getUint32(12,!1),c=[];for(let _=0;_<128;_++)c.push({s0:$s(r),s1:$s(s),s2:$s(i),s3:$s(l)}),{s0:r,s1:s,s2:i,s3:l}=O0(r,s,i,l);let f=M0(n||1024);if(![1,2,4,8].includes(
f))throw new Error("ghash: invalid window size, expected 2, 4 or 8");this.W=f;let p=128/f,g=this.windowSize=2**f,y=[];for(let _=0;_<p;_++)for(let E=0;E<g;E++){let B=0,R=0,x=0,S=0;for(let v=0;v<f;v++){
if(!(E>>>f-v-1&1))continue;let{s0:M,s1:W,s2:H,s3:U}=c[f*_+v];B^=M,R^=W,x^=H,S^=U}y.push({s0:B,s1:R,s2:x,s3:S})}this.t=y}_updateBlock(t,n,o,r){t^=this.s0,n^=this.s1,o^=this.s2,r^=this.s3;let{W:s,t:i,windowSize:l}=this,
c=0,f=0,h=0,p=0,g=(1<<s)-1,y=0;for(let _ of[t,n,o,r])for(let E=0;E<4;E++){let B=_>>>8*E&255;for(let R=8/s-1;R>=0;R--){let x=B>>>s*R&g,{s0:S,s1:v,s2:O,s3:M}=i[y*l+x];c^=S,f^=v,h^=O,p^=M,y+=1}}this.s0=c,
this.s1=f,this.s2=h,this.s3=p}update(t){Fs(this),Qe(t),t=so(t);let n=yn(t),o=Math.floor(t.length/io),r=t.length%io;for(let s=0;s<o;s++)this._updateBlock(Oe(n[s*4+0]),Oe(n[s*4+1]),Oe(n[s*4+2]),Oe(n[s*4+
3]));return r&&(Xf.set(t.subarray(o*io)),this._updateBlock(Oe(Dr[0]),Oe(Dr[1]),Oe(Dr[2]),Oe(Dr[3])),sn(Dr)),this}destroy(){this.destroyed=!0;let{t}=this;for(let n of t)n.s0=0,n.s1=0,n.s2=0,n.s3=0}digestInto(t){
Fs(this),Ml(t,this),this.finished=!0;let{s0:n,s1:o,s2:r,s3:s}=this,i=yn(t);i[0]=n,i[1]=o,i[2]=r,i[3]=s,Vo||Ir(i.subarray(0,io/4))}digest(){let t=new Uint8Array(io);return this.digestInto(t),this.destroy(),
t}};var Dl=Pl(16,(e,t)=>new Il(e,t),e=>[e.length]);var Hl=16,C0=4,zs=new Uint8Array(Hl);var P0=283;function I0(e){if(![16,24,32].includes(e.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+e.length)}function Ul(e){return e<<1^P0&-(e>>7)}function Jf(e,t){
let n=0;for(;t>0;t>>=1)n^=e&-(t&1),e=Ul(e);return n}var D0=(()=>{let e=new Uint8Array(256);for(let n=0,o=1;n<256;n++,o^=Ul(o))e[n]=o;let t=new Uint8Array(256);t[0]=99;for(let n=0;n<255;n++){let o=e[255-n];o|=o<<8,t[e[n]]=(o^o>>4^o>>5^o>>6^o>>7^99)&255}
return sn(e),t})();var N0=e=>e<<24|e>>>8,Nl=e=>e<<8|e>>>24;function H0(e,t){if(e.length!==256)throw new Error("wrong sbox length");let n=new Uint32Array(256).map((f,h)=>t(e[h])),o=n.map(Nl),r=o.map(Nl),s=r.map(Nl),i=new Uint32Array(
256*256),l=new Uint32Array(256*256),c=new Uint16Array(256*256);for(let f=0;f<256;f++)for(let h=0;h<256;h++){let p=f*256+h;i[p]=n[f]^o[h],l[p]=r[f]^s[h],c[p]=e[f]<<8|e[h]}return{sbox:e,sbox2:c,T0:n,T1:o,
T2:r,T3:s,T01:i,T23:l}}var tu=H0(D0,e=>Jf(e,3)<<24|e<<16|e<<8|Jf(e,2));var U0=(()=>{let e=new Uint8Array(16);for(let t=0,n=1;t<16;t++,n=Ul(n))e[t]=n;return e})();function F0(e){Qe(e);let t=e.length;I0(e);let{sbox2:n}=tu,o=[];(!Vo||!jo(e))&&o.push(e=so(e));let r=Ir(yn(e)),
s=r.length,i=c=>Nr(n,c,c,c,c),l=new Uint32Array(t+28);l.set(r);for(let c=s;c<l.length;c++){let f=l[c-1];c%s===0?f=i(N0(f))^U0[c/s-1]:s>6&&c%s===4&&(f=i(f)),l[c]=l[c-s]^f}return sn(...o),l}function qs(e,t,n,o,r,s){return e[n<<8&65280|o>>>8&255]^t[r>>>8&65280|s>>>24&255]}function Nr(e,t,n,o,r){return e[t&255|n&65280]|e[o>>>16&255|r>>>16&65280]<<16}function eu(e,t,n,o,r){let{sbox2:s,T01:i,
T23:l}=tu,c=0;t^=e[c++],n^=e[c++],o^=e[c++],r^=e[c++];let f=e.length/4-2;for(let _=0;_<f;_++){let E=e[c++]^qs(i,l,t,n,o,r),B=e[c++]^qs(i,l,n,o,r,t),R=e[c++]^qs(i,l,o,r,t,n),x=e[c++]^qs(i,l,r,t,n,o);t=
E,n=B,o=R,r=x}let h=e[c++]^Nr(s,t,n,o,r),p=e[c++]^Nr(s,n,o,r,t),g=e[c++]^Nr(s,o,r,t,n),y=e[c++]^Nr(s,r,t,n,o);return{s0:h,s1:p,s2:g,s3:y}}function Vs(e,t,n,o,r){Qe(n,Hl,"nonce"),Qe(o),r=Zf(o.length,r);let s=n,i=yn(s),l=qo(s),c=yn(o),f=yn(r),h=t?0:12,p=o.length,g=l.getUint32(h,t);for(let _=0;_+4<=c.length;_+=4){let{s0:E,s1:B,s2:R,s3:x}=eu(
e,Oe(i[0]),Oe(i[1]),Oe(i[2]),Oe(i[3]));f[_+0]=c[_+0]^Oe(E),f[_+1]=c[_+1]^Oe(B),f[_+2]=c[_+2]^Oe(R),f[_+3]=c[_+3]^Oe(x),g=g+1>>>0,l.setUint32(h,g,t)}let y=Hl*Math.floor(c.length/C0);if(y<p){let{s0:_,s1:E,
s2:B,s3:R}=eu(e,Oe(i[0]),Oe(i[1]),Oe(i[2]),Oe(i[3])),x=new Uint32Array([_,E,B,R]);Ir(x);let S=Wf(x);for(let v=y,O=0;v<p;v++,O++)r[v]=o[v]^S[O];sn(x)}return r}function $0(e,t,n,o,r){let s=r?r.length:0,i=e.create(n,o.length+s);r&&i.update(r);let l=Qf(8*o.length,8*s,t);i.update(o),i.update(l);let c=i.digest();return sn(l),c}var nu=Yf({blockSize:16,nonceLength:12,
tagLength:16,withAAD:!0,varSizeNonce:!0},function(t,n,o){if(n.length<8)throw new Error("aes/gcm: invalid nonce length");let r=16;function s(l,c,f){let h=$0(Dl,!1,l,f,o);for(let p=0;p<c.length;p++)h[p]^=
c[p];return h}function i(){let l=F0(t),c=zs.slice(),f=zs.slice();if(Vs(l,!1,f,f,c),n.length===12)f.set(n);else{let p=zs.slice();qo(p).setBigUint64(8,BigInt(n.length*8),!1);let y=Dl.create(c).update(n).
update(p);y.digestInto(f),y.destroy()}let h=Vs(l,!1,f,zs);return{xk:l,authKey:c,counter:f,tagMask:h}}return{encrypt(l){let{xk:c,authKey:f,counter:h,tagMask:p}=i(),g=new Uint8Array(l.length+r),y=[c,f,h,
p];jo(l)||y.push(l=so(l)),Vs(c,!1,h,l,g.subarray(0,l.length));let _=s(f,p,g.subarray(0,g.length-r));return y.push(_),g.set(_,l.length),sn(...y),g},decrypt(l){let{xk:c,authKey:f,counter:h,tagMask:p}=i(),
g=[c,f,p,h];jo(l)||g.push(l=so(l));let y=l.subarray(0,-r),_=l.subarray(-r),E=s(f,p,y);if(g.push(E),!Gf(E,_))throw sn(...g),new Error("aes-gcm: invalid tag");let B=Vs(c,!1,h,y);return sn(...g),B}}});var z0=128,ru=37,Fl=ru+32,q0=12,V0=16,ou="the key in the receipt does not open its message",su=e=>e.length>=Fl+V0&&e[0]===z0;function iu(e,t,n,o){A(le(it(st.messageKey,t),e.subarray(ru,Fl)),ou);let r=vr(
n.firstSequence+BigInt(o),8),s=Mt(Ct(n.partition),n.encodedPublisher,r);try{return nu(t,new Uint8Array(q0),s).decrypt(e.subarray(Fl))}catch{throw new ut(ou)}}function lu(e,t){let n=Ze.whole(e,v=>{let O={provenance:Ps(v),record:v.bytes(),inSlice:In(v),slice:If(v),recordsBefore:v.u32(),inBatch:In(v),certified:Or(v,!0)},M=O.provenance.placement.isEncrypted&&su(
O.record);return{...O,messageKey:M&&!v.isAtEnd()?v.key():void 0}}),{record:o,inSlice:r,slice:s,recordsBefore:i,inBatch:l,certified:c}=n,f=c.headers[0],h=qt(o);A(o.length<=Sl,"the record is too large"),
A(r.size===s.count&&le(Vt(r,h),s.recordsRoot),"the record is not the one that was published"),A(l.size===f.sliceCount&&le(Vt(l,Tl(s,i)),f.slicesRoot)&&s.partition===f.partition,"the publisher's slice \
is not in the batch");let{roster:p,place:g,conclusive:y}=Is(t,n.provenance,f),_=Pr(p,c)&&y,E=Ds(p,s,f),B=n.messageKey&&iu(o,n.messageKey,s,r.index),R={valid:!0,kind:"receipt",conclusive:_,partitionId:f.
partition,...g,publisher:{member:E,app:s.app},offset:String(f.firstOffset+BigInt(i+r.index)),timeMillis:String(f.timeMillis),chainHash:tt(f.hash),instance:String(s.instance),expiresAtMillis:String(s.expiresAtMillis),
sequence:String(s.firstSequence+BigInt(r.index)),recordHash:tt(h),...B&&{openedRecord:tt(B)}},x={record:B??o,signers:Hf(p,f,c.certificate)};return ks(s,p.exchange)?{verdict:R,contents:x}:{verdict:{...R,
valid:!1,kind:"unsigned-receipt",reason:"the message is logged, but the publisher's signature is wrong"},contents:x}}function cu(e,t){let n=Math.floor((e-1)/3);return{seats:e,faults:n,quorum:Math.floor((e+n)/2)+1,lastEpoch:t}}var js=class e{constructor(t,n,o,r,s=[],i,l=new Map){this.name=t;this.exchange=n;this.founders=
o;this.foundingGroups=r;this.changes=s;this.chartered=i;this.usedSince=l;let c=()=>o.length+this.generations.length;s.forEach((h,p)=>{h.member===c()&&this.generations.push(cu(c(),p))}),this.generations.
push(cu(c(),this.epoch));let f=s.at(-1);for(let h of f?au(f):this.everyKey())l.set(h,Math.min(this.epoch,l.get(h)??1/0))}name;exchange;founders;foundingGroups;changes;chartered;usedSince;knownTenures=new Map;generations=[];get fingerprint(){
return tt(this.exchange)}get epoch(){return this.changes.length}get present(){return this.generations.at(-1)}get seats(){return this.present.seats}generationIn(t){return this.generations.find(n=>t<=n.
lastEpoch)??this.present}votersIn(t,n){let o=this.generations[Number(n>>32n&0xffn)];return A(o!==void 0,"a view is of more members than the roster has"),A(o.seats>=this.firstNodesOf(t).length,"a view \
is of fewer members than its group began with"),o}firstNodesOf(t){return(t===this.chartered?.group?this.chartered.nodes:this.foundingGroups[t])??[]}withChange(t){let n=[...this.changes,t];return new e(
this.name,this.exchange,this.founders,this.foundingGroups,n,void 0,this.usedSince)}withCharter(t,n,o){let r={group:t,nodes:n,signedIn:o};return new e(this.name,this.exchange,this.founders,this.foundingGroups,
this.changes,r,this.usedSince)}holder(t,n=this.epoch){let r=this.changes.findLast((s,i)=>i<n&&s.member===t)?.holder??this.founders[t];return A(r!==void 0,`there is no member ${t}`),r}issuers(t,n){return this.
changes.slice(0,n).filter(o=>o.member===t).reduce((o,r)=>[r.holder.authorityKey,...r.keepsCredentials?o:[]],this.foundingKeysOf(t))}foundingKeysOf(t){return this.founders.slice(t,t+1).map(n=>n.authorityKey)}signsItsName(t,n){
let o=this.changes.find(r=>r.member===t&&le(r.holder.authorityKey,n));return o!==void 0&&o.level>=3&&!this.foundingKeysOf(t).some(r=>le(r,n))}allows(t,n){let o=this.changes.findLastIndex(r=>r.beganAtHeight<=
n)+1;return t===o||t<o&&this.changes[t].followsARecovery}keysOf(t,n){return this.changes.findLast(r=>r.member===n&&r.nodes.has(t))?.nodes.get(t)??this.foundingGroups[t]?.[n]}tenures(t,n){let o=`${t}/${n}`,
r=this.knownTenures.get(o)??this.findTenures(t,n);return this.knownTenures.set(o,r),r}findTenures(t,n){let o=this.firstNodesOf(t)[n],r=[];if(o){let s=this.holder(n,t===this.chartered?.group?this.chartered.
signedIn:0).name;r.push({key:o.signing,owner:s,first:0,last:this.epoch,isRetired:!1})}return this.changes.forEach((s,i)=>{let l=s.member===n?s.nodes.get(t)?.signing:void 0,c=r[0];l&&!(c&&le(l,c.key))&&
(c&&Object.assign(c,{last:i,isRetired:!0}),r.unshift({key:l,owner:s.holder.name,first:i+1,last:this.epoch,isRetired:!1}))}),A(r.length>0,`the roster has no node of member ${n} in group ${t}`),r}everyHolder(){
return[...this.founders,...this.changes.map(t=>t.holder)]}everyKey(){return[...[...this.founders.map(n=>n.authorityKey),...this.foundingGroups.flat().map(n=>n.signing)].map(tt),...this.changes.flatMap(
au)]}hasUsed(t){return(this.usedSince.get(t)??1/0)<=this.epoch&&this.everyKey().includes(t)}};function au({holder:e,nodes:t}){return[e.authorityKey,...[...t.values()].map(n=>n.signing)].map(tt)}function lo(e,t){return A(typeof e=="object"&&e!==null,`there is no "${t}"`),e[t]}function uu(e,t){let n=lo(e,t);return A(typeof n=="string",`"${t}" is not a text`),n}function Ks(e,t){let n=lo(e,t);return A(
Array.isArray(n),`"${t}" is not a list`),n}function Hr(e,t,n){let o=lo(e,t);return A(typeof o=="string"&&/^[0-9a-f]*$/i.test(o)&&o.length%2===0,`"${t}" is not hex`),A(n===void 0||o.length===2*n,`"${t}\
" does not have ${n} bytes`),No(o)}function j0(e){let t=uu(e,"name");return A(Bs(t),"a member's name is not a name"),{name:t,authorityKey:Hr(e,"authorityKey",32)}}function K0(e){return Ks(e,"nodes").map(
t=>({signing:Hr(t,"signingKey",32),agreement:Hr(t,"agreementKey",32)}))}function W0(e,t,n,o){return it(st.roster,ro(e),Ct(t.length),...t.map(r=>Mt(ro(r.name),r.authorityKey)),Ct(n.length),...n.map(r=>Mt(
...r.flatMap(s=>[s.signing,s.agreement]))),...o===void 0?[]:[Ct(o)])}function G0(e){return e.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g,(t,n)=>n??"")}var fu=e=>new Set(e).size===e.length;function Ur(e){
let t;try{t=JSON.parse(G0(e))}catch{throw new ut("it is not JSON")}let n=uu(t,"name");A(Bs(n),"the exchange's name is not a name"),A([void 0,1].includes(lo(t,"version")),"it is of an unknown version");
let o=Ks(t,"members").map(j0),r=Ks(t,"groups").map(K0);A(4<=o.length&&o.length<=Dn,"it does not have 4 to 31 members"),A(fu(o.map(h=>h.name)),"two members have one name"),A(r.length>0&&r.length<=2**16,
"it has no groups, or too many"),A(r.every(h=>h.length===o.length),"a group does not have one node for each member");let s=lo(t,"diskGib");A(s===void 0||Number.isInteger(s)&&8<=s&&s<=2**24,"its disk i\
s not a size");let i=new js(n,W0(n,o,r,s),o,r);A(fu(i.everyKey()),"a key appears twice"),A(le(i.exchange,Hr(t,"exchange",32)),"its fingerprint is not that of its contents");let c=(lo(t,"changes")===void 0?
[]:Ks(t,"changes")).map(h=>Ze.whole(Hr(h,"proof"),Rl)),f=c.reduce(kl,i);return A(lo(t,"epoch")===c.length&&f.epoch===c.length,"its changes do not lead to its epoch"),f}var Y0=22;function Z0(e){let t="";for(let n=0;n<Y0&&!t.endsWith(`
`);n++)t+=String.fromCharCode(...e(1));return t}function Q0(e,t){let n=Z0(e),o=()=>{let r=e(33554432);return A(n.length+r.length<=33554432,"it is too large"),r};switch(n){case`tallystick-receipt-1
`:return lu(o(),t);case`tallystick-export-1
`:return{verdict:Kf(e,t)};case`tallystick-evidence-1
`:return{verdict:zf(o(),t)};default:throw/^tallystick-(receipt|export|evidence)-[0-9]+\n?$/.test(n)?new Fo(n.trim()):new ut("it is not a Tallystick receipt, export or piece of evidence")}}function Ws(e,t){
try{return Q0(typeof e=="function"?e:Vf(e),t)}catch(n){if(n instanceof ut)return{verdict:{valid:!1,reason:n.message}};throw n}}var X0=5e3,Gs=class extends Error{};function $l(e){let t=new URLSearchParams(location.search).get("group");return t===null?e:`${e}${e.includes("?")?"&":"?"}group=${encodeURIComponent(t)}`}async function co(e){
let t=await fetch($l(e),{signal:AbortSignal.timeout(X0)}).catch(()=>{throw new Error("The node does not answer.")});if(t.status===403||t.status===404)throw new Gs(await t.text());if(!t.ok)throw new Error(
await t.text());return t}function zl(e,t){let n=!1,o=async()=>{n||(document.hidden||await t(),setTimeout(o,e))};return o(),()=>n=!0}function ln(e,t,n){let[o,r]=Pe({});return et(()=>{let s=!0,i=zl(t,async()=>{
try{let l=await(await co(e)).json();s&&r({path:e,value:l})}catch(l){let c=f=>f.path!==e||l instanceof Gs?void 0:f.value;s&&r(f=>({path:e,value:c(f),error:l.message}))}});return()=>{s=!1,i()}},[e,t,n]),
o.path===e?o:{}}function ql(e,t){return e.find(n=>Ko(n,t))}function Ko(e,t){for(let{firstIndex:n,firstPartition:o,partitionCount:r,groups:s}of e.placements){let i=t-o;if(0<=i&&i<r)return{index:n+i,group:s[i%
s.length]}}}function hu(e,t){let{firstIndex:n,firstPartition:o}=e.placements.findLast(r=>r.firstIndex<=t);return o+t-n}function Wo(e,t){let n=ql(e,t);return n?`${n.name} / ${Ko(n,t).index}`:t===0?"The\
 governance log":`Partition ${t}`}var J0=new Intl.NumberFormat("en",{maximumFractionDigits:0}),em=new Intl.NumberFormat("en",{notation:"compact",maximumSignificantDigits:3}),nt=e=>J0.format(e),Vl=e=>em.format(e),yt=(e,t,n=t+"s")=>`${nt(
e)} ${e===1?t:n}`;function pu(e,t){let[n,o]=t.findLast(([,r])=>e>=r)??t[0];return`${Number((e/o).toFixed(1)).toLocaleString("en")} ${n}`}function Pt(e){return pu(e,["B","KiB","MiB","GiB","TiB"].map((t,n)=>[
t,1024**n]))}function jt(e){return pu(e,Object.entries({ms:1,s:1e3,min:6e4,h:36e5,d:864e5}))}function bn(e){let t=new Date(Number(e));return isNaN(t.getTime())?`${e} ms after 1970`:t.toISOString().replace(
"T"," ").replace("Z"," UTC")}var tm=["#4c9aff","#2fc6a4","#e9b949","#a98bfa","#f083c2","#93cf55","#f4915a"];function Hn(e){return tm[e]??`hsl(${30+e*113%290} 55% ${e%2?45:72}%)`}var nm=Symbol.for("pv"),om=0;function d(e,t,n,o,r,s){t||(t={});var i,l,c=t;if("ref"in c&&typeof e!="function")for(l in c={},t)l=="ref"?i=t[l]:c[l]=t[l];var f={type:e,props:c,key:n,ref:i,__k:null,__:null,__b:0,__e:null,__c:null,constructor:nm,
__v:--om,__i:-1,__u:0};return(r||s)&&(f.__source=r,f.__self=s),de.vnode&&de.vnode(f),f}var rm=4096,sm=/[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;function De(e){return e.replace(sm,t=>t===`
`?"\u27E8LF\u27E9":`\u27E8U+${im(t)}\u27E9`)}var im=e=>e.codePointAt(0).toString(16).toUpperCase().padStart(4,"0");function lm(e,t){try{return De(new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(
e,{stream:t}))}catch{return"hex "+Array.from(e,n=>n.toString(16).padStart(2,"0")).join(" ")}}function cm(e,t){let n=new DataView(e.buffer,e.byteOffset,e.length),o=0,r=c=>({start:e.subarray(o,o+=c),length:c}),
s=()=>n.getUint16((o+=2)-2),i=()=>{let c=n.getUint8(o++);if(c>1)throw new RangeError;return c===1},l=()=>i()?r(n.getUint32((o+=4)-4)):void 0;try{if(i())return;i()&&r(8);let c=l(),f=s();for(let p=0;p<f;p++)
r(s()),l();let h=l();return o===t?{key:c,headers:f,value:h}:void 0}catch{return o>e.length&&o<=t?"unreached":void 0}}var am=(e,t)=>e===128&&t>=85;function Ys({field:e,isKey:t}){let n=e.start.subarray(
0,rm),o=n.length<e.length;return d(Re,{children:[d("bdi",{class:t?"payload key":"payload",children:lm(n,o)}),o&&d("span",{class:"faint",children:[" \u2026 ",Pt(e.length)," in all"]})]})}function Zs({start:e,
length:t,isCommand:n}){let o=n?void 0:[,"LZ4","zstd"][e[0]??0];if(o)return d("span",{class:"faint",children:`${Pt(t)}, compressed with ${o}`});if(!n&&am(e[0],t))return d("span",{class:"faint",children:`${Pt(
t)}, encrypted`});if(n)return d(Ys,{field:{start:e,length:t}});let r=cm(e,t);return r==="unreached"?d("span",{class:"faint",children:`${Pt(t)}, with too long a key or headers to show the value here`}):
r?d(Re,{children:[r.value?d(Ys,{field:r.value}):d("span",{class:"faint",children:"no value"}),r.key&&d(Re,{children:[d("span",{class:"faint",children:" with the key "}),d(Ys,{field:r.key,isKey:!0})]}),
!!r.headers&&d("span",{class:"faint",children:[" and ",yt(r.headers,"header")]})]}):d(Re,{children:[d("span",{class:"faint",children:"not a record: "}),d(Ys,{field:{start:e,length:t}})]})}var fm=1500,um=3e4,hm=e=>Uint8Array.from(atob(e),t=>t.charCodeAt(0));function pm({batch:e}){return d("div",{class:"signers",children:e.members.map((t,n)=>e.signers.includes(n)?d("span",{class:"signer \
signed",style:{borderColor:Hn(n)},children:t}):d("span",{class:"signer",title:"Not in this node's certificate, which needs only a quorum",children:t}))})}function dm({batch:e,isGovernance:t}){let n=e.
records-e.messages.length;return d("li",{children:[d("div",{class:"with-legend",children:[d("span",{children:[d("b",{children:["Height ",nt(e.height)]})," ",d("code",{title:e.hash,children:e.hash.slice(
0,12)})," ",d("span",{class:"faint",children:["after ",d("code",{title:e.parent,children:e.parent.slice(0,12)})," \xB7 ",bn(e.timeMillis)," \xB7"," ",e.records?yt(e.records,"message"):"a checkpoint","\
, ",Pt(e.bytes),e.certifiedAtHeight>e.height&&` \xB7 signed at ${nt(e.certifiedAtHeight)}`]})]}),d(pm,{batch:e})]}),e.messages.map(({offset:o,publisher:r,length:s,start:i})=>d("div",{class:"message",children:[
d("span",{class:"faint",children:[o," \xB7 ",r]}),d("span",{children:i===null?Pt(s):d(Zs,{start:hm(i),length:s,isCommand:t})})]})),n>0&&d("div",{class:"message faint",children:["and ",nt(n)," more"]})]})}
function du(e){let{live:t,topics:n,partition:o}=e,r=e.upTo&&Number(e.upTo),s=`console/chain?partition=${o}${r?`&upTo=${r}`:""}`,{value:i,error:l}=ln(s,r?um:fm),c=t.members[t.leadership.leaders[t.leadership.
partitions.indexOf(o)]??-1],f=ql(n,o),h=f?Ko(f,o).group:t.group,p=i?.batches.at(-1)?.height??0,g=`#/partition/${o}`;return h!==t.group?d("p",{class:"notice",children:["Group ",h," holds this partition\
. Use a console of that group."]}):d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[d("span",{children:[Wo(n,o)," ",d("span",{class:"faint",children:["ID ",o,c&&`, led by ${c.
name}`]})]}),i&&d("span",{class:"legend",children:[r?d("a",{href:g,children:"Follow the newest"}):i.height>0&&d("a",{href:`${g}/${i.height}`,children:"Pause"}),p>i.trimmedHeight+1&&d("a",{href:`${g}/${p-
1}`,children:"Older"})]})]}),l&&d("p",{class:"notice warn",children:l}),i?.height===0&&d("p",{class:"faint",children:"Nothing has been published here yet."}),d("ol",{class:"chain",children:i?.batches.
map(y=>d(dm,{batch:y,isGovernance:o===0},y.height))}),!!i?.trimmedHeight&&d("p",{class:"faint",children:["Batches up to height ",nt(i.trimmedHeight)," have expired."]}),i?.batches.some(y=>y.messages[0]?.
start===null)&&d("p",{class:"faint",children:["To see what messages contain, set ",d("code",{children:'"console": "messages"'})," in this node's configuration."]})]})}var mm={fork:"attested two batches that cannot both be in the log","double-vote":"voted for two different batches in one place","two-proposals":"as leader, backed two different batches in one place"},
mu="It rests on retired keys, or on no more members than may lie today. Anybody who has obtained those keys could have made it.";function gu({of:e}){return d("dl",{children:Object.entries(e).map(([t,n])=>d(
Re,{children:[d("dt",{children:t}),d("dd",{children:n})]}))})}function yu(e,{record:t,signers:n}){return{Message:d(Zs,{start:t,length:t.length,isCommand:!1}),...e.openedRecord!==void 0&&{Encrypted:"It\
s key shows what the publisher sealed. Any reader can check that it could open it too."},Topic:e.topic,"Published by":`${e.publisher.member}/${e.publisher.app}, as its message ${e.sequence}`,"Logged a\
t":`offset ${e.offset} of partition ${e.partition}, in group ${e.group}`,Time:bn(e.timeMillis),"Signed by":n.join(", "),"Chain hash":d("code",{children:e.chainHash})}}function gm(e){return{Topic:e.topic,
Messages:`${nt(BigInt(e.nextOffset)-BigInt(e.firstOffset))}, from offset ${e.firstOffset}`,Batches:`heights ${e.firstHeight} to ${e.lastHeight} of partition ${e.partition}, in group ${e.group}`,"Chain\
 hash":d("code",{children:e.chainHash})}}function ym(e){return{Names:e.culprits.map(({name:t,retired:n})=>t+(n?" (by a retired key)":"")).join(", "),Offence:mm[e.offence],Where:`height ${e.height} of \
the partition with ID ${e.partitionId}, in group ${e.group}`}}function Qs({file:e,examination:t}){let{verdict:n,contents:o}=t,r=l=>d("h3",{children:[l," ",d("bdi",{class:"faint",children:De(e)})]});if(n.
kind==="unsigned-receipt")return d("article",{class:"verdict warn",children:[r("Logged, but not signed"),d("p",{children:"Its sender put a wrong signature on it. That this app published it is the quor\
um's word only."}),!n.conclusive&&d("p",{children:mu}),d(gu,{of:yu(n,o)})]});if(!n.valid)return d("article",{class:"verdict bad",children:[r("\u2717 Not valid"),d("p",{children:["It proves nothing und\
er this roster: ",n.reason,"."]})]});let s=n.kind==="receipt"?yu(n,o):n.kind==="export"?gm(n):ym(n),i=n.kind==="export"&&n.unsigned!=="0";return d("article",{class:`verdict ${n.conclusive&&!i?"good":"\
warn"}`,children:[r(`\u2713 Valid ${n.kind}${n.conclusive?"":", but not conclusive"}`),!n.conclusive&&d("p",{children:mu}),i&&d("p",{children:[n.unsigned," of its messages are in the log without a rig\
ht signature by their app."]}),d(gu,{of:s})]})}var bm=1e4,bu=Promise.resolve();function wm({id:e,charge:t,roster:n}){let[o,r]=Pe(),[s,i]=Pe(),l=`console/evidence/${encodeURIComponent(e)}`;return et(()=>{bu=bu.then(()=>co(l)).then(async c=>r(Ws(new Uint8Array(
await c.arrayBuffer()),n))).catch(c=>i(c.message))},[l,n]),d("section",{class:"card",children:[d("h2",{class:"with-legend charge",children:[De(t),d("a",{href:$l(l),download:e,children:"Save"})]}),o&&d(
Qs,{file:"checked in this browser",examination:o}),s&&!o&&d("p",{class:"notice warn",children:["It was not checked. ",s]})]})}function wu({cases:e,roster:t}){let{value:n,error:o}=ln("console/evidence",
bm,e);return d("div",{class:"narrow",children:[o&&d("p",{class:"notice warn",children:o}),!o&&n?.length===0&&d("p",{class:"notice good",children:"This node holds no evidence against any member."}),d("\
p",{class:"faint",children:["A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An honest member never does. To check one offline: ",d("code",
{children:"tally verify FILE --roster roster.json"})]}),t&&n?.map(r=>d(wm,{...r,roster:t},r.id))]})}var _m=400,xm=3e5;function _u(e,t){if(!e)return{...t,changedAt:new Map};let{partitions:n,leaders:o}=e.leadership;o.forEach((s,i)=>{t.leadership.partitions[i]===n[i]&&t.leadership.leaders[i]!==s&&e.changedAt.
set(n[i],performance.now())});let r=e.seconds.filter(s=>s.atMillis>t.nowMillis-xm);return{...t,seconds:[...r,...t.seconds],changedAt:e.changedAt}}function xu(){let[e,t]=Pe({});return et(()=>{let n,o=async r=>(await co(
`console/overview?since=${r}`)).json();return zl(_m,async()=>{try{let r=await o(n?.seconds.at(-1)?.atMillis??0);n=n&&(n.self!==r.self||n.fingerprint!==r.fingerprint)?_u(void 0,await o(0)):_u(n,r),t({live:n})}catch(r){
t({live:n,error:r.message})}})},[]),e}function vu(){return d("svg",{class:"logo",viewBox:"0 0 28 20","aria-hidden":"true",children:[d("path",{d:"M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z",fill:"#e9b949"}),d("path",{d:"M1 18\
h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z",fill:"#b98a22"})]})}function Eu({live:e}){let{members:t,quorum:n,halt:o,problem:r,noneToSpare:s,nearlyFull:i}=e,l=t.filter(h=>!h.isVoting).map(h=>h.name),c=t.filter(h=>h.isSlow).map(h=>h.name),f=t.filter(h=>!h.isHeard).map(
h=>h.name);return o?d("p",{class:"notice bad",children:["This group is halted. ",o]}):e.isCutOff?d("p",{class:"notice bad",children:["This group is halted, or this node is cut off from it. Publishing \
needs ",n," of ",t.length," members.",f.length>0&&` It does not hear ${f.join(", ")}.`," ",d("code",{children:"tally status"})," asks every member."]}):r?d("p",{class:"notice warn",children:["This nod\
e is not ready. ",r]}):s?d("p",{class:"notice warn",children:["This node is well. ",s,l.length>0&&` Not voting: ${l.join(", ")}.`,c.length>0&&` Voting late: ${c.join(", ")}.`]}):i?d("p",{class:"notice\
 warn",children:["This group is nearly full. ",i]}):null}var vm=3e3,Em=80,Sm=49,Tm="#ff4d5e",Bm="#39445a";function jl({leadership:e}){let t=new Set(e.leaderless);return e.partitions.map((n,o)=>({partition:n,leader:e.leaders[o],isLeaderless:t.has(n)}))}function Su(e){
let t=e.members.map(()=>[]);for(let n of jl(e))t[n.partition%t.length].push(n);return t}function Am(e,t,n){let o=24;for(;o>3&&Math.floor(t/o)*Math.floor(n/o)<e;)o--;let r=Math.max(1,Math.floor(t/o));return{
side:o,columns:r,rows:Math.max(1,Math.ceil(e/r))}}function Rm(e,t,n,o,r){let s=performance.now(),i=o-(o>12?2:o>3?1:0),l=!1;return t.forEach(({partition:c,leader:f,isLeaderless:h},p)=>{let g=_=>{e.fillStyle=
_,e.fillRect(p%r*o,Math.floor(p/r)*o,i,i)};g(h?Tm:n.members[f].isHeard?Hn(f):Bm);let y=1-(s-(n.changedAt.get(c)??-1/0))/vm;y>0&&!h&&(g(`rgb(255 255 255 / ${y})`),l=!0)}),l}function Xs(e){let{cells:t,live:n}=e,
o=Jn(null),[r,s]=Pe(0),[i,l]=Pe(),{side:c,columns:f,rows:h}=Am(e.most,r,e.height??Sm);et(()=>{let _=new ResizeObserver(([E])=>s(Math.floor(E.contentRect.width)));return _.observe(o.current.parentElement),
()=>_.disconnect()},[]),et(()=>{if(r===0)return;let _=o.current;Object.assign(_,{width:r*devicePixelRatio,height:h*c*devicePixelRatio}),Object.assign(_.style,{width:`${r}px`,height:`${h*c}px`});let E=_.
getContext("2d");E.scale(devicePixelRatio,devicePixelRatio);let B,R=()=>{Rm(E,t,n,c,f)&&(B=window.setTimeout(R,Em))};return R(),()=>clearTimeout(B)},[n,t.length,t[0]?.partition,r]);let p=(_,E)=>_<f*c?
t[Math.floor(E/c)*f+Math.floor(_/c)]:void 0,g=i&&p(i.x,i.y),y=_=>{let E=p(_.offsetX,_.offsetY);E&&(location.hash=`#/partition/${E.partition}`)};return d("div",{class:"band",children:[d("canvas",{ref:o,
role:"img","aria-label":`The leaders of ${t.length} partitions`,onMouseMove:_=>l({x:_.offsetX,y:_.offsetY}),onMouseLeave:()=>l(void 0),onClick:y}),g&&d("div",{class:"tip",style:{left:`${Math.min(i.x,r-
240)}px`,top:`${i.y+18}px`},children:[d("b",{children:Wo(e.topics,g.partition)}),d("br",{}),g.isLeaderless?"waits for":"led by"," ",n.members[g.leader].name]})]})}var km="uplot",Lm="u-hz",Om="u-vt",Mm="u-title",Cm="u-wrap",Pm="u-under",Im="u-over",Dm="u-axis",uo="u-off",Nm="u-select",Hm="u-cursor-x",Um="u-cursor-y",Fm="u-cursor-pt",$m="u-legend",zm="u-live",qm="\
u-inline",Vm="u-series",jm="u-marker",Tu="u-label",Km="u-value",$r="width",zr="height";var Bu="bottom",Go="left",Kl="right",ac="#000",Au=ac+"0",Wl="mousemove",Ru="mousedown",Gl="mouseup",ku="mouseenter",Lu="mouseleave",Ou="dblclick",Wm="resize",Gm="scroll",Mu="change",oi="dppxchange",fc="\
--",tr=typeof window<"u",Jl=tr?document:null,Zo=tr?window:null,Ym=tr?navigator:null,he,Js;function ec(){let e=devicePixelRatio;he!=e&&(he=e,Js&&nc(Mu,Js,ec),Js=matchMedia(`(min-resolution: ${he-.001}d\
ppx) and (max-resolution: ${he+.001}dppx)`),ho(Mu,Js,ec),Zo.dispatchEvent(new CustomEvent(oi)))}function vt(e,t){if(t!=null){let n=e.classList;!n.contains(t)&&n.add(t)}}function tc(e,t){let n=e.classList;
n.contains(t)&&n.remove(t)}function Se(e,t,n){e.style[t]=n+"px"}function Kt(e,t,n,o){let r=Jl.createElement(e);return t!=null&&vt(r,t),n?.insertBefore(r,o),r}function It(e,t){return Kt("div",e,t)}var Cu=new WeakMap;
function cn(e,t,n,o,r){let s="translate("+t+"px,"+n+"px)",i=Cu.get(e);s!=i&&(e.style.transform=s,Cu.set(e,s),t<0||n<0||t>o||n>r?vt(e,uo):tc(e,uo))}var Pu=new WeakMap;function Iu(e,t,n){let o=t+n,r=Pu.
get(e);o!=r&&(Pu.set(e,o),e.style.background=t,e.style.borderColor=n)}var Du=new WeakMap;function Nu(e,t,n,o){let r=t+""+n,s=Du.get(e);r!=s&&(Du.set(e,r),e.style.height=n+"px",e.style.width=t+"px",e.style.
marginLeft=o?-t/2+"px":0,e.style.marginTop=o?-n/2+"px":0)}var uc={passive:!0},Zm={...uc,capture:!0};function ho(e,t,n,o){t.addEventListener(e,n,o?Zm:uc)}function nc(e,t,n,o){t.removeEventListener(e,n,
uc)}tr&&ec();function Wt(e,t,n,o){let r;n=n||0,o=o||t.length-1;let s=o<=2147483647;for(;o-n>1;)r=s?n+o>>1:Et((n+o)/2),t[r]<e?n=r:o=r;return e-t[n]<=t[o]-e?n:o}function uh(e){return(n,o,r)=>{let s=-1,i=-1;
for(let l=o;l<=r;l++)if(e(n[l])){s=l;break}for(let l=r;l>=o;l--)if(e(n[l])){i=l;break}return[s,i]}}var hh=e=>e!=null,ph=e=>e!=null&&e>0,ii=uh(hh),Qm=uh(ph);function Xm(e,t,n,o=0,r=!1){let s=r?Qm:ii,i=r?
ph:hh;[t,n]=s(e,t,n);let l=e[t],c=e[t];if(t>-1)if(o==1)l=e[t],c=e[n];else if(o==-1)l=e[n],c=e[t];else for(let f=t;f<=n;f++){let h=e[f];i(h)&&(h<l?l=h:h>c&&(c=h))}return[l??be,c??-be]}function li(e,t,n,o){
let r=Fu(e),s=Fu(t);e==t&&(r==-1?(e*=n,t/=n):(e/=n,t*=n));let i=n==10?wn:dh,l=r==1?Et:Dt,c=s==1?Dt:Et,f=l(i($e(e))),h=c(i($e(t))),p=Qo(n,f),g=Qo(n,h);return n==10&&(f<0&&(p=we(p,-f)),h<0&&(g=we(g,-h))),
o||n==2?(e=p*r,t=g*s):(e=bh(e,p),t=ci(t,g)),[e,t]}function hc(e,t,n,o){let r=li(e,t,n,o);return e==0&&(r[0]=0),t==0&&(r[1]=0),r}var pc=.1,Hu={mode:3,pad:pc},Vr={pad:0,soft:null,mode:0},Jm={min:Vr,max:Vr};
function ri(e,t,n,o){return ai(n)?Uu(e,t,n):(Vr.pad=n,Vr.soft=o?0:null,Vr.mode=o?3:0,Uu(e,t,Jm))}function fe(e,t){return e??t}function eg(e,t,n){for(t=fe(t,0),n=fe(n,e.length-1);t<=n;){if(e[t]!=null)return!0;
t++}return!1}function Uu(e,t,n){let o=n.min,r=n.max,s=fe(o.pad,0),i=fe(r.pad,0),l=fe(o.hard,-be),c=fe(r.hard,be),f=fe(o.soft,be),h=fe(r.soft,-be),p=fe(o.mode,0),g=fe(r.mode,0),y=t-e,_=wn(y),E=ht($e(e),
$e(t)),B=wn(E),R=$e(B-_);(y<1e-24||R>10)&&(y=0,(e==0||t==0)&&(y=1e-24,p==2&&f!=be&&(s=0),g==2&&h!=-be&&(i=0)));let x=y||E||1e3,S=wn(x),v=Qo(10,Et(S)),O=x*(y==0?e==0?.1:1:s),M=we(bh(e-O,v/10),24),W=e>=
f&&(p==1||p==3&&M<=f||p==2&&M>=f)?f:be,H=ht(l,M<W&&e>=W?W:Gt(W,M)),U=x*(y==0?t==0?.1:1:i),$=we(ci(t+U,v/10),24),L=t<=h&&(g==1||g==3&&$>=h||g==2&&$<=h)?h:-be,z=Gt(c,$>L&&t<=L?L:ht(L,$));return H==z&&H==
0&&(z=100),[H,z]}var tg=new Intl.NumberFormat(tr?Ym.language:"en-US"),dc=e=>tg.format(e),St=Math,ni=St.PI,$e=St.abs,Et=St.floor,Fe=St.round,Dt=St.ceil,Gt=St.min,ht=St.max,Qo=St.pow,Fu=St.sign,wn=St.log10,
dh=St.log2,ng=(e,t=1)=>St.sinh(e)*t,Yl=(e,t=1)=>St.asinh(e/t),be=1/0;function $u(e){return(wn((e^e>>31)-(e>>31))|0)+1}function oc(e,t,n){return Gt(ht(e,t),n)}function mh(e){return typeof e=="function"}
function se(e){return mh(e)?e:()=>e}var og=()=>{},gh=e=>e,yh=(e,t)=>t,rg=e=>null,zu=e=>!0,qu=(e,t)=>e==t,sg=/\.\d*?(?=9{6,}|0{6,})/gm,po=e=>{if(_h(e)||Fn.has(e))return e;let t=`${e}`,n=t.match(sg);if(n==
null)return e;let o=n[0].length-1;if(t.indexOf("e-")!=-1){let[r,s]=t.split("e");return+`${po(r)}e${s}`}return we(e,o)};function ao(e,t){return po(we(po(e/t))*t)}function ci(e,t){return po(Dt(po(e/t))*
t)}function bh(e,t){return po(Et(po(e/t))*t)}function we(e,t=0){if(_h(e))return e;let n=10**t,o=e*n*(1+Number.EPSILON);return Fe(o)/n}var Fn=new Map;function wh(e){return((""+e).split(".")[1]||"").length}
function Kr(e,t,n,o){let r=[],s=o.map(wh);for(let i=t;i<n;i++){let l=$e(i),c=we(Qo(e,i),l);for(let f=0;f<o.length;f++){let h=e==10?+`${o[f]}e${i}`:o[f]*c,p=(i>=0?0:l)+(i>=s[f]?0:s[f]),g=e==10?h:we(h,p);
r.push(g),Fn.set(g,p)}}return r}var jr={},mc=[],Xo=[null,null],Un=Array.isArray,_h=Number.isInteger,ig=e=>e===void 0;function Vu(e){return typeof e=="string"}function ai(e){let t=!1;if(e!=null){let n=e.
constructor;t=n==null||n==Object}return t}function lg(e){return e!=null&&typeof e=="object"}var cg=Object.getPrototypeOf(Uint8Array),xh="__proto__";function Jo(e,t=ai){let n;if(Un(e)){let o=e.find(r=>r!=
null);if(Un(o)||t(o)){n=Array(e.length);for(let r=0;r<e.length;r++)n[r]=Jo(e[r],t)}else n=e.slice()}else if(e instanceof cg)n=e.slice();else if(t(e)){n={};for(let o in e)o!=xh&&(n[o]=Jo(e[o],t))}else n=
e;return n}function Ne(e){let t=arguments;for(let n=1;n<t.length;n++){let o=t[n];for(let r in o)r!=xh&&(ai(e[r])?Ne(e[r],Jo(o[r])):e[r]=Jo(o[r]))}return e}var ag=0,fg=1,ug=2;function hg(e,t,n){for(let o=0,
r,s=-1;o<t.length;o++){let i=t[o];if(i>s){for(r=i-1;r>=0&&e[r]==null;)e[r--]=null;for(r=i+1;r<n&&e[r]==null;)e[s=r++]=null}}}function pg(e,t){if(gg(e)){let i=e[0].slice();for(let l=1;l<e.length;l++)i.
push(...e[l].slice(1));return yg(i[0])||(i=mg(i)),i}let n=new Set;for(let i=0;i<e.length;i++){let c=e[i][0],f=c.length;for(let h=0;h<f;h++)n.add(c[h])}let o=[Array.from(n).sort((i,l)=>i-l)],r=o[0].length,
s=new Map;for(let i=0;i<r;i++)s.set(o[0][i],i);for(let i=0;i<e.length;i++){let l=e[i],c=l[0];for(let f=1;f<l.length;f++){let h=l[f],p=Array(r).fill(void 0),g=t?t[i][f]:fg,y=[];for(let _=0;_<h.length;_++){
let E=h[_],B=s.get(c[_]);E===null?g!=ag&&(p[B]=E,g==ug&&y.push(B)):p[B]=E}hg(p,y,r),o.push(p)}}return o}var dg=typeof queueMicrotask>"u"?e=>Promise.resolve().then(e):queueMicrotask;function mg(e){let t=e[0],
n=t.length,o=Array(n);for(let s=0;s<o.length;s++)o[s]=s;o.sort((s,i)=>t[s]-t[i]);let r=[];for(let s=0;s<e.length;s++){let i=e[s],l=Array(n);for(let c=0;c<n;c++)l[c]=i[o[c]];r.push(l)}return r}function gg(e){
let t=e[0][0],n=t.length;for(let o=1;o<e.length;o++){let r=e[o][0];if(r.length!=n)return!1;if(r!=t){for(let s=0;s<n;s++)if(r[s]!=t[s])return!1}}return!0}function yg(e,t=100){let n=e.length;if(n<=1)return!0;
let o=0,r=n-1;for(;o<=r&&e[o]==null;)o++;for(;r>=o&&e[r]==null;)r--;if(r<=o)return!0;let s=ht(1,Et((r-o+1)/t));for(let i=e[o],l=o+s;l<=r;l+=s){let c=e[l];if(c!=null){if(c<=i)return!1;i=c}}return!0}var vh=[
"January","February","March","April","May","June","July","August","September","October","November","December"],Eh=["Sunday","Monday","Tuesday","Wednesday","Thursday","Friday","Saturday"];function Sh(e){
return e.slice(0,3)}var bg=Eh.map(Sh),wg=vh.map(Sh),_g={MMMM:vh,MMM:wg,WWWW:Eh,WWW:bg};function Fr(e){return(e<10?"0":"")+e}function xg(e){return(e<10?"00":e<100?"0":"")+e}var vg={YYYY:e=>e.getFullYear(),
YY:e=>(e.getFullYear()+"").slice(2),MMMM:(e,t)=>t.MMMM[e.getMonth()],MMM:(e,t)=>t.MMM[e.getMonth()],MM:e=>Fr(e.getMonth()+1),M:e=>e.getMonth()+1,DD:e=>Fr(e.getDate()),D:e=>e.getDate(),WWWW:(e,t)=>t.WWWW[e.
getDay()],WWW:(e,t)=>t.WWW[e.getDay()],HH:e=>Fr(e.getHours()),H:e=>e.getHours(),h:e=>{let t=e.getHours();return t==0?12:t>12?t-12:t},AA:e=>e.getHours()>=12?"PM":"AM",aa:e=>e.getHours()>=12?"pm":"am",a:e=>e.
getHours()>=12?"p":"a",mm:e=>Fr(e.getMinutes()),m:e=>e.getMinutes(),ss:e=>Fr(e.getSeconds()),s:e=>e.getSeconds(),fff:e=>xg(e.getMilliseconds())};function gc(e,t){t=t||_g;let n=[],o=/\{([a-z]+)\}|[^{]+/gi,
r;for(;r=o.exec(e);)n.push(r[0][0]=="{"?vg[r[1]]:r[0]);return s=>{let i="";for(let l=0;l<n.length;l++)i+=typeof n[l]=="string"?n[l]:n[l](s,t);return i}}var Eg=new Intl.DateTimeFormat().resolvedOptions().
timeZone;function Sg(e,t){let n;return t=="UTC"||t=="Etc/UTC"?n=new Date(+e+e.getTimezoneOffset()*6e4):t==Eg?n=e:(n=new Date(e.toLocaleString("en-US",{timeZone:t})),n.setMilliseconds(e.getMilliseconds())),
n}var Th=e=>e%1==0,si=[1,2,2.5,5],Tg=Kr(10,-32,0,si),Bh=Kr(10,0,32,si),Bg=Bh.filter(Th),fo=Tg.concat(Bh),yc=`
`,Ah="{YYYY}",ju=yc+Ah,Rh="{M}/{D}",qr=yc+Rh,ei=qr+"/{YY}",kh="{aa}",Ag="{h}:{mm}",Yo=Ag+kh,Ku=yc+Yo,Wu=":{ss}",pe=null;function Lh(e){let t=e*1e3,n=t*60,o=n*60,r=o*24,s=r*30,i=r*365,c=(e==1?Kr(10,0,3,
si).filter(Th):Kr(10,-3,0,si)).concat([t,t*5,t*10,t*15,t*30,n,n*5,n*10,n*15,n*30,o,o*2,o*3,o*4,o*6,o*8,o*12,r,r*2,r*3,r*4,r*5,r*6,r*7,r*8,r*9,r*10,r*15,s,s*2,s*3,s*4,s*6,i,i*2,i*5,i*10,i*25,i*50,i*100]),
f=[[i,Ah,pe,pe,pe,pe,pe,pe,1],[r*28,"{MMM}",ju,pe,pe,pe,pe,pe,1],[r,Rh,ju,pe,pe,pe,pe,pe,1],[o,"{h}"+kh,ei,pe,qr,pe,pe,pe,1],[n,Yo,ei,pe,qr,pe,pe,pe,1],[t,Wu,ei+" "+Yo,pe,qr+" "+Yo,pe,Ku,pe,1],[e,Wu+"\
.{fff}",ei+" "+Yo,pe,qr+" "+Yo,pe,Ku,pe,1]];function h(p){return(g,y,_,E,B,R)=>{let x=[],S=B>=i,v=B>=s&&B<i,O=p(_),M=we(O*e,3),W=Zl(O.getFullYear(),S?0:O.getMonth(),v||S?1:O.getDate()),H=we(W*e,3);if(v||
S){let U=v?B/s:0,$=S?B/i:0,L=M==H?M:we(Zl(W.getFullYear()+$,W.getMonth()+U,1)*e,3),z=new Date(Fe(L/e)),I=z.getFullYear(),C=z.getMonth();for(let D=0;L<=E;D++){let j=Zl(I+$*D,C+U*D,1),F=j-p(we(j*e,3));L=
we((+j+F)*e,3),L<=E&&x.push(L)}}else{let U=B>=r?r:B,$=Et(_)-Et(M),L=H+$+ci(M-H,U);x.push(L);let z=p(L),I=z.getHours()+z.getMinutes()/n+z.getSeconds()/o,C=B/o,D=g.axes[y]._space,j=R/D;for(;L=we(L+B,e==
1?0:3),!(L>E);)if(C>1){let F=Et(we(I+C,6))%24,ee=p(L).getHours()-F;ee>1&&(ee=-1),L-=ee*o,I=(I+C)%24;let re=x[x.length-1];we((L-re)/B,3)*j>=.7&&x.push(L)}else x.push(L)}return x}}return[c,f,h]}var[Rg,kg,
Lg]=Lh(1),[Og,Mg,Cg]=Lh(.001);Kr(2,-53,53,[1]);function Gu(e,t){return e.map(n=>n.map((o,r)=>r==0||r==8||o==null?o:t(r==1||n[8]==0?o:n[1]+o)))}function Yu(e,t){return(n,o,r,s,i)=>{let l=t.find(_=>i>=_[0])||
t[t.length-1],c,f,h,p,g,y;return o.map(_=>{let E=e(_),B=E.getFullYear(),R=E.getMonth(),x=E.getDate(),S=E.getHours(),v=E.getMinutes(),O=E.getSeconds(),M=B!=c&&l[2]||R!=f&&l[3]||x!=h&&l[4]||S!=p&&l[5]||
v!=g&&l[6]||O!=y&&l[7]||l[1];return c=B,f=R,h=x,p=S,g=v,y=O,M(E)})}}function Pg(e,t){let n=gc(t);return(o,r,s,i,l)=>r.map(c=>n(e(c)))}function Zl(e,t,n){return new Date(e,t,n)}function Zu(e,t){return t(
e)}var Ig="{YYYY}-{MM}-{DD} {h}:{mm}{aa}";function Qu(e,t){return(n,o,r,s)=>s==null?fc:t(e(o))}function Dg(e,t){let n=e.series[t];return n.width?n.stroke(e,t):n.points.width?n.points.stroke(e,t):null}
function Ng(e,t){return e.series[t].fill(e,t)}var Hg={show:!0,live:!0,isolate:!1,mount:og,markers:{show:!0,width:2,stroke:Dg,fill:Ng,dash:"solid"},idx:null,idxs:null,values:[]};function Ug(e,t){let n=e.
cursor.points,o=It(),r=n.size(e,t);Se(o,$r,r),Se(o,zr,r);let s=r/-2;Se(o,"marginLeft",s),Se(o,"marginTop",s);let i=n.width(e,t,r);return i&&Se(o,"borderWidth",i),o}function Fg(e,t){let n=e.series[t].points;
return n._fill||n._stroke}function $g(e,t){let n=e.series[t].points;return n._stroke||n._fill}function zg(e,t){return e.series[t].points.size}var Ql=[0,0];function qg(e,t,n){return Ql[0]=t,Ql[1]=n,Ql}
function ti(e,t,n,o=!0){return r=>{r.button==0&&(!o||r.target==t)&&n(r)}}function Xl(e,t,n,o=!0){return r=>{(!o||r.target==t)&&n(r)}}var Vg={show:!0,x:!0,y:!0,lock:!1,move:qg,points:{one:!1,show:Ug,size:zg,
width:0,stroke:$g,fill:Fg},bind:{mousedown:ti,mouseup:ti,click:ti,dblclick:ti,mousemove:Xl,mouseleave:Xl,mouseenter:Xl},drag:{setScale:!0,x:!0,y:!1,dist:0,uni:null,click:(e,t)=>{t.stopPropagation(),t.
stopImmediatePropagation()},_x:!1,_y:!1},focus:{dist:(e,t,n,o,r)=>o-r,prox:-1,bias:0},hover:{skip:[void 0],prox:null,bias:0},left:-10,top:-10,idx:null,dataIdx:null,idxs:null,event:null},Oh={show:!0,stroke:"\
rgba(0,0,0,0.07)",width:2},bc=Ne({},Oh,{filter:yh}),Mh=Ne({},bc,{size:10}),Ch=Ne({},Oh,{show:!1}),wc='12px system-ui, -apple-system, "Segoe UI", Roboto, "Helvetica Neue", Arial, "Noto Sans", sans-seri\
f, "Apple Color Emoji", "Segoe UI Emoji", "Segoe UI Symbol", "Noto Color Emoji"',Ph="bold "+wc,Ih=1.5,Xu={show:!0,scale:"x",stroke:ac,space:50,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Ph,
side:2,grid:bc,ticks:Mh,border:Ch,font:wc,lineGap:Ih,rotate:0},jg="Value",Kg="Time",Ju={show:!0,scale:"x",auto:!1,sorted:1,min:be,max:-be,idxs:[]};function Wg(e,t,n,o,r){return t.map(s=>s==null?"":dc(
s))}function Gg(e,t,n,o,r,s,i){let l=[],c=Fn.get(r)||0;n=i?n:we(ci(n,r),c);for(let f=n;f<=o;f=we(f+r,c))l.push(Object.is(f,-0)?0:f);return l}function rc(e,t,n,o,r,s,i){let l=[],c=e.scales[e.axes[t].scale].
log,f=c==10?wn:dh,h=Et(f(n));r=Qo(c,h),c==10&&(r=fo[Wt(r,fo)]);let p=n,g=r*c;c==10&&(g=fo[Wt(g,fo)]);do l.push(p),p=p+r,c==10&&!Fn.has(p)&&(p=we(p,Fn.get(r))),p>=g&&(r=p,g=r*c,c==10&&(g=fo[Wt(g,fo)]));while(p<=
o);return l}function Yg(e,t,n,o,r,s,i){let c=e.scales[e.axes[t].scale].asinh,f=o>c?rc(e,t,ht(c,n),o,r):[c],h=o>=0&&n<=0?[0]:[];return(n<-c?rc(e,t,ht(c,-o),-n,r):[c]).reverse().map(g=>-g).concat(h,f)}var Dh=/./,
Zg=/[12357]/,Qg=/[125]/,eh=/1/,sc=(e,t,n,o)=>e.map((r,s)=>t==4&&r==0||s%o==0&&n.test(r.toExponential()[r<0?1:0])?r:null);function Xg(e,t,n,o,r){let s=e.axes[n],i=s.scale,l=e.scales[i],c=e.valToPos,f=s.
_space,h=c(10,i),p=c(9,i)-h>=f?Dh:c(7,i)-h>=f?Zg:c(5,i)-h>=f?Qg:eh;if(p==eh){let g=$e(c(1,i)-h);if(g<f)return sc(t.slice().reverse(),l.distr,p,Dt(f/g)).reverse()}return sc(t,l.distr,p,1)}function Jg(e,t,n,o,r){
let s=e.axes[n],i=s.scale,l=s._space,c=e.valToPos,f=$e(c(1,i)-c(2,i));return f<l?sc(t.slice().reverse(),3,Dh,Dt(l/f)).reverse():t}function ey(e,t,n,o){return o==null?fc:t==null?"":dc(t)}var th={show:!0,
scale:"y",stroke:ac,space:30,gap:5,alignTo:1,size:50,labelGap:0,labelSize:30,labelFont:Ph,side:3,grid:bc,ticks:Mh,border:Ch,font:wc,lineGap:Ih,rotate:0};function ty(e,t){let n=3+(e||1)*2;return we(n*t,
3)}function ny(e,t){let{scale:n,idxs:o}=e.series[0],r=e._data[0],s=e.valToPos(r[o[0]],n,!0),i=e.valToPos(r[o[1]],n,!0),l=$e(i-s),c=e.series[t],f=l/(c.points.space*he);return o[1]-o[0]<=f}var nh={scale:null,
auto:!0,sorted:0,min:be,max:-be},Nh=(e,t,n,o,r)=>r,oh={show:!0,auto:!0,sorted:0,gaps:Nh,alpha:1,facets:[Ne({},nh,{scale:"x"}),Ne({},nh,{scale:"y"})]},rh={scale:"y",auto:!0,sorted:0,show:!0,spanGaps:!1,
gaps:Nh,alpha:1,points:{show:ny,filter:null},values:null,min:be,max:-be,idxs:[],path:null,clip:null};function oy(e,t,n,o,r){return n/10}var Hh={time:!0,auto:!0,distr:1,log:10,asinh:1,min:null,max:null,
dir:1,ori:0},ry=Ne({},Hh,{time:!1,ori:1}),sh={};function Uh(e,t){let n=sh[e];return n||(n={key:e,plots:[],sub(o){n.plots.push(o)},unsub(o){n.plots=n.plots.filter(r=>r!=o)},pub(o,r,s,i,l,c,f){for(let h=0;h<
n.plots.length;h++)n.plots[h]!=r&&n.plots[h].pub(o,r,s,i,l,c,f)}},e!=null&&(sh[e]=n)),n}var er=1,ic=2;function mo(e,t,n){let o=e.mode,r=e.series[t],s=o==2?e._data[t]:e._data,i=e.scales,l=e.bbox,c=s[0],
f=o==2?s[1]:s[t],h=o==2?i[r.facets[0].scale]:i[e.series[0].scale],p=o==2?i[r.facets[1].scale]:i[r.scale],g=l.left,y=l.top,_=l.width,E=l.height,B=e.valToPosH,R=e.valToPosV;return h.ori==0?n(r,c,f,h,p,B,
R,g,y,_,E,ui,nr,pi,$h,qh):n(r,c,f,h,p,R,B,y,g,E,_,hi,or,vc,zh,Vh)}function _c(e,t){let n=0,o=0,r=fe(e.bands,mc);for(let s=0;s<r.length;s++){let i=r[s];i.series[0]==t?n=i.dir:i.series[1]==t&&(i.dir==1?
o|=1:o|=2)}return[n,o==1?-1:o==2?1:o==3?2:0]}function sy(e,t,n,o,r){let s=e.mode,i=e.series[t],l=s==2?i.facets[1].scale:i.scale,c=e.scales[l];return r==-1?c.min:r==1?c.max:c.distr==3?c.dir==1?c.min:c.
max:0}function _n(e,t,n,o,r,s){return mo(e,t,(i,l,c,f,h,p,g,y,_,E,B)=>{let R=i.pxRound,x=f.dir*(f.ori==0?1:-1),S=f.ori==0?nr:or,v,O;x==1?(v=n,O=o):(v=o,O=n);let M=R(p(l[v],f,E,y)),W=R(g(c[v],h,B,_)),H=R(
p(l[O],f,E,y)),U=R(g(s==1?h.max:h.min,h,B,_)),$=new Path2D(r);return S($,H,U),S($,M,U),S($,M,W),$})}function fi(e,t,n,o,r,s){let i=null;if(e.length>0){i=new Path2D;let l=t==0?pi:vc,c=n;for(let p=0;p<e.
length;p++){let g=e[p];if(g[1]>g[0]){let y=g[0]-c;y>0&&l(i,c,o,y,o+s),c=g[1]}}let f=n+r-c,h=10;f>0&&l(i,c,o-h/2,f,o+s+h)}return i}function iy(e,t,n){let o=e[e.length-1];o&&o[0]==t?o[1]=n:e.push([t,n])}
function xc(e,t,n,o,r,s,i){let l=[],c=e.length;for(let f=r==1?n:o;f>=n&&f<=o;f+=r)if(t[f]===null){let p=f,g=f;if(r==1)for(;++f<=o&&t[f]===null;)g=f;else for(;--f>=n&&t[f]===null;)g=f;let y=s(e[p]),_=g==
p?y:s(e[g]),E=p-r;y=i<=0&&E>=0&&E<c?s(e[E]):y;let R=g+r;_=i>=0&&R>=0&&R<c?s(e[R]):_,_>=y&&l.push([y,_])}return l}function ih(e){return e==0?gh:e==1?Fe:t=>ao(t,e)}function Fh(e){let t=e==0?ui:hi,n=e==0?
(r,s,i,l,c,f)=>{r.arcTo(s,i,l,c,f)}:(r,s,i,l,c,f)=>{r.arcTo(i,s,c,l,f)},o=e==0?(r,s,i,l,c)=>{r.rect(s,i,l,c)}:(r,s,i,l,c)=>{r.rect(i,s,c,l)};return(r,s,i,l,c,f=0,h=0)=>{f==0&&h==0?o(r,s,i,l,c):(f=Gt(f,
l/2,c/2),h=Gt(h,l/2,c/2),t(r,s+f,i),n(r,s+l,i,s+l,i+c,f),n(r,s+l,i+c,s,i+c,h),n(r,s,i+c,s,i,h),n(r,s,i,s+l,i,f),r.closePath())}}var ui=(e,t,n)=>{e.moveTo(t,n)},hi=(e,t,n)=>{e.moveTo(n,t)},nr=(e,t,n)=>{
e.lineTo(t,n)},or=(e,t,n)=>{e.lineTo(n,t)},pi=Fh(0),vc=Fh(1),$h=(e,t,n,o,r,s)=>{e.arc(t,n,o,r,s)},zh=(e,t,n,o,r,s)=>{e.arc(n,t,o,r,s)},qh=(e,t,n,o,r,s,i)=>{e.bezierCurveTo(t,n,o,r,s,i)},Vh=(e,t,n,o,r,s,i)=>{
e.bezierCurveTo(n,t,r,o,i,s)};function jh(e){return(t,n,o,r,s)=>mo(t,n,(i,l,c,f,h,p,g,y,_,E,B)=>{let{pxRound:R,points:x}=i,S,v;f.ori==0?(S=ui,v=$h):(S=hi,v=zh);let O=we(x.width*he,3),M=(x.size-x.width)/
2*he,W=we(M*2,3),H=new Path2D,U=new Path2D,{left:$,top:L,width:z,height:I}=t.bbox;pi(U,$-W,L-W,z+W*2,I+W*2);let C=D=>{if(c[D]!=null){let j=R(p(l[D],f,E,y)),F=R(g(c[D],h,B,_));S(H,j+M,F),v(H,j,F,M,0,ni*
2)}};if(s)s.forEach(C);else for(let D=o;D<=r;D++)C(D);return{stroke:O>0?H:null,fill:H,clip:U,flags:er|ic}})}function Kh(e){return(t,n,o,r,s,i)=>{o!=r&&(s!=o&&i!=o&&e(t,n,o),s!=r&&i!=r&&e(t,n,r),e(t,n,
i))}}var ly=Kh(nr),cy=Kh(or);function Wh(e){let t=fe(e?.alignGaps,0);return(n,o,r,s)=>mo(n,o,(i,l,c,f,h,p,g,y,_,E,B)=>{[r,s]=ii(c,r,s);let R=i.pxRound,x=I=>R(p(I,f,E,y)),S=I=>R(g(I,h,B,_)),v,O;f.ori==
0?(v=nr,O=ly):(v=or,O=cy);let M=f.dir*(f.ori==0?1:-1),W={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:er},H=W.stroke,U=!1;if(s-r>=E*4){let I=Y=>n.posToVal(Y,f.key,!0),C=null,D=null,
j,F,ie,ne=x(l[M==1?r:s]),ee=x(l[r]),re=x(l[s]),X=I(M==1?ee+1:re-1);for(let Y=M==1?r:s;Y>=r&&Y<=s;Y+=M){let ge=l[Y],ye=(M==1?ge<X:ge>X)?ne:x(ge),ce=c[Y];ye==ne?ce!=null?(F=ce,C==null?(v(H,ye,S(F)),j=C=
D=F):F<C?C=F:F>D&&(D=F)):ce===null&&(U=!0):(C!=null&&O(H,ne,S(C),S(D),S(j),S(F)),ce!=null?(F=ce,v(H,ye,S(F)),C=D=j=F):(C=D=null,ce===null&&(U=!0)),ne=ye,X=I(ne+M))}C!=null&&C!=D&&ie!=ne&&O(H,ne,S(C),S(
D),S(j),S(F))}else for(let I=M==1?r:s;I>=r&&I<=s;I+=M){let C=c[I];C===null?U=!0:C!=null&&v(H,x(l[I]),S(C))}let[L,z]=_c(n,o);if(i.fill!=null||L!=0){let I=W.fill=new Path2D(H),C=i.fillTo(n,o,i.min,i.max,
L),D=S(C),j=x(l[r]),F=x(l[s]);M==-1&&([F,j]=[j,F]),v(I,F,D),v(I,j,D)}if(!i.spanGaps){let I=[];U&&I.push(...xc(l,c,r,s,M,x,t)),W.gaps=I=i.gaps(n,o,r,s,I),W.clip=fi(I,f.ori,y,_,E,B)}return z!=0&&(W.band=
z==2?[_n(n,o,r,s,H,-1),_n(n,o,r,s,H,1)]:_n(n,o,r,s,H,z)),W})}function ay(e){let t=fe(e.align,1),n=fe(e.ascDesc,!1),o=fe(e.alignGaps,0),r=fe(e.extend,!1);return(s,i,l,c)=>mo(s,i,(f,h,p,g,y,_,E,B,R,x,S)=>{
[l,c]=ii(p,l,c);let v=f.pxRound,{left:O,width:M}=s.bbox,W=ee=>v(_(ee,g,x,B)),H=ee=>v(E(ee,y,S,R)),U=g.ori==0?nr:or,$={stroke:new Path2D,fill:null,clip:null,band:null,gaps:null,flags:er},L=$.stroke,z=g.
dir*(g.ori==0?1:-1),I=H(p[z==1?l:c]),C=W(h[z==1?l:c]),D=C,j=C;r&&t==-1&&(j=O,U(L,j,I)),U(L,C,I);for(let ee=z==1?l:c;ee>=l&&ee<=c;ee+=z){let re=p[ee];if(re==null)continue;let X=W(h[ee]),Y=H(re);t==1?U(
L,X,I):U(L,D,Y),U(L,X,Y),I=Y,D=X}let F=D;r&&t==1&&(F=O+M,U(L,F,I));let[ie,ne]=_c(s,i);if(f.fill!=null||ie!=0){let ee=$.fill=new Path2D(L),re=f.fillTo(s,i,f.min,f.max,ie),X=H(re);U(ee,F,X),U(ee,j,X)}if(!f.
spanGaps){let ee=[];ee.push(...xc(h,p,l,c,z,W,o));let re=f.width*he/2,X=n||t==1?re:-re,Y=n||t==-1?-re:re;ee.forEach(ge=>{ge[0]+=X,ge[1]+=Y}),$.gaps=ee=f.gaps(s,i,l,c,ee),$.clip=fi(ee,g.ori,B,R,x,S)}return ne!=
0&&($.band=ne==2?[_n(s,i,l,c,L,-1),_n(s,i,l,c,L,1)]:_n(s,i,l,c,L,ne)),$})}function lh(e,t,n,o,r,s,i=be){if(e.length>1){let l=null;for(let c=0,f=1/0;c<e.length;c++)if(t[c]!==void 0){if(l!=null){let h=$e(
e[c]-e[l]);h<f&&(f=h,i=$e(n(e[c],o,r,s)-n(e[l],o,r,s)))}l=c}}return i}function fy(e){e=e||jr;let t=fe(e.size,[.6,be,1]),n=e.align||0,o=e.gap||0,r=e.radius;r=r==null?[0,0]:typeof r=="number"?[r,0]:r;let s=se(
r),i=1-t[0],l=fe(t[1],be),c=fe(t[2],1),f=fe(e.disp,jr),h=fe(e.each,y=>{}),{fill:p,stroke:g}=f;return(y,_,E,B)=>mo(y,_,(R,x,S,v,O,M,W,H,U,$,L)=>{let z=R.pxRound,I=n,C=o*he,D=l*he,j=c*he,F,ie;v.ori==0?[
F,ie]=s(y,_):[ie,F]=s(y,_);let ne=v.dir*(v.ori==0?1:-1),ee=v.ori==0?pi:vc,re=v.ori==0?h:(K,_e,He,wo,qn,Zt,Vn)=>{h(K,_e,He,qn,wo,Vn,Zt)},X=fe(y.bands,mc).find(K=>K.series[0]==_),Y=X!=null?X.dir:0,ge=R.
fillTo(y,_,R.min,R.max,Y),ze=z(W(ge,O,L,U)),ye,ce,Tt,pt=$,Ae=z(R.width*he),Yt=!1,an=null,Bt=null,xn=null,go=null;p!=null&&(Ae==0||g!=null)&&(Yt=!0,an=p.values(y,_,E,B),Bt=new Map,new Set(an).forEach(K=>{
K!=null&&Bt.set(K,new Path2D)}),Ae>0&&(xn=g.values(y,_,E,B),go=new Map,new Set(xn).forEach(K=>{K!=null&&go.set(K,new Path2D)})));let{x0:yo,size:rr}=f;if(yo!=null&&rr!=null){I=1,x=yo.values(y,_,E,B),yo.
unit==2&&(x=x.map(He=>y.posToVal(H+He*$,v.key,!0)));let K=rr.values(y,_,E,B);rr.unit==2?ce=K[0]*$:ce=M(K[0],v,$,H)-M(0,v,$,H),pt=lh(x,S,M,v,$,H,pt),Tt=pt-ce+C}else pt=lh(x,S,M,v,$,H,pt),Tt=pt*i+C,ce=pt-
Tt;Tt<1&&(Tt=0),Ae>=ce/2&&(Ae=0),Tt<5&&(z=gh);let Gr=Tt>0,$n=pt-Tt-(Gr?Ae:0);ce=z(oc($n,j,D)),ye=(I==0?ce/2:I==ne?0:ce)-I*ne*((I==0?C/2:0)+(Gr?Ae/2:0));let lt={stroke:null,fill:null,clip:null,band:null,
gaps:null,flags:0},bo=Yt?null:new Path2D,fn=null;if(X!=null)fn=y.data[X.series[1]];else{let{y0:K,y1:_e}=f;K!=null&&_e!=null&&(S=_e.values(y,_,E,B),fn=K.values(y,_,E,B))}let zn=F*ce,te=ie*ce;for(let K=ne==
1?E:B;K>=E&&K<=B;K+=ne){let _e=S[K];if(_e==null)continue;if(fn!=null){let dt=fn[K]??0;if(_e-dt==0)continue;ze=W(dt,O,L,U)}let He=v.distr!=2||f!=null?x[K]:K,wo=M(He,v,$,H),qn=W(fe(_e,ge),O,L,U),Zt=z(wo-
ye),Vn=z(ht(qn,ze)),bt=z(Gt(qn,ze)),At=Vn-bt;if(_e!=null){let dt=_e<0?te:zn,Nt=_e<0?zn:te;Yt?(Ae>0&&xn[K]!=null&&ee(go.get(xn[K]),Zt,bt+Et(Ae/2),ce,ht(0,At-Ae),dt,Nt),an[K]!=null&&ee(Bt.get(an[K]),Zt,
bt+Et(Ae/2),ce,ht(0,At-Ae),dt,Nt)):ee(bo,Zt,bt+Et(Ae/2),ce,ht(0,At-Ae),dt,Nt),re(y,_,K,Zt-Ae/2,bt,ce+Ae,At)}}return Ae>0?lt.stroke=Yt?go:bo:Yt||(lt._fill=R.width==0?R._fill:R._stroke??R._fill,lt.width=
0),lt.fill=Yt?Bt:bo,lt})}function uy(e,t){let n=fe(t?.alignGaps,0);return(o,r,s,i)=>mo(o,r,(l,c,f,h,p,g,y,_,E,B,R)=>{[s,i]=ii(f,s,i);let x=l.pxRound,S=F=>x(g(F,h,B,_)),v=F=>x(y(F,p,R,E)),O,M,W;h.ori==
0?(O=ui,W=nr,M=qh):(O=hi,W=or,M=Vh);let H=h.dir*(h.ori==0?1:-1),U=S(c[H==1?s:i]),$=U,L=[],z=[];for(let F=H==1?s:i;F>=s&&F<=i;F+=H)if(f[F]!=null){let ne=c[F],ee=S(ne);L.push($=ee),z.push(v(f[F]))}let I={
stroke:e(L,z,O,W,M,x),fill:null,clip:null,band:null,gaps:null,flags:er},C=I.stroke,[D,j]=_c(o,r);if(l.fill!=null||D!=0){let F=I.fill=new Path2D(C),ie=l.fillTo(o,r,l.min,l.max,D),ne=v(ie);W(F,$,ne),W(F,
U,ne)}if(!l.spanGaps){let F=[];F.push(...xc(c,f,s,i,H,S,n)),I.gaps=F=l.gaps(o,r,s,i,F),I.clip=fi(F,h.ori,_,E,B,R)}return j!=0&&(I.band=j==2?[_n(o,r,s,i,C,-1),_n(o,r,s,i,C,1)]:_n(o,r,s,i,C,j)),I})}function hy(e){
return uy(py,e)}function py(e,t,n,o,r,s){let i=e.length;if(i<2)return null;let l=new Path2D;if(n(l,e[0],t[0]),i==2)o(l,e[1],t[1]);else{let c=Array(i),f=Array(i-1),h=Array(i-1),p=Array(i-1);for(let g=0;g<
i-1;g++)h[g]=t[g+1]-t[g],p[g]=e[g+1]-e[g],f[g]=h[g]/p[g];c[0]=f[0];for(let g=1;g<i-1;g++)f[g]===0||f[g-1]===0||f[g-1]>0!=f[g]>0?c[g]=0:(c[g]=3*(p[g-1]+p[g])/((2*p[g]+p[g-1])/f[g-1]+(p[g]+2*p[g-1])/f[g]),
isFinite(c[g])||(c[g]=0));c[i-1]=f[i-2];for(let g=0;g<i-1;g++)r(l,e[g]+p[g]/3,t[g]+c[g]*p[g]/3,e[g+1]-p[g]/3,t[g+1]-c[g+1]*p[g]/3,e[g+1],t[g+1])}return l}var lc=new Set;function ch(){for(let e of lc)e.
syncRect(!0)}tr&&(ho(Wm,Zo,ch),ho(Gm,Zo,ch,!0),ho(oi,Zo,()=>{ot.pxRatio=he}));var dy=Wh(),my=jh();function ah(e,t,n,o){return(o?[e[0],e[1]].concat(e.slice(2)):[e[0]].concat(e.slice(1))).map((s,i)=>cc(
s,i,t,n))}function gy(e,t){return e.map((n,o)=>o==0?{}:Ne({},t,n))}function cc(e,t,n,o){return Ne({},t==0?n:o,e)}function Gh(e,t,n){return t==null?Xo:[t,n]}var yy=Gh;function by(e,t,n){return t==null?
Xo:ri(t,n,pc,!0)}function Yh(e,t,n,o){return t==null?Xo:li(t,n,e.scales[o].log,!1)}var wy=Yh;function Zh(e,t,n,o){return t==null?Xo:hc(t,n,e.scales[o].log,!1)}var _y=Zh;function xy(e,t,n,o,r){let s=ht(
$u(e),$u(t)),i=t-e,l=Wt(r/o*i,n);do{let c=n[l],f=o*c/i;if(f>=r&&s+(c<5?Fn.get(c):0)<=17)return[c,f]}while(++l<n.length);return[0,0]}function fh(e){let t,n;return e=e.replace(/(\d+)px/,(o,r)=>(t=Fe((n=
+r)*he))+"px"),[e,t,n]}function vy(e){e.show&&[e.font,e.labelFont].forEach(t=>{let n=we(t[2]*he,1);t[0]=t[0].replace(/[0-9.]+px/,n+"px"),t[1]=n})}function ot(e,t,n){let o={mode:fe(e.mode,1)},r=o.mode;
function s(a,u,m,b){let w=u.valToPct(a);return b+m*(u.dir==-1?1-w:w)}function i(a,u,m,b){let w=u.valToPct(a);return b+m*(u.dir==-1?w:1-w)}function l(a,u,m,b){return u.ori==0?s(a,u,m,b):i(a,u,m,b)}o.valToPosH=
s,o.valToPosV=i;let c=!1;o.status=0;let f=o.root=It(km);if(e.id!=null&&(f.id=e.id),vt(f,e.class),e.title){let a=It(Mm,f);a.textContent=e.title}let h=Kt("canvas"),p=o.ctx=h.getContext("2d"),g=It(Cm,f);
ho("click",g,a=>{a.target===_&&(xe!=Lo||Te!=Oo)&&Je.click(o,a)},!0);let y=o.under=It(Pm,g);g.appendChild(h);let _=o.over=It(Im,g);e=Jo(e);let E=+fe(e.pxAlign,1),B=ih(E);(e.plugins||[]).forEach(a=>{a.opts&&
(e=a.opts(o,e)||e)});let R=e.ms||.001,x=o.series=r==1?ah(e.series||[],Ju,rh,!1):gy(e.series||[null],oh),S=o.axes=ah(e.axes||[],Xu,th,!0),v=o.scales={},O=o.bands=e.bands||[];O.forEach(a=>{a.fill=se(a.fill||
null),a.dir=fe(a.dir,-1)});let M=r==2?x[1].facets[0].scale:x[0].scale,W={axes:Ap,series:vp},H=(e.drawOrder||["axes","series"]).map(a=>W[a]);function U(a){let u=a.distr==3?m=>wn(m>0?m:a.clamp(o,m,a.min,
a.max,a.key)):a.distr==4?m=>Yl(m,a.asinh):a.distr==100?m=>a.fwd(m):m=>m;return m=>{let b=u(m),{_min:w,_max:T}=a,k=T-w;return(b-w)/k}}function $(a){let u=v[a];if(u==null){let m=(e.scales||jr)[a]||jr;if(m.
from!=null){$(m.from);let b=Ne({},v[m.from],m,{key:a});b.valToPct=U(b),v[a]=b}else{u=v[a]=Ne({},a==M?Hh:ry,m),u.key=a;let b=u.time,w=u.range,T=Un(w);if((a!=M||r==2&&!b)&&(T&&(w[0]==null||w[1]==null)&&
(w={min:w[0]==null?Hu:{mode:1,hard:w[0],soft:w[0]},max:w[1]==null?Hu:{mode:1,hard:w[1],soft:w[1]}},T=!1),!T&&ai(w))){let k=w;w=(P,N,q)=>N==null?Xo:ri(N,q,k)}u.range=se(w||(b?yy:a==M?u.distr==3?wy:u.distr==
4?_y:Gh:u.distr==3?Yh:u.distr==4?Zh:by)),u.auto=se(T?!1:u.auto),u.clamp=se(u.clamp||oy),u._min=u._max=null,u.valToPct=U(u)}}}$("x"),$("y"),r==1&&x.forEach(a=>{$(a.scale)}),S.forEach(a=>{$(a.scale)});for(let a in e.
scales)$(a);let L=v[M],z=L.distr,I,C;L.ori==0?(vt(f,Lm),I=s,C=i):(vt(f,Om),I=i,C=s);let D={};for(let a in v){let u=v[a];(u.min!=null||u.max!=null)&&(D[a]={min:u.min,max:u.max},u.min=u.max=null)}let j=e.
tzDate||(a=>new Date(Fe(a/R))),F=e.fmtDate||gc,ie=R==1?Lg(j):Cg(j),ne=Yu(j,Gu(R==1?kg:Mg,F)),ee=Qu(j,Zu(Ig,F)),re=[],X=o.legend=Ne({},Hg,e.legend),Y=o.cursor=Ne({},Vg,{drag:{y:r==2}},e.cursor),ge=X.show,
ze=Y.show,ye=X.markers;X.idxs=re,ye.width=se(ye.width),ye.dash=se(ye.dash),ye.stroke=se(ye.stroke),ye.fill=se(ye.fill);let ce,Tt,pt,Ae=[],Yt=[],an,Bt=!1,xn={};if(X.live){let a=x[1]?x[1].values:null;Bt=
a!=null,an=Bt?a(o,1,0):{_:0};for(let u in an)xn[u]=fc}if(ge)if(ce=Kt("table",$m,f),pt=Kt("tbody",null,ce),X.mount(o,ce),Bt){Tt=Kt("thead",null,ce,pt);let a=Kt("tr",null,Tt);Kt("th",null,a);for(var go in an)
Kt("th",Tu,a).textContent=go}else vt(ce,qm),X.live&&vt(ce,zm);let yo={show:!0},rr={show:!1};function Gr(a,u){if(u==0&&(Bt||!X.live||r==2))return Xo;let m=[],b=Kt("tr",Vm,pt,pt.childNodes[u]);vt(b,a.class),
a.show||vt(b,uo);let w=Kt("th",null,b);if(ye.show){let P=It(jm,w);if(u>0){let N=ye.width(o,u);N&&(P.style.border=N+"px "+ye.dash(o,u)+" "+ye.stroke(o,u)),P.style.background=ye.fill(o,u)}}let T=It(Tu,w);
a.label instanceof HTMLElement?T.appendChild(a.label):T.textContent=a.label,u>0&&(ye.show||(T.style.color=a.width>0?ye.stroke(o,u):ye.fill(o,u)),lt("click",w,P=>{if(Y._lock)return;Kn(P);let N=x.indexOf(
a);if((P.ctrlKey||P.metaKey)!=X.isolate){let q=x.some((V,G)=>G>0&&G!=N&&V.show);x.forEach((V,G)=>{G>0&&Xt(G,q?G==N?yo:rr:yo,!0,Me.setSeries)})}else Xt(N,{show:!a.show},!0,Me.setSeries)},!1),xo&&lt(ku,
w,P=>{Y._lock||(Kn(P),Xt(x.indexOf(a),Co,!0,Me.setSeries))},!1));for(var k in an){let P=Kt("td",Km,b);P.textContent="--",m.push(P)}return[b,m]}let $n=new Map;function lt(a,u,m,b=!0){let w=$n.get(u)||{},
T=Y.bind[a](o,u,m,b);T&&(ho(a,u,w[a]=T),$n.set(u,w))}function bo(a,u,m){let b=$n.get(u)||{};for(let w in b)(a==null||w==a)&&(nc(w,u,b[w]),delete b[w]);a==null&&$n.delete(u)}let fn=0,zn=0,te=0,K=0,_e=0,
He=0,wo=_e,qn=He,Zt=te,Vn=K,bt=0,At=0,dt=0,Nt=0;o.bbox={};let mi=!1,Yr=!1,_o=!1,jn=!1,Zr=!1,Rt=!1;function gi(a,u,m){(m||a!=o.width||u!=o.height)&&Bc(a,u),Bo(!1),_o=!0,Yr=!0,Ao()}function Bc(a,u){o.width=
fn=te=a,o.height=zn=K=u,_e=He=0,mp(),gp();let m=o.bbox;bt=m.left=ao(_e*he,.5),At=m.top=ao(He*he,.5),dt=m.width=ao(te*he,.5),Nt=m.height=ao(K*he,.5)}let hp=3;function pp(){let a=!1,u=0;for(;!a;){u++;let m=Tp(
u),b=Bp(u);a=u==hp||m&&b,a||(Bc(o.width,o.height),Yr=!0)}}function dp({width:a,height:u}){gi(a,u)}o.setSize=dp;function mp(){let a=!1,u=!1,m=!1,b=!1;S.forEach((w,T)=>{if(w.show&&w._show){let{side:k,_size:P}=w,
N=k%2,q=w.label!=null?w.labelSize:0,V=P+q;V>0&&(N?(te-=V,k==3?(_e+=V,b=!0):m=!0):(K-=V,k==0?(He+=V,a=!0):u=!0))}}),Wn[0]=a,Wn[1]=m,Wn[2]=u,Wn[3]=b,te-=vn[1]+vn[3],_e+=vn[3],K-=vn[2]+vn[0],He+=vn[0]}function gp(){
let a=_e+te,u=He+K,m=_e,b=He;function w(T,k){switch(T){case 1:return a+=k,a-k;case 2:return u+=k,u-k;case 3:return m-=k,m+k;case 0:return b-=k,b+k}}S.forEach((T,k)=>{if(T.show&&T._show){let P=T.side;T.
_pos=w(P,T._size),T.label!=null&&(T._lpos=w(P,T.labelSize))}})}if(Y.dataIdx==null){let a=Y.hover,u=a.skip=new Set(a.skip??[]);u.add(void 0);let m=a.prox=se(a.prox),b=a.bias??=0;Y.dataIdx=(w,T,k,P)=>{if(T==
0)return k;let N=k,q=m(w,T,k,P)??be,V=q>=0&&q<be,G=L.ori==0?te:K,J=Y.left,ue=t[0],ae=t[T];if(u.has(ae[k])){N=null;let oe=null,Q=null,Z;if(b==0||b==-1)for(Z=k;oe==null&&Z-- >0;)u.has(ae[Z])||(oe=Z);if(b==
0||b==1)for(Z=k;Q==null&&Z++<ae.length;)u.has(ae[Z])||(Q=Z);if(oe!=null||Q!=null)if(V){let Ee=oe==null?-1/0:I(ue[oe],L,G,0),ke=Q==null?1/0:I(ue[Q],L,G,0),Ge=J-Ee,me=ke-J;Ge<=me?Ge<=q&&(N=oe):me<=q&&(N=
Q)}else N=Q==null?oe:oe==null?Q:k-oe<=Q-k?oe:Q}else V&&$e(J-I(ue[k],L,G,0))>q&&(N=null);return N}}let Kn=a=>{Y.event=a};Y.idxs=re,Y._lock=!1;let rt=Y.points;rt.show=se(rt.show),rt.size=se(rt.size),rt.
stroke=se(rt.stroke),rt.width=se(rt.width),rt.fill=se(rt.fill);let Qt=o.focus=Ne({},e.focus||{alpha:.3},Y.focus),xo=Qt.prox>=0,vo=xo&&rt.one,kt=[],Eo=[],So=[];function Ac(a,u){let m=rt.show(o,u);if(m instanceof
HTMLElement)return vt(m,Fm),vt(m,a.class),cn(m,-10,-10,te,K),_.insertBefore(m,kt[u]),m}function Rc(a,u){if(r==1||u>0){let m=r==1&&v[a.scale].time,b=a.value;a.value=m?Vu(b)?Qu(j,Zu(b,F)):b||ee:b||ey,a.
label=a.label||(m?Kg:jg)}if(vo||u>0){a.width=a.width==null?1:a.width,a.paths=a.paths||dy||rg,a.fillTo=se(a.fillTo||sy),a.pxAlign=+fe(a.pxAlign,E),a.pxRound=ih(a.pxAlign),a.stroke=se(a.stroke||null),a.
fill=se(a.fill||null),a._stroke=a._fill=a._paths=a._focus=null;let m=ty(ht(1,a.width),1),b=a.points=Ne({},{size:m,width:ht(1,m*.2),stroke:a.stroke,space:m*2,paths:my,_stroke:null,_fill:null},a.points);
b.show=se(b.show),b.filter=se(b.filter),b.fill=se(b.fill),b.stroke=se(b.stroke),b.paths=se(b.paths),b.pxAlign=a.pxAlign}if(ge){let m=Gr(a,u);Ae.splice(u,0,m[0]),Yt.splice(u,0,m[1]),X.values.push(null)}
if(ze){re.splice(u,0,null);let m=null;vo?u==0&&(m=Ac(a,u)):u>0&&(m=Ac(a,u)),kt.splice(u,0,m),Eo.splice(u,0,0),So.splice(u,0,0)}We("addSeries",u)}function yp(a,u){u=u??x.length,a=r==1?cc(a,u,Ju,rh):cc(
a,u,{},oh),x.splice(u,0,a),Rc(x[u],u)}o.addSeries=yp;function bp(a){if(x.splice(a,1),ge){X.values.splice(a,1),Yt.splice(a,1);let u=Ae.splice(a,1)[0];bo(null,u.firstChild),u.remove()}ze&&(re.splice(a,1),
kt.splice(a,1)[0].remove(),Eo.splice(a,1),So.splice(a,1)),We("delSeries",a)}o.delSeries=bp;let Wn=[!1,!1,!1,!1];function wp(a,u){if(a._show=a.show,a.show){let m=a.side%2,b=v[a.scale];b==null&&(a.scale=
m?x[1].scale:M,b=v[a.scale]);let w=b.time;a.size=se(a.size),a.space=se(a.space),a.rotate=se(a.rotate),Un(a.incrs)&&a.incrs.forEach(k=>{!Fn.has(k)&&Fn.set(k,wh(k))}),a.incrs=se(a.incrs||(b.distr==2?Bg:
w?R==1?Rg:Og:fo)),a.splits=se(a.splits||(w&&b.distr==1?ie:b.distr==3?rc:b.distr==4?Yg:Gg)),a.stroke=se(a.stroke),a.grid.stroke=se(a.grid.stroke),a.ticks.stroke=se(a.ticks.stroke),a.border.stroke=se(a.
border.stroke);let T=a.values;a.values=Un(T)&&!Un(T[0])?se(T):w?Un(T)?Yu(j,Gu(T,F)):Vu(T)?Pg(j,T):T||ne:T||Wg,a.filter=se(a.filter||(b.distr>=3&&b.log==10?Xg:b.distr==3&&b.log==2?Jg:yh)),a.font=fh(a.font),
a.labelFont=fh(a.labelFont),a._size=a.size(o,null,u,0),a._space=a._rotate=a._incrs=a._found=a._splits=a._values=null,a._size>0&&(Wn[u]=!0,a._el=It(Dm,g))}}function sr(a,u,m,b){let[w,T,k,P]=m,N=u%2,q=0;
return N==0&&(P||T)&&(q=u==0&&!w||u==2&&!k?Fe(Xu.size/3):0),N==1&&(w||k)&&(q=u==1&&!T||u==3&&!P?Fe(th.size/2):0),q}let kc=o.padding=(e.padding||[sr,sr,sr,sr]).map(a=>se(fe(a,sr))),vn=o._padding=kc.map(
(a,u)=>a(o,u,Wn,0)),Xe,qe=null,Ve=null,Qr=r==1?x[0].idxs:null,Ht=null,ir=!1;function Lc(a,u){if(t=a??[],o.data=o._data=t,r==2){Xe=0;for(let m=1;m<x.length;m++)Xe+=t[m][0].length}else{t.length==0&&(o.data=
o._data=t=[[]]),Ht=t[0],Xe=Ht.length;let m=t;if(z==2){m=t.slice();let b=m[0]=Array(Xe);for(let w=0;w<Xe;w++)b[w]=w}o._data=t=m}if(Bo(!0),We("setData"),z==2&&(_o=!0),u!==!1){let m=L;m.auto(o,ir)?yi():Sn(
M,m.min,m.max),jn=jn||Y.left>=0,Rt=!0,Ao()}}o.setData=Lc;function yi(){ir=!0;let a,u;r==1&&(Xe>0?(qe=Qr[0]=0,Ve=Qr[1]=Xe-1,a=t[0][qe],u=t[0][Ve],z==2?(a=qe,u=Ve):a==u&&(z==3?[a,u]=li(a,a,L.log,!1):z==
4?[a,u]=hc(a,a,L.log,!1):L.time?u=a+Fe(86400/R):[a,u]=ri(a,u,pc,!0))):(qe=Qr[0]=a=null,Ve=Qr[1]=u=null)),Sn(M,a,u)}let Xr,To,bi,wi,_i,xi,vi,Ei,Si,mt;function Oc(a,u,m,b,w,T){a??=Au,m??=mc,b??="butt",w??=
Au,T??="round",a!=Xr&&(p.strokeStyle=Xr=a),w!=To&&(p.fillStyle=To=w),u!=bi&&(p.lineWidth=bi=u),T!=_i&&(p.lineJoin=_i=T),b!=xi&&(p.lineCap=xi=b),m!=wi&&p.setLineDash(wi=m)}function Mc(a,u,m,b){u!=To&&(p.
fillStyle=To=u),a!=vi&&(p.font=vi=a),m!=Ei&&(p.textAlign=Ei=m),b!=Si&&(p.textBaseline=Si=b)}function Ti(a,u,m,b,w=0){if(b.length>0&&a.auto(o,ir)&&(u==null||u.min==null)){let T=fe(qe,0),k=fe(Ve,b.length-
1),P=m.min==null?Xm(b,T,k,w,a.distr==3):[m.min,m.max];a.min=Gt(a.min,m.min=P[0]),a.max=ht(a.max,m.max=P[1])}}let Cc={min:null,max:null};function _p(){for(let b in v){let w=v[b];D[b]==null&&(w.min==null||
D[M]!=null&&w.auto(o,ir))&&(D[b]=Cc)}for(let b in v){let w=v[b];D[b]==null&&w.from!=null&&D[w.from]!=null&&(D[b]=Cc)}D[M]!=null&&Bo(!0);let a={};for(let b in D){let w=D[b];if(w!=null){let T=a[b]=Jo(v[b],
lg);if(w.min!=null)Ne(T,w);else if(b!=M||r==2)if(Xe==0&&T.from==null){let k=T.range(o,null,null,b);T.min=k[0],T.max=k[1]}else T.min=be,T.max=-be}}if(Xe>0){x.forEach((b,w)=>{if(r==1){let T=b.scale,k=D[T];
if(k==null)return;let P=a[T];if(w==0){let N=P.range(o,P.min,P.max,T);P.min=N[0],P.max=N[1],qe=Wt(P.min,t[0]),Ve=Wt(P.max,t[0]),Ve-qe>1&&(t[0][qe]<P.min&&qe++,t[0][Ve]>P.max&&Ve--),b.min=Ht[qe],b.max=Ht[Ve]}else
b.show&&b.auto&&Ti(P,k,b,t[w],b.sorted);b.idxs[0]=qe,b.idxs[1]=Ve}else if(w>0&&b.show&&b.auto){let[T,k]=b.facets,P=T.scale,N=k.scale,[q,V]=t[w],G=a[P],J=a[N];G!=null&&Ti(G,D[P],T,q,T.sorted),J!=null&&
Ti(J,D[N],k,V,k.sorted),b.min=k.min,b.max=k.max}});for(let b in a){let w=a[b],T=D[b];if(w.from==null&&(T==null||T.min==null)){let k=w.range(o,w.min==be?null:w.min,w.max==-be?null:w.max,b);w.min=k[0],w.
max=k[1]}}}for(let b in a){let w=a[b];if(w.from!=null){let T=a[w.from];if(T.min==null)w.min=w.max=null;else{let k=w.range(o,T.min,T.max,b);w.min=k[0],w.max=k[1]}}}let u={},m=!1;for(let b in a){let w=a[b],
T=v[b];if(T.min!=w.min||T.max!=w.max){T.min=w.min,T.max=w.max;let k=T.distr;T._min=k==3?wn(T.min):k==4?Yl(T.min,T.asinh):k==100?T.fwd(T.min):T.min,T._max=k==3?wn(T.max):k==4?Yl(T.max,T.asinh):k==100?T.
fwd(T.max):T.max,u[b]=m=!0}}if(m){x.forEach((b,w)=>{r==2?w>0&&u.y&&(b._paths=null):u[b.scale]&&(b._paths=null)});for(let b in u)_o=!0,We("setScale",b);ze&&Y.left>=0&&(jn=Rt=!0)}for(let b in D)D[b]=null}
function xp(a){let u=oc(qe-1,0,Xe-1),m=oc(Ve+1,0,Xe-1);for(;a[u]==null&&u>0;)u--;for(;a[m]==null&&m<Xe-1;)m++;return[u,m]}function vp(){if(Xe>0){let a=x.some(u=>u._focus)&&mt!=Qt.alpha;a&&(p.globalAlpha=
mt=Qt.alpha),x.forEach((u,m)=>{if(m>0&&u.show&&(Pc(m,!1),Pc(m,!0),u._paths==null)){let b=mt;mt!=u.alpha&&(p.globalAlpha=mt=u.alpha);let w=r==2?[0,t[m][0].length-1]:xp(t[m]);u._paths=u.paths(o,m,w[0],w[1]),
mt!=b&&(p.globalAlpha=mt=b)}}),x.forEach((u,m)=>{if(m>0&&u.show){let b=mt;mt!=u.alpha&&(p.globalAlpha=mt=u.alpha),u._paths!=null&&Ic(m,!1);{let w=u._paths!=null?u._paths.gaps:null,T=u.points.show(o,m,
qe,Ve,w),k=u.points.filter(o,m,T,w);(T||k)&&(u.points._paths=u.points.paths(o,m,qe,Ve,k),Ic(m,!0))}mt!=b&&(p.globalAlpha=mt=b),We("drawSeries",m)}}),a&&(p.globalAlpha=mt=1)}}function Pc(a,u){let m=u?x[a].
points:x[a];m._stroke=m.stroke(o,a),m._fill=m.fill(o,a)}function Ic(a,u){let m=u?x[a].points:x[a],{stroke:b,fill:w,clip:T,flags:k,_stroke:P=m._stroke,_fill:N=m._fill,_width:q=m.width}=m._paths;q=we(q*
he,3);let V=null,G=q%2/2;u&&N==null&&(N=q>0?"#fff":P);let J=m.pxAlign==1&&G>0;if(J&&p.translate(G,G),!u){let ue=bt-q/2,ae=At-q/2,oe=dt+q,Q=Nt+q;V=new Path2D,V.rect(ue,ae,oe,Q)}u?Bi(P,q,m.dash,m.cap,N,
b,w,k,T):Ep(a,P,q,m.dash,m.cap,N,b,w,k,V,T),J&&p.translate(-G,-G)}function Ep(a,u,m,b,w,T,k,P,N,q,V){let G=!1;N!=0&&O.forEach((J,ue)=>{if(J.series[0]==a){let ae=x[J.series[1]],oe=t[J.series[1]],Q=(ae.
_paths||jr).band;Un(Q)&&(Q=J.dir==1?Q[0]:Q[1]);let Z,Ee=null;ae.show&&Q&&eg(oe,qe,Ve)?(Ee=J.fill(o,ue)||T,Z=ae._paths.clip):Q=null,Bi(u,m,b,w,Ee,k,P,N,q,V,Z,Q),G=!0}}),G||Bi(u,m,b,w,T,k,P,N,q,V)}let Dc=er|
ic;function Bi(a,u,m,b,w,T,k,P,N,q,V,G){Oc(a,u,m,b,w),(N||q||G)&&(p.save(),N&&p.clip(N),q&&p.clip(q)),G?(P&Dc)==Dc?(p.clip(G),V&&p.clip(V),es(w,k),Jr(a,T,u)):P&ic?(es(w,k),p.clip(G),Jr(a,T,u)):P&er&&(p.
save(),p.clip(G),V&&p.clip(V),es(w,k),p.restore(),Jr(a,T,u)):(es(w,k),Jr(a,T,u)),(N||q||G)&&p.restore()}function Jr(a,u,m){m>0&&(u instanceof Map?u.forEach((b,w)=>{p.strokeStyle=Xr=w,p.stroke(b)}):u!=
null&&a&&p.stroke(u))}function es(a,u){u instanceof Map?u.forEach((m,b)=>{p.fillStyle=To=b,p.fill(m)}):u!=null&&a&&p.fill(u)}function Sp(a,u,m,b){let w=S[a],T;if(b<=0)T=[0,0];else{let k=w._space=w.space(
o,a,u,m,b),P=w._incrs=w.incrs(o,a,u,m,b,k);T=xy(u,m,P,b,k)}return w._found=T}function Ai(a,u,m,b,w,T,k,P,N,q){let V=k%2/2;E==1&&p.translate(V,V),Oc(P,k,N,q,P),p.beginPath();let G,J,ue,ae,oe=w+(b==0||b==
3?-T:T);m==0?(J=w,ae=oe):(G=w,ue=oe);for(let Q=0;Q<a.length;Q++)u[Q]!=null&&(m==0?G=ue=a[Q]:J=ae=a[Q],p.moveTo(G,J),p.lineTo(ue,ae));p.stroke(),E==1&&p.translate(-V,-V)}function Tp(a){let u=!0;return S.
forEach((m,b)=>{if(!m.show)return;let w=v[m.scale];if(w.min==null){m._show&&(u=!1,m._show=!1,Bo(!1));return}else m._show||(u=!1,m._show=!0,Bo(!1));let T=m.side,k=T%2,{min:P,max:N}=w,[q,V]=Sp(b,P,N,k==
0?te:K);if(V==0)return;let G=w.distr==2,J=m._splits=m.splits(o,b,P,N,q,V,G),ue=w.distr==2?J.map(Z=>Ht[Z]):J,ae=w.distr==2?Ht[J[1]]-Ht[J[0]]:q,oe=m._values=m.values(o,m.filter(o,ue,b,V,ae),b,V,ae);m._rotate=
T==2?m.rotate(o,oe,b,V):0;let Q=m._size;m._size=Dt(m.size(o,oe,b,a)),Q!=null&&m._size!=Q&&(u=!1)}),u}function Bp(a){let u=!0;return kc.forEach((m,b)=>{let w=m(o,b,Wn,a);w!=vn[b]&&(u=!1),vn[b]=w}),u}function Ap(){
for(let a=0;a<S.length;a++){let u=S[a];if(!u.show||!u._show)continue;let m=u.side,b=m%2,w,T,k=u.stroke(o,a),P=m==0||m==3?-1:1,[N,q]=u._found;if(u.label!=null){let at=u.labelGap*P,xt=Fe((u._lpos+at)*he);
Mc(u.labelFont[0],k,"center",m==2?"top":Bu),p.save(),b==1?(w=T=0,p.translate(xt,Fe(At+Nt/2)),p.rotate((m==3?-ni:ni)/2)):(w=Fe(bt+dt/2),T=xt);let Zn=mh(u.label)?u.label(o,a,N,q):u.label;p.fillText(Zn,w,
T),p.restore()}if(q==0)continue;let V=v[u.scale],G=b==0?dt:Nt,J=b==0?bt:At,ue=u._splits,ae=V.distr==2?ue.map(at=>Ht[at]):ue,oe=V.distr==2?Ht[ue[1]]-Ht[ue[0]]:N,Q=u.ticks,Z=u.border,Ee=Q.show?Q.size:0,
ke=Fe(Ee*he),Ge=Fe((u.alignTo==2?u._size-Ee-u.gap:u.gap)*he),me=u._rotate*-ni/180,Le=B(u._pos*he),wt=(ke+Ge)*P,ct=Le+wt;T=b==0?ct:0,w=b==1?ct:0;let Lt=u.font[0],Ut=u.align==1?Go:u.align==2?Kl:me>0?Go:
me<0?Kl:b==0?"center":m==3?Kl:Go,en=me||b==1?"middle":m==2?"top":Bu;Mc(Lt,k,Ut,en);let _t=u.font[1]*u.lineGap,Ot=ue.map(at=>B(l(at,V,G,J))),Ft=u._values;for(let at=0;at<Ft.length;at++){let xt=Ft[at];if(xt!=
null){b==0?w=Ot[at]:T=Ot[at],xt=""+xt;let Zn=xt.indexOf(`
`)==-1?[xt]:xt.split(/\n/gm);for(let ft=0;ft<Zn.length;ft++){let ta=Zn[ft];me?(p.save(),p.translate(w,T+ft*_t),p.rotate(me),p.fillText(ta,0,0),p.restore()):p.fillText(ta,w,T+ft*_t)}}}Q.show&&Ai(Ot,Q.filter(
o,ae,a,q,oe),b,m,Le,ke,we(Q.width*he,3),Q.stroke(o,a),Q.dash,Q.cap);let tn=u.grid;tn.show&&Ai(Ot,tn.filter(o,ae,a,q,oe),b,b==0?2:1,b==0?At:bt,b==0?Nt:dt,we(tn.width*he,3),tn.stroke(o,a),tn.dash,tn.cap),
Z.show&&Ai([Le],[1],b==0?1:0,b==0?1:2,b==1?At:bt,b==1?Nt:dt,we(Z.width*he,3),Z.stroke(o,a),Z.dash,Z.cap)}We("drawAxes")}function Bo(a){x.forEach((u,m)=>{m>0&&(u._paths=null,a&&(r==1?(u.min=null,u.max=
null):u.facets.forEach(b=>{b.min=null,b.max=null})))})}let ts=!1,Ri=!1,lr=[];function Rp(){Ri=!1;for(let a=0;a<lr.length;a++)We(...lr[a]);lr.length=0}function Ao(){ts||(dg(Nc),ts=!0)}function kp(a,u=!1){
ts=!0,Ri=u,a(o),Nc(),u&&lr.length>0&&queueMicrotask(Rp)}o.batch=kp;function Nc(){if(mi&&(_p(),mi=!1),_o&&(pp(),_o=!1),Yr){if(Se(y,Go,_e),Se(y,"top",He),Se(y,$r,te),Se(y,zr,K),Se(_,Go,_e),Se(_,"top",He),
Se(_,$r,te),Se(_,zr,K),Se(g,$r,fn),Se(g,zr,zn),h.width=Fe(fn*he),h.height=Fe(zn*he),S.forEach(({_el:a,_show:u,_size:m,_pos:b,side:w})=>{if(a!=null)if(u){let T=w===3||w===0?m:0,k=w%2==1;Se(a,k?"left":"\
top",b-T),Se(a,k?"width":"height",m),Se(a,k?"top":"left",k?He:_e),Se(a,k?"height":"width",k?K:te),tc(a,uo)}else vt(a,uo)}),Xr=To=bi=_i=xi=vi=Ei=Si=wi=null,mt=1,fr(!0),_e!=wo||He!=qn||te!=Zt||K!=Vn){Bo(
!1);let a=te/Zt,u=K/Vn;if(ze&&!jn&&Y.left>=0){Y.left*=a,Y.top*=u,Ro&&cn(Ro,Fe(Y.left),0,te,K),ko&&cn(ko,0,Fe(Y.top),te,K);for(let m=0;m<kt.length;m++){let b=kt[m];b!=null&&(Eo[m]*=a,So[m]*=u,cn(b,Dt(Eo[m]),
Dt(So[m]),te,K))}}if(ve.show&&!Zr&&ve.left>=0&&ve.width>0){ve.left*=a,ve.width*=a,ve.top*=u,ve.height*=u;for(let m in Pi)Se(Mo,m,ve[m])}wo=_e,qn=He,Zt=te,Vn=K}We("setSize"),Yr=!1}fn>0&&zn>0&&(p.clearRect(
0,0,h.width,h.height),We("drawClear"),H.forEach(a=>a()),We("draw")),ve.show&&Zr&&(ns(ve),Zr=!1),ze&&jn&&(Yn(null,!0,!1),jn=!1),X.show&&X.live&&Rt&&(Mi(),Rt=!1),c||(c=!0,o.status=1,We("ready")),ir=!1,ts=
!1}o.redraw=(a,u)=>{_o=u||!1,a!==!1?Sn(M,L.min,L.max):Ao()};function ki(a,u){let m=v[a];if(m.from==null){if(Xe==0){let b=m.range(o,u.min,u.max,a);u.min=b[0],u.max=b[1]}if(u.min>u.max){let b=u.min;u.min=
u.max,u.max=b}if(Xe>1&&u.min!=null&&u.max!=null&&u.max-u.min<1e-16)return;a==M&&m.distr==2&&Xe>0&&(u.min=Wt(u.min,t[0]),u.max=Wt(u.max,t[0]),u.min==u.max&&u.max++),D[a]=u,mi=!0,Ao()}}o.setScale=ki;let Li,
Oi,Ro,ko,Hc,Uc,Lo,Oo,Fc,$c,xe,Te,En=!1,Je=Y.drag,je=Je.x,Ke=Je.y;ze&&(Y.x&&(Li=It(Hm,_)),Y.y&&(Oi=It(Um,_)),L.ori==0?(Ro=Li,ko=Oi):(Ro=Oi,ko=Li),xe=Y.left,Te=Y.top);let ve=o.select=Ne({show:!0,over:!0,
left:0,width:0,top:0,height:0},e.select),Mo=ve.show?It(Nm,ve.over?_:y):null;function ns(a,u){if(ve.show){for(let m in a)ve[m]=a[m],m in Pi&&Se(Mo,m,a[m]);u!==!1&&We("setSelect")}}o.setSelect=ns;function Lp(a){
if(x[a].show)ge&&tc(Ae[a],uo);else if(ge&&vt(Ae[a],uo),ze){let m=vo?kt[0]:kt[a];m!=null&&cn(m,-10,-10,te,K)}}function Sn(a,u,m){ki(a,{min:u,max:m})}function Xt(a,u,m,b){u.focus!=null&&Ip(a),u.show!=null&&
x.forEach((w,T)=>{T>0&&(a==T||a==null)&&(w.show=u.show,Lp(T),r==2?(Sn(w.facets[0].scale,null,null),Sn(w.facets[1].scale,null,null)):Sn(w.scale,null,null),Ao())}),m!==!1&&We("setSeries",a,u),b&&ur("set\
Series",o,a,u)}o.setSeries=Xt;function Op(a,u){Ne(O[a],u)}function Mp(a,u){a.fill=se(a.fill||null),a.dir=fe(a.dir,-1),u=u??O.length,O.splice(u,0,a)}function Cp(a){a==null?O.length=0:O.splice(a,1)}o.addBand=
Mp,o.setBand=Op,o.delBand=Cp;function Pp(a,u){x[a].alpha=u,ze&&kt[a]!=null&&(kt[a].style.opacity=u),ge&&Ae[a]&&(Ae[a].style.opacity=u)}let un,Tn,Gn,Co={focus:!0};function Ip(a){if(a!=Gn){let u=a==null,
m=Qt.alpha!=1;x.forEach((b,w)=>{if(r==1||w>0){let T=u||w==0||w==a;b._focus=u?null:T,m&&Pp(w,T?1:Qt.alpha)}}),Gn=a,m&&Ao()}}ge&&xo&&lt(Lu,ce,a=>{Y._lock||(Kn(a),Gn!=null&&Xt(null,Co,!0,Me.setSeries))});
function Jt(a,u,m){let b=v[u];m&&(a=a/he-(b.ori==1?He:_e));let w=te;b.ori==1&&(w=K,a=w-a),b.dir==-1&&(a=w-a);let T=b._min,k=b._max,P=a/w,N=T+(k-T)*P,q=b.distr;return q==3?Qo(10,N):q==4?ng(N,b.asinh):q==
100?b.bwd(N):N}function Dp(a,u){let m=Jt(a,M,u);return Wt(m,t[0],qe,Ve)}o.valToIdx=a=>Wt(a,t[0]),o.posToIdx=Dp,o.posToVal=Jt,o.valToPos=(a,u,m)=>v[u].ori==0?s(a,v[u],m?dt:te,m?bt:0):i(a,v[u],m?Nt:K,m?
At:0),o.setCursor=(a,u,m)=>{xe=a.left,Te=a.top,Yn(null,u,m)};function zc(a,u){Se(Mo,Go,ve.left=a),Se(Mo,$r,ve.width=u)}function qc(a,u){Se(Mo,"top",ve.top=a),Se(Mo,zr,ve.height=u)}let cr=L.ori==0?zc:qc,
ar=L.ori==1?zc:qc;function Np(){if(ge&&X.live)for(let a=r==2?1:0;a<x.length;a++){if(a==0&&Bt)continue;let u=X.values[a],m=0;for(let b in u)Yt[a][m++].firstChild.nodeValue=u[b]}}function Mi(a,u){if(a!=
null&&(a.idxs?a.idxs.forEach((m,b)=>{re[b]=m}):ig(a.idx)||re.fill(a.idx),X.idx=re[0]),ge&&X.live){for(let m=0;m<x.length;m++)(m>0||r==1&&!Bt)&&Hp(m,re[m]);Np()}Rt=!1,u!==!1&&We("setLegend")}o.setLegend=
Mi;function Hp(a,u){let m=x[a],b=a==0&&z==2?Ht:t[a],w;Bt?w=m.values(o,a,u)??xn:(w=m.value(o,u==null?null:b[u],a,u),w=w==null?xn:{_:w}),X.values[a]=w}function Yn(a,u,m){Fc=xe,$c=Te,[xe,Te]=Y.move(o,xe,
Te),Y.left=xe,Y.top=Te,ze&&(Ro&&cn(Ro,Fe(xe),0,te,K),ko&&cn(ko,0,Fe(Te),te,K));let b,w=qe>Ve;un=be,Tn=null;let T=L.ori==0?te:K,k=L.ori==1?te:K;if(xe<0||Xe==0||w){b=Y.idx=null;for(let P=0;P<x.length;P++){
let N=kt[P];N!=null&&cn(N,-10,-10,te,K)}xo&&Xt(null,Co,!0,a==null&&Me.setSeries),X.live&&(re.fill(b),Rt=!0)}else{let P,N,q;r==1&&(P=L.ori==0?xe:Te,N=Jt(P,M),b=Y.idx=Wt(N,t[0],qe,Ve),q=I(t[0][b],L,T,0));
let V=-10,G=-10,J=0,ue=0,ae=!0,oe="",Q="";for(let Z=r==2?1:0;Z<x.length;Z++){let Ee=x[Z],ke=re[Z],Ge=ke==null?null:r==1?t[Z][ke]:t[Z][1][ke],me=Y.dataIdx(o,Z,b,N),Le=me==null?null:r==1?t[Z][me]:t[Z][1][me];
if(Rt=Rt||Le!=Ge||me!=ke,re[Z]=me,Z>0&&Ee.show){let wt=me==null?-10:me==b?q:I(r==1?t[0][me]:t[Z][0][me],L,T,0),ct=Le==null?-10:C(Le,r==1?v[Ee.scale]:v[Ee.facets[1].scale],k,0);if(xo&&Le!=null){let Lt=L.
ori==1?xe:Te,Ut=$e(Qt.dist(o,Z,me,ct,Lt));if(Ut<un){let en=Qt.bias;if(en!=0){let _t=Jt(Lt,Ee.scale),Ot=Le>=0?1:-1,Ft=_t>=0?1:-1;Ft==Ot&&(Ft==1?en==1?Le>=_t:Le<=_t:en==1?Le<=_t:Le>=_t)&&(un=Ut,Tn=Z)}else
un=Ut,Tn=Z}}if(Rt||vo){let Lt,Ut;L.ori==0?(Lt=wt,Ut=ct):(Lt=ct,Ut=wt);let en,_t,Ot,Ft,tn,at,xt=!0,Zn=rt.bbox;if(Zn!=null){xt=!1;let ft=Zn(o,Z);Ot=ft.left,Ft=ft.top,en=ft.width,_t=ft.height}else Ot=Lt,
Ft=Ut,en=_t=rt.size(o,Z);if(at=rt.fill(o,Z),tn=rt.stroke(o,Z),vo)Z==Tn&&un<=Qt.prox&&(V=Ot,G=Ft,J=en,ue=_t,ae=xt,oe=at,Q=tn);else{let ft=kt[Z];ft!=null&&(Eo[Z]=Ot,So[Z]=Ft,Nu(ft,en,_t,xt),Iu(ft,at,tn),
cn(ft,Dt(Ot),Dt(Ft),te,K))}}}}if(vo){let Z=Qt.prox,Ee=Gn==null?un<=Z:un>Z||Tn!=Gn;if(Rt||Ee){let ke=kt[0];ke!=null&&(Eo[0]=V,So[0]=G,Nu(ke,J,ue,ae),Iu(ke,oe,Q),cn(ke,Dt(V),Dt(G),te,K))}}}if(ve.show&&En)
if(a!=null){let[P,N]=Me.scales,[q,V]=Me.match,[G,J]=a.cursor.sync.scales,ue=a.cursor.drag;if(je=ue._x,Ke=ue._y,je||Ke){let{left:ae,top:oe,width:Q,height:Z}=a.select,Ee=a.scales[G].ori,ke=a.posToVal,Ge,
me,Le,wt,ct,Lt=P!=null&&q(P,G),Ut=N!=null&&V(N,J);Lt&&je?(Ee==0?(Ge=ae,me=Q):(Ge=oe,me=Z),Le=v[P],wt=I(ke(Ge,G),Le,T,0),ct=I(ke(Ge+me,G),Le,T,0),cr(Gt(wt,ct),$e(ct-wt))):cr(0,T),Ut&&Ke?(Ee==1?(Ge=ae,me=
Q):(Ge=oe,me=Z),Le=v[N],wt=C(ke(Ge,J),Le,k,0),ct=C(ke(Ge+me,J),Le,k,0),ar(Gt(wt,ct),$e(ct-wt))):ar(0,k)}else Ii()}else{let P=$e(Fc-Hc),N=$e($c-Uc);if(L.ori==1){let J=P;P=N,N=J}je=Je.x&&P>=Je.dist,Ke=Je.
y&&N>=Je.dist;let q=Je.uni;q!=null?je&&Ke&&(je=P>=q,Ke=N>=q,!je&&!Ke&&(N>P?Ke=!0:je=!0)):Je.x&&Je.y&&(je||Ke)&&(je=Ke=!0);let V,G;je&&(L.ori==0?(V=Lo,G=xe):(V=Oo,G=Te),cr(Gt(V,G),$e(G-V)),Ke||ar(0,k)),
Ke&&(L.ori==1?(V=Lo,G=xe):(V=Oo,G=Te),ar(Gt(V,G),$e(G-V)),je||cr(0,T)),!je&&!Ke&&(cr(0,0),ar(0,0))}if(Je._x=je,Je._y=Ke,a==null){if(m){if(ea!=null){let[P,N]=Me.scales;Me.values[0]=P!=null?Jt(L.ori==0?
xe:Te,P):null,Me.values[1]=N!=null?Jt(L.ori==1?xe:Te,N):null}ur(Wl,o,xe,Te,te,K,b)}if(xo){let P=m&&Me.setSeries,N=Qt.prox;Gn==null?un<=N&&Xt(Tn,Co,!0,P):un>N?Xt(null,Co,!0,P):Tn!=Gn&&Xt(Tn,Co,!0,P)}}Rt&&
(X.idx=b,Mi()),u!==!1&&We("setCursor")}let Bn=null;Object.defineProperty(o,"rect",{get(){return Bn==null&&fr(!1),Bn}});function fr(a=!1){a?Bn=null:(Bn=_.getBoundingClientRect(),We("syncRect",Bn))}function Vc(a,u,m,b,w,T,k){
Y._lock||En&&a!=null&&a.movementX==0&&a.movementY==0||(Ci(a,u,m,b,w,T,k,!1,a!=null),a!=null?Yn(null,!0,!0):Yn(u,!0,!1))}function Ci(a,u,m,b,w,T,k,P,N){if(Bn==null&&fr(!1),Kn(a),a!=null)m=a.clientX-Bn.
left,b=a.clientY-Bn.top;else{if(m<0||b<0){xe=-10,Te=-10;return}let[q,V]=Me.scales,G=u.cursor.sync,[J,ue]=G.values,[ae,oe]=G.scales,[Q,Z]=Me.match,Ee=u.axes[0].side%2==1,ke=L.ori==0?te:K,Ge=L.ori==1?te:
K,me=Ee?T:w,Le=Ee?w:T,wt=Ee?b:m,ct=Ee?m:b;if(ae!=null?m=Q(q,ae)?l(J,v[q],ke,0):-10:m=ke*(wt/me),oe!=null?b=Z(V,oe)?l(ue,v[V],Ge,0):-10:b=Ge*(ct/Le),L.ori==1){let Lt=m;m=b,b=Lt}}N&&(u==null||u.cursor.event.
type==Wl)&&((m<=1||m>=te-1)&&(m=ao(m,te)),(b<=1||b>=K-1)&&(b=ao(b,K))),P?(Hc=m,Uc=b,[Lo,Oo]=Y.move(o,m,b)):(xe=m,Te=b)}let Pi={width:0,height:0,left:0,top:0};function Ii(){ns(Pi,!1)}let jc,Kc,Wc,Gc;function Yc(a,u,m,b,w,T,k){
En=!0,je=Ke=Je._x=Je._y=!1,Ci(a,u,m,b,w,T,k,!0,!1),a!=null&&(lt(Gl,Jl,Zc,!1),ur(Ru,o,Lo,Oo,te,K,null));let{left:P,top:N,width:q,height:V}=ve;jc=P,Kc=N,Wc=q,Gc=V}function Zc(a,u,m,b,w,T,k){En=Je._x=Je.
_y=!1,Ci(a,u,m,b,w,T,k,!1,!0);let{left:P,top:N,width:q,height:V}=ve,G=q>0||V>0,J=jc!=P||Kc!=N||Wc!=q||Gc!=V;if(G&&J&&ns(ve),Je.setScale&&G&&J){let ue=P,ae=q,oe=N,Q=V;if(L.ori==1&&(ue=N,ae=V,oe=P,Q=q),
je&&Sn(M,Jt(ue,M),Jt(ue+ae,M)),Ke)for(let Z in v){let Ee=v[Z];Z!=M&&Ee.from==null&&Ee.min!=be&&Sn(Z,Jt(oe+Q,Z),Jt(oe,Z))}Ii()}else Y.lock&&(Y._lock=!Y._lock,Yn(u,!0,a!=null));a!=null&&(bo(Gl,Jl),ur(Gl,
o,xe,Te,te,K,null))}function Up(a,u,m,b,w,T,k){if(Y._lock)return;Kn(a);let P=En;if(En){let N=!0,q=!0,V=10,G,J;L.ori==0?(G=je,J=Ke):(G=Ke,J=je),G&&J&&(N=xe<=V||xe>=te-V,q=Te<=V||Te>=K-V),G&&N&&(xe=xe<Lo?
0:te),J&&q&&(Te=Te<Oo?0:K),Yn(null,!0,!0),En=!1}xe=-10,Te=-10,re.fill(null),Yn(null,!0,!0),P&&(En=P)}function Qc(a,u,m,b,w,T,k){Y._lock||(Kn(a),yi(),Ii(),a!=null&&ur(Ou,o,xe,Te,te,K,null))}function Xc(){
S.forEach(vy),gi(o.width,o.height,!0)}ho(oi,Zo,Xc);let Po={};Po.mousedown=Yc,Po.mousemove=Vc,Po.mouseup=Zc,Po.dblclick=Qc,Po.setSeries=(a,u,m,b)=>{let w=Me.match[2];m=w(o,u,m),m!=-1&&Xt(m,b,!0,!1)},ze&&
(lt(Ru,_,Yc),lt(Wl,_,Vc),lt(ku,_,a=>{Kn(a),fr(!1)}),lt(Lu,_,Up),lt(Ou,_,Qc),lc.add(o),o.syncRect=fr);let os=o.hooks=e.hooks||{};function We(a,u,m){Ri?lr.push([a,u,m]):a in os&&os[a].forEach(b=>{b.call(
null,o,u,m)})}(e.plugins||[]).forEach(a=>{for(let u in a.hooks)os[u]=(os[u]||[]).concat(a.hooks[u])});let Jc=(a,u,m)=>m,Me=Ne({key:null,setSeries:!1,filters:{pub:zu,sub:zu},scales:[M,x[1]?x[1].scale:null],
match:[qu,qu,Jc],values:[null,null]},Y.sync);Me.match.length==2&&Me.match.push(Jc),Y.sync=Me;let ea=Me.key,Di=Uh(ea);function ur(a,u,m,b,w,T,k){Me.filters.pub(a,u,m,b,w,T,k)&&Di.pub(a,u,m,b,w,T,k)}Di.
sub(o);function Fp(a,u,m,b,w,T,k){Me.filters.sub(a,u,m,b,w,T,k)&&Po[a](null,u,m,b,w,T,k)}o.pub=Fp;function $p(){Di.unsub(o),lc.delete(o),$n.clear(),nc(oi,Zo,Xc),f.remove(),ce?.remove(),We("destroy")}o.
destroy=$p;function Ni(){We("init",e,t),Lc(t||e.data,!1),D[M]?ki(M,D[M]):yi(),Zr=ve.show&&(ve.width>0||ve.height>0),jn=Rt=!0,gi(e.width,e.height)}return x.forEach(Rc),S.forEach(wp),n?n instanceof HTMLElement?
(n.appendChild(f),Ni()):n(o,Ni):Ni(),o}ot.assign=Ne;ot.fmtNum=dc;ot.rangeNum=ri;ot.rangeLog=li;ot.rangeAsinh=hc;ot.orient=mo;ot.pxRatio=he;ot.join=pg;ot.fmtDate=gc,ot.tzDate=Sg;ot.sync=Uh;{ot.addGap=iy,
ot.clipGaps=fi;let e=ot.paths={points:jh};e.linear=Wh,e.stepped=ay,e.bars=fy,e.spline=hy}var Qh=132,Ey=60;function Sy({lines:e,format:t},n){let o={stroke:"#8b98ab",font:"11px system-ui",grid:{stroke:"#212a38",width:1},ticks:{show:!1}},r=s=>new Date(s*1e3).toISOString().slice(11,19);return{
width:0,height:Qh,padding:[8,24,0,0],legend:{show:!1},cursor:{y:!1,drag:{x:!1},sync:{key:"overview"}},scales:{x:{range:(s,i,l)=>[Math.min(i,l-Ey),l]},y:{range:(s,i,l)=>[0,Math.max(4,(l??0)*1.1)]}},axes:[
{...o,size:22,space:90,values:(s,i)=>i.map(r)},{...o,size:52,space:26,values:(s,i)=>i.map(t)}],series:[{},...e.map(({colour:s},i)=>({stroke:s,width:1.5,fill:i===0?s+"24":void 0,points:{show:!1,size:3,
fill:s,filter:Ty}}))],hooks:{setCursor:[s=>n(s.cursor.idx??null)]}}}function Ty(e,t){let n=e.data[t];return Array.from(n.keys()).filter(o=>n[o]!=null&&n[o-1]==null&&n[o+1]==null)}function di(e){let{title:t,
seconds:n,lines:o,format:r}=e,s=Jn(null),i=Jn(null),[l,c]=Pe(null);et(()=>{let h=i.current=new ot(Sy(e,c),[[]],s.current),p=new ResizeObserver(([g])=>h.setSize({width:g.contentRect.width,height:Qh}));
return p.observe(s.current),()=>{p.disconnect(),h.destroy()}},[]),et(()=>{let h=n.map(p=>p.atMillis/1e3);i.current.setData([h,...o.map(({field:p})=>n.map(g=>g[p]))])},[n.at(-1)?.atMillis]);let f=n.at(
l??-1);return d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[t,d("span",{class:"legend",children:o.map(({name:h,colour:p,field:g})=>d("span",{children:[d("i",{class:"swatch",
style:{background:p}})," ",o.length>1&&h," ",(o.length===1||l!==null)&&d("b",{children:f?.[g]==null?"\u2013":r(f[g])})]}))})]}),d("div",{class:"plot",ref:s})]})}function By(e,t,n){return e.isProvenLiar?[e.isHeard?"proven to have lied":"has lied, and is silent","bad"]:e.isHeard?e.offences>0?[yt(e.offences,"bad message"),"warn"]:e.isVoting?n.halt?["heard, but h\
alted","warn"]:n.isCutOff?["heard, without a quorum","warn"]:t&&n.problem?["not ready","warn"]:e.isSlow?["votes late","warn"]:e.isShunned?["may not lead","warn"]:["healthy","good"]:["does not vote","w\
arn"]:["silent","bad"]}function Wr(e){return d("div",{class:"card figure",children:[d("h2",{children:e.name}),d("strong",{class:e.tone,children:e.value}),d("span",{class:"faint",children:e.note})]})}function Ay({
live:e}){let{members:t,quorum:n,counters:o,leadership:r}=e,s=t.filter(B=>B.isVoting).length,i=t.filter(B=>B.isVoting&&!B.isSlow).length,l=s<n,c=e.noneToSpare?0:i-n,f=(B,R)=>B.reduce((x,S)=>x+R(S),0),h=e.
seconds.slice(-3),p=h.findLast(B=>B.batchP99Millis!==null),g=Math.round(f(e.seconds.slice(-10),B=>B.leaderChanges)),y=r.leaderless.length,_=e.halt||e.isCutOff,E=e.isCutOff?"no leader can act without a\
 quorum":"none waiting for a leader";return d("div",{class:"figures",children:[d(Wr,{name:"Members voting",value:`${s} of ${t.length}`,note:l?`publishing needs ${n}`:`a quorum is ${n}, so ${c||"none"}\
 to spare`,tone:l||_?"bad":i<t.length?"warn":"good"}),d(Wr,{name:"Messages a second",value:nt(f(h,B=>B.messages)/(h.length||1)),note:`certified in ${yt(r.partitions.length,"partition")}`}),d(Wr,{name:"\
Time to certify, p99",value:p?jt(p.batchP99Millis):"\u2013",note:p?`median ${jt(p.batchMedianMillis)}`:_?"nothing is certified":"no traffic"}),d(Wr,{name:"Leader changes in 10 s",value:nt(g),note:y?`${nt(
y)} waiting for a leader`:E,tone:y||e.isCutOff?"bad":g?"warn":""}),d(Wr,{name:"Clients of this node",value:nt(o["clients.connections"]??0),note:`${Pt(o["disk.free-bytes"]??0)} of disk free`,tone:o["di\
sk.refusing"]?"bad":""})]})}function Ry({counters:e}){let t=Object.keys(e).find(s=>s.startsWith("release.")),n=e["format.level"]??0,o=e["format.highest-level"]??0,r=n>0&&o>n?`, ready for ${o}`:"";return`${t?.
slice(8)??"?"}, level ${n||"?"}${r}`}function ky({live:e,topics:t}){let n=Su(e),o=e.members.map(()=>0);for(let r of e.leadership.leaders)o[r]++;return d("section",{class:"card",children:[d("h2",{class:"\
with-legend",children:["Members, and who leads each partition",d("span",{class:"legend",children:[d("span",{children:"One square a partition, beside its usual leader, in the colour of its present one"}),
d("span",{children:[d("i",{class:"swatch changed"})," just changed"]}),d("span",{children:[d("i",{class:"swatch leaderless"})," waits for a leader"]}),d("span",{children:[d("i",{class:"swatch asleep"}),
" idle, leader silent"]})]})]}),e.members.map((r,s)=>{let[i,l]=By(r,s===e.self,e);return d("div",{class:"member","data-member":r.name,children:[d("div",{title:r.address,children:[d("i",{class:"swatch",
style:{background:Hn(s)}})," ",d("b",{children:r.name}),s===e.self&&d("span",{class:"faint",children:" this node"}),d("div",{children:[d("span",{class:`pill ${l}`,children:i})," ",d("span",{class:"fai\
nt",children:["leads ",nt(o[s])]})]}),s===e.self&&d("div",{class:"faint",children:Ry(e)})]}),d(Xs,{cells:n[s],most:Math.max(...n.map(c=>c.length)),live:e,topics:t})]})})]})}function Xh({live:e,topics:t}){
let{seconds:n}=e;return d(Re,{children:[d(Ay,{live:e}),d("div",{class:"plots",children:[d(di,{title:"Messages certified a second",seconds:n,format:Vl,lines:[{name:"messages",colour:"#2fc6a4",field:"me\
ssages"}]}),d(di,{title:"Time to certify",seconds:n,format:jt,lines:[{name:"p99",colour:"#a98bfa",field:"batchP99Millis"},{name:"median",colour:"#4c9aff",field:"batchMedianMillis"},{name:"own clients'\
 mean",colour:"#f083c2",field:"clientMeanMillis"}]}),d(di,{title:"Leader changes a second",seconds:n,format:Vl,lines:[{name:"changes",colour:"#e9b949",field:"leaderChanges"}]})]}),d(ky,{live:e,topics:t})]})}var Ly=3e3,Oy=["NO_ANSWER","STUCK","GROUP_HALTED","NOT_READY","NEARLY_FULL","NOT_LISTED","READY"],Jh=e=>e.toLowerCase().replace("_"," ");function ep({live:e}){let{value:t,error:n}=ln("console/nodes",Ly);
if(!t)return n?d("p",{class:"notice warn",children:n}):null;let o=Oy.map(i=>t.filter(l=>l.state===i)).filter(i=>i.length>0),r=o.flat().filter(i=>i.state!=="READY"&&i.state!=="NOT_LISTED"),s=t.filter(i=>i.
isHere);return d("section",{class:"card own-nodes",children:[n&&d("p",{class:"notice warn",children:[n," What you see is the last that it said."]}),d("h2",{children:[e.members[e.self].name," has ",yt(
t.length,"node"),":"," ",o.map(i=>`${i.length} ${Jh(i[0].state)}`).join(", ")]}),s.length>1&&d("p",{children:["This node hosts several groups. Open the console of group"," ",s.map(i=>d(Re,{children:[d(
"a",{href:`?group=${i.group}`,children:i.group})," "]}))]}),t.some(i=>i.state==="NOT_LISTED")&&d("p",{class:"faint",children:["To see them all, list their HTTP addresses as ",d("code",{children:"ownNo\
des"})," in this node's ",d("code",{children:"node.json"}),"."]}),r.length>0&&d("table",{children:[d("tr",{children:[d("th",{class:"number",children:"Group"}),d("th",{children:"Address"}),d("th",{children:"\
State"}),d("th",{children:"Problem"})]}),r.map(i=>d("tr",{children:[d("td",{class:"number",children:i.group}),d("td",{children:i.address??"this node"}),d("td",{children:Jh(i.state)}),d("td",{children:De(
i.problem??"")})]}))]})]})}var My={OPEN:"warn",APPROVED:"warn",ENACTED:"good",REJECTED:"bad",FAILED:"bad",EXPIRED:""};function Cy({proposal:e,live:t}){let{state:n,approvals:o,rejections:r}=e,s=t.members.map(i=>i.name).filter(i=>![
...o,...r].includes(i));return d("article",{class:"card proposal",children:[d("h2",{class:"with-legend",children:[d("span",{children:["Proposal ",e.number," ",d("span",{class:`pill ${My[n]}`,children:n.
toLowerCase()})]}),d("span",{class:"faint",children:["by ",e.proposer,", ",bn(e.proposedAtMillis)]})]}),e.reason&&d("blockquote",{children:d("bdi",{children:De(e.reason)})}),d("table",{children:d("tbo\
dy",{children:e.differences.map(({what:i,before:l,after:c})=>d("tr",{children:[d("td",{children:De(i)}),d("td",{children:[d("span",{class:"faint",children:[De(l??"(none)")," \u2192"]})," ",De(c??"(non\
e)")]})]}))})}),e.objection&&d("p",{class:"bad",children:["It was not carried out: ",De(e.objection)]}),d("p",{class:"signers",children:[o.map(i=>d("span",{class:"pill good",children:["\u2713 ",i]})),
r.map(i=>d("span",{class:"pill bad",children:["\u2717 ",i]})),n==="OPEN"&&s.map(i=>d("span",{class:"pill",children:i}))]}),n==="OPEN"&&d("p",{class:"faint",children:["It has ",o.length," of the ",t.quorum,
" approvals that it needs, and expires in"," ",jt(Math.max(0,e.expiresAtMillis-t.nowMillis)),". Members vote with"," ",d("code",{children:"tally proposal"}),"."]}),n==="APPROVED"&&d("p",{class:"warn",
children:["The roster has not changed yet, and the old keys still count. It changes with"," ",d("code",{children:["tally roster enact ",e.number]}),", which must come before ",bn(e.expiresAtMillis),"."]})]})}
function tp({live:e,proposals:t,total:n}){return d("div",{class:"narrow",children:[d("p",{class:"faint",children:["The ",d("a",{href:"#/partition/0",children:"governance log"})," holds ",yt(n,"proposa\
l"),".",n>t.length&&" These are the open and the newest ones."]}),t.map(o=>d(Cy,{proposal:o,live:e},o.number))]})}var Py=2e3,Iy=20,Sc=["admission","intake","propose","prepare","commit","certify","acknowledge"],np=[...Sc,"total","deliver","peer-inbox","peer-send","sync"],Ec=e=>e===void 0?"":jt(e/1e3),op=e=>e.sort(
(t,n)=>t-n)[e.length>>1],Dy={"Usual median":e=>op(e.map(t=>t.p50Micros)),"Usual p99":e=>op(e.map(t=>t.p99Micros)),Longest:e=>e.length>0?Math.max(...e.map(t=>t.maxMicros)):void 0};function Ny({slice:e,
live:t,topics:n}){let o=Math.max(...Object.values(e.stageMicros)),r=(s,i)=>`${t.members[s].name} (${i})`;return d("tr",{children:[d("td",{children:bn(e.atMillis).slice(11,19)}),d("td",{children:d("a",
{href:`#/partition/${e.partition}`,children:Wo(n,e.partition)})}),d("td",{children:[r(e.firstLeader,e.firstView),e.view!==e.firstView&&`, then ${r(e.leader,e.view)}`]}),d("td",{class:"number",children:[
Ec(e.totalMicros),!e.isAcknowledged&&" so far"]}),Sc.map(s=>d("td",{class:e.stageMicros[s]===o?"number longest":"number faint","data-stage":s,children:Ec(e.stageMicros[s])}))]})}function rp({live:e,topics:t}){
let{value:n=[],error:o}=ln("stages",Py),r=n.flatMap(i=>i.slowest).sort((i,l)=>l.totalMicros-i.totalMicros),s=i=>i.map(l=>d("th",{class:"number",children:l}));return d(Re,{children:[o&&d("p",{class:"no\
tice warn",children:o}),d("section",{class:"card stages",children:[d("h2",{children:"Each stage in the last five minutes"}),d("table",{children:[d("tr",{children:[d("th",{}),s(np)]}),Object.entries(Dy).
map(([i,l])=>d("tr",{children:[d("td",{children:i}),np.map(c=>d("td",{class:"number",children:Ec(l(n.flatMap(f=>f.stages[c]??[])))}))]}))]})]}),d("section",{class:"card stages slowest",children:[d("h2",
{children:"The slowest slices in the sample"}),r.length===0&&d("p",{class:"faint",children:"No app has published through this node in the last five minutes."}),d("table",{children:[d("tr",{children:[d(
"th",{children:"Ended (UTC)"}),d("th",{children:"Partition"}),d("th",{children:"Leader (view)"}),s(["total",...Sc])]}),r.slice(0,Iy).map(i=>d(Ny,{slice:i,live:e,topics:t}))]})]})]})}var Tc=200,sp=2**60;function Hy({retentionMillis:e,retentionBytes:t,leastMillis:n}){let o=e<sp?[jt(e)]:[],r=t<sp?[Pt(t)]:[],s=n>0?`, but at least ${jt(n)}`:"";return[...o,...r].join(" or ")+s||"for ev\
er"}function ip({topics:e}){return d("table",{children:[d("thead",{children:d("tr",{children:[d("th",{children:"Topic"}),d("th",{class:"number",children:"Partitions"}),d("th",{children:"Groups"}),d("t\
h",{children:"Kept"}),d("th",{children:"Owner"}),d("th",{children:"Publishers"}),d("th",{children:"Readers"})]})}),d("tbody",{children:e.map(t=>d("tr",{children:[d("td",{children:[d("a",{href:`#/topic\
s/${t.name}`,children:t.name})," ",!t.mayRead&&d("span",{class:"pill",children:"closed to this console"})]}),d("td",{class:"number",children:nt(t.partitions)}),d("td",{children:t.groups.join(", ")}),d(
"td",{children:Hy(t)}),d("td",{children:t.owner}),d("td",{children:t.publishers}),d("td",{children:t.readers})]},t.name))})]})}function lp({topics:e}){let[t,n]=Pe(""),o=e.filter(r=>r.name.toLowerCase().
includes(t.toLowerCase()));return d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[yt(e.length,"topic"),d("input",{type:"search",placeholder:"Find a topic",onInput:r=>n(r.currentTarget.
value)})]}),d(ip,{topics:o.slice(0,Tc)}),o.length>Tc&&d("p",{class:"faint",children:["And ",nt(o.length-Tc)," more. Search to find them."]}),e.length===0&&d("p",{class:"faint",children:["To make one: ",
d("code",{children:"./tally topic create NAME --partitions 12"})]})]})}function cp({live:e,topics:t,name:n}){let o=t.find(i=>i.name===n);if(!o)return d("p",{class:"notice",children:"This node knows no\
 such topic."});let r=jl(e).filter(({partition:i})=>Ko(o,i)),s=i=>{i.preventDefault();let l=new FormData(i.currentTarget).get("index");location.hash=`#/partition/${hu(o,Number(l))}`};return d(Re,{children:[
d("section",{class:"card",children:d(ip,{topics:[o]})}),d("section",{class:"card",children:[d("h2",{class:"with-legend",children:[yt(r.length,"partition")," in this group, by leader",d("span",{class:"\
legend",children:e.members.map((i,l)=>d("span",{children:[d("i",{class:"swatch",style:{background:Hn(l)}})," ",i.name]}))})]}),d(Xs,{cells:r,most:r.length,height:400,live:e,topics:t}),d("form",{onSubmit:s,
children:d("label",{children:["Click one to see its chain, or give its number:"," ",d("input",{name:"index",type:"number",min:0,max:o.partitions-1,required:!0})]})})]})]})}var Uy=50,Fy=64<<20;async function $y(e,t){let n={proofs:[],problems:[]};if(e.length>Uy||e.reduce((o,r)=>o+r.size,0)>Fy)return n.problems.push("Nothing was checked. This page takes 50 files and 64 MiB\
 at once. For more, use tally verify."),n;for(let o of e)try{let r=new Uint8Array(await o.arrayBuffer());t?n.roster={roster:Ur(new TextDecoder().decode(r)),origin:De(o.name)}:ap(o)?n.problems.push(`${De(
o.name)} was ignored. To use it as the roster, choose it below.`):n.proofs.push({name:o.name,bytes:r})}catch(r){let s=r instanceof ut?`is not a roster: ${r.message}`:"cannot be read";n.problems.push(`${De(
o.name)} ${s}.`)}return n}var ap=e=>/\.json$/i.test(e.name);function fp(e,t){let[n,o]=Pe({proofs:[],problems:[]}),r=Jn(e),s=async(i,l=!r.current&&i.length===1&&ap(i[0]))=>{let c=await $y(i,l);r.current||=
c.roster!==void 0,o(f=>({...c,roster:c.roster??f.roster,proofs:l?f.proofs:c.proofs}))};return et(()=>{window.ondragover=i=>i.preventDefault(),window.ondrop=i=>{i.preventDefault(),t?.(),s([...i.dataTransfer?.
files??[]])}},[]),[n,s]}function zy({roster:e,origin:t}){let[n,o]=Pe(""),r=n.replace(/\s/g,"").toLowerCase(),s=Array.from({length:e.seats},(i,l)=>e.holder(l).name);return d("section",{class:"card",children:[
d("h2",{children:["The roster of ",d("bdi",{children:De(e.name)})," ",d("span",{class:"faint",children:["epoch ",e.epoch,", from ",d("bdi",{children:t})]})]}),d("p",{class:"fingerprint",children:e.fingerprint.
match(/.{8}/g).map(i=>d("span",{children:i}))}),d("p",{class:"faint",children:s.join(" \xB7 ")}),d("label",{children:["Anybody can make up a roster, so compare this fingerprint with one that you trust\
.",d("input",{type:"text",spellcheck:!1,onInput:i=>o(i.currentTarget.value)})]}),r===e.fingerprint&&d("p",{class:"good",children:"\u2713 That is this roster's fingerprint."}),r&&r!==e.fingerprint&&d("\
p",{class:"bad",children:"\u2717 That is not this roster's fingerprint."})]})}function up(e){let{proofs:t,problems:n}=e.drops,o=e.drops.roster??e.usual,r=o?.roster,s=Zi(()=>r?t.map(l=>Ws(l.bytes,r)):[],
[t,r]),i=(l,c)=>{e.add([...l.files],c),l.value=""};return d("div",{class:"narrow",children:[d("label",{class:"dropzone",children:[d("strong",{children:["Drop a receipt, an export or evidence here",o?"":
", and the exchange's roster.json by itself"]}),d("span",{class:"faint",children:"or click to choose. It is checked in this browser, and sent nowhere."}),d("input",{type:"file",multiple:!0,onChange:l=>i(
l.currentTarget)})]}),n.map(l=>d("p",{class:"notice bad",children:l})),!o&&t.length>0&&d("p",{class:"notice warn",children:"Now drop the roster, by itself. Nothing is checked without it."}),s.map((l,c)=>d(
Qs,{file:t[c].name,examination:l})),o&&d(zy,{...o}),d("label",{class:"faint",children:["Choose a roster that you trust: ",d("input",{type:"file",onChange:l=>i(l.currentTarget,!0)})]}),e.children]})}var qy=["overview","nodes","stages","topics","governance","evidence","verify"],Vy=5e3;function jy(){let[e,t]=Pe(location.hash);return et(()=>{window.onhashchange=()=>t(location.hash),t(location.hash)},
[]),e.slice(2).split("/")}function Ky(e){let[t,n]=Pe();return et(()=>{let o,r=()=>co("roster.json").then(async s=>n({roster:Ur(await s.text()),origin:"this node"})).catch(()=>o=window.setTimeout(r,2e3));
return r(),()=>clearTimeout(o)},[e.fingerprint,e.epoch]),t}function Wy({live:e,error:t}){let[n,o="",r]=jy(),s=n||"overview",i=ln("console/governance",Vy,e.governanceHeight),{topics:l=[],proposals:c=[],
proposalCount:f=0}=i.value??{},h=Ky(e),[p,g]=fp(!0,()=>location.hash="#/verify"),y={governance:c.filter(E=>E.state==="OPEN"||E.state==="APPROVED").length,evidence:e.cases},_=s==="partition"?"topics":s;
return d(Re,{children:[d("header",{children:[d(vu,{}),d("h1",{children:d("bdi",{children:De(e.exchange)})}),d("nav",{children:qy.filter(E=>E!=="nodes"||e.groups>1).map(E=>d("a",{href:`#/${E}`,"aria-cu\
rrent":E===_?"page":void 0,children:[E,!!y[E]&&d("span",{class:`badge ${E}`,children:y[E]})]}))}),d("span",{class:"whose faint",children:["as seen by ",d("b",{children:e.members[e.self].name}),e.groups>
1&&` in group ${e.group}`," \xB7 roster"," ",d("a",{href:"#/verify",title:e.fingerprint,children:d("code",{children:[e.fingerprint.slice(0,16),"\u2026"]})})]})]}),d("main",{class:t&&s!=="verify"?"stal\
e":"",children:[t&&d("p",{class:"notice bad",children:[t," What you see is the last that it said."]}),!t&&d(Eu,{live:e}),!t&&i.error&&d("p",{class:"notice warn",children:["Cannot read the governance l\
og. ",i.error]}),s==="overview"&&d(Xh,{live:e,topics:l}),s==="nodes"&&d(ep,{live:e}),s==="stages"&&d(rp,{live:e,topics:l}),s==="topics"&&i.value&&!o&&d(lp,{topics:l}),s==="topics"&&i.value&&o&&d(cp,{live:e,
topics:l,name:o}),s==="partition"&&d(du,{live:e,topics:l,partition:Number(o),upTo:r}),s==="governance"&&i.value&&d(tp,{live:e,proposals:c,total:f}),s==="evidence"&&d(wu,{cases:e.cases,roster:h?.roster}),
s==="verify"&&d(up,{drops:p,add:g,usual:h,children:d("p",{class:"faint",children:["This node served the code that does the checking. To rely on no node, keep the"," ",d("a",{href:"verifier.html",download:!0,
children:"verifier as one file"})," ","and the"," ",d("a",{href:"roster.json",download:!0,children:"roster"}),", and compare both with another member's."]})})]})]})}function Gy(){let{live:e,error:t}=xu();
return e?d(Wy,{live:e,error:t}):d("main",{children:t&&d("p",{class:"notice bad",children:t})})}da(d(Gy,{}),document.body.appendChild(document.createElement("div")));})();
