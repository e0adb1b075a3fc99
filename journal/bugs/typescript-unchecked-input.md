# The TypeScript client trusted the shape and the size of its input

An independent, model-run review of the verifiers listed these as leads. A unit test showed each.

| input | effect | fix |
| --- | --- | --- |
| A configuration without voters | f was −1, so a receipt needed no signature. | It is rejected. |
| Array-like `entries` or `signatures` | An element beyond `length` was not verified. A `length` counted signatures that did not exist. | They must be arrays. |
| A genesis key of another length | Keys are hashed without a length, so bytes could move between two keys under the same network ID. | A key has 64 hexadecimal digits. |
| A frame of empty fields | 1 MiB blocked the event loop for over 1 s on a busy machine. | Fields are counted before parsing, up to 32,768. A list has at most 4,096 elements, and an answer 1,024 entries. A checkpoint is verified once per call and frame. |
| A replica that floods a call, or reads nothing | Buffers grew without a limit. | The session ends at 8 MiB of a call's unread answers, or of unsent calls. |

**Cost.** Each frame is read twice. `protobufjs`, which the loader already needs, is a direct dependency.

**Test.** `vectors.test.ts`, `genesis.test.ts` and `session.test.ts`.
