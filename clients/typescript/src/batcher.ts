import { setImmediate as yieldToEventLoop } from "node:timers/promises";

/** Runs one operation at a time, for all items that were added while the previous one ran. */
export class Batcher<Item, Result> {
  private nextBatch: { items: Item[]; result: Promise<Result> } | undefined;
  private lastResult: Promise<unknown> = Promise.resolve();

  constructor(private readonly runBatch: (items: Item[]) => Promise<Result>) {}

  /** Returns the result of a batch that holds `items`, and starts after this call. */
  addItems(items: Item[]): Promise<Result> {
    if (!this.nextBatch) {
      const batchItems: Item[] = [];
      const result = this.lastResult.then(async () => {
        await yieldToEventLoop();
        this.nextBatch = undefined;
        return this.runBatch(batchItems);
      });
      this.nextBatch = { items: batchItems, result };
      this.lastResult = result.catch(() => {});
    }
    for (const item of items) {
      this.nextBatch.items.push(item);
    }
    return this.nextBatch.result;
  }
}
