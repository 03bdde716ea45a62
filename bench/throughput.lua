-- The wrk script of bench/throughput: addItem and getItem in equal shares, on carts whose
-- popularity follows Zipf's law. Its arguments are the number of carts and a seed.
local cell_count, seed
local command_count = 0
local thread_count = 0

-- Each thread needs its own seed, or its commands would only repeat another's idempotency keys.
function setup(thread)
  thread:set("thread_index", thread_count)
  thread_count = thread_count + 1
end

function init(arguments)
  cell_count, seed = tonumber(arguments[1]), tonumber(arguments[2]) + thread_index
  math.randomseed(seed)
end

function request()
  local cell_path = "/v1/cells/cart/cart-" .. math.floor((cell_count + 1) ^ math.random())
  local sku = "sku-" .. math.random(8)
  if math.random(2) == 1 then
    return wrk.format("GET", cell_path .. "/getItem?sku=" .. sku)
  end
  command_count = command_count + 1
  local headers = {
    ["Content-Type"] = "application/json",
    ["Idempotency-Key"] = seed .. "-" .. command_count,
  }
  return wrk.format("POST", cell_path .. "/addItem", headers, '{"sku":"' .. sku .. '","quantity":1}')
end

function done(summary)
  local errors, seconds = summary.errors, summary.duration / 1e6
  local failure_count = errors.status + errors.connect + errors.read + errors.write + errors.timeout
  print("rates", (summary.requests - errors.status) / seconds, failure_count / seconds)
end
