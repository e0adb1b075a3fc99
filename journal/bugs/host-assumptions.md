# The AOT caches held machine code, and a small UDP buffer went unreported

**Found by** a model-run comparison of the code with the sources of the JDK and with Linux's manual. No crash or loss was reproduced.

**AOT caches.** On JDK 25.0.3, a small program's cache held 319 compiled adapters, which the JVM loads without a check of the processor. With `-XX:-AOTAdapterCaching` at its creation, the JVM reports an empty code cache.
So only the creation needs the option; a cache of other jars is never used. No automated test covers it.

**UDP buffers.** `DatagramPort` now reads back the granted size. Netty's epoll socket reports Linux's doubled value, and the JDK halves it itself. `DatagramPortTest` covers both.

**HSMs.** Operators sign whole commands and whole geneses, which can exceed an HSM's limit. Signing a hash would change the format, so docs/hsm.md states the sizes, computed from the encodings.
