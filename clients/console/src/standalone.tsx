// verifier.html, which needs no node and no network.

import { render } from "preact";
import { Logo } from "./logo.js";
import { useDrops, Verify } from "./verify.js";

function Page() {
  const [drops, add] = useDrops(false);
  return (
    <>
      <header>
        <Logo />
        <h1>Tallystick verifier</h1>
      </header>
      <main>
        <Verify drops={drops} add={add} />
      </main>
    </>
  );
}

render(<Page />, document.body.appendChild(document.createElement("div")));
