/*
 * Two nodes on a bucket and two on a copy of it, and leases are copied between them at any time.
 * Nodes read leases, race to create a key, call each other with a lease's secret, and vouch for their proven peers.
 *
 * A set of nodes is a bit mask. To know a node's lease is to know its secret.
 *
 * Property: no node regards a node of the other bucket as proven.
 */
mtype:variant = {
  AS_BUILT,
  TRUST_STORED_LEASE,       /* A lease in the own bucket proves its node, even if it is renewed. */
  TRUST_ANY_CALLER,         /* Knowledge of the own secret proves a caller whose lease is unknown. */
  SEND_LEASE_BEFORE_PROOF,  /* A caller passes its lease to a peer that is not yet proven. */
  VOUCH_FOR_UNPROVEN,       /* A node vouches for every lease that it knows. */
  STORE_INTRODUCTION_KEY,   /* The key that admits a vouched caller is in the stored lease. */
  SKIP_RACE,                /* Knowledge of each other's secret proves two nodes. */
  TRUST_PROOF_REQUEST       /* A request for proof proves a caller whose lease is known. */
};

#define BIT(node) (1 << (node))
#define BUCKET(node) ((node) / 2)
#define FLEET(node) (3 << (2 * BUCKET(node)))

byte stored_leases[2] = {3, 12};
byte known_leases[4], known_keys[4], proven[4];

#define ADD_PROVEN(node, peers) \
  proven[node] = proven[node] | ((peers) & ~BIT(node)); \
  printf("node %d: proven=%d\n", node, proven[node]); \
  assert((proven[node] & ~FLEET(node)) == 0)

#define CAN_CALL (known_leases[caller] & BIT(target))

active [16] proctype pair() {
  byte caller = _pid / 4, target = _pid % 4;
  caller != target;
  do
  :: d_step { stored_leases[BUCKET(caller)] & BIT(target) ->
       known_leases[caller] = known_leases[caller] | BIT(target);
       known_keys[caller] =
         known_keys[caller] | (VARIANT == STORE_INTRODUCTION_KEY -> BIT(target) : 0);
       ADD_PROVEN(caller, (VARIANT == TRUST_STORED_LEASE -> BIT(target) : 0)) }
  /* The target answers with the caller's secret. Only in one bucket does the race have a loser. */
  :: d_step { CAN_CALL && (known_leases[target] & BIT(caller)) ->
       ADD_PROVEN(target, (VARIANT == TRUST_PROOF_REQUEST -> BIT(caller) : 0));
       ADD_PROVEN(caller, (BUCKET(caller) == BUCKET(target) || VARIANT == SKIP_RACE -> BIT(target) : 0)) }
  /* Any other request is sent only to a proven peer, and so proves its caller. */
  :: d_step { CAN_CALL && ((proven[caller] & BIT(target)) && (known_leases[target] & BIT(caller)) ||
                           VARIANT == TRUST_ANY_CALLER) ->
       ADD_PROVEN(target, BIT(caller)) }
  /* The caller introduces itself with its lease. */
  :: d_step { CAN_CALL && ((known_keys[caller] & BIT(target)) || VARIANT == SEND_LEASE_BEFORE_PROOF) ->
       known_leases[target] = known_leases[target] | BIT(caller);
       ADD_PROVEN(target, BIT(caller)) }
  /* The target passes on its leases and keys, and vouches. */
  :: d_step { (proven[caller] & BIT(target)) && (proven[target] & BIT(caller)) ->
       known_leases[caller] = (known_leases[caller] | known_leases[target]) & ~BIT(caller);
       known_keys[caller] = (known_keys[caller] | known_keys[target] | BIT(target)) & ~BIT(caller);
       ADD_PROVEN(caller, (VARIANT == VOUCH_FOR_UNPROVEN -> known_leases[target] : proven[target])) }
  od
}

active proctype synchronization() {
  do
  :: stored_leases[1] = stored_leases[1] | 1
  :: stored_leases[1] = stored_leases[1] | 2
  :: stored_leases[0] = stored_leases[0] | 4
  od
}
