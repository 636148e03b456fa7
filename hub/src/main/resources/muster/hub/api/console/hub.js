// Requests to the hub or the unit that served this page. The token lasts as long as the tab.

/** Whether a unit served it, which passes reads on to its hub. */
export const atDesk = "desk" in document.documentElement.dataset;

/** A desk may be behind a thin link, so it rests this many times as long between reads. */
export const PACE = atDesk ? 3 : 1;

/** A request that failed, in words for a dispatcher. `status` is 0 if the hub did not answer. */
export class Refusal extends Error {
  constructor(status, detail) {
    super(atDesk ? DESK_WORDS[status] ?? detail : WORDS[status] ?? (status < 500 ? detail : WORDS[500]));
    this.status = status;
  }

  /** Whether nobody has said that this may not be read. */
  get isSilence() {
    return this.status === 0 || this.status >= 500;
  }
}

const WORDS = {
  0: "This hub is not answering. Check your connection, or open another hub.",
  401: "That token is wrong, has run out or was withdrawn. Ask whoever runs this hub for a new one.",
  403: "Your token does not allow this. Ask whoever runs this hub for one that does.",
  410: "The hub moved on while this was being read. Try again.",
  500: "This hub could not answer. Open another hub, and tell whoever runs this one.",
  503: "This hub is busy or still starting. Wait a moment, or open another hub.",
};

const DESK_WORDS = {
  0: "No answer came in time. This unit has stopped, or its hub is out of reach.",
  401: "That is not this unit's token. Open desk.html in the unit's folder.",
  410: WORDS[410],
};

export function signIn(token) {
  sessionStorage.setItem("token", token);
}

/** A new page holds nothing that the token had read. */
export function signOut() {
  sessionStorage.removeItem("token");
  history.replaceState(null, "", location.pathname);
  location.reload();
}

export const hasToken = () => sessionStorage.getItem("token") !== null;

/**
 * Takes the token out of a link, so that it stays out of the address bar and bookmarks, and
 * returns the link's other fields.
 */
export function followLink() {
  const fields = new URLSearchParams(location.hash.slice(1));
  if (fields.has("token")) {
    signIn(fields.get("token"));
    fields.delete("token");
    history.replaceState(null, "", fields.size ? `#${fields}` : location.pathname);
  }
  return fields;
}

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Begins a number that is kept as text. No record can guess it. */
export const NUMBER_MARK = `${crypto.getRandomValues(new Uint32Array(2)).join("-")}:`;

/** A number that JavaScript would change, such as a sum past 2^53, becomes its text after `NUMBER_MARK`. */
export const parseExactly = (json) =>
  JSON.parse(json.replace(STRING_OR_NUMBER, (token) => (token[0] === '"' || String(Number(token)) === token ? token : `"${NUMBER_MARK}${token}"`)));

/** The text of a number that `parseExactly` gave. */
export const numberText = (number) => String(number).replace(NUMBER_MARK, "");

export const authorization = () => ({ Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem("token"))}` });

async function get(path, parameters, timeoutMillis, read, dropped) {
  try {
    const reply = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
      headers: authorization(),
      signal: AbortSignal.any([AbortSignal.timeout(timeoutMillis), dropped].filter(Boolean)),
    });
    if (reply.ok) return await read(reply);
    throw new Refusal(reply.status, (await reply.json()).error);
  } catch (problem) {
    throw problem instanceof Refusal ? problem : new Refusal(0);
  }
}

export const getJson = (path, parameters, timeoutMillis) => get(path, parameters, timeoutMillis, (reply) => reply.json());
export const getText = (path, parameters, timeoutMillis, dropped) => get(path, parameters, timeoutMillis, (reply) => reply.text(), dropped);
export const getFile = (path, parameters, timeoutMillis) => get(path, parameters, timeoutMillis, (reply) => reply.blob());
