// The marketplace's procedures. README.md specifies each one.

export { claim, open_drop } from "./drops";
export { buy, cancel, list } from "./listings";
export { create_player, inventory, seed, view } from "./players";
export { swap, trade, transfer } from "./trades";
