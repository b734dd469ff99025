export { cancel, expire } from "./offers";
export { place } from "./book";
export { buy_cheapest, list } from "./shop";
export { give, pay } from "./wallets";
