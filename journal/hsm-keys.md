# Keys in an HSM

**Problem.** A bank's or operator's key had to be a plain file. The JDK's PKCS#11 provider has no Ed25519.

| binding | result |
| --- | --- |
| `java.lang.foreign` | Works, but the SDK must run on Java 17. |
| JNA | Not tried; it needs hand-written structures for each call. |
| XiPKI `ipkcs11wrapper` 1.0.9 | Chosen: it has native libraries for all our platforms. That release is from July 2024. |

**Signing stays synchronous.** One signature covers all waiting transfers of a bank, so a slow token makes requests larger. A connection has one thread and could not use a session pool.
Each signer has one session and one thread. That thread exists because a native call cannot be interrupted: a hung token would otherwise stop a connection's receipts and timeouts.

**Cost.** A verified signature took 355 µs with SoftHSM on Java 17, in the last of three loops of 2,000. The gateway [keeps its throughput](../docs/hsm.md#throughput).
Its p99 rose by 13 to 193 ms with the token on a busy disk, and by at most 6 ms in a later series on tmpfs. The probable cause is that SoftHSM opens and locks two files per signature, and the connection's thread waits meanwhile; asynchronous signing has not been tried.

**Recovery** tries the open session, a new session, and then `C_Finalize` with `C_Initialize`. Handles restart at 1 after that, so each records the library's generation.
Every signature is verified, because a replaced token can hold another key under the same label.

**PINs.** An environment variable was rejected: with two tokens in one command, it would send one token's PIN to the other.
SoftHSM has no retry counter, so `PinGuardTest` counts the attempts on a fake login.

**What went wrong.**

- The wrapper logs to the standard output by default, which corrupted `--json`. Only the test with a gateway process showed it.
- `SIGNER_FAILED` counted as the caller's error, which the gateway maps to 403. It is now transient.
  `recover` relied on that classification, and would have taken a failed signer for a stopped old network. It now refuses explicitly.
