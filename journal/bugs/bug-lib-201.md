# LIB-201: dead subscribers locked a shared group for 35 minutes

**Who found it.** A model that tested this part and had not written it.

**How it showed.** After sixteen subscribers were killed, every join failed with "has 16 subscribers already".

**Cause.** A newcomer gave up at its first look, but drops an entry only after watching it for 10 s.

**Fix.** It is refused only once it has seen all sixteen beat.

**Tests.** `GroupSubscriberTest#aGroupThatIsFullOfDeadSubscribersTakesANewOne`.

**Cost.** A true seventeenth is refused some seconds later.
