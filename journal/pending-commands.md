# What a signed command may still do

**Problem.** A voter kept a retirement that the voters had refused, offered it a minute later, and the network halted. Only the replica that took the call checked who responds.
The tests sent commands through that API alone, and no simulated liar kept one. Separately, of two signed proposals the second always failed.

## Decisions

- **Every voter checks**, in the pool and before it votes. It abstains rather than rejects, because views of who responds differ for a moment. Only a cluster hears from all its voters, so only it orders their removal.
- **Commands expire** by the timestamp of the batch that orders them. The newest time of any chain was the first idea, but one region with fast clocks would then expire every region's commands.
- **A dry run without signatures comes first**, so after an ordinary refusal no replica holds the command. After a later failure the CLI says until when it can still take effect.
- **A command names a range of sequence numbers.** The state keeps the last 4,096 hashes of each scope. Keeping hashes until their expiry would be smaller, but the clusters' times are not ordered, so a
  slow chain could replay a command that a fast one had caused to be forgotten.
- **A command that is submitted at once names one number.** With a range, a credit limit that timed out could execute after the one that corrects it. A retirement also names one: of 4 regions with 1 down, either of two retirements is safe, and both together are not.
- **`withdraw_command`** replaces the old way to void a proposal, which was any other command.
- **New operator keys sign the command itself.** That needs no new format or tool. `add_region` does not ask for it, because the network's operators can replace that region's keys.
- **A voter with new addresses counts as added**, so the proofs of an addition keep a mistyped address out of every configuration.

Rules 2 at first still executed format 1, which has no expiry, to spare programs that construct a `Command`. A replica could then keep such a command for as long as its scope was idle, which for a region's operators can be months.
Rules 2 now drop an operators' command without an expiry, so the activation also voids all that were signed before it. The manual of 0.1.0 never showed that constructor.
Counting a lifetime from the scope's previous command was considered: it would reject a new command in any idle scope. The CLI and `Administrator` create format 1 only if f + 1 voters say that rules 1 hold.

`ledger export` has the parameters in one cell per command. `bench` omits those columns, because its set-up commands exceed the 128 KiB that Python's CSV reader allows a cell by default.
