//! What a fact can say.

use lanternpost_cbor as cbor;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_MEMBERS;
use crate::{AccountId, DeviceId, Enrolment, Invalid};

/// The longest account name.
pub const MAX_NAME_BYTES: usize = 64;

/// Whether an account may have this name: `[a-z0-9][a-z0-9._-]{0,63}`. With one alphabet and one
/// case, no name can pass for another in a different script.
pub fn is_valid_name(name: &str) -> bool {
    let plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
    name.len() <= MAX_NAME_BYTES
        && name.starts_with(plain)
        && name.chars().all(|c| plain(c) || "._-".contains(c))
}

/// How many members must sign a change. Each number is capped at one less than the number of
/// members, so that one lost device never blocks the account (J1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Policy {
    /// To add a device or change the policy.
    #[n(0)]
    pub grant: u8,
    /// To remove devices.
    #[n(1)]
    pub revoke: u8,
}

impl Default for Policy {
    fn default() -> Self {
        Self { grant: 2, revoke: 1 }
    }
}

impl Policy {
    /// Checks that `1 <= revoke <= grant <= MAX_MEMBERS`.
    pub fn check(self) -> Result<(), Invalid> {
        let sound =
            (1..=self.grant).contains(&self.revoke) && usize::from(self.grant) <= MAX_MEMBERS;
        sound.then_some(()).ok_or(Invalid::BadPolicy)
    }
}

/// One change to an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Change {
    /// The first fact. The account has no id yet, so both consents name the first device instead.
    #[n(0)]
    Created {
        /// The account's name.
        #[n(0)]
        name: String,
        /// The first device.
        #[n(1)]
        device: Enrolment,
        /// The first policy.
        #[n(2)]
        policy: Policy,
        /// The first recovery key.
        #[n(3)]
        recovery: Enrolment,
    },
    /// A device joins.
    #[n(1)]
    DeviceAdded(#[n(0)] Enrolment),
    /// Devices are out for good. In ascending order: see [`Change::remove`].
    #[n(2)]
    DevicesRemoved(#[n(0)] Vec<DeviceId>),
    /// A new policy, and perhaps a new recovery key.
    #[n(3)]
    PolicyChanged {
        /// The new thresholds.
        #[n(0)]
        policy: Policy,
        /// Replaces the recovery key, which must then be the author.
        #[cbor(n(1), with = "cbor::option")]
        recovery: Option<Enrolment>,
    },
    /// Nothing but a new epoch.
    #[n(4)]
    EpochRotated,
}

impl Change {
    /// Whether it adds a device, or sets a policy or a recovery key (J4).
    pub fn is_grant(&self) -> bool {
        self.device().is_some() || self.policy().is_some()
    }

    /// The removal of `devices`, given in any order.
    pub fn remove(devices: impl IntoIterator<Item = DeviceId>) -> Self {
        let devices: std::collections::BTreeSet<_> = devices.into_iter().collect();
        Self::DevicesRemoved(devices.into_iter().collect())
    }

    /// The device that this change brings in.
    pub fn device(&self) -> Option<&Enrolment> {
        match self {
            Self::Created { device, .. } | Self::DeviceAdded(device) => Some(device),
            _ => None,
        }
    }

    /// The recovery key that this change brings in.
    pub fn recovery(&self) -> Option<&Enrolment> {
        match self {
            Self::Created { recovery, .. } => Some(recovery),
            Self::PolicyChanged { recovery, .. } => recovery.as_ref(),
            _ => None,
        }
    }

    /// The policy that this change sets.
    pub fn policy(&self) -> Option<Policy> {
        match self {
            Self::Created { policy, .. } | Self::PolicyChanged { policy, .. } => Some(*policy),
            _ => None,
        }
    }

    /// The devices that this change removes.
    pub fn removed(&self) -> &[DeviceId] {
        match self {
            Self::DevicesRemoved(devices) => devices,
            _ => &[],
        }
    }

    pub(crate) fn enrolments(&self) -> impl Iterator<Item = &Enrolment> {
        self.device().into_iter().chain(self.recovery())
    }

    /// Everything that can be checked without the account's other facts.
    pub(crate) fn check(&self, mut account: AccountId) -> Result<(), Invalid> {
        let well_formed = match self {
            Self::Created { name, .. } if !is_valid_name(name) => return Err(Invalid::BadName),
            Self::Created { device, recovery, .. } => {
                account = AccountId(device.id.0);
                device.id != recovery.id
            }
            Self::DevicesRemoved(devices) => {
                !devices.is_empty() && crate::ascending(devices, |id| *id)
            }
            _ => true,
        };
        if !well_formed {
            return Err(Invalid::Malformed);
        }
        self.policy().map_or(Ok(()), Policy::check)?;
        self.enrolments().try_for_each(|enrolment| enrolment.check(account))
    }
}
