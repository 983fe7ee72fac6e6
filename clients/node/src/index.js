export { databaseUrl } from "./address.js";
export { createFetch } from "./fetch.js";
