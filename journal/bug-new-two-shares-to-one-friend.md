# Two shares went to one friend

## How it showed

An independent model tester found it on real processes. Two `shares entrust` commands for one friend, started together on one home, both exited 0 in 12 of 12 tries. That friend could then recover the account alone.

## Cause

The command looks whom shares have been given to, and then sends. Nothing kept a second command from looking in between.

## Fix

A home entrusts one share at a time, under a lock, and refuses another meanwhile. `a_home_entrusts_one_share_at_a_time` shows it.

## What is left

Two devices that entrust to one friend within the same moment can still both succeed, since the look and the send go to different conversations, and the store can read neither.
