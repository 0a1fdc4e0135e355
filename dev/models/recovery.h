// A model of how the log recovers from old disks (docs/architecture/log.md), and a search of all its states within
// given bounds. It checks that no leader lacks an entry that a serving data node has seen, and so may have
// acknowledged.
//
// An operator's order may give such entries up, but only where the manual says so. No disk goes back between an order
// and the first node's seeing it, for only clocks guard that time.
//
// Elections and rejoins are single steps here, and there are no timers, so any step may come at any time. The rules are
// compared in journal/exclusion-of-a-lost-replica.md.
#pragma once

#include "models/finding.h"

namespace lockstep::models {

// When a recovery may go on without some replica.
enum class Rule {
  kEveryMember,  // every member node testifies, and the leader may drop any node at any time

  // Each of these is that rule with one mistake.
  kDropCountsOnceCommitted,  // though no witness has seen it
  kDroppedNodeServesOn,
  kReturnNeedsNoAdmission,
  kWitnessesHeedOldEpochs,
  kPromiseOnlyInMemory,        // so a node that restarts heeds old epochs again
  kLostPromiseGoesUnnoticed,   // so a node whose directory went back in place needs no admission
  kOrdersStepFromKnownEpochs,  // by a fixed margin, and not by the date

  // Each of these adds a way to do without some witnesses. From exclusions on, they are for three replicas.
  kTrustedCandidate,    // it needs none
  kMostMembers,         // a majority of them is enough
  kExclusionCommitted,  // a trusted candidate needs none if the absent replica is excluded from commits
  kExclusionSeen,       // and a node has seen that; but the replica counts again once its readmission is logged
  kExclusionStrict,     // and it counts again only once the other two have committed its readmission
  kFarewellAlone,       // a trusted candidate needs none if it has the whole log of a replica that said that it stops
  kFarewell,            // it needs one, which knows of no later epoch
};

struct Bounds {
  int replicas = 3;  // at most 5
  int nodes = 2;     // at most 3
  int entries = 3;   // at most 7, in all branches of the log together
  int restarts = 1;  // of replicas and nodes together, all before the last entry is logged
  int orders = 0;    // by an operator, to recover or to rebuild
  // A second process may start at one replica's address, on any old disk, while the first runs on. That address counts
  // as gone back in time from then on. A node may then also restart on a directory that lacks its promise.
  bool twin = false;  // not together with orders
};

// It starts from a sound cluster in which replica A leads.
Finding search(Rule rule, Bounds bounds);

}  // namespace lockstep::models
