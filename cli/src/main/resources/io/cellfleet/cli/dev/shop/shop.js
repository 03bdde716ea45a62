// @ts-check
import { Fleet } from "./fleet.js";

const RESTOCK_QUANTITY = 5;

/** @typedef {import("./fleet.js").Session & { user: string, cartId: string, skus: string[] }} ShopSession */

/** @returns {Promise<ShopSession>} */
async function fetchSession() {
  const response = await fetch(`session${location.search}`);
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

/**
 * @param {string} selector
 * @param {ParentNode} parent
 */
function getElement(selector, parent = document) {
  return /** @type {HTMLInputElement & HTMLTemplateElement} */ (parent.querySelector(selector));
}

/** @param {string} text */
function showMessage(text) {
  getElement("#message").textContent = text;
}

/**
 * @param {string} templateSelector
 * @param {string} sku
 */
function createRow(templateSelector, sku) {
  const row = /** @type {HTMLElement} */ (getElement("li", getElement(templateSelector).content).cloneNode(true));
  row.dataset.sku = sku;
  getElement("strong", row).textContent = sku.replace(/^shop:/, "");
  return row;
}

/**
 * @param {HTMLElement} button
 * @param {() => Promise<unknown>} action
 */
function addAction(button, action) {
  button.onclick = () => action().catch((error) => showMessage(error.message));
}

const session = await fetchSession().catch((error) => {
  getElement("#connection").textContent = error.message;
  throw error;
});
const fleet = new Fleet(session, fetchSession);
const cartPath = `cart/${encodeURIComponent(session.cartId)}`;
/** @type {Set<string>} */
const disconnectedPaths = new Set();

/**
 * @param {string} path
 * @param {(result: any) => void} showResult
 */
function showLiveResult(path, showResult) {
  disconnectedPaths.add(path);
  fleet.subscribeToQuery(path, showResult, (isLive) => {
    if (isLive) {
      disconnectedPaths.delete(path);
    } else {
      disconnectedPaths.add(path);
    }
    getElement("#connection").textContent = disconnectedPaths.size === 0 ? "Live" : "Connecting…";
  });
}

/** @param {string} sku */
function addProduct(sku) {
  const row = createRow("#product", sku);
  const path = `inventory/${encodeURIComponent(sku)}`;
  addAction(getElement(".add", row), () => fleet.sendCommand(`${cartPath}/addItem`, { sku, quantity: 1 }));
  addAction(getElement(".restock", row), () => fleet.sendCommand(`${path}/addStock`, { quantity: RESTOCK_QUANTITY }));
  showLiveResult(`${path}/getStock`, (stock) => (getElement("output", row).textContent = stock.available));
  getElement("#products").append(row);
}

/** @param {{ items: { sku: string, quantity: number }[] }} cart */
function showCart({ items }) {
  const rows = items.map(({ sku, quantity }) => {
    const row = createRow("#item", sku);
    getElement("output", row).textContent = String(quantity);
    addAction(getElement(".remove", row), () => fleet.sendCommand(`${cartPath}/removeItem`, { sku }));
    return row;
  });
  getElement("#cart").replaceChildren(...rows);
  getElement("#checkout").disabled = items.length === 0;
}

async function placeOrder() {
  showMessage("Placing the order…");
  const order = await fleet.sendCommand(`${cartPath}/placeOrder`, {
    orderId: crypto.randomUUID(),
    paymentToken: getElement("#decline").checked ? "declined" : "example-card",
  });
  showMessage(order.status === "CONFIRMED" ? "The order is confirmed." : `The order is rejected: ${order.rejectionCode}`);
}

getElement("#user").textContent = session.user;
session.skus.forEach(addProduct);
showLiveResult(`${cartPath}/listItems`, showCart);
addAction(getElement("#checkout"), placeOrder);
