# A command exited with 0 although its output was lost

An independent, model-run test of the bank's commands found it, with `account statement --count` on a full device.

Two commands checked their writer, and the others did not. `Main` checks it after every command. A submission keeps its exit code, or a script would pay again, and prints its outcome to standard error.

Cost: a command whose reader closes the pipe early, such as `head`, may exit with 1.

Test: `BankCommandsTest.failsOnUnwritableOutputUnlessMoneyMoved`.
