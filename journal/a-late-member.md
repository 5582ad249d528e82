# A late member

## The problem

A member on a busy host fell behind, stepped down, came back and stepped down again. Two members that returned beside a starved one cost 7 s, and the starved one was level only after 30 s.
