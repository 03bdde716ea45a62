// @ts-check
// The page shows the state of the cells, not the replies to its commands. So it is right after a reload, and in every tab.
import { CommandError, Fleet } from "./fleet.js";

const RESTOCK_QUANTITY = 5;
/** The cart is already in the state that the user has asked for, or the summary shows why it is not. */
const IGNORED_CODES = ["item_not_found", "cart_empty", "checkout_in_progress"];

/** @typedef {import("./fleet.js").Session & { user: string, cartId: string, skus: string[] }} ShopSession */
/** @typedef {{ sku: string, quantity: number }} Item */
/** @typedef {{ orderId: string, status: string, lines: (Item & { state: string })[], rejectionCode?: string }} Order */
/** @typedef {{ items: Item[], latestOrder?: Order }} Summary */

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

/**
 * Leaves an unchanged text alone, which keeps its selection and does not repeat it to a screen reader.
 *
 * @param {Element} element
 * @param {string} text
 */
function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/** @param {string} sku */
function getProductName(sku) {
  return sku.replace(/^shop:/, "");
}

/**
 * @param {string} templateSelector
 * @param {string} sku
 */
function createRow(templateSelector, sku) {
  const row = /** @type {HTMLElement} */ (getElement("li", getElement(templateSelector).content).cloneNode(true));
  row.dataset.sku = sku;
  getElement("strong", row).textContent = getProductName(sku);
  return row;
}

/**
 * @param {HTMLElement} button
 * @param {(event: MouseEvent) => Promise<unknown>} action
 */
function addAction(button, action) {
  button.onclick = (event) => {
    setText(getElement("#message"), "");
    action(event).catch((error) => setText(getElement("#message"), IGNORED_CODES.includes(error.code) ? "" : error.message));
  };
}

const session = await fetchSession().catch((error) => {
  getElement("#connection").textContent = error.message;
  throw error;
});
const fleet = new Fleet(session, fetchSession, (isLive, nodeUrl) => {
  setText(getElement("#connection"), isLive ? "Live" : "Connecting…");
  setText(getElement("#node"), nodeUrl);
});
const cartPath = `cart/${encodeURIComponent(session.cartId)}`;
/** In `sessionStorage` from a click on "Check out" until the summary has another order: the id of the order before it, or "". */
const submissionKey = `order before the submission of ${session.cartId}`;
/** @type {Map<string, HTMLElement>} */
const cartRowsBySku = new Map();
/** @type {Summary} */
let summary = { items: [] };
/** Whether this page awaits the order of its submission. After a reload or a timeout, that may never arrive. */
let isSubmitting = false;

/** @param {string} sku */
function addProduct(sku) {
  const row = createRow("#product", sku);
  const path = `inventory/${encodeURIComponent(sku)}`;
  addAction(getElement(".add", row), () => fleet.sendCommand(`${cartPath}/addItem`, { sku, quantity: 1 }));
  addAction(getElement(".restock", row), () => fleet.sendCommand(`${path}/addStock`, { quantity: RESTOCK_QUANTITY }));
  fleet.subscribeToQuery(`${path}/getStock`, (stock) => setText(getElement("output", row), String(stock.available)));
  getElement("#products").append(row);
}

/** @param {string} sku */
function addCartRow(sku) {
  const row = createRow("#item", sku);
  addAction(getElement(".remove", row), () => fleet.sendCommand(`${cartPath}/removeItem`, { sku }));
  cartRowsBySku.set(sku, row);
  getElement("#cart").append(row);
}

/** @param {Summary} newSummary */
function showSummary(newSummary) {
  const hasNewOrder = newSummary.latestOrder?.orderId !== summary.latestOrder?.orderId;
  summary = newSummary;
  if (sessionStorage.getItem(submissionKey) !== (summary.latestOrder?.orderId ?? "")) {
    clearSubmission();
  }
  showCart(hasNewOrder);
  showCheckout();
}

/**
 * Updates the rows in place, which keeps the focus. A removed product keeps its row until the next order, because the
 * next row would otherwise move under the pointer and take the second click of a double click.
 *
 * @param {boolean} hasNewOrder
 */
function showCart(hasNewOrder) {
  summary.items.filter(({ sku }) => !cartRowsBySku.has(sku)).forEach(({ sku }) => addCartRow(sku));
  for (const [sku, row] of cartRowsBySku) {
    const quantity = summary.items.find((item) => item.sku === sku)?.quantity ?? 0;
    setText(getElement("output", row), String(quantity));
    row.classList.toggle("removed", quantity === 0);
    getElement(".remove", row).ariaDisabled = String(quantity === 0);
    if (quantity === 0 && hasNewOrder) {
      row.remove();
      cartRowsBySku.delete(sku);
    }
  }
}

function showCheckout() {
  getElement("#checkout").disabled = isSubmitting || summary.items.length === 0 || summary.latestOrder?.status === "PENDING";
  const isSubmitted = sessionStorage.getItem(submissionKey) !== null;
  // The previous order must not be mistaken for the submitted one.
  const order = isSubmitted ? undefined : summary.latestOrder;
  const submissionText = isSubmitting ? "Placing the order…" : "The shop has not reported this order so far. If it arrives, it appears here.";
  getElement("#order").hidden = !order && !isSubmitted;
  setText(getElement("#order-lines"), order?.lines.map((line) => `${getProductName(line.sku)} × ${line.quantity}`).join(", ") ?? "");
  setText(getElement("#order-status"), order ? describeOrder(order) : submissionText);
}

/** @param {Order} order */
function describeOrder(order) {
  switch (order.status) {
    case "PENDING":
      return "The order is placed, and waits for its stock and payment…";
    case "CONFIRMED":
      return "The order is confirmed.";
    default:
      return `The order is rejected: ${describeRejection(order)} Its items were returned to the cart.`;
  }
}

/** @param {Order} order */
function describeRejection({ rejectionCode, lines }) {
  switch (rejectionCode) {
    case "insufficient_stock": {
      const names = lines.filter((line) => line.state === "UNAVAILABLE").map((line) => getProductName(line.sku));
      return `there was not enough ${names.join(" or ")} in stock. Press "Restock" to add some.`;
    }
    case "payment_declined":
      return "the payment was declined.";
    default:
      return "the payment provider has not answered, and may have charged the card.";
  }
}

/** @param {MouseEvent} event */
async function submitCart(event) {
  // An order can be rejected between the two clicks of a double click.
  if (event.detail > 1) {
    return;
  }
  sessionStorage.setItem(submissionKey, summary.latestOrder?.orderId ?? "");
  isSubmitting = true;
  showCheckout();
  try {
    const paymentToken = getElement("#decline").checked ? "declined" : "example-card";
    await fleet.sendCommand(`${cartPath}/submitCart`, { orderId: crypto.randomUUID(), paymentToken });
  } catch (error) {
    if (error instanceof CommandError && error.code === "outcome_unknown") {
      isSubmitting = false;
    } else {
      clearSubmission();
      throw error;
    }
  } finally {
    showCheckout();
  }
}

function clearSubmission() {
  sessionStorage.removeItem(submissionKey);
  isSubmitting = false;
}

getElement("#user").textContent = session.user;
getElement("#cart-id").textContent = session.cartId;
session.skus.forEach(addProduct);
fleet.subscribeToQuery(`${cartPath}/getSummary`, showSummary);
addAction(getElement("#checkout"), submitCart);
