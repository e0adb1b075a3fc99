# An overload of signatures replaces healthy leaders

**Found by** [runs past the peak](../where-time-goes.md#past-the-peak) on real processes, with 0.4.0 too.

**Symptom.** In the simulator, three regions of four check 250 to 500 signatures a second on each replica, and each region is offered 1,000. In 20 s they changed their leaders 24 and 25 times, and the coordinator three times.
Each region still saved 200 to 300 transfers a second. With 500 checks a second on every replica, they changed 23 times and saved about 370.

**Cause.** Two thirds of the suspicions were for an omitted request, and the rest for slow rounds. A bank may keep 256 overdue requests at each voter, which is more than such a leader checks within its timeout.
A follower cannot tell a request in the leader's queue from a censored one. The timeouts allow for late timers and slow disks, but not for the workers' queues.

**Failed attempts.** Both had [the earlier verdict on lateness](late-leaders-in-a-row.md), and the runs above did not.

| change | changes of leader, two seeds |
| --- | --- |
| A bank is refused once 16 of its requests wait, and one has for 300 ms. | 27, 30 |
| A follower counts a request only from the end of its own check. | 24, 28; fewer for omissions, more for lateness |

Not tried: timeouts that grow with the follower's own queue. A lying leader can fill that queue.

**Fix.** [Admission](../admission.md) keeps the leader's queue shorter than its timeout.

**Test.** `OverloadTest.overloadOfSlowSignatureChecksReplacesNoLeader`.
