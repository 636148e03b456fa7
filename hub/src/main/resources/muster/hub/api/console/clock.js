// Everything that the page knows has an age, which is worked out again whenever it is drawn.

const TICK_MILLIS = 500;
const painters = [];

export const now = () => ({ wall: Date.now(), steady: performance.now() });

/** The steady clock stops while a phone sleeps, and the wall clock can be set back. */
export const millisSince = (moment) => Math.max(Date.now() - moment.wall, performance.now() - moment.steady);

export const sleep = (millis) => new Promise((resume) => setTimeout(resume, millis));

/** Runs `paint` as time passes, and at each `repaint`. */
export function keepPainting(paint) {
  painters.push(paint);
}

export function repaint() {
  painters.forEach((paint) => paint());
}

setInterval(repaint, TICK_MILLIS);
document.addEventListener("visibilitychange", repaint);
