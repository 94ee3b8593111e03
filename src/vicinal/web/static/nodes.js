// Talks to one central node at a time, and moves to the next when it falls silent.

const SILENCE_MS = 3000; // a node sends a heartbeat every 500 ms
const REQUEST_MS = 30000;
const RETRY_MS = 1000;
const POLL_MS = 5000;
const STARTING_MS = 5000;
const REFUSALS_MAX = 3;

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export class Refusal extends Error {
  constructor(status, { error, detail, readable_from }) {
    super(detail);
    Object.assign(this, { status, code: error, readableFrom: readable_from });
  }
}

/** Whether a node could not answer, as against the page giving up a request. */
export const isUnanswered = (error) => error.status >= 500 || error.name === "TimeoutError";

export class Nodes {
  #urls = [location.origin];
  #session = new AbortController(); // the feed from one node
  #reads = new AbortController(); // the requests made since the feed last moved
  #heardMs = -Infinity; // by a clock that nobody can set
  #refusals = 0;
  #asking = false;
  #startedMs = performance.now();

  /** Whether the feed has been alive lately. A change of node does not count as a break. */
  get connected() {
    return performance.now() - this.#heardMs < 2 * SILENCE_MS;
  }

  /** Whether it is too soon, since the page opened or got its token, to say that nothing answers. */
  get starting() {
    return this.#asking || performance.now() - this.#startedMs < STARTING_MS;
  }

  learn(urls) {
    this.#urls = [...new Set([...this.#urls, ...urls.map((url) => new URL(url).origin)])];
  }

  async get(path, params = {}) {
    const signal = AbortSignal.any([this.#reads.signal, AbortSignal.timeout(this.connected ? REQUEST_MS : POLL_MS)]);
    try {
      return await (await this.#fetch(path, params, signal)).json();
    } catch (error) {
      // It still sends heartbeats, but does not answer.
      const refusing = error.status >= 500 && !error.readableFrom && this.connected && ++this.#refusals >= REFUSALS_MAX;
      if (refusing || error.name === "TimeoutError") this.#session.abort();
      throw error;
    }
  }

  /** The answers of those nodes that give one soon. */
  async getFromEach(path) {
    const ask = async (url) => (await this.#fetch(path, {}, AbortSignal.timeout(SILENCE_MS), url)).json();
    return (await Promise.allSettled(this.#urls.map(ask))).flatMap(({ value }) => value ?? []);
  }

  /**
   * Follows /v1/changes for ever. It keeps no cursor: `joined` reloads what is shown, which costs less than
   * hearing of every window that was missed. `askToken(refused)` resolves to a token.
   */
  async follow({ joined, changed, askToken }) {
    // A node that has no room for another subscriber may still answer reads.
    setInterval(() => this.connected || this.#asking || joined(), POLL_MS);
    for (let failures = 1; ; failures++) {
      this.#session = new AbortController();
      this.#refusals = 0;
      try {
        await this.#listen(joined, changed);
      } catch (error) {
        // While the feed was up a moment ago, one node's refusal may be its own out-of-date list of tokens.
        if (error.status === 401 && !this.connected) {
          this.#asking = true;
          sessionStorage.token = await askToken(Boolean(sessionStorage.token));
          this.#asking = false;
          this.#startedMs = performance.now();
          continue;
        }
      } finally {
        this.#session.abort();
      }
      this.#urls.push(this.#urls.shift());
      await sleep(failures % this.#urls.length ? 50 : RETRY_MS);
    }
  }

  async #listen(joined, changed) {
    const session = this.#session;
    const watch = () => setTimeout(() => session.abort(), SILENCE_MS);
    let timer = watch(), rest = "", first = true;
    try {
      // EventSource can neither send a token nor report silence.
      const response = await this.#fetch("/v1/changes", { form: "notice", partial: true }, session.signal);
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      for (let chunk; !(chunk = await reader.read()).done; first = false) {
        clearTimeout(timer);
        timer = watch();
        this.#heardMs = performance.now();
        if (first) {
          this.#reads.abort();
          this.#reads = new AbortController();
          joined();
        }
        const events = (rest + chunk.value).split("\n\n");
        rest = events.pop();
        for (const event of events) {
          const data = /\nevent: results\ndata: (.*)$/s.exec(event);
          if (data) changed(JSON.parse(data[1]));
        }
      }
    } finally {
      clearTimeout(timer);
    }
  }

  async #fetch(path, params, signal, url = this.#urls[0]) {
    const headers = sessionStorage.token ? { Authorization: `Bearer ${sessionStorage.token}` } : {};
    const response = await fetch(`${url}${path}?${new URLSearchParams(params)}`, { headers, signal });
    if (!response.ok) throw new Refusal(response.status, await response.json());
    return response;
  }
}

/**
 * Returns a function that asks for `job` to run. Runs never overlap, so an old answer cannot overtake a new
 * one. They are `gapMs` apart however often they are asked for, and one that fails is repeated.
 */
export function paced(job, gapMs) {
  let wanted = false, running = false;
  return async () => {
    wanted = true;
    if (running) return;
    for (running = true; wanted; ) {
      wanted = false;
      try {
        await job();
        await sleep(gapMs);
      } catch (error) {
        console.warn(error);
        wanted = true;
        await sleep(RETRY_MS);
      }
    }
    running = false;
  };
}
