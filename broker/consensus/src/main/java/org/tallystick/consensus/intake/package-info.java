/** Takes slices from their arrival to a proposal, times them until their certificate, and holds each member to its share. */
package org.tallystick.consensus.intake;
